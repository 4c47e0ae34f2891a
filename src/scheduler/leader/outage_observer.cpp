#include "scheduler/leader/outage_observer.h"

namespace tfb {
namespace {

// The senders of a stopped run may be switched off.
std::size_t count_witnesses(const ClusterState& state) {
  std::size_t sender_count = 0;
  for (const PartitionState& partition : state.partitions) {
    if (partition.run.is_active()) sender_count += partition.run.senders.size();
  }
  return sender_count > 0 ? sender_count : state.get_latest_partition().run.senders.size();
}

}  // namespace

// The label is from another clock, so the senders' evidence is preferred.
OutageObserver::OutageObserver(const ClusterState& state, const FarmMonitor& farm,
                               TimePoint outage_start_time, TimePoint now,
                               std::chrono::microseconds unix_time)
    : state_(state), farm_(farm), outage_start_time_(outage_start_time), term_start_time_(now) {
  if (!lacks_witnesses()) return;
  const double age_s = std::chrono::duration<double>(unix_time).count() -
                       farm.get_save_history().get_entry_unix_time().count();
  if (age_s >= 0)
    unwitnessed_service_time_ = now - convert_seconds(std::min(age_s, to_seconds(24h * 365)));
}

bool OutageObserver::lacks_witnesses() const {
  const auto is_absent = [&](SenderId id) {
    const NodeCondition condition = state_.senders.at(to_integer(id)).condition;
    return condition == NodeCondition::kSilent || condition == NodeCondition::kDisconnected;
  };
  std::size_t absent_count = 0;
  for (const PartitionState& partition : state_.partitions) {
    if (partition.run.is_active())
      absent_count += std::ranges::count_if(partition.run.senders, is_absent);
  }
  return absent_count > 0 && 2 * absent_count >= count_witnesses(state_);
}

std::optional<OutageObserved> OutageObserver::record_status(const SenderStatus& status,
                                                            TimePoint now) {
  if (!status.batch_gap_age || *status.batch_gap_age <= 0us ||
      *status.batch_gap_age > to_microseconds(now - evaluation_time_)) {
    return std::nullopt;
  }
  // An earlier leader has ended that gap, and has lasted long enough to record it.
  const TimePoint gap_end_time =
      now - std::clamp(status.batch_gap_end_age, 0us, *status.batch_gap_age);
  if (gap_end_time < term_start_time_ - kReconnectTime - kRegistrationRetryPeriod)
    return std::nullopt;
  if (now - first_report_time_ > farm_.get_timing().frame_deadline) {
    reporting_senders_.clear();
    first_report_time_ = now;
    batch_time_ = kLongAgo;
    watch_time_ = gap_end_time_ = kNever;
  }
  reporting_senders_.insert(status.sender_id);
  batch_time_ = std::max(batch_time_, now - *status.batch_gap_age);
  watch_time_ = std::min(
      watch_time_, now - *status.batch_gap_age +
                       std::clamp(status.batch_gap_pause_duration, 0us, *status.batch_gap_age));
  gap_end_time_ = std::min(gap_end_time_, gap_end_time);
  if (2 * reporting_senders_.size() < count_witnesses(state_)) return std::nullopt;
  evaluation_time_ = now;
  const bool precedes_term = batch_time_ < term_start_time_;
  // A restarted replica has no evidence of its own, and a paused or cut-off sender has none either.
  const TimePoint start_time = std::max(
      batch_time_, outage_start_time_ == kLongAgo ? std::max(watch_time_, unwitnessed_service_time_)
                                                  : outage_start_time_);
  const TimePoint end_time =
      precedes_term ? std::min(term_start_time_, gap_end_time_) : farm_.get_restart_time();
  const Duration duration =
      precedes_term ? end_time - start_time : farm_.get_stall_overlap(batch_time_);
  if (duration <= kReconnectTime) return std::nullopt;
  return OutageObserved{to_microseconds(duration), to_microseconds(now - end_time)};
}

}  // namespace tfb
