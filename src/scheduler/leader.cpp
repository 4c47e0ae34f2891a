#include "scheduler/leader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"

namespace tfb {

namespace {

constexpr Duration kCheckPeriod = 4ms;
// Commands that no frame waits for share the entry of the next one that does, up to this delay.
constexpr Duration kMaxSubmitDelay = 8ms;
// The receivers whose turn comes within kLookaheadPeriodCount probe periods are probed, so that a
// silent one is known before it gets a frame.
constexpr Duration kProbePeriod = 16ms;
constexpr std::size_t kLookaheadPeriodCount = 7;
constexpr std::size_t kMinLookaheadCount = 4;
constexpr Duration kProbeValidity = 250ms;
// A receiver's delay before it reconnects grows with the outage, up to this, jitter included.
constexpr Duration kMaxReconnectDelay = kReceiverRedialPeriod * 5 / 3;

bool is_urgent(const Command& command) {
  return !std::holds_alternative<ReleaseFrame>(command) &&
         !std::holds_alternative<ProbeReceiver>(command) &&
         !std::holds_alternative<ConditionObserved>(command);
}

template <typename Frame>
std::uint64_t get_known_bytes(const Frame& frame) {
  return frame.payload_bytes == kUnknownBytes ? kUnknownBytes : frame.frame_bytes;
}

}  // namespace

Leader::Leader(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
               const Timing& timing, TimePoint outage_start_time, TimePoint now)
    : state_(std::move(committed_state)),
      farm_(farm),
      timing_(timing),
      tracker_(state_, timing),
      turns_(state_, farm),
      load_(state_),
      extender_(state_, farm, load_),
      attempts_(state_, farm, tracker_, timing),
      outage_start_time_(outage_start_time),
      start_time_(now),
      reconnect_time_(now + std::min(now - outage_start_time, kMaxReconnectDelay)),
      check_time_(now),
      probe_time_(now) {
  tracker_.begin_run(now);
  for (const auto& [key, frame] : state_.frames) {
    if (!frame.receiver_id) {
      waiting_frames_[key] = {now};
    } else if (!frame.is_saved) {
      attempts_.add_attempt(frame.attempt, key, *frame.receiver_id, get_known_bytes(frame));
    }
  }
  propose_command(term, now);
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    handle_receiver_change(receiver_id, now);
    // This replica may have been cut off from the receiver, which others can still reach.
    if (!farm_.is_receiver_up(state_, receiver_id, now)) {
      propose_command(ProbeReceiver{receiver_id}, now);
    }
  }
}

bool Leader::propose_command(const Command& command, TimePoint now) {
  Effects effects;
  if (!apply_command(state_, command, effects)) return false;
  commands_.push_back(command);
  submit_time_ = std::min(submit_time_, is_urgent(command) ? now : now + kMaxSubmitDelay);
  for (const LedgerEvent& event : effects.events) handle_event(event, now);
  for (const ReceiverId id : effects.changed_receivers) turns_.update_receiver(id, now);
  return true;
}

void Leader::note_commit(LogPosition position, TimePoint now) {
  committed_position_ = position;
  attempts_.note_commit(position, now);
}

std::vector<Command> Leader::take_commands(std::size_t max_count) {
  const auto end =
      commands_.begin() + static_cast<std::ptrdiff_t>(std::min(max_count, commands_.size()));
  std::vector<Command> commands(std::move_iterator(commands_.begin()), std::move_iterator(end));
  commands_.erase(commands_.begin(), end);
  if (commands_.empty()) submit_time_ = kNever;
  return commands;
}

void Leader::handle_event(const LedgerEvent& event, TimePoint now) {
  losses_.record_event(event);
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    const auto newest_age =
        get_age(waiting_frames_.empty() ? assignment.key : waiting_frames_.rbegin()->first, now);
    pacer_.record_assignment(waiting_frames_.size(), std::chrono::abs(assignment.age - newest_age),
                             now);
    waiting_frames_.erase(assignment.key);
    if (assignment.is_saved) return;
    attempts_.add_attempt(assignment.attempt, assignment.key, assignment.receiver_id,
                          get_known_bytes(assignment));
  };
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    attempts_.remove_attempt(revocation.attempt, false, now);
    saves_.remove_attempt(revocation.attempt);
    const FrameRecord* frame = state_.find_frame(revocation.key);
    if (frame == nullptr || frame->receiver_id) return;
    waiting_frames_[revocation.key] = {now, now - timing_.stall_timeout / 2};
  };
  const auto handle_save = [&](const FrameSaved& save) {
    if (save.is_copy) return;
    attempts_.remove_attempt(save.attempt, true, now);
    saves_.remove_attempt(save.attempt);
    tracker_.remove_frames({save.key.frame_id, save.key.frame_id});
    turns_.end_backoff(save.receiver_id);
  };
  const auto handle_drop = [&](const FramesDropped& drop) {
    tracker_.remove_frames(drop.range);
    waiting_frames_.erase(waiting_frames_.lower_bound({drop.run_id, drop.range.first}),
                          waiting_frames_.upper_bound({drop.run_id, drop.range.last}));
  };
  const auto handle_run_change = [&](const RunChanged& change) {
    const RunInfo& run = change.run;
    if (run.state == RunState::kRunning) {
      tracker_.begin_run(now);
      for (const auto& entry : state_.receiver_ids) turns_.update_receiver(entry.second, now);
    } else if (run.state == RunState::kStopping) {
      tracker_.note_stop(now);
      tracker_.remove_frames({*run.end_frame_id, kMaxFrameId});
      std::erase_if(waiting_frames_, [&](const auto& entry) {
        return !run.contains_frame(entry.first) && state_.find_frame(entry.first) == nullptr;
      });
    }
  };
  const auto handle_retirement = [&](const ReceiverChanged& change) {
    if (!change.is_retired) return;
    for (const auto& [key, frame] : state_.frames) {
      if (!frame.receiver_id) waiting_frames_.insert({key, {now}});
    }
  };
  std::visit(Overloaded{handle_assignment, handle_revocation, handle_save, handle_drop,
                        handle_run_change, handle_retirement, [](const auto&) {}},
             event);
}

void Leader::handle_sender_status(const SenderStatus& status, TimePoint now) {
  const RunInfo& run = state_.run;
  if (status.run_id == run.run_id && run.is_active() && run.contains_sender(status.sender_id)) {
    for (const auto& [first, span] : status.unavailable.spans) {
      std::vector<SenderId> senders{status.sender_id};
      propose_command(DropFrames{first.run_id, {first.frame_id, span.last}, span.outcome, senders},
                      now);
    }
    for (const FrameId frame_id : tracker_.record_pieces(status, now)) {
      load_.record_arrival(tracker_.get_frames().at(frame_id).first_piece_time);
      complete_frame({run.run_id, frame_id}, now);
    }
  }
  // These come last: an unavailable piece has a more exact reason than missing_piece.
  for (const AttemptKey& unserved : status.unserved_attempts) {
    handle_unserved_attempt(status.sender_id, unserved, now);
  }
}

void Leader::complete_frame(FrameKey key, TimePoint now) {
  const FrameRecord* record = state_.find_frame(key);
  if (record != nullptr) {
    const FrameTracker::Frame& frame = tracker_.get_frames().at(key.frame_id);
    propose_command(CompleteFrame{key, frame.frame_bytes, frame.payload_bytes}, now);
  }
  if (record != nullptr && record->receiver_id) {
    attempts_.complete_frame(record->attempt, record->frame_bytes, now);
    handle_receiver_change(*record->receiver_id, now);  // It may have every piece already.
  } else {
    waiting_frames_[key] = {now};
  }
}

void Leader::handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved,
                                     TimePoint now) {
  const FrameKey key = unserved.key;
  const FrameRecord* frame = state_.find_frame(key);
  if (frame == nullptr || frame->attempt != unserved.attempt || frame->attempt == AttemptId{})
    return;
  const std::vector<SenderId>& senders = state_.run_senders.at(key.run_id);
  if (!std::binary_search(senders.begin(), senders.end(), sender_id)) return;
  if (frame->is_saved) {
    if (!losses_.record_missing_piece(key, now)) return;
    const Incarnation owner = state_.get_receiver(*frame->receiver_id).incarnation;
    propose_command(ReleaseFrame{key, owner, ReleaseResult::kLost}, now);
  } else if (!tracker_.get_frames().at(key.frame_id).has_piece[to_integer(sender_id)]) {
    // The piece may still be published. Until then, the slot is free for complete frames.
    propose_command(
        RevokeAttempt{key, frame->attempt, RevocationCause::kAssignedEarly, {sender_id}}, now);
  } else {
    propose_command(
        DropFrames{key.run_id, {key.frame_id, key.frame_id}, Outcome::kMissingPiece, {sender_id}},
        now);
  }
}

void Leader::handle_handover(const HandoverReport& report, TimePoint now) {
  for (const ReleaseFrame& release : losses_.record_handover(report, state_)) {
    propose_command(release, now);
  }
}

void Leader::handle_receiver_change(ReceiverId receiver_id, TimePoint now) {
  if (to_integer(receiver_id) >= state_.receivers.size()) return;
  if (const ReceiverReport* report = farm_.find_report(state_, receiver_id)) {
    for (const SlotReport& slot : report->slots) handle_slot_report(*report, slot, now);
    if (report->is_shutting_down) {
      propose_command(ShutDownReceiver{receiver_id, report->incarnation}, now);
    }
  }
  turns_.update_receiver(receiver_id, now);
}

void Leader::handle_slot_report(const ReceiverReport& report, const SlotReport& slot,
                                TimePoint now) {
  switch (slot.status) {
    case SlotStatus::kBuilding:
      attempts_.record_progress(slot, now);
      break;
    case SlotStatus::kComplete:
      finish_attempt(slot, now);
      break;
    case SlotStatus::kMissing:
      propose_command(RefetchFrame{slot.key, report.incarnation}, now);
      break;
    case SlotStatus::kReleased:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kReconstructed},
                      now);
      break;
    default:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kFailed}, now);
  }
}

void Leader::finish_attempt(const SlotReport& slot, TimePoint now) {
  const FrameRecord* record = state_.find_frame(slot.key);
  if (saves_.has_early_attempts() && record != nullptr && record->attempt == slot.attempt &&
      record->receiver_id && !record->is_saved && !record->is_incomplete()) {
    attempts_.remove_attempt(slot.attempt, true, now);
    saves_.add_finished_attempt(slot.attempt, slot.key, now - get_age(slot.key, now));
    save_due_attempts(now);
  } else {
    propose_command(SaveFrame{slot.key, slot.attempt, get_age(slot.key, now)}, now);
  }
}

void Leader::save_due_attempts(TimePoint now) {
  for (const auto& [attempt, key] : saves_.take_due_attempts(load_.get_reorder_tolerance())) {
    propose_command(SaveFrame{key, attempt, get_age(key, now)}, now);
  }
}

void Leader::advance_time(TimePoint now) {
  const bool is_check_due = now >= check_time_;
  if (is_check_due) {
    check_time_ = now + kCheckPeriod;
    drop_expired_frames(now);
    queue_blocked_frames(now);
    save_due_attempts(now);
  }
  // While credit is scarce, the frame of a failed attempt must get it before the newer frames do.
  if (is_check_due || was_credit_exhausted_) revoke_failed_attempts(now);
  if (now >= probe_time_) {
    probe_time_ = now + kProbePeriod;
    turns_.update_suspects(now);
    probe_next_receivers(now);
  }
  assign_frames(now);
  extender_.end_turn();
  was_credit_exhausted_ = turns_.get_trusted_count() == 0;
}

// An attempt is revoked only in favour of another receiver that can take the frame.
void Leader::revoke_failed_attempts(TimePoint now) {
  const std::size_t trusted_count = turns_.get_trusted_count();
  const auto only_trusted =
      trusted_count == 1 ? std::optional(turns_.list_next_receivers(1)[0]) : std::nullopt;
  for (const RevokeAttempt& revocation :
       attempts_.find_failed_attempts(trusted_count, only_trusted, now)) {
    turns_.begin_backoff(*state_.find_frame(revocation.key)->receiver_id, now);
    propose_command(revocation, now);
  }
}

TimePoint Leader::get_next_deadline() const { return std::min(check_time_, probe_time_); }

// The senders that are up send their pieces during an outage of the others. Otherwise a second
// outage that follows the first would drop the frame. See journal/consecutive-outages.md.
bool Leader::is_blocked_by_outage(const FrameTracker::Frame& frame, TimePoint now) const {
  // An id that at most half of the senders have may be a stray one.
  return now - frame.first_piece_time >= timing_.get_drop_age() / 7 &&
         2 * frame.piece_count > state_.run.senders.size() &&
         std::ranges::all_of(state_.run.senders, [&](SenderId sender_id) {
           return frame.has_piece[to_integer(sender_id)] || !farm_.is_sender_up(sender_id, now);
         });
}

void Leader::queue_blocked_frames(TimePoint now) {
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
void Leader::assign_incomplete_frame(FrameKey key, TimePoint now) {
  const FrameTracker::Frame& frame = tracker_.get_frames().at(key.frame_id);
  if (!is_blocked_by_outage(frame, now)) {
    waiting_frames_.erase(key);
  } else if (const auto choice = turns_.choose_receiver(frame.frame_bytes,
                                                        {kLongAgo, true, lookahead_count_}, now)) {
    const std::uint64_t slot_bytes = state_.get_receiver(choice->receiver_id).profile.slot_bytes;
    propose_assignment(key, *choice, slot_bytes, kUnknownBytes, now);
    saves_.add_early_attempt(state_.find_frame(key)->attempt, frame.first_piece_time);
    ++turn_count_;
  }
}

void Leader::propose_assignment(FrameKey key, const TurnQueue::Choice& choice,
                                std::uint64_t frame_bytes, std::uint64_t payload_bytes,
                                TimePoint now) {
  const ReceiverRecord& receiver = state_.get_receiver(choice.receiver_id);
  const bool is_assigned = propose_command(
      AssignFrame{key, choice.receiver_id, receiver.incarnation, receiver.assignment_count + 1,
                  farm_.find_report(state_, choice.receiver_id)->credit_limit, frame_bytes,
                  payload_bytes, choice.turn, choice.virtual_time, get_age(key, now)},
      now);
  check_invariant(is_assigned, "a waiting frame can be assigned to a receiver with credit");
}

void Leader::assign_frames(TimePoint now) {
  // A new leader that has lost sight of most receivers awaits their answers, to keep the balance.
  if (now - start_time_ < timing_.replica_timeout &&
      2 * turns_.get_trusted_count() < state_.receivers.size()) {
    return;
  }
  for (auto next = waiting_frames_.begin(); next != waiting_frames_.end();) {
    const auto [key, wait] = *next++;
    const bool has_credit = turns_.get_trusted_count() + turns_.get_suspect_count() > 0;
    if (has_credit && !extender_.is_turn_open() && !is_turn_due(key, now)) return;
    if (has_credit || now - wait.start_time >= timing_.credit_wait) {
      assign_or_refuse(key, wait, now);
    }
  }
}

bool Leader::is_turn_due(FrameKey key, TimePoint now) const {
  const auto limit = extender_.find_attempt_limit(get_age(key, now));
  const std::size_t pending_count = attempts_.count_pending_attempts(
      std::max(limit.value_or(0), BacklogPacer::kUnpacedAttemptCount));
  const bool is_retry = state_.find_frame(key) != nullptr;
  return (is_retry || !limit || pending_count < *limit) && pacer_.is_ready(pending_count, now);
}

void Leader::assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now) {
  const FrameRecord* record = state_.find_frame(key);
  const bool is_saved = record != nullptr && record->is_saved;
  const Duration required_time =
      record == nullptr ? pacer_.get_required_time(attempts_.get_pending_age(now), now) : 0ns;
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
    const bool is_old = get_age(key, now) > timing_.get_drop_age() / 4;
    choice = turns_.choose_receiver(frame_bytes, {wait.report_time, is_old, lookahead_count_}, now);
    turn_count_ += choice.has_value();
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
    propose_command(DropFrames{key.run_id, {key.frame_id, key.frame_id}, reason}, now);
  }
}

bool Leader::fits_any_receiver(std::uint64_t frame_bytes) const {
  return state_.receivers.empty() ||
         std::any_of(state_.receivers.begin(), state_.receivers.end(),
                     [&](const ReceiverRecord& receiver) {
                       return receiver.is_selected && receiver.profile.slot_bytes >= frame_bytes;
                     });
}

void Leader::drop_expired_frames(TimePoint now) {
  const RunInfo& run = state_.run;
  // A new leader first lets the senders' reports arrive.
  if (!run.is_active() || now - farm_.get_restart_time() < timing_.replica_timeout) return;
  std::vector<FrameId> expired_frames;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    if (now - frame.first_piece_time >= timing_.get_drop_age()) expired_frames.push_back(frame_id);
  }
  for (const FrameId frame_id : expired_frames) drop_expired_frame(frame_id, now);
  for (const FrameRange gap : tracker_.take_expired_gaps(now)) {
    propose_command(DropFrames{run.run_id, gap, Outcome::kMissingPiece, run.senders}, now);
  }
  if (run.state == RunState::kStopping && tracker_.get_frames().empty()) {
    propose_command(RunChanged{{.run_id = run.run_id, .state = RunState::kStopped}}, now);
  }
}

// Names the cause that took most of the frame's time.
void Leader::drop_expired_frame(FrameId frame_id, TimePoint now) {
  const FrameTracker::Frame& frame = tracker_.get_frames().at(frame_id);
  const FrameRecord* record = state_.find_frame({state_.run.run_id, frame_id});
  const Duration half_age = timing_.get_drop_age() / 2;
  DropFrames drop{state_.run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece};
  const auto is_long_outage = [&](TimePoint start_time, TimePoint end_time) {
    return end_time - std::max(frame.first_piece_time, start_time) > half_age;
  };
  if (is_long_outage(outage_start_time_, start_time_) ||
      is_long_outage(farm_.get_stall_start_time(), farm_.get_restart_time())) {
    drop.reason = Outcome::kSchedulerUnavailable;
  } else if (frame.piece_count < state_.run.senders.size()) {
    drop.senders = tracker_.list_missing_senders(frame);
    // The others may have the piece, and not yet have told this new leader.
    const auto is_unreported = [&](SenderId id) {
      return !farm_.is_sender_heard(id, now - start_time_, now) && farm_.is_sender_up(id, now);
    };
    if (!std::ranges::all_of(drop.senders, is_unreported)) {
      std::erase_if(drop.senders, is_unreported);
    } else if (now - start_time_ < timing_.stall_timeout) {
      return;
    }
  } else if (frame.last_piece_time - frame.first_piece_time > half_age * 3 / 2) {
    drop.senders = {frame.last_sender};
  } else {
    drop.reason = Outcome::kTransferTimeout;
    drop.senders = record == nullptr || !record->receiver_id
                       ? state_.run.senders
                       : attempts_.get_missing_senders(record->attempt);
  }
  if (record != nullptr && !record->is_incomplete())
    pacer_.record_expiry(timing_.get_drop_age() - record->assignment_age, now);
  propose_command(drop, now);
}

void Leader::probe_next_receivers(TimePoint now) {
  // An exponential average of the turns in kLookaheadPeriodCount periods.
  lookahead_count_ += std::exchange(turn_count_, 0);
  lookahead_count_ = std::max(kMinLookaheadCount, lookahead_count_);
  lookahead_count_ -= lookahead_count_ / (kLookaheadPeriodCount + 1);
  if (!state_.run.is_active()) return;
  for (const ReceiverId receiver_id : turns_.list_next_receivers(lookahead_count_)) {
    const ReceiverHealth& health = farm_.get_receiver(receiver_id);
    const bool is_probe_open =
        health.probe_time != kNever ||
        state_.get_receiver(receiver_id).probe_position > committed_position_;
    if (!is_probe_open && now - health.report_time > kProbeValidity) {
      propose_command(ProbeReceiver{receiver_id}, now);
    }
  }
}

bool Leader::is_expired(FrameId frame_id, TimePoint now) const {
  return now - tracker_.get_frames().at(frame_id).first_piece_time >= timing_.get_drop_age();
}

std::chrono::microseconds Leader::get_age(FrameKey key, TimePoint now) const {
  const auto entry = tracker_.get_frames().find(key.frame_id);
  if (key.run_id != state_.run.run_id || entry == tracker_.get_frames().end()) return {};
  return to_microseconds(now - entry->second.first_piece_time);
}

}  // namespace tfb
