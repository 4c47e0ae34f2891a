// tfb-simulate: runs a range of seeds, or replays one with a trace.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "farm_command.h"
#include "operations/operations_simulation.h"
#include "recovery/recovery_simulation.h"
#include "simulation.h"

namespace tfb::simulation {

namespace {

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::uint32_t job_count = 1;
  std::uint64_t max_failure_count = 20;
  std::optional<Profile> profile;
  std::optional<FarmOptions> farm;  // Replaces the profile.
  bool is_high_rate = false;
  bool prints_measurements = false;
  TraceLevel trace_level = TraceLevel::kNone;
};

// A broken invariant aborts the program, so the signal handler names the seed.
thread_local std::array<char, 64> abort_message{};

void handle_fatal_signal(int /*signal*/) {
  const std::string_view message(abort_message.data());
  _exit(write(STDOUT_FILENO, message.data(), message.size()) < 0 ? 2 : 1);
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options) : options_(options) {}

  // Returns true if every seed passes.
  bool run_seeds() {
    std::vector<std::thread> threads;
    for (std::uint32_t job = 0; job < options_.job_count; ++job) {
      threads.emplace_back([this] { run_job(); });
    }
    for (std::thread& thread : threads) thread.join();
    for (const auto& [event, count] : event_counts_) fmt::print("{:>12} {}\n", count, event);
    fmt::print(
        "{} seeds, {} failed, {:.0f} s simulated, highest tolerated latency {:.3f} s (seed {})\n",
        finished_count_, failure_count_.load(), to_seconds(simulated_time_),
        to_seconds(max_latency_.first), max_latency_.second);
    return failure_count_ == 0;
  }

 private:
  void run_job() {
    while (failure_count_ < options_.max_failure_count) {
      const std::uint64_t index = started_count_++;
      if (index >= options_.seed_count) return;
      const std::uint64_t seed = options_.first_seed + index;
      *fmt::format_to(abort_message.data(), "seed {} failed: fatal signal\n", seed) = '\0';
      const Profile profile = options_.profile.value_or(Profile::kCustom);
      if (profile >= Profile::kRecovery && profile <= Profile::kRecoveryExtents) {
        add_result(seed, run_recovery_simulation(seed, options_.trace_level, profile));
        continue;
      }
      if (profile == Profile::kOperations) {
        add_result(seed, run_operations_simulation(seed, options_.trace_level));
        continue;
      }
      Scenario scenario = options_.farm
                              ? make_farm_scenario(*options_.farm)
                              : draw_scenario(seed, options_.profile, options_.is_high_rate);
      if (options_.farm) add_host_stalls(options_.farm->stalls, seed, scenario);
      add_result(seed, run_simulation(scenario, seed, options_.trace_level));
    }
  }

  void add_result(std::uint64_t seed, const SimulationResult& result) {
    const std::lock_guard lock(mutex_);
    ++finished_count_;
    simulated_time_ += result.simulated_time;
    max_latency_ = std::max(max_latency_, {result.max_latency, seed});
    for (const auto& [event, count] : result.event_counts) event_counts_[event] += count;
    if (!result.measurements.empty() && (options_.farm || options_.prints_measurements)) {
      fmt::print("seed {} measured:", seed);
      for (const auto& [name, value] : result.measurements) fmt::print(" {}={:.6g}", name, value);
      fmt::print("\n");
    }
    if (!result.violation) return;
    ++failure_count_;
    fmt::print("seed {} failed: {}\n", seed, *result.violation);
    std::fflush(stdout);
  }

  const Options& options_;
  std::atomic<std::uint64_t> started_count_ = 0;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  std::uint64_t finished_count_ = 0;
  Duration simulated_time_{};
  std::pair<Duration, std::uint64_t> max_latency_{};  // With its seed.
  std::map<std::string, std::uint64_t> event_counts_;
};

}  // namespace

}  // namespace tfb::simulation

int main(int argc, char** argv) {
  using tfb::simulation::Profile;
  using tfb::simulation::TraceLevel;
  std::map<std::string, Profile> profiles;
  for (std::uint8_t index = 0; index < tfb::to_integer(Profile::kCustom); ++index) {
    profiles.emplace(tfb::simulation::kProfileNames[index], Profile{index});
  }
  const std::map<std::string, TraceLevel> trace_levels{{"faults", TraceLevel::kFaults},
                                                       {"frames", TraceLevel::kFrames},
                                                       {"pieces", TraceLevel::kPieces},
                                                       {"messages", TraceLevel::kMessages}};
  tfb::simulation::Options options;
  std::string profile;
  std::string trace_level;
  CLI::App app("Runs the production state machines with simulated time, network and disks.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--seed-count", options.seed_count, "Consecutive seeds")->capture_default_str();
  app.add_option("--jobs", options.job_count, "Threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--profile", profile, "Default: the seed selects a small profile")
      ->check(CLI::IsMember(profiles));
  app.add_flag("--high-rate", options.is_high_rate, "Over 1 kHz, on 200 to 400 receivers");
  app.add_option("--trace", trace_level, "Print the events up to this level of detail")
      ->check(CLI::IsMember(trace_levels));
  app.add_flag("--measure", options.prints_measurements,
               "Print the figures of each seed of a profile with links");
  tfb::simulation::add_farm_command(app, options.farm);
  app.footer("Example: tfb-simulate --seed 4711 --trace frames");
  CLI11_PARSE(app, argc, argv);
  if (!profile.empty()) options.profile = profiles.at(profile);
  if (!trace_level.empty()) options.trace_level = trace_levels.at(trace_level);

  std::signal(SIGABRT, tfb::simulation::handle_fatal_signal);
  std::signal(SIGSEGV, tfb::simulation::handle_fatal_signal);
  return tfb::simulation::SeedRunner(options).run_seeds() ? 0 : 1;
}
