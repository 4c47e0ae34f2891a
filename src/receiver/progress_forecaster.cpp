#include "receiver/progress_forecaster.h"

#include <algorithm>
#include <utility>

namespace tfb {

void ProgressForecaster::apply_view(const std::vector<ListedFrame>& frames, TimePoint now) {
  std::erase_if(attempts_, [&](const auto& entry) {
    return std::ranges::find(frames, entry.first, &ListedFrame::attempt) == frames.end();
  });
  for (const ListedFrame& frame : frames) {
    if (frame.attempt == AttemptId{} || frame.is_incomplete || attempts_.contains(frame.attempt))
      continue;
    const std::uint64_t total_bytes =
        frame.frame_bytes + (attempts_.empty() ? 0 : attempts_.rbegin()->second.pending_bytes);
    const TimePoint check_time =
        now + timing_.get_first_milestone(compute_wire_time(frame.frame_bytes, link_bytes_per_s_));
    attempts_[frame.attempt] = {
        frame.frame_bytes, total_bytes, total_bytes, frame.senders.size(), now,
        check_time,        check_time};
  }
}

bool ProgressForecaster::check_progress(const std::vector<SlotReport>& slots, TimePoint now) {
  bool is_report_due = false;
  std::uint64_t pending_bytes = 0;
  for (auto& [id, attempt] : attempts_) {
    const auto slot = std::ranges::find(slots, id, &SlotReport::attempt);
    if (slot == slots.end() || slot->status != SlotStatus::kBuilding) {
      attempt.check_time = kNever;
      attempt.pending_bytes = pending_bytes;
      continue;
    }
    if (!slot->missing_senders.empty()) {
      pending_bytes += attempt.frame_bytes - std::min(slot->received_bytes, attempt.frame_bytes);
    }
    if (now < attempt.check_time) continue;
    is_report_due |= check_attempt(attempt, pending_bytes, slot->missing_senders.size(), now);
  }
  return is_report_due;
}

bool ProgressForecaster::check_attempt(Attempt& attempt, std::uint64_t pending_bytes,
                                       std::size_t missing_count, TimePoint now) const {
  const bool has_progress =
      pending_bytes < attempt.pending_bytes || missing_count < attempt.missing_count;
  attempt.pending_bytes = pending_bytes;
  attempt.missing_count = missing_count;
  attempt.check_time = now + timing_.progress_period;
  if (!has_progress) return !std::exchange(attempt.is_stalled, true);
  attempt.is_stalled = false;
  const Duration elapsed = now - attempt.start_time;
  const std::uint64_t received_bytes =
      attempt.total_bytes - std::min(pending_bytes, attempt.total_bytes);
  const Duration remaining = convert_seconds(std::min(
      to_seconds(timing_.frame_deadline), to_seconds(elapsed) * static_cast<double>(pending_bytes) /
                                              static_cast<double>(received_bytes + 1)));
  if (now >= attempt.end_time)
    attempt.overrun_start_time = std::min(attempt.overrun_start_time, now);
  const Duration overrun = now - std::min(attempt.overrun_start_time, now);
  attempt.end_time = attempt.check_time + remaining;
  attempt.check_time += std::min(elapsed, std::max(remaining, overrun));
  return true;
}

void ProgressForecaster::add_forecasts(std::vector<SlotReport>& slots, TimePoint now) {
  for (SlotReport& slot : slots) {
    const auto entry = attempts_.find(slot.attempt);
    if (entry == attempts_.end()) continue;
    Attempt& attempt = entry->second;
    if (slot.status != SlotStatus::kBuilding) {
      attempt.check_time = kNever;
      continue;
    }
    slot.forecast = {attempt.is_stalled, to_microseconds(attempt.check_time - now),
                     to_microseconds(attempt.end_time - now)};
  }
}

TimePoint ProgressForecaster::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& entry : attempts_) deadline = std::min(deadline, entry.second.check_time);
  return deadline;
}

}  // namespace tfb
