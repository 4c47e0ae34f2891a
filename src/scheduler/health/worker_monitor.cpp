#include "scheduler/health/worker_monitor.h"

#include <cmath>
#include <utility>

#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

// One such frame can be the result of an operator who restarts a worker repeatedly.
constexpr std::uint32_t kMinFailedHealthyCount = 2;
// The time constant of the rate estimates: several times the longest backlog, frame_deadline.
constexpr Duration kRateAveragingTime = 10s;

// The longest stall that over three quarters of the receivers share.
Duration find_common_stall(std::vector<Duration>& durations) {
  if (durations.empty()) return Duration::max();
  const auto quartile = durations.begin() + (std::ssize(durations) - 1) / 4;
  std::ranges::nth_element(durations, quartile);
  return *quartile;
}

std::vector<Duration> list_cluster_stalls(const ClusterState& state, const FarmMonitor& farm,
                                          TimePoint now) {
  std::vector<Duration> durations;
  for (std::uint32_t index = 0; index < state.receivers.size(); ++index) {
    const ReceiverRecord& receiver = state.receivers[index];
    if (receiver.is_selected && receiver.is_in_service() &&
        receiver.worker_fault != WorkerFault::kFailing &&
        farm.is_receiver_up(state, ReceiverId{index}, now)) {
      durations.emplace_back(farm.get_receiver(ReceiverId{index}).report.workers.stall_duration);
    }
  }
  return durations;
}

}  // namespace

std::vector<SetWorkerFault> WorkerMonitor::find_changes(double frame_rate_hz, TimePoint now) {
  record_rate(frame_rate_hz, now);
  common_stall_times_.resize(state_.receivers.size(), start_time_);
  const FarmSummary summary = summarize_farm(now);
  std::vector<SetWorkerFault> changes;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    const ReceiverRecord& receiver = state_.receivers[index];
    if (receiver.partition_index != partition_index_ ||
        !farm_.is_receiver_up(state_, receiver_id, now))
      continue;
    const WorkerFault fault = choose_fault(receiver_id, summary, now);
    if (fault == receiver.worker_fault) continue;
    changes.push_back({receiver_id, receiver.incarnation, fault});
    // The next drain or undrain needs a new summary.
    if (fault == WorkerFault::kFailing || receiver.worker_fault == WorkerFault::kFailing) break;
  }
  return changes;
}

WorkerFault WorkerMonitor::choose_fault(ReceiverId receiver_id, const FarmSummary& summary,
                                        TimePoint now) {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  if (receiver.worker_fault == WorkerFault::kFailing) {
    const bool is_needed = summary.capacity_hz < min_rate_hz_ || summary.nonfull_count == 0;
    return is_needed && is_available(receiver_id, now) ? WorkerFault::kNone : WorkerFault::kFailing;
  }
  if (farm_.get_receiver(receiver_id).report.workers.is_blocked &&
      (receiver.worker_fault == WorkerFault::kBlocked ||
       is_blocked_alone(receiver_id, summary.stall_duration, now))) {
    return WorkerFault::kBlocked;
  }
  const bool is_drained = receiver.failed_healthy_count >= kMinFailedHealthyCount &&
                          summary.capacity_hz - receiver.capacity_hz > max_rate_hz_ &&
                          summary.nonfull_count > (has_free_slot(receiver_id) ? 1 : 0);
  return is_drained ? WorkerFault::kFailing : WorkerFault::kNone;
}

WorkerMonitor::FarmSummary WorkerMonitor::summarize_farm(TimePoint now) const {
  FarmSummary summary;
  std::vector<Duration> stall_durations;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    const ReceiverRecord& receiver = state_.receivers[index];
    if (!is_available(receiver_id, now) || receiver.worker_fault == WorkerFault::kFailing) continue;
    stall_durations.emplace_back(farm_.get_receiver(receiver_id).report.workers.stall_duration);
    if (receiver.worker_fault != WorkerFault::kNone) continue;
    summary.capacity_hz += receiver.capacity_hz;
    summary.nonfull_count += has_free_slot(receiver_id) ? 1 : 0;
  }
  // The frames of a stopped run can move to any run, so the stall must be that of all.
  if (state_.partitions.size() > 1 &&
      (stall_durations.empty() || !state_.partitions[partition_index_].run.is_active())) {
    stall_durations = list_cluster_stalls(state_, farm_, now);
  }
  summary.stall_duration = find_common_stall(stall_durations);
  return summary;
}

void WorkerMonitor::record_rate(double frame_rate_hz, TimePoint now) {
  const Duration interval = std::min(now - std::exchange(rate_time_, now), kRateAveragingTime);
  const double weight = to_seconds(interval) / to_seconds(kRateAveragingTime);
  min_rate_hz_ = std::min(frame_rate_hz, std::lerp(min_rate_hz_, frame_rate_hz, weight));
  max_rate_hz_ = std::max(frame_rate_hz, std::lerp(max_rate_hz_, frame_rate_hz, weight));
}

// The next frame's size is unknown, so a region that is over half full may already refuse it.
bool WorkerMonitor::has_free_slot(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  return farm_.get_receiver(receiver_id).report.credit_limit > receiver.assignment_count &&
         2 * count_used_bytes(receiver) <= receiver.profile.buffer_bytes;
}

bool WorkerMonitor::is_available(ReceiverId receiver_id, TimePoint now) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  return state_.partitions[partition_index_].has_receiver(receiver) && receiver.is_in_service() &&
         farm_.is_receiver_up(state_, receiver_id, now);
}

// After a stall of the farm the workers resume one by one, so each gets its timeout again.
bool WorkerMonitor::is_blocked_alone(ReceiverId receiver_id, Duration farm_stall_duration,
                                     TimePoint now) {
  const WorkerReport& workers = farm_.get_receiver(receiver_id).report.workers;
  if (!workers.is_blocked) return false;
  TimePoint& common_stall_time = common_stall_times_[to_integer(receiver_id)];
  if (farm_stall_duration >= workers.stall_duration / 2) common_stall_time = now;
  return now - common_stall_time >= workers.timeout;
}

std::optional<NodeCondition> find_worker_condition(const ReceiverRecord& receiver,
                                                   const ReceiverReport& report) {
  if (receiver.worker_fault == WorkerFault::kFailing ||
      receiver.failed_healthy_count >= kMinFailedHealthyCount) {
    return NodeCondition::kWorkersFailing;
  }
  if (!report.workers.hung_workers.empty()) return NodeCondition::kWorkerHung;
  if (!report.workers.is_blocked) return std::nullopt;
  // A receiver that has given back its frames no longer reports an absence.
  const bool is_absent =
      report.is_worker_absent || receiver.condition == NodeCondition::kWorkerAbsent;
  return is_absent ? NodeCondition::kWorkerAbsent : NodeCondition::kWorkerHung;
}

}  // namespace tfb
