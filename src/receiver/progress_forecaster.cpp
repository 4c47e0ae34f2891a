#include "receiver/progress_forecaster.h"

#include <algorithm>
#include <utility>

namespace tfb {

std::uint64_t ProgressForecaster::RateSample::get_bytes_per_s(TimePoint now) const {
  const double rate =
      static_cast<double>(byte_count) / to_seconds(std::max<Duration>(now - start_time, 1us));
  return static_cast<std::uint64_t>(std::min(rate, static_cast<double>(INT64_MAX)));
}

void ProgressForecaster::PeakRate::record_rate(std::uint64_t sample_bytes_per_s,
                                               std::uint64_t sample_frame_bytes, bool is_short,
                                               Duration max_error) {
  // A small frame shows the latency, or the burst that a link allows, instead of its rate.
  const bool is_far_larger = sample_frame_bytes / kMaxExtrapolationFactor > frame_bytes;
  const bool is_far_smaller = frame_bytes / kMaxExtrapolationFactor > sample_frame_bytes;
  if (is_far_smaller && is_short && compute_wire_time(sample_frame_bytes, bytes_per_s) < max_error)
    return;
  if (sample_bytes_per_s <= (is_far_larger ? 0 : bytes_per_s)) return;
  bytes_per_s = sample_bytes_per_s;
  frame_bytes =
      is_far_smaller && is_short ? sample_frame_bytes : std::max(frame_bytes, sample_frame_bytes);
}

void ProgressForecaster::apply_view(const std::vector<ListedFrame>& frames, TimePoint now) {
  std::vector<AttemptId> open_attempts;
  for (const ListedFrame& frame : frames) {
    if (frame.attempt != AttemptId{}) open_attempts.push_back(frame.attempt);
  }
  std::ranges::sort(open_attempts);
  std::erase_if(attempts_, [&](const auto& entry) {
    if (std::ranges::binary_search(open_attempts, entry.first)) return false;
    record_attempt_end(entry.second);
    return true;
  });
  for (const ListedFrame& frame : frames) {
    if (frame.attempt == AttemptId{} || frame.is_incomplete || attempts_.contains(frame.attempt))
      continue;
    if (get_next_deadline() == kNever) link_sample_ = RateSample{now};
    if (has_incomplete_frame_) link_sample_.reset();
    const TimePoint milestone_time =
        now + timing_.get_first_milestone(compute_wire_time(frame.frame_bytes, link_bytes_per_s_));
    attempts_[frame.attempt] = {.frame_bytes = frame.frame_bytes,
                                .missing_count = frame.senders.size(),
                                .since_start = {now},
                                .since_milestone = {now},
                                .progress_time = now,
                                .check_time = now + timing_.progress_period,
                                .milestone_time = milestone_time,
                                .end_time = milestone_time,
                                .overdue_time = now,
                                .is_copy = frame.source.has_value()};
  }
  has_incomplete_frame_ = std::ranges::any_of(frames, &ListedFrame::is_incomplete);
}

// The leader revokes an attempt that is much slower than the peak rate. If that rate is too high,
// as after bytes that had waited in the sockets, no attempt would ever be completed again.
void ProgressForecaster::record_attempt_end(const Attempt& attempt) {
  constexpr int kMaxSlowAttemptCount = 2;  // One may have met a passing fault.
  if (attempt.is_copy) return;
  if (attempt.received_bytes == attempt.frame_bytes) {
    peak_.frame_bytes = std::max(peak_.frame_bytes, attempt.frame_bytes);
  } else if (attempt.is_stalled || recent_peak_.bytes_per_s == 0 ||
             ++slow_attempt_count_ < kMaxSlowAttemptCount) {
    return;
  } else {
    peak_ = recent_peak_;
  }
  recent_peak_ = {};
  slow_attempt_count_ = 0;
}

bool ProgressForecaster::check_progress(const std::vector<SlotReport>& slots, TimePoint now) {
  record_progress(slots, now);
  bool is_report_due = false;
  for (auto& [id, attempt] : attempts_) {
    if (now >= attempt.check_time) is_report_due |= check_attempt(attempt, now);
  }
  return is_report_due;
}

void ProgressForecaster::record_progress(const std::vector<SlotReport>& slots, TimePoint now) {
  std::uint64_t new_bytes = 0;
  std::uint64_t pending_bytes = 0;
  std::map<AttemptId, const SlotReport*> slots_by_attempt;
  for (const SlotReport& slot : slots) {
    if (attempts_.contains(slot.attempt)) slots_by_attempt.emplace(slot.attempt, &slot);
  }
  for (auto& [id, attempt] : attempts_) {
    const auto entry = slots_by_attempt.find(id);
    const SlotReport* slot = entry != slots_by_attempt.end() ? entry->second : nullptr;
    if (slot == nullptr || slot->status != SlotStatus::kBuilding) attempt.check_time = kNever;
    if (slot == nullptr) continue;
    const std::size_t missing_count = slot->missing_senders.size();
    const bool is_complete =
        attempt.is_copy ? slot->status != SlotStatus::kBuilding : missing_count == 0;
    const std::uint64_t received_bytes =
        is_complete ? attempt.frame_bytes : std::min(slot->received_bytes, attempt.frame_bytes);
    // A piece begins anew after a reconnection.
    new_bytes += received_bytes - std::min(received_bytes, attempt.received_bytes);
    pending_bytes += attempt.frame_bytes - received_bytes;
    if (new_bytes > 0 || received_bytes < attempt.received_bytes ||
        missing_count < attempt.missing_count) {
      attempt.has_progress = true;
      attempt.progress_time = now;
    }
    record_overdue_senders(attempt, slot->overdue_senders, now);
    attempt.received_bytes = received_bytes;
    attempt.missing_count = missing_count;
    attempt.pending_bytes = pending_bytes;
    attempt.since_start.byte_count += new_bytes;
    attempt.since_milestone.byte_count += new_bytes;
  }
  sample_link_rate(slots, new_bytes, now);
}

void ProgressForecaster::sample_link_rate(const std::vector<SlotReport>& slots,
                                          std::uint64_t new_bytes, TimePoint now) {
  // A copy takes another path than the pieces, possibly within this host.
  if (std::ranges::any_of(attempts_, [](const auto& entry) { return entry.second.is_copy; }))
    return link_sample_.reset();
  if (link_sample_ && !attempts_.empty()) {
    const Attempt& newest = attempts_.rbegin()->second;
    link_sample_->byte_count += new_bytes;
    // A shorter sample could be one read of a socket's buffer.
    const bool has_whole_frame =
        newest.pending_bytes == 0 && link_sample_->byte_count >= newest.frame_bytes;
    const bool is_short = now - link_sample_->start_time < timing_.stall_timeout;
    if (is_short && !has_whole_frame) return;
    std::uint64_t bytes_per_s = link_sample_->get_bytes_per_s(now);
    // Bytes that waited in the sockets can exceed the link's rate in one sample.
    if (link_bytes_per_s_ > 0 && std::ranges::none_of(slots, &SlotReport::exceeds_declared_rate)) {
      bytes_per_s = std::min(bytes_per_s, link_bytes_per_s_);
    }
    peak_.record_rate(bytes_per_s, newest.frame_bytes, is_short, timing_.stall_timeout);
    recent_peak_.record_rate(bytes_per_s, newest.frame_bytes, is_short, timing_.stall_timeout);
  }
  link_sample_ = RateSample{now};
}

void ProgressForecaster::record_overdue_senders(Attempt& attempt,
                                                const std::vector<SenderId>& senders,
                                                TimePoint now) {
  std::erase_if(attempt.overdue_senders,
                [&](SenderId id) { return !std::ranges::binary_search(senders, id); });
  if (!attempt.overdue_senders.empty()) return;
  attempt.overdue_senders = senders;
  attempt.overdue_time = now;
}

bool ProgressForecaster::check_attempt(Attempt& attempt, TimePoint now) const {
  const bool has_progress = std::exchange(attempt.has_progress, false);
  attempt.check_time = now + timing_.progress_period;
  const bool has_cut_path = now - attempt.overdue_time >= timing_.get_cut_path_timeout();
  const bool is_milestone = attempt.check_time > attempt.milestone_time;
  if (!is_milestone && !has_cut_path && !attempt.is_stalled) return false;
  // The senders spread their pieces over the wire time, which can leave long gaps.
  const Duration wire_time =
      compute_wire_time(attempt.since_start.byte_count + attempt.pending_bytes, link_bytes_per_s_);
  const bool is_on_schedule =
      attempt.pending_bytes > 0 && now - attempt.since_start.start_time < wire_time &&
      now - attempt.progress_time <
          std::max(timing_.progress_period, scale_duration(wire_time, kSlackShare));
  if (has_cut_path || (!has_progress && !is_on_schedule)) {
    attempt.since_milestone = {now};
    const std::size_t overdue_count = attempt.overdue_senders.size();
    const bool is_changed =
        std::exchange(attempt.reported_overdue_count, overdue_count) > overdue_count;
    const bool is_new = !std::exchange(attempt.is_stalled, true);
    if (!is_new && !is_changed && !is_milestone) return false;
    // The leader drops an unsaved frame after frame_deadline, and times no other attempt.
    attempt.milestone_time =
        now + std::max(timing_.get_cut_path_timeout(),
                       now - attempt.since_start.start_time - timing_.frame_deadline);
    return true;
  }
  attempt.is_stalled = false;
  set_next_milestone(attempt, now);
  return true;
}

void ProgressForecaster::set_next_milestone(Attempt& attempt, TimePoint now) const {
  const Duration elapsed = now - attempt.since_start.start_time;
  // A delay that has ended must not make the forecast late, but a link that has become slow must.
  const std::uint64_t latest_bytes_per_s =
      std::exchange(attempt.since_milestone, {now}).get_bytes_per_s(now);
  const std::uint64_t bytes_per_s = std::max(
      latest_bytes_per_s, std::exchange(attempt.milestone_bytes_per_s, latest_bytes_per_s));
  const Duration remaining =
      std::min(timing_.frame_deadline, compute_wire_time(attempt.pending_bytes, bytes_per_s + 1));
  if (now >= attempt.end_time)
    attempt.overrun_start_time = std::min(attempt.overrun_start_time, now);
  const Duration overrun = now - std::min(attempt.overrun_start_time, now);
  attempt.end_time = attempt.check_time + remaining;
  const Duration max_interval = timing_.get_max_milestone_interval(elapsed + remaining);
  attempt.milestone_time =
      attempt.check_time + std::min({elapsed, std::max(remaining, overrun), max_interval});
}

void ProgressForecaster::add_forecasts(std::vector<SlotReport>& slots, TimePoint now) {
  record_progress(slots, now);
  for (SlotReport& slot : slots) {
    slot.overdue_senders.clear();
    std::vector<SenderId> progressing_senders = std::exchange(slot.progressing_senders, {});
    const auto entry = attempts_.find(slot.attempt);
    if (entry == attempts_.end() || slot.status != SlotStatus::kBuilding) continue;
    const Attempt& attempt = entry->second;
    if (attempt.is_stalled) {
      slot.overdue_senders = attempt.overdue_senders;
      slot.progressing_senders = std::move(progressing_senders);
    }
    slot.forecast = {attempt.is_stalled, to_microseconds(attempt.milestone_time - now),
                     to_microseconds(attempt.end_time - now)};
  }
}

TimePoint ProgressForecaster::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& entry : attempts_) deadline = std::min(deadline, entry.second.check_time);
  return deadline;
}

}  // namespace tfb
