#include "scheduler/leader/outage_observer.h"

namespace tfb {

std::optional<OutageObserved> OutageObserver::record_status(const SenderStatus& status,
                                                            TimePoint now) {
  if (!status.batch_gap_age || *status.batch_gap_age <= 0us ||
      *status.batch_gap_age > to_microseconds(now - evaluation_time_)) {
    return std::nullopt;
  }
  if (now - first_report_time_ > farm_.get_timing().frame_deadline) {
    reporting_senders_.clear();
    first_report_time_ = now;
    batch_time_ = kLongAgo;
  }
  reporting_senders_.insert(status.sender_id);
  batch_time_ = std::max(batch_time_, now - *status.batch_gap_age);
  if (2 * reporting_senders_.size() < state_.list_run_senders().size()) return std::nullopt;
  evaluation_time_ = now;
  const bool precedes_term = batch_time_ < term_start_time_;
  const Duration duration = precedes_term
                                ? term_start_time_ - std::max(batch_time_, outage_start_time_)
                                : farm_.get_stall_overlap(batch_time_);
  if (duration <= kReconnectTime) return std::nullopt;
  const TimePoint end_time = precedes_term ? term_start_time_ : farm_.get_restart_time();
  return OutageObserved{to_microseconds(duration), to_microseconds(now - end_time)};
}

}  // namespace tfb
