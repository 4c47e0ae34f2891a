#include "scheduler/assignment/turn_schedule.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tfb {

namespace {

// Turns that are this late leave a window one tolerance short.
constexpr Duration kToleratedTurnDelay = scale_duration(kBalanceWindow, kBalanceTolerance);
// More turns than these could not be made up without a gap one window later.
constexpr Duration kMaxTurnDelay = 2 * kToleratedTurnDelay;
// Whole frames can use half of the tolerance, and the attempts of a late turn another quarter.
constexpr Duration kSafeTurnDelay = kToleratedTurnDelay / 4;
// A receiver makes up one turn per kBurstSpan. While its turns are later than kSafeTurnDelay, it
// gets up to this multiple of its rate, because its host may run only for a part of the time.
constexpr VirtualTime kMaxRateFactor = 4;
// In any kBurstSpan, a receiver gets at most kMaxExtraTurnCount turns more than its share.
constexpr Duration kBurstSpan = 2s;
constexpr double kMaxExtraTurnCount = 1.5;

}  // namespace

std::size_t count_unsaved_attempts(const ReceiverRecord& receiver) {
  return std::ranges::count(receiver.open_attempts, false, &OpenAttempt::is_saved);
}

void TurnSchedule::set_utilisation(double utilisation) {
  if (utilisation == 0) return;
  const auto convert_duration = [&](Duration duration) {
    return static_cast<VirtualTime>(scale_duration(duration, utilisation).count());
  };
  max_delay_ = convert_duration(kMaxTurnDelay);
  safe_delay_ = convert_duration(kSafeTurnDelay);
  burst_span_ = convert_duration(kBurstSpan);
}

void TurnSchedule::record_event(const LedgerEvent& event) {
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    if (assignment.is_saved) return;
    Entry& entry = get_entry(assignment.receiver_id);
    const ReceiverRecord& receiver = state_.get_receiver(assignment.receiver_id);
    const VirtualTime time = partition_.virtual_time;
    entry.is_late =
        !entry.max_delay && time + receiver.get_stride() >= receiver.next_turn + safe_delay_;
    entry.paced_time = std::max(entry.paced_time, time);
    if (entry.is_late) entry.paced_time = std::min(entry.paced_time, time + receiver.get_stride());
    entry.paced_time += get_paced_stride(receiver);
    entry.max_delay.reset();
    entry.min_turn = 0;
    while (entry.start_times.size() > 1 && entry.start_times.front() + burst_span_ <= time)
      entry.start_times.pop_front();
    entry.start_times.push_back(time);
  };
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    const FrameRecord* frame = state_.find_frame(revocation.key);
    Entry& entry = get_entry(revocation.receiver_id);
    if ((frame != nullptr && frame->is_saved) || entry.start_times.empty()) return;
    entry.start_times.pop_back();
    entry.paced_time -=
        std::min(entry.paced_time, get_paced_stride(state_.get_receiver(revocation.receiver_id)));
  };
  const auto handle_registration = [&](const ReceiverRegistered& registration) {
    const ReceiverId id = registration.receiver_id;
    // Its latest assignments still limit a burst.
    Entry& entry = get_entry(id);
    entry = {.start_times = std::move(entry.start_times),
             .max_delay = state_.get_receiver(id).get_stride()};
  };
  // Its capacity may have changed.
  const auto handle_change = [&](const ReceiverChanged& change) {
    get_entry(change.receiver_id).paced_time = 0;
  };
  std::visit(Overloaded{handle_assignment, handle_revocation, handle_registration, handle_change,
                        [](const auto&) {}},
             event);
}

void TurnSchedule::limit_delay(ReceiverId receiver_id, VirtualTime max_delay) {
  Entry& entry = get_entry(receiver_id);
  entry.max_delay = std::min(entry.max_delay.value_or(max_delay), max_delay);
  // Another partition has its own virtual time.
  if (!partition_.has_receiver(state_.get_receiver(receiver_id)))
    entry = {.max_delay = entry.max_delay};
}

void TurnSchedule::skip_turn(ReceiverId receiver_id) {
  const VirtualTime turn = get_turn(receiver_id);
  if (turn >= partition_.virtual_time)
    get_entry(receiver_id).min_turn = turn + state_.get_receiver(receiver_id).get_stride();
}

// Turns are forfeited in whole strides, so the receiver keeps its phase.
VirtualTime TurnSchedule::get_turn(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const Entry& entry = get_entry(receiver_id);
  const VirtualTime stride = receiver.get_stride();
  const VirtualTime turn = std::max(receiver.next_turn, entry.min_turn);
  if (partition_.virtual_time <= turn + entry.max_delay.value_or(std::max(max_delay_, stride)))
    return turn;
  return turn + (partition_.virtual_time - turn - stride / 2 + stride - 1) / stride * stride;
}

VirtualTime TurnSchedule::get_start_time(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const Entry& entry = get_entry(receiver_id);
  const std::deque<VirtualTime>& times = entry.start_times;
  const VirtualTime stride = receiver.get_stride();
  const VirtualTime turn = get_turn(receiver_id);
  if (times.empty()) return turn;
  const VirtualTime urgent_time =
      std::max(turn + safe_delay_, times.back() + stride / kMaxRateFactor);
  VirtualTime start_time =
      std::max(turn, std::min(std::max(entry.paced_time, stride) - stride, urgent_time));
  const auto max_count = static_cast<std::size_t>(
      static_cast<double>(burst_span_) / static_cast<double>(stride) + kMaxExtraTurnCount);
  if (times.size() >= max_count)
    start_time = std::max(start_time, times[times.size() - max_count] + burst_span_);
  // Open attempts queue on its link, so they start at twice its rate at most.
  if (const std::size_t count = std::min(count_unsaved_attempts(receiver), times.size()); count > 0)
    start_time = std::max(start_time, times[times.size() - count] + count * stride / 2);
  return start_time;
}

// A receiver that is already late keeps its rate, and makes up its turns afterwards.
bool TurnSchedule::can_defer_turn(ReceiverId receiver_id) const {
  const VirtualTime stride = state_.get_receiver(receiver_id).get_stride();
  const Entry& entry = get_entry(receiver_id);
  const std::deque<VirtualTime>& times = entry.start_times;
  const VirtualTime max_delay =
      std::min(stride - stride / 4, entry.max_delay.value_or(safe_delay_));
  return partition_.virtual_time < get_turn(receiver_id) + max_delay ||
         (!times.empty() && partition_.virtual_time < times.back() + stride);
}

// The stride of a receiver that gets one more turn in each burst_span_.
VirtualTime TurnSchedule::get_paced_stride(const ReceiverRecord& receiver) const {
  return static_cast<VirtualTime>(1 / (1 / static_cast<double>(receiver.get_stride()) +
                                       1 / static_cast<double>(burst_span_ + 1)));
}

TurnSchedule::Entry& TurnSchedule::get_entry(ReceiverId receiver_id) {
  entries_.resize(state_.receivers.size());
  return entries_.at(to_integer(receiver_id));
}

const TurnSchedule::Entry& TurnSchedule::get_entry(ReceiverId receiver_id) const {
  static const Entry unused;
  return to_integer(receiver_id) < entries_.size() ? entries_[to_integer(receiver_id)] : unused;
}

}  // namespace tfb
