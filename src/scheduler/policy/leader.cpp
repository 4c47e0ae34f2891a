#include "scheduler/policy/leader.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"

namespace tfb {

namespace {

// Commands that no frame waits for share the entry of the next one that does.
bool is_urgent(const Command& command) {
  return !std::holds_alternative<ReleaseFrame>(command) &&
         !std::holds_alternative<ProbeReceiver>(command) &&
         !std::holds_alternative<ConditionObserved>(command);
}

template <typename Frame>
std::uint64_t get_known_bytes(const Frame& frame) {
  return frame.payload_bytes == kUnknownBytes ? kUnknownBytes : frame.frame_bytes;
}

// Lists the frames of `drop` that were in transfer at a restoration with incomplete knowledge. Lost
// decisions may have saved them, so that their pieces are gone and the drop would be false.
std::vector<SettleFrames> list_uncertain_frames(const ClusterState& state, const DropFrames& drop) {
  const FrameKey end = state.decision_loss.uncertain_end;
  std::vector<SettleFrames> commands;
  if (end.run_id == 0) return commands;
  for (const auto& [run_id, range] : state.run_catalog.resolve_range(drop.run_id, drop.range)) {
    if (run_id != end.run_id) continue;
    for (auto entry = state.frames.lower_bound({run_id, range.first});
         entry != state.frames.end() && entry->first < end && entry->first.frame_id <= range.last;
         ++entry) {
      const FrameId frame_id = entry->first.frame_id;
      if (!entry->second.is_saved) commands.push_back({run_id, {frame_id, frame_id}});
    }
  }
  return commands;
}

}  // namespace

Leader::Leader(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
               const Timing& timing, TimePoint outage_start_time, TimePoint now)
    : state_(std::move(committed_state)),
      farm_(farm),
      timing_(timing),
      tracker_(state_, timing),
      context_{state_, farm, tracker_, timing, outage_start_time, now},
      turns_(state_, farm),
      load_(state_, timing, farm.get_estimates().frame_rate_hz),
      admission_(farm.get_estimates().flow, timing),
      attempts_(context_, admission_, farm.get_estimates().recent_lag),
      prober_(state_, farm, turns_),
      expiry_(context_, attempts_),
      assigner_(context_, {admission_, attempts_, expiry_, load_, turns_, prober_},
                std::bind_front(&Leader::propose_command, this)),
      backups_(state_, farm, turns_.get_host_links(),
               std::bind_front(&Leader::propose_command, this)),
      check_time_(now),
      probe_time_(now) {
  tracker_.begin_run(now);
  assigner_.queue_unassigned_frames(now);
  for (const auto& [key, frame] : state_.frames) {
    if (frame.receiver_id && !frame.is_saved) {
      attempts_.add_attempt(frame.attempt, key, *frame.receiver_id, get_known_bytes(frame), now);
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
  // This is no rule of the state, because the entries of an earlier release must keep their effect.
  bool has_settled_frame = false;
  if (const auto* drop = std::get_if<DropFrames>(&command)) {
    for (const SettleFrames& settlement : list_uncertain_frames(state_, *drop)) {
      has_settled_frame |= propose_command(settlement, now);
    }
  }
  Effects effects;
  if (!apply_command(state_, command, effects)) return has_settled_frame;
  commands_.push_back(command);
  submit_time_ = std::min(submit_time_, is_urgent(command) ? now : now + timing_.batch_period);
  if (const auto* completion = std::get_if<CompleteFrame>(&command)) {
    const FrameKey key = completion->key;
    assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
    const AttemptId attempt = state_.frames.at(key).attempt;
    if (attempt != AttemptId{}) attempts_.complete_frame(attempt, completion->frame_bytes, now);
  }
  for (const LedgerEvent& event : effects.events) handle_event(event, now);
  for (const ReceiverId id : effects.changed_receivers) turns_.update_receiver(id, now);
  return true;
}

void Leader::request_path_test(const TestPaths& test, TimePoint now) {
  if (now - std::exchange(path_request_time_, now) > kReceiverHeartbeatPeriod) {
    propose_command(test, now);
    return;
  }
  // Concurrent requests share one test, so that neither replaces the other's.
  const PathTest& current = state_.path_test;
  TestPaths combined{.group_count = test.group_count == current.group_count ? test.group_count : 1};
  if (!current.senders.empty() && !test.senders.empty()) {
    std::ranges::set_union(current.senders, test.senders, std::back_inserter(combined.senders));
  }
  if (combined.senders != current.senders || combined.group_count != current.group_count) {
    propose_command(combined, now);
  }
}

void Leader::record_commit(LogPosition position, TimePoint now) {
  prober_.record_commit(position);
  attempts_.record_commit(position, now);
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
  turns_.get_host_links().record_event(event, now);
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    const FrameKey key = assignment.key;
    assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
    if (assignment.is_saved) return;
    attempts_.add_attempt(assignment.attempt, assignment.key, assignment.receiver_id,
                          get_known_bytes(assignment), now);
  };
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    attempts_.remove_attempt(revocation.attempt);
    turns_.record_revocation(revocation.receiver_id);
    const FrameRecord* frame = state_.find_frame(revocation.key);
    if (frame != nullptr && !frame->receiver_id) assigner_.queue_revoked_frame(revocation.key, now);
  };
  const auto handle_save = [&](const FrameSaved& save) {
    if (save.is_copy) return;
    const Duration lag = attempts_.record_save(save.attempt, now);
    attempts_.remove_attempt(save.attempt);
    tracker_.remove_frames({save.key.frame_id, save.key.frame_id});
    turns_.record_save(save.receiver_id, lag > timing_.get_lag_timeout(), now);
  };
  const auto handle_drop = [&](const FramesDropped& drop) {
    tracker_.remove_frames(drop.range);
    assigner_.record_drop(drop.range);
    assigner_.remove_frames(drop.run_id, drop.range);
  };
  // After lost decisions, the state turns some drops into this.
  const auto handle_record_loss = [&](const FrameRecordsLost& loss) {
    assigner_.remove_frames(loss.run_id, loss.range);
    // The raised end of an earlier run can cover the frame ids of an active one.
    std::vector<FrameId> frame_ids;
    const auto& frames = tracker_.get_frames();
    for (auto entry = frames.lower_bound(loss.range.first);
         entry != frames.end() && entry->first <= loss.range.last; ++entry) {
      const FrameKey key = state_.get_frame_key(entry->first);
      const RunInfo& run = state_.get_run(key.frame_id);
      const bool is_of_other_run =
          key.run_id != loss.run_id && run.is_active() && run.contains_frame(key);
      if (!is_of_other_run) frame_ids.push_back(key.frame_id);
    }
    for (const FrameId frame_id : frame_ids) tracker_.remove_frames({frame_id, frame_id});
  };
  const auto handle_release = [&](const FrameReleased& release) {
    const FrameKey key = release.key;
    assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
  };
  const auto handle_run_change = [&](const RunChanged& change) {
    tracker_.record_run_change(change.run, now);
    assigner_.apply_run_change();
    if (change.run.state != RunState::kRunning) return;
    for (const auto& entry : state_.receiver_ids) turns_.update_receiver(entry.second, now);
  };
  const auto handle_retirement = [&](const ReceiverChanged& change) {
    if (change.is_retired) assigner_.queue_unassigned_frames(now);
  };
  std::visit(
      Overloaded{handle_assignment, handle_revocation, handle_save, handle_drop, handle_record_loss,
                 handle_release, handle_run_change, handle_retirement, [](const auto&) {}},
      event);
}

void Leader::handle_sender_status(const SenderStatus& status, TimePoint now) {
  for (const auto& [first, span] : status.unavailable.spans) {
    if (!tracker_.admit_drop({first.run_id, {first.frame_id, span.last}}, now)) continue;
    // A drop covers one expired frame whose cause the leader knows, or the rest of the range.
    for (RunFrames frames{first.run_id, {first.frame_id, span.last}};;) {
      const DropFrames drop =
          expiry_.create_reported_drop(status.sender_id, frames, span.outcome, now);
      propose_command(drop, now);
      if (drop.range.last == span.last) break;
      frames.range.first = drop.range.last + 1;
    }
  }
  for (const FrameId frame_id : tracker_.record_pieces(status, now)) {
    load_.record_arrival(tracker_.get_frames().at(frame_id).first_piece_time);
    assigner_.queue_frame(state_.get_frame_key(frame_id), now);
  }
  // These come last: an unavailable piece has a more exact reason than missing_piece.
  for (const AttemptKey& unserved : status.unserved_attempts) {
    backups_.record_missing_piece(status.sender_id, unserved);
    handle_unserved_attempt(status.sender_id, unserved, now);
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
    if (frame->copies.source_id ||
        std::ranges::any_of(frame->copies.backups, &BackupRecord::is_saved) ||
        !losses_.record_missing_piece(key, now) ||
        !losses_.is_confirmed_by_owner(unserved, sender_id,
                                       farm_.get_receiver(*frame->receiver_id))) {
      return;
    }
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
  backups_.handle_handover(report, now);
  losses_.record_claims(report, now);
  for (const ReleaseFrame& release : losses_.record_handover(report, state_)) {
    propose_command(release, now);
  }
}

void Leader::handle_receiver_change(ReceiverId receiver_id, TimePoint now) {
  if (to_integer(receiver_id) >= state_.receivers.size()) return;
  if (const ReceiverReport* report = farm_.find_report(state_, receiver_id)) {
    for (const SlotReport& slot : report->slots) handle_slot_report(*report, slot, now);
    backups_.handle_report(*report, now);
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
      attempts_.record_progress(slot, farm_.get_receiver(report.receiver_id).report_time);
      break;
    case SlotStatus::kComplete:
      // A new leader reads stored reports, whose receivers may have failed since.
      if (!farm_.is_receiver_up(state_, report.receiver_id, now)) break;
      propose_command(SaveFrame{slot.key, slot.attempt, tracker_.get_age(slot.key, now)}, now);
      break;
    case SlotStatus::kMissing:
      propose_command(RefetchFrame{slot.key, report.incarnation, report.view_position}, now);
      break;
    case SlotStatus::kReleased:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kReconstructed},
                      now);
      break;
    default:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kFailed}, now);
  }
}

void Leader::advance_time(TimePoint now) {
  const bool is_check_due = now >= check_time_;
  if (is_check_due) {
    check_time_ = now + timing_.batch_period / 2;
    drop_expired_frames(now);
  }
  // While credit is scarce, the frame of a failed attempt must get it before the newer frames do.
  if (is_check_due || was_credit_scarce_) revoke_failed_attempts(now);
  if (now >= probe_time_) {
    probe_time_ = now + timing_.progress_period;
    admission_.set_offered_rate(load_.estimate_offered_rate_hz());
    turns_.set_spare_retry_count(attempts_.count_spare_retries());
    turns_.update_suspects(now);
    if (admission_.is_overloaded())
      attempts_.check_link_saturation(turns_.get_host_links().count_usable_links(now), now);
    for (const ReceiverId id : prober_.select_receivers(now))
      propose_command(ProbeReceiver{id}, now);
  }
  assigner_.assign_frames(now);
  if (is_check_due) assigner_.assign_blocked_frames(now);
  backups_.advance_time(now, is_congested());
  was_credit_scarce_ = turns_.get_trusted_count() <= 1;
}

// An attempt is revoked only in favour of another receiver that can take the frame.
void Leader::revoke_failed_attempts(TimePoint now) {
  const auto can_retry = [&](FrameKey key, ReceiverId receiver_id, TimePoint end_time,
                             bool is_advancing) {
    return assigner_.can_retry(key, receiver_id, end_time - now, is_advancing);
  };
  for (const RevokeAttempt& revocation :
       attempts_.find_failed_attempts(turns_.get_trusted_count(), can_retry, now)) {
    const bool is_own_fault = revocation.cause != RevocationCause::kMissingSenders;
    turns_.begin_backoff(*state_.find_frame(revocation.key)->receiver_id, is_own_fault, now);
    propose_command(revocation, now);
  }
}

TimePoint Leader::get_next_deadline() const { return std::min(check_time_, probe_time_); }

LeaderEstimates Leader::get_estimates(TimePoint now) const {
  return {admission_.get_estimate(), load_.get_frame_rate_hz(), attempts_.get_recent_lag(now),
          assigner_.is_shedding(now), attempts_.get_time_since_save(now)};
}

void Leader::drop_expired_frames(TimePoint now) {
  const RunInfo& run = state_.run;
  // After an election or a stall, the queued reports arrive first. If stalls keep interrupting that
  // wait, its parts add up, or expired frames would never get an outcome.
  const Duration check_period = timing_.batch_period / 2;
  const Duration running_time = now - farm_.get_restart_time();
  const bool awaits_reports = running_time < timing_.replica_timeout;
  const bool is_wait_over =
      report_wait_duration_ > timing_.replica_timeout && running_time >= check_period;
  report_wait_duration_ = awaits_reports ? report_wait_duration_ + check_period : 0ns;
  if (!run.is_active() || (awaits_reports && !is_wait_over)) return;
  for (const DropFrames& drop : expiry_.find_drops(now)) {
    if (!tracker_.admit_drop({drop.run_id, drop.range}, now)) continue;
    const FrameKey key{drop.run_id, drop.range.first};
    if (const FrameRecord* frame = state_.find_frame(key)) {
      attempts_.record_expiry(frame->attempt, now);
      // No save shows that this attempt lags. Its receiver gets its turn back, and would also get
      // the next attempt.
      if (frame->receiver_id && drop.reason == Outcome::kTransferTimeout &&
          attempts_.is_stalled(now))
        turns_.begin_backoff(*frame->receiver_id, /*is_own_fault=*/true, now);
    }
    propose_command(drop, now);
  }
  if (awaits_reports) return;
  for (const FrameRange gap : tracker_.take_expired_gaps(now)) {
    for (const auto& [run_id, range] : state_.run_catalog.resolve_range(run.run_id, gap)) {
      propose_command(
          DropFrames{run_id, range, Outcome::kMissingPiece, state_.get_run(range.first).senders},
          now);
    }
  }
  // A sender that has been discarding pieces still owes the run's report its last count.
  const auto is_discarding = [&](SenderId id) {
    const DiscardReport& discards = state_.senders.at(to_integer(id)).discards;
    return discards.is_discarding && discards.run_id == run.run_id && farm_.is_sender_up(id, now);
  };
  if (run.state == RunState::kStopping && tracker_.get_frames().empty() &&
      std::ranges::none_of(run.senders, is_discarding)) {
    propose_command(RunChanged{{.run_id = run.run_id, .state = RunState::kStopped}}, now);
  }
}

}  // namespace tfb
