#include "measurements.h"

#include <algorithm>

#include "bandwidth_checker.h"

namespace tfb::simulation {

namespace {

// A latency is normal up to this multiple of the highest one before the first disturbance.
constexpr double kNormalLatencyFactor = 1.5;

struct FrameTiming {
  Duration publish_time;
  Duration latency;
  bool is_saved;
};

// In ascending order of latency.
std::vector<FrameTiming> list_frame_timings(const History& history) {
  std::vector<FrameTiming> timings;
  for (const auto& [key, frame] : history.frames) {
    if (!frame.publish_time || !frame.report_time || !history.is_in_run(key)) continue;
    timings.push_back(
        {*frame.publish_time, *frame.report_time - *frame.publish_time, !history.is_dropped(key)});
  }
  std::ranges::sort(timings, {}, &FrameTiming::latency);
  return timings;
}

// From the end of the last fault or overload to the first piece of the last frame that is dropped
// or has an abnormal latency.
Duration measure_recovery_time(const History& history, const Scenario& scenario,
                               const std::vector<FrameTiming>& timings) {
  std::vector<TimeInterval> disturbances;
  for (const Fault& fault : scenario.faults) {
    const Duration begin = history.load_start_time + fault.start_time;
    // The service does not wait for a replica to return.
    const bool is_failover = fault.target.role == TargetRole::kLeader;
    disturbances.push_back({begin, is_failover ? begin : begin + fault.duration});
  }
  if (scenario.links->is_overloaded()) {
    disturbances.push_back(get_bottleneck_interval(history, scenario));
  }
  if (disturbances.empty()) return 0s;
  const Duration begin = std::ranges::min(disturbances, {}, &TimeInterval::begin).begin;
  const Duration end = std::ranges::max(disturbances, {}, &TimeInterval::end).end;
  Duration max_normal_latency{};
  for (const FrameTiming& frame : timings) {
    if (frame.publish_time + frame.latency >= begin) continue;
    max_normal_latency = scale_duration(frame.latency, kNormalLatencyFactor);
  }
  Duration recovery_time{};
  for (const FrameTiming& frame : timings) {
    if (frame.is_saved && frame.latency <= max_normal_latency) continue;
    recovery_time = std::max(recovery_time, frame.publish_time - end);
  }
  return recovery_time;
}

}  // namespace

Measurements measure_service(const History& history, const Scenario& scenario,
                             std::uint64_t replica_message_count) {
  const std::vector<FrameTiming> timings = list_frame_timings(history);
  if (timings.empty()) return {};
  const auto frame_count = static_cast<double>(timings.size());
  const auto get_latency_ms = [&](double quantile) {
    return to_milliseconds(timings[static_cast<std::size_t>(quantile * (frame_count - 1))].latency);
  };
  Measurements measurements{
      {"frames", frame_count},
      {"dropped", std::ranges::count(timings, false, &FrameTiming::is_saved)},
      {"attempts", history.attempts.size()},
      {"p50_ms", get_latency_ms(0.5)},
      {"p99_ms", get_latency_ms(0.99)},
      {"p999_ms", get_latency_ms(0.999)},
      {"max_ms", get_latency_ms(1)},
      {"replica_messages_per_frame", static_cast<double>(replica_message_count) / frame_count},
      {"recovery_s", to_seconds(measure_recovery_time(history, scenario, timings))}};
  if (scenario.links->bottleneck) {
    const Goodput goodput = measure_goodput(history, scenario);
    measurements.emplace_back("saved_fraction", goodput.saved_fraction);
    measurements.emplace_back("goodput", goodput.saved_fraction / goodput.feasible_fraction);
  }
  return measurements;
}

}  // namespace tfb::simulation
