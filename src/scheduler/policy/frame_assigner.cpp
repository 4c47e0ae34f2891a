#include "scheduler/policy/frame_assigner.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tfb {

namespace {

// A receiver's delay before it reconnects grows with the outage, up to this, jitter included.
constexpr Duration kMaxReconnectDelay = kReceiverRedialPeriod * 5 / 3;
// A frame that has less time left than this when the leader starts was too old to be promised an
// attempt when the majority returned. It needs a multiple of the attempts' duration. Otherwise a
// backlog that drains slowly would stay at the deadline, where any delay drops the frames behind
// it.
constexpr Duration kRecoveryTime = 250ms;
constexpr int kRecoveryMarginFactor = 6;

}  // namespace

FrameAssigner::FrameAssigner(const ClusterState& state, const FarmMonitor& farm,
                             const FrameTracker& tracker, const AttemptMonitor& attempts,
                             const FrameExpiry& expiry, const LoadMeter& load, TurnQueue& turns,
                             LookaheadProber& prober, ProposeCommand propose_command,
                             const Timing& timing, TimePoint outage_start_time, TimePoint now)
    : state_(state),
      farm_(farm),
      tracker_(tracker),
      attempts_(attempts),
      expiry_(expiry),
      load_(load),
      turns_(turns),
      prober_(prober),
      propose_command_(std::move(propose_command)),
      timing_(timing),
      extender_(state, farm, load),
      term_start_time_(now),
      reconnect_time_(now + std::min(now - outage_start_time, kMaxReconnectDelay)) {}

void FrameAssigner::queue_frame(FrameKey key, TimePoint now) { waiting_frames_[key] = {now}; }

void FrameAssigner::queue_revoked_frame(FrameKey key, TimePoint now) {
  waiting_frames_[key] = {now, now - timing_.stall_timeout / 2};
}

void FrameAssigner::queue_unassigned_frames(TimePoint now) {
  for (const auto& [key, frame] : state_.frames) {
    if (!frame.receiver_id) waiting_frames_.insert({key, {now}});
  }
}

void FrameAssigner::remove_frames(RunId run_id, FrameRange range) {
  waiting_frames_.erase(waiting_frames_.lower_bound({run_id, range.first}),
                        waiting_frames_.upper_bound({run_id, range.last}));
}

void FrameAssigner::remove_frames_outside(const RunInfo& run) {
  std::erase_if(waiting_frames_, [&](const auto& entry) {
    return !run.contains_frame(entry.first) && state_.find_frame(entry.first) == nullptr;
  });
}

void FrameAssigner::record_assignment(const FrameAssigned& assignment, TimePoint now) {
  const auto newest_age = tracker_.get_age(
      waiting_frames_.empty() ? assignment.key : waiting_frames_.rbegin()->first, now);
  pacer_.record_assignment(waiting_frames_.size(), std::chrono::abs(assignment.age - newest_age),
                           now);
  waiting_frames_.erase(assignment.key);
}

void FrameAssigner::record_expiry(FrameKey key, TimePoint now) {
  const FrameRecord* record = state_.find_frame(key);
  if (record == nullptr || record->is_incomplete()) return;
  pacer_.record_expiry(timing_.get_drop_age() - record->assignment_age, now);
}

// The senders that are up send their pieces during an outage of the others. Otherwise a second
// outage that follows the first would drop the frame. See journal/consecutive-outages.md.
bool FrameAssigner::is_blocked_by_outage(const FrameTracker::Frame& frame, TimePoint now) const {
  // An id that at most half of the senders have may be a stray one.
  return now - frame.first_piece_time >= timing_.get_drop_age() / 7 &&
         2 * frame.piece_count > state_.run.senders.size() &&
         std::ranges::all_of(state_.run.senders, [&](SenderId sender_id) {
           return frame.has_piece[to_integer(sender_id)] || !farm_.is_sender_up(sender_id, now);
         });
}

void FrameAssigner::queue_blocked_frames(TimePoint now) {
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    if (frame.piece_count == state_.run.senders.size()) continue;
    const FrameKey key{state_.run.run_id, frame_id};
    const FrameRecord* record = state_.find_frame(key);
    if ((record == nullptr || !record->receiver_id) && is_blocked_by_outage(frame, now)) {
      waiting_frames_.insert({key, {now}});
    }
  }
}

// Such a frame is never refused: its missing pieces decide its outcome.
void FrameAssigner::assign_incomplete_frame(FrameKey key, TimePoint now) {
  const FrameTracker::Frame& frame = tracker_.get_frames().at(key.frame_id);
  if (!is_blocked_by_outage(frame, now)) {
    waiting_frames_.erase(key);
  } else if (const auto choice = turns_.choose_receiver(
                 frame.frame_bytes, {kLongAgo, true, prober_.get_lookahead_count()}, now)) {
    const std::uint64_t slot_bytes = state_.get_receiver(choice->receiver_id).profile.slot_bytes;
    propose_assignment(key, *choice, slot_bytes, kUnknownBytes, now);
    prober_.record_turn();
  }
}

void FrameAssigner::propose_assignment(FrameKey key, const TurnQueue::Choice& choice,
                                       std::uint64_t frame_bytes, std::uint64_t payload_bytes,
                                       TimePoint now) {
  const ReceiverRecord& receiver = state_.get_receiver(choice.receiver_id);
  const bool is_assigned = propose_command_(
      AssignFrame{key, choice.receiver_id, receiver.incarnation, receiver.assignment_count + 1,
                  farm_.find_report(state_, choice.receiver_id)->credit_limit, frame_bytes,
                  payload_bytes, choice.turn, choice.virtual_time, tracker_.get_age(key, now)},
      now);
  check_invariant(is_assigned, "a waiting frame can be assigned to a receiver with credit");
}

void FrameAssigner::assign_frames(TimePoint now) {
  // A new leader that has lost sight of most receivers awaits their answers, to keep the balance.
  if (now - term_start_time_ < timing_.replica_timeout &&
      2 * turns_.get_trusted_count() < state_.receivers.size()) {
    return;
  }
  for (auto next = waiting_frames_.begin(); next != waiting_frames_.end();) {
    const auto [key, wait] = *next++;
    const bool has_credit = turns_.get_trusted_count() + turns_.get_suspect_count() > 0;
    if (has_credit && !extender_.is_turn_open() && !is_turn_due(key, now)) break;
    if (has_credit || now - wait.start_time >= timing_.credit_wait) {
      assign_or_refuse(key, wait, now);
    }
  }
  extender_.end_turn();
}

bool FrameAssigner::is_turn_due(FrameKey key, TimePoint now) const {
  const auto limit = extender_.find_attempt_limit(tracker_.get_age(key, now));
  const std::size_t pending_count = attempts_.count_pending_attempts(
      std::max(limit.value_or(0), BacklogPacer::kUnpacedAttemptCount));
  const AttemptWindow& window = attempts_.get_window();
  const bool is_paced = limit || !window.is_below_save_rate(now);
  if (is_paced && !pacer_.is_ready(pending_count, now)) return false;
  if (state_.find_frame(key) != nullptr) return true;  // A retry replaces an attempt.
  if (limit) return pending_count < *limit;
  return window.has_room(tracker_.get_frames().at(key.frame_id).frame_bytes,
                         load_.get_frame_rate_hz(), now);
}

// The time that a frame must have left for a first attempt.
Duration FrameAssigner::get_required_time(FrameId frame_id, TimePoint now) const {
  const AttemptWindow& window = attempts_.get_window();
  if (window.is_collapsed(now)) return timing_.get_drop_age() * 5 / 6;
  const Duration duration = std::max(attempts_.get_pending_age(now), window.get_min_duration());
  const Duration required_time = pacer_.get_required_time(duration, now);
  // A new leader learns the duration from one attempt, and meanwhile assigns the younger frames.
  if (!window.has_sample() && attempts_.count_pending_attempts(1) > 0) {
    return std::max(required_time, kRecoveryTime);
  }
  const Duration outage_time = expiry_.get_outage_time(tracker_.get_frames().at(frame_id));
  if (timing_.get_drop_age() - outage_time >= kRecoveryTime) return required_time;
  return std::max(required_time,
                  kRecoveryMarginFactor * std::max(duration, window.get_mean_duration()));
}

void FrameAssigner::assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now) {
  const FrameRecord* record = state_.find_frame(key);
  const bool is_saved = record != nullptr && record->is_saved;
  const Duration required_time = record == nullptr ? get_required_time(key.frame_id, now) : 0ns;
  if (!is_saved && is_expired(key.frame_id, now + required_time)) return;
  const FrameTracker::Frame* tracked = is_saved ? nullptr : &tracker_.get_frames().at(key.frame_id);
  const bool is_incomplete = !is_saved && tracked->piece_count < state_.run.senders.size();
  if (record != nullptr || is_incomplete) extender_.end_turn();
  if (is_incomplete) return assign_incomplete_frame(key, now);
  const std::uint64_t frame_bytes = record != nullptr ? record->frame_bytes : tracked->frame_bytes;
  const bool is_wait_over = now - wait.start_time >= timing_.credit_wait;
  auto choice = is_saved ? turns_.choose_least_loaded(frame_bytes, now)
                         : extender_.find_extension(frame_bytes);
  if (!choice && !is_saved) {
    const bool is_old = tracker_.get_age(key, now) > timing_.get_drop_age() / 4;
    choice = turns_.choose_receiver(frame_bytes,
                                    {wait.report_time, is_old, prober_.get_lookahead_count()}, now);
    if (choice) prober_.record_turn();
    if (choice && record == nullptr) extender_.begin_turn(choice->receiver_id);
  }
  // A saved frame cannot be reassigned, so it waits for a trusted receiver.
  if (!choice && is_wait_over && !is_saved) choice = turns_.choose_suspect(frame_bytes, now);
  if (choice) {
    propose_assignment(key, *choice, frame_bytes,
                       record != nullptr ? record->payload_bytes : tracked->payload_bytes, now);
    if (record == nullptr) extender_.record_frame(frame_bytes);
  } else if (is_wait_over && !is_saved && now >= reconnect_time_) {
    const Outcome reason =
        fits_any_receiver(frame_bytes) ? Outcome::kNoCredit : Outcome::kFrameTooLarge;
    propose_command_(DropFrames{key.run_id, {key.frame_id, key.frame_id}, reason}, now);
  }
}

bool FrameAssigner::fits_any_receiver(std::uint64_t frame_bytes) const {
  return state_.receivers.empty() ||
         std::any_of(state_.receivers.begin(), state_.receivers.end(),
                     [&](const ReceiverRecord& receiver) {
                       return receiver.is_selected && receiver.profile.slot_bytes >= frame_bytes;
                     });
}

bool FrameAssigner::is_expired(FrameId frame_id, TimePoint now) const {
  return now - tracker_.get_frames().at(frame_id).first_piece_time >= timing_.get_drop_age();
}

}  // namespace tfb
