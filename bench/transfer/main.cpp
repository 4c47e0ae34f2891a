// Times the piece transport without a scheduler, and prints one JSON line. Latency runs from a
// frame's due time to its last verified piece. CPU time is that of the benchmark's own processes.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <numeric>
#include <random>
#include <thread>

#include "base/file_descriptor.h"
#include "net/socket.h"
#include "nodes.h"
#include "protocol/ids.h"

namespace tfb {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

void add_options(CLI::App& app, BenchmarkOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--sender-count", options.sender_count)->check(CLI::PositiveNumber);
  app.add_option("--receiver-count", options.receiver_count)->check(CLI::PositiveNumber);
  app.add_option("--piece-bytes", options.piece_bytes, "Mean size");
  app.add_option("--piece-size-sigma", options.piece_size_sigma, "Log-normal spread");
  app.add_option("--frame-period-ms", options.frame_period_ms);
  app.add_option("--frame-count", options.frame_count, "Measured frames")
      ->check(CLI::PositiveNumber);
  app.add_option("--warmup-frame-count", options.warmup_frame_count);
  app.add_option("--burst-frame-count", options.burst_frame_count, "Frames that are due together")
      ->check(CLI::PositiveNumber);
  app.add_option("--group-frame-count", options.group_frame_count,
                 "Consecutive frames per receiver")
      ->check(CLI::PositiveNumber);
  app.add_option("--paused-sender-count", options.paused_sender_count, "For 60 ms in each frame");
  app.add_option("--slot-count", options.slot_count)->check(CLI::PositiveNumber);
  app.add_option("--region-bytes", options.region_bytes, "Each sender's buffer; at least a piece");
  app.add_option("--link-mbit-s", options.link_mbit_s, "As declared to the receivers");
  app.add_option("--link-queue-kib", options.link_queue_kib, "As declared to the receivers");
  app.add_option("--sender-thread-count", options.sender_thread_count);
  app.add_option("--receiver-thread-count", options.receiver_thread_count);
  app.add_flag("--copy", options.is_copying, "Copy large pieces instead of using sendfile");
  app.add_option("--sender-address", options.sender_address);
  app.add_option("--receiver-namespace", options.receiver_namespace, "Path of a network namespace");
}

template <typename T>
std::span<T> allocate_shared(std::size_t count) {
  void* const address =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<T*>(address), count};
}

Benchmark create_benchmark(BenchmarkOptions options) {
  options.frame_count += options.warmup_frame_count;
  Benchmark benchmark{.options = options,
                      .state = allocate_shared<SharedState>(1).data(),
                      .ports = allocate_shared<std::atomic<std::uint16_t>>(options.sender_count),
                      .build_times = allocate_shared<std::atomic<TimePoint>>(options.frame_count)};
  std::mt19937_64 random(1);
  std::normal_distribution normal;
  const double sigma = options.piece_size_sigma;
  for (std::size_t index = 0; index < options.frame_count; ++index) {
    std::uint64_t frame_bytes = 0;
    for (std::uint64_t& size : benchmark.piece_sizes.emplace_back(options.sender_count)) {
      const double factor = std::exp(sigma * normal(random) - sigma * sigma / 2);
      size = static_cast<std::uint64_t>(static_cast<double>(options.piece_bytes) * factor);
      frame_bytes += get_aligned_size(size);
    }
    benchmark.frame_sizes.push_back(frame_bytes);
    const auto& sizes = benchmark.piece_sizes.back();
    benchmark.payload_sizes.push_back(std::reduce(sizes.begin(), sizes.end()));
  }
  return benchmark;
}

std::vector<pid_t> start_processes(const Benchmark& benchmark, std::size_t count,
                                   void (*run)(const Benchmark&, std::size_t)) {
  std::vector<pid_t> processes;
  for (std::size_t index = 0; index < count; ++index) {
    if (processes.emplace_back(check_system_call(fork(), "fork")) != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run(benchmark, index);
  }
  return processes;
}

double get_cpu_seconds(const std::vector<pid_t>& processes) {
  double seconds = 0;
  for (const pid_t process : processes) {
    clockid_t clock = 0;
    timespec time{};
    clock_getcpuclockid(process, &clock);
    clock_gettime(clock, &time);
    seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return seconds;
}

void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + 120s;
  while (!condition()) {
    if (Clock::now() > deadline) throw std::runtime_error("no result within 120 s");
    if (waitpid(-1, nullptr, WNOHANG) > 0) throw std::runtime_error("a node exited");
    std::this_thread::sleep_for(10ms);
  }
}

void print_report(const Benchmark& benchmark, Seconds startup_time, double sender_cpu_s,
                  double receiver_cpu_s) {
  const BenchmarkOptions& options = benchmark.options;
  std::vector<double> latencies_ms;
  double total_bytes = 0;
  TimePoint end_time;
  for (std::size_t index = options.warmup_frame_count; index < options.frame_count; ++index) {
    const TimePoint build_time = benchmark.build_times[index];
    latencies_ms.push_back(Seconds(build_time - benchmark.get_frame_time(index)).count() * 1e3);
    total_bytes += static_cast<double>(benchmark.frame_sizes[index]);
    end_time = std::max(end_time, build_time);
  }
  std::ranges::sort(latencies_ms);
  const std::size_t count = latencies_ms.size();
  const auto piece_count = static_cast<double>(count * options.sender_count);
  const Seconds duration = end_time - benchmark.get_frame_time(options.warmup_frame_count);
  fmt::print(
      R"({{"p50_ms": {:.2f}, "p99_ms": {:.2f}, "max_ms": {:.2f}, "gb_per_s": {:.3f}, )"
      R"("sender_us_per_piece": {:.2f}, "receiver_us_per_piece": {:.2f}, "startup_s": {:.1f}}})"
      "\n",
      latencies_ms[count / 2], latencies_ms[count * 99 / 100], latencies_ms.back(),
      total_bytes / duration.count() / 1e9, sender_cpu_s * 1e6 / piece_count,
      receiver_cpu_s * 1e6 / piece_count, startup_time.count());
}

void run_benchmark(const Benchmark& benchmark) {
  const BenchmarkOptions& options = benchmark.options;
  raise_descriptor_limit(options.sender_count + options.receiver_count + 64);
  const TimePoint launch_time = Clock::now();
  const auto senders = start_processes(benchmark, options.sender_count, run_sender);
  const auto receivers = start_processes(benchmark, options.receiver_count, run_receiver);
  wait_until([&] { return benchmark.state->ready_count == options.receiver_count; });
  const Seconds startup_time = Clock::now() - launch_time;
  benchmark.state->start_time = Clock::now() + 500ms;

  std::this_thread::sleep_until(benchmark.get_frame_time(options.warmup_frame_count) - 1ms);
  const double sender_cpu_s = get_cpu_seconds(senders);
  const double receiver_cpu_s = get_cpu_seconds(receivers);
  std::this_thread::sleep_until(benchmark.get_frame_time(options.frame_count - 1));
  wait_until([&] {
    return std::ranges::count(benchmark.build_times, TimePoint(),
                              [](const auto& time) { return time.load(); }) == 0;
  });
  print_report(benchmark, startup_time, get_cpu_seconds(senders) - sender_cpu_s,
               get_cpu_seconds(receivers) - receiver_cpu_s);
  for (const auto* processes : {&receivers, &senders}) {
    for (const pid_t process : *processes) kill(process, SIGKILL);
  }
  while (wait(nullptr) > 0) {
  }
}

}  // namespace
}  // namespace tfb

int main(int argc, char** argv) try {
  CLI::App app("Times the piece transport without a scheduler.");
  tfb::BenchmarkOptions options;
  tfb::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  tfb::run_benchmark(tfb::create_benchmark(options));
} catch (const std::exception& error) {
  fmt::print(stderr, "transfer_benchmark: {}\n", error.what());
  return 1;
}
