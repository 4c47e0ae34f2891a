// tfb-headroom: the CPU time of the scheduler replicas in the simulator, through a leader failure.
// The senders and receivers are stand-ins: their state machines run, but no piece is transferred.
#include <CLI/CLI.hpp>

#include "simulation.h"

namespace tfb::simulation {

namespace {

constexpr double kUtilisation = 0.893;

struct Options {
  std::uint32_t sender_count = 1000;
  std::uint32_t receiver_count = 12500;
  std::uint32_t slot_count = 6;
  double rate_hz = 3571;
  double cpu_factor = 1;
  double kill_time_s = 6;  // By then the first frames are released, so the load is steady.
};

Scenario make_scenario(const Options& options) {
  const Duration frame_period = scale_duration(1s, 1 / options.rate_hz);
  const Duration kill_time = convert_seconds(options.kill_time_s);
  const ReceiverShape receiver{
      .slot_count = options.slot_count,
      .processing_time = scale_duration(frame_period, kUtilisation * options.receiver_count)};
  return {.profile = Profile::kTolerated,
          .sender_count = options.sender_count,
          .receivers = std::vector(options.receiver_count, receiver),
          .release_on_saved = true,
          .frame_period = frame_period,
          .fault_period = kill_time + std::min<Duration>(kill_time, 3s),
          .faults = {{FaultKind::kKill, kill_time, 1s, {TargetRole::kLeader}}},
          .has_piece_transport = false,
          .replica_cpu_factor = options.cpu_factor};
}

void print_result(const SimulationResult& result, double rate_hz) {
  fmt::print("Per replica: cores, microseconds per frame, and the longest step in ms.\n");
  for (std::size_t second = 0; second < result.replica_cpu.front().size(); ++second) {
    fmt::print("second {:2}", second);
    for (const std::vector<CpuUse>& seconds : result.replica_cpu) {
      const CpuUse use = second < seconds.size() ? seconds[second] : CpuUse{};
      fmt::print(" | {:5.3f} {:6.1f} {:5.1f}", to_seconds(use.total_time),
                 to_seconds(use.total_time) * 1e6 / rate_hz, to_seconds(use.max_step_time) * 1e3);
    }
    fmt::print("\n");
  }
  for (const auto& [event, count] : result.event_counts) fmt::print("{}={} ", event, count);
  fmt::print("\nmax_latency_ms={:.0f} violation={}\n", to_seconds(result.max_latency) * 1e3,
             result.violation.value_or("none"));
}

}  // namespace

}  // namespace tfb::simulation

int main(int argc, char** argv) {
  tfb::simulation::Options options;
  CLI::App app("Measures the scheduler's CPU time, with stand-ins for the data nodes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--senders", options.sender_count)
      ->check(CLI::Range(std::size_t{1}, tfb::kMaxSenderCount));
  app.add_option("--receivers", options.receiver_count)
      ->check(CLI::Range(std::size_t{1}, tfb::kMaxReceiverCount));
  app.add_option("--rate-hz", options.rate_hz, "Frames per second")->check(CLI::Range(1.0, 1e5));
  app.add_option("--slots", options.slot_count, "Of each receiver")
      ->check(CLI::Range(std::size_t{1}, tfb::kMaxSlotCount));
  app.add_option("--cpu-factor", options.cpu_factor, "How many times slower the replicas' CPUs are")
      ->check(CLI::Range(0.01, 1000.0));
  app.add_option("--kill-time-s", options.kill_time_s, "Of the leader")
      ->check(CLI::Range(1.0, 600.0));
  CLI11_PARSE(app, argc, argv);
  const auto result = tfb::simulation::run_simulation(tfb::simulation::make_scenario(options), 1,
                                                      tfb::simulation::TraceLevel::kNone);
  tfb::simulation::print_result(result, options.rate_hz);
  return result.violation ? 1 : 0;
}
