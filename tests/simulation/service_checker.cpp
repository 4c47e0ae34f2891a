#include "service_checker.h"

#include <algorithm>
#include <set>

#include "protocol/timing.h"

namespace tfb::simulation {

namespace {

// A receiver counts as healthy this long after a fault. P5 and P6 grant 5 s; refusals are held to
// less, because most seeds are shorter than that.
constexpr Duration kBalanceRecoveryTime = 5s;
constexpr Duration kRefusalRecoveryTime = 1500ms;
// The time that the credit for a released slot may take to reach a stable leader.
constexpr Duration kCreditDelay = 100ms;
constexpr Duration kBalanceWindow = 60s;
constexpr Duration kWindowStep = 50ms;
constexpr Duration kBurstWindow = 2s;
constexpr double kMaxBurstFrameCount = 3;

double count_saves(const ReceiverHistory& receiver, TimeInterval period) {
  return static_cast<double>(std::ranges::lower_bound(receiver.save_times, period.end) -
                             std::ranges::lower_bound(receiver.save_times, period.begin));
}

std::optional<std::size_t> find_healthy_free_receiver(const History& history,
                                                      const Scenario& scenario, FrameKey key,
                                                      Duration time) {
  const TimeInterval recovery_period{time - kRefusalRecoveryTime, time};
  for (std::size_t index = 0; index < history.receivers.size(); ++index) {
    const ReceiverHistory& receiver = history.receivers[index];
    if (history.can_take_frame(scenario, index, key, {time - kCreditDelay, time}) &&
        !overlaps_any_interval(receiver.fault_intervals, recovery_period) &&
        !overlaps_any_interval(receiver.takeover_intervals, recovery_period)) {
      return index;
    }
  }
  return std::nullopt;
}

// True if a healthy receiver saved a newer frame when `key` still had time for another attempt.
// With buffer_bytes, only a frame that is at least as large shows that `key` had space.
bool is_starved(const History& history, const Scenario& scenario, FrameKey key,
                Duration drop_time) {
  const TimeInterval period{drop_time - 500ms, drop_time - 250ms};
  const std::uint64_t max_frame_bytes =
      history.frames.at(key).payload_bytes + scenario.sender_count * kPieceAlignmentBytes;
  return std::any_of(history.frames.upper_bound(key), history.frames.end(), [&](const auto& entry) {
    const FrameHistory& frame = entry.second;
    const bool is_of_detector = scenario.get_detector_index(get_series_id(entry.first.run_id)) ==
                                scenario.get_detector_index(get_series_id(key.run_id));
    return is_of_detector && frame.owner_index && frame.save_time >= period.begin &&
           frame.save_time < period.end &&
           (scenario.receivers[*frame.owner_index].buffer_bytes == 0 ||
            frame.payload_bytes >= max_frame_bytes) &&
           !overlaps_any_interval(history.receivers[*frame.owner_index].fault_intervals,
                                  {period.begin - kRefusalRecoveryTime, drop_time});
  });
}

// The healthy receivers of a window, and what they saved in it.
struct HealthyReceivers {
  std::vector<std::size_t> indexes;
  double saved_count = 0;
  double capacity_hz = 0;

  double get_share(const ReceiverShape& receiver) const {
    return saved_count * receiver.get_capacity_hz() / capacity_hz;
  }
};

HealthyReceivers find_healthy_receivers(const History& history, const Scenario& scenario,
                                        TimeInterval window) {
  HealthyReceivers healthy;
  for (std::size_t index = 0; index < history.receivers.size(); ++index) {
    const ReceiverHistory& receiver = history.receivers[index];
    if (!receiver.has_space(window, scenario.get_slot_bytes()) ||
        overlaps_any_interval(receiver.fault_intervals,
                              {window.begin - kBalanceRecoveryTime, window.end})) {
      continue;
    }
    healthy.indexes.push_back(index);
    healthy.saved_count += count_saves(receiver, window);
    healthy.capacity_hz += scenario.receivers[index].get_capacity_hz();
  }
  return healthy;
}

bool is_within_bound(double saved_count, double share) {
  return std::abs(saved_count - share) <= std::max(0.1 * share, 1.1);
}

std::uint64_t check_shares(const History& history, const Scenario& scenario, TimeInterval window) {
  const HealthyReceivers healthy = find_healthy_receivers(history, scenario, window);
  for (const std::size_t index : healthy.indexes) {
    const double saved_count = count_saves(history.receivers[index], window);
    const double share = healthy.get_share(scenario.receivers[index]);
    require_property(is_within_bound(saved_count, share),
                     "P5: receiver-{} saved {} frames in the window from {:.2f} s, expected {:.2f}",
                     index, saved_count, to_seconds(window.begin), share);
  }
  return healthy.indexes.size();
}

// By receiver, of those that begin before `end_time`. Only in kSlowHosts does a paused receiver
// count as healthy.
std::vector<Duration> list_longest_stalls(const Scenario& scenario, Duration end_time) {
  std::vector<Duration> durations(scenario.receivers.size());
  for (const Fault& fault : scenario.faults) {
    if (scenario.profile != Profile::kSlowHosts || fault.kind != FaultKind::kPause ||
        fault.target.role != TargetRole::kReceivers || fault.start_time >= end_time) {
      continue;
    }
    for (std::uint32_t offset = 0; offset < fault.target.count; ++offset) {
      Duration& duration = durations.at(fault.target.first_index + offset);
      duration = std::max(duration, fault.duration);
    }
  }
  return durations;
}

// P5 excludes a receiver that has just returned, but it must not get the turns that it missed at
// once. One that keeps stalling can meet P5 only if it saves the frames of a stall before the next.
void check_bursts(const History& history, const Scenario& scenario, TimeInterval window) {
  const HealthyReceivers healthy = find_healthy_receivers(history, scenario, window);
  if (2 * healthy.indexes.size() < history.receivers.size()) return;
  const std::vector<Duration> stall_durations =
      list_longest_stalls(scenario, window.end - history.load_start_time);
  for (std::size_t index = 0; index < history.receivers.size(); ++index) {
    const double saved_count = count_saves(history.receivers[index], window);
    const double share = healthy.get_share(scenario.receivers[index]);
    // From 1 kHz, the last group of the window can fill half of the slots.
    const double extension_count =
        scenario.frame_period < 1ms ? scenario.receivers[index].slot_count / 2.0 - 1 : 0;
    const double stall_count = to_seconds(stall_durations.at(index)) /
                               to_seconds(scenario.frame_period) *
                               scenario.receivers[index].get_capacity_hz() / healthy.capacity_hz;
    require_property(
        saved_count <= share + stall_count + kMaxBurstFrameCount + std::max(extension_count, 0.0),
        "burst: receiver-{} saved {} frames in the window from {:.2f} s, expected {:.2f}", index,
        saved_count, to_seconds(window.begin), share);
  }
}

}  // namespace

void check_drop_is_unavoidable(const History& history, const Scenario& scenario,
                               const FramesDropped& drop, Duration time) {
  const auto end = history.frames.upper_bound({drop.run_id, drop.range.last});
  for (auto entry = history.frames.lower_bound({drop.run_id, drop.range.first}); entry != end;
       ++entry) {
    const auto& [key, frame] = *entry;
    if (frame.is_drop_forced || !frame.is_generated) continue;
    require_property(drop.reason == Outcome::kNoCredit || drop.reason == Outcome::kTransferTimeout,
                     "avoidable drop: {} is dropped as {}", key, get_name(drop.reason));
    require_property(drop.reason == Outcome::kNoCredit || !is_starved(history, scenario, key, time),
                     "P3: {} timed out, while healthy receivers took newer frames", key);
    const std::optional<std::size_t> receiver_index =
        find_healthy_free_receiver(history, scenario, key, time);
    require_property(!receiver_index, "P6: {} is dropped as {}, but receiver-{} has a free slot",
                     key, get_name(drop.reason), receiver_index.value_or(0));
  }
}

Duration check_frame_deadlines(const History& history) {
  Duration max_latency{};
  for (const auto& [key, frame] : history.frames) {
    if (!frame.publish_time || frame.has_stray_piece || !history.is_in_run(key)) continue;
    // A continuation may have excluded every sender that has a piece.
    const auto has_published = [&pieces = frame](SenderId id) {
      return pieces.publishing_senders[to_integer(id)] &&
             std::ranges::count(pieces.excluded_senders, id) == 0;
    };
    if (std::ranges::none_of(history.get_senders(key), has_published)) continue;
    const Duration deadline = *frame.publish_time + Timing{}.frame_deadline;
    // No outcome can reach a readout through a sender that is down.
    const TimeInterval report_period{deadline - 1s, deadline};
    if (!frame.owner_index && overlaps_any_interval(history.sender_outages, report_period))
      continue;
    require_property(frame.report_time.value_or(Duration::max()) <= deadline,
                     "P1: {} has no outcome at any readout at its deadline, {:.3f} s", key,
                     to_seconds(deadline));
    if (!frame.is_drop_forced) {
      max_latency = std::max(max_latency, *frame.report_time - *frame.publish_time);
    }
  }
  return max_latency;
}

std::size_t count_unbalanced_receivers(const History& history, const Scenario& scenario,
                                       TimeInterval period) {
  std::set<std::size_t> indexes;
  for (Duration begin = period.begin; begin + kBalanceWindow <= period.end; begin += kWindowStep) {
    const TimeInterval window{begin, begin + kBalanceWindow};
    const HealthyReceivers healthy = find_healthy_receivers(history, scenario, window);
    for (const std::size_t index : healthy.indexes) {
      if (!is_within_bound(count_saves(history.receivers[index], window),
                           healthy.get_share(scenario.receivers[index])))
        indexes.insert(index);
    }
  }
  return indexes.size();
}

std::uint64_t check_balance(const History& history, const Scenario& scenario, TimeInterval period) {
  std::uint64_t share_count = 0;
  for (Duration begin = period.begin; begin + kBalanceWindow <= period.end; begin += kWindowStep) {
    share_count += check_shares(history, scenario, {begin, begin + kBalanceWindow});
  }
  for (Duration begin = period.begin; begin < period.end; begin += kBurstWindow / 4) {
    check_bursts(history, scenario, {begin, begin + kBurstWindow});
  }
  return share_count;
}

}  // namespace tfb::simulation
