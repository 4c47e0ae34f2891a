#include "scheduler/assignment/frame_dispatcher.h"

#include "base/overloaded.h"

namespace tfb {

namespace {

template <typename Frame>
std::uint64_t get_known_bytes(const Frame& frame) {
  return frame.payload_bytes == kUnknownBytes ? kUnknownBytes : frame.frame_bytes;
}

// The raised end of an earlier run can cover the frame ids of an active one.
std::vector<FrameId> list_settled_frames(const ClusterState& state, const FrameTracker& tracker,
                                         const FrameRecordsLost& loss) {
  std::vector<FrameId> frame_ids;
  const auto& frames = tracker.get_frames();
  for (auto entry = frames.lower_bound(loss.range.first);
       entry != frames.end() && entry->first <= loss.range.last; ++entry) {
    const FrameKey key = state.get_frame_key(tracker.get_partition(), entry->first);
    const RunInfo& run = state.get_run(tracker.get_partition(), key.frame_id);
    const bool is_of_other_run =
        key.run_id != loss.run_id && run.is_active() && run.contains_frame(key);
    if (!is_of_other_run) frame_ids.push_back(key.frame_id);
  }
  return frame_ids;
}

}  // namespace

FrameDispatcher::FrameDispatcher(const ClusterState& state, const PartitionState& partition,
                                 const FarmMonitor& farm, const Timing& timing,
                                 LoadLimiter& limiter, ProposeCommand propose_command,
                                 TimePoint outage_start_time, TimePoint now)
    : state_(state),
      partition_(partition),
      farm_(farm),
      timing_(timing),
      limiter_(limiter),
      propose_command_(std::move(propose_command)),
      tracker_(state, partition, timing),
      context_{state, partition, farm, tracker_, timing, outage_start_time, now},
      turns_(state, partition, farm),
      load_(state, partition, timing, context_.get_estimates().frame_rate_hz),
      admission_(context_.get_estimates().flow, timing),
      attempts_(context_, admission_, context_.get_estimates().recent_lag),
      prober_(state, partition, farm, turns_),
      waits_(context_, attempts_),
      attribution_(context_, waits_),
      expiry_(context_, attempts_, waits_, attribution_, limiter_),
      assigner_(context_, {admission_, attempts_, expiry_, load_, limiter_, turns_, prober_},
                propose_command_),
      check_time_(now),
      probe_time_(now) {
  tracker_.set_frame_rate(load_.get_frame_rate_hz());
  tracker_.begin_run(now);
  turns_.get_uplinks().inherit_limits(context_.get_estimates().uplink_limits, now);
  std::vector<RunInfo> runs = state_.list_stopping_runs(partition_);
  runs.push_back(partition_.run);
  for (const RunInfo& run : runs) {
    for (auto entry = state_.frames.lower_bound({run.run_id, 0});
         entry != state_.frames.end() && entry->first.run_id == run.run_id; ++entry) {
      const auto& [key, frame] = *entry;
      if (frame.is_saved) continue;
      if (frame.receiver_id) {
        attempts_.add_attempt(frame.attempt, key, *frame.receiver_id, get_known_bytes(frame), now);
      } else {
        assigner_.queue_unassigned_frame(key, now);
      }
    }
  }
}

void FrameDispatcher::record_completion(const CompleteFrame& completion, TimePoint now) {
  const FrameKey key = completion.key;
  assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
  const AttemptId attempt = state_.frames.at(key).attempt;
  if (attempt != AttemptId{}) attempts_.complete_frame(attempt, completion.frame_bytes, now);
}

void FrameDispatcher::record_commit(LogPosition position, TimePoint now) {
  prober_.record_commit(position);
  waits_.record_commit(position, now);
  attempts_.record_commit(position, now);
}

bool FrameDispatcher::concerns_receivers(const LedgerEvent& event) const {
  if (state_.partitions.size() == 1) return true;
  return std::visit(
      [&](const auto& content) {
        if constexpr (requires {
                        requires std::is_same_v<decltype(content.receiver_id), ReceiverId>;
                      }) {
          return to_integer(content.receiver_id) >= state_.receivers.size() ||
                 &state_.get_partition(content.receiver_id) == &partition_;
        }
        return true;
      },
      event);
}

void FrameDispatcher::handle_event(const LedgerEvent& event, TimePoint now) {
  if (concerns_receivers(event)) turns_.record_event(event, now);
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    const FrameKey key = assignment.key;
    assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
    if (assignment.is_saved || !has_run(key.run_id)) return;
    attempts_.add_attempt(assignment.attempt, assignment.key, assignment.receiver_id,
                          get_known_bytes(assignment), now);
  };
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    waits_.record_revocation(revocation.key.frame_id, revocation.attempt, now);
    attempts_.remove_attempt(revocation.attempt);
    if (&state_.get_partition(revocation.receiver_id) == &partition_)
      turns_.record_revocation(revocation.receiver_id);
    const FrameRecord* frame = state_.find_frame(revocation.key);
    if (frame != nullptr && !frame->receiver_id && !frame->is_saved &&
        has_run(revocation.key.run_id)) {
      assigner_.queue_revoked_frame(revocation.key, now);
    }
  };
  const auto handle_save = [&](const FrameSaved& save) {
    const bool is_adopted = save.receiver_id == kUnknownReceiverId;  // It has no attempt.
    if (is_adopted)
      assigner_.remove_frames(save.key.run_id, {save.key.frame_id, save.key.frame_id});
    if (save.is_copy || !has_run(save.key.run_id)) return;
    if (is_adopted) {
      if (state_.get_frame_key(partition_, save.key.frame_id) == save.key)
        tracker_.remove_frames({save.key.frame_id, save.key.frame_id});
      return;
    }
    const Duration lag = attempts_.record_save(save.attempt, now);
    attempts_.remove_attempt(save.attempt);
    tracker_.remove_frames({save.key.frame_id, save.key.frame_id});
    turns_.record_save(save.receiver_id, lag > timing_.get_lag_timeout(), now);
  };
  const auto handle_drop = [&](const FramesDropped& drop) {
    if (!has_run(drop.run_id)) return;
    tracker_.remove_frames(drop.range);
    assigner_.record_drop(drop.range);
    assigner_.remove_frames(drop.run_id, drop.range);
  };
  const auto handle_discard = [&](const PiecesDiscarded& discard) {
    if (discard.is_ahead && has_run(discard.run_id)) tracker_.remove_frames(discard.get_range());
  };
  const auto handle_inheritance = [&](const FramesInherited& frames) {
    handle_drop({frames.run_id, frames.range, frames.outcome});
  };
  // After lost decisions, the state turns some drops into this.
  const auto handle_record_loss = [&](const FrameRecordsLost& loss) {
    assigner_.remove_frames(loss.run_id, loss.range);
    for (const FrameId frame_id : list_settled_frames(state_, tracker_, loss))
      tracker_.remove_frames({frame_id, frame_id});
  };
  const auto handle_release = [&](const FrameReleased& release) {
    const FrameKey key = release.key;

    assigner_.remove_frames(key.run_id, {key.frame_id, key.frame_id});
  };
  const auto handle_run_change = [&](const RunChanged& change) {
    if (change.run.partition_index != partition_.get_index()) return;
    tracker_.record_run_change(change.run, now);
    assigner_.apply_run_change();
    if (change.run.state != RunState::kRunning) return;
    for (const auto& entry : state_.receiver_ids) turns_.update_receiver(entry.second, now);
  };
  const auto handle_sender_change = [&](const SendersChanged& change) {
    if (change.run.partition_index != partition_.get_index()) return;
    tracker_.record_sender_change(change.first_frame_id, now);
    assigner_.apply_run_change();
    for (const auto& entry : state_.receiver_ids) turns_.update_receiver(entry.second, now);
  };
  std::visit(Overloaded{handle_assignment, handle_revocation, handle_save, handle_drop,
                        handle_discard, handle_inheritance, handle_record_loss, handle_release,
                        handle_run_change, handle_sender_change, [](const auto&) {}},
             event);
}

void FrameDispatcher::drop_unavailable_frames(SenderId sender_id, RunFrames frames, Outcome reason,
                                              TimePoint now) {
  if (!tracker_.admit_drop(frames, now)) return;
  // A drop covers one expired frame whose cause the leader knows, or the rest of the range.
  while (true) {
    const DropFrames drop = expiry_.create_reported_drop(sender_id, frames, reason, now);
    propose_command_(drop, now);
    if (drop.range.last == frames.range.last) return;
    frames.range.first = drop.range.last + 1;
  }
}

void FrameDispatcher::record_pieces(const SenderStatus& status, TimePoint now) {
  for (const FrameId frame_id : tracker_.record_pieces(status, now)) {
    load_.record_arrival(tracker_.get_frame(frame_id).first_piece_time);
    assigner_.queue_frame(state_.get_frame_key(partition_, frame_id), now);
  }
}

void FrameDispatcher::check_frames(bool awaits_claims, TimePoint now) {
  is_check_step_ = is_check_due(now);
  if (is_check_step_) {
    check_time_ = now + timing_.batch_period / 2;
    context_.awaits_claims = awaits_claims;
    if (!context_.awaits_claims) drop_expired_frames(now);
  }
  // While credit is scarce, the frame of a failed attempt must get it before the newer frames do.
  if (is_check_step_ || was_credit_scarce_) revoke_failed_attempts(now);
  if (now >= probe_time_) {
    probe_time_ = now + timing_.progress_period;
    admission_.set_offered_rate(load_.estimate_offered_rate_hz());
    tracker_.set_frame_rate(load_.get_frame_rate_hz());
    turns_.update_suspects(now);
    waits_.record_waits(now);
    attribution_.update_bottleneck(now);
    admission_.set_parallel_link_count(count_parallel_links(now));
    for (const ReceiverId id : prober_.select_receivers(now))
      propose_command_(ProbeReceiver{id}, now);
  }
}

void FrameDispatcher::assign_frames(TimePoint now) {
  assigner_.assign_frames(now);
  step_time_ = assigner_.is_step_full() ? now : kNever;
  if (assigner_.is_step_full()) limiter_.record_full_step(now);
  if (is_check_step_) assigner_.assign_blocked_frames(now);
}

// The receivers' links, if the offered rate needs an attempt on each and nothing shows that the
// limit is elsewhere. More attempts would only lengthen a sender's queue, or one for CPUs.
std::size_t FrameDispatcher::count_parallel_links(TimePoint now) {
  const DropAttribution::Result& bottleneck = attribution_.get_bottleneck();
  const SenderMonitor& senders = attempts_.get_senders();
  const auto is_recent = [&](TimePoint time) { return now - time <= timing_.get_drop_age(); };
  if (!is_recent(attempts_.get_overload_time()) || attempts_.is_stalled(now) ||
      !bottleneck.senders.empty() || bottleneck.attribution == Attribution::kCpu ||
      is_recent(senders.get_shared_silence_time())) {
    return 0;
  }
  // A queue that no node has stated must not be made to lose more packets. An attempt that has lost
  // some repeats its report, so an older one is from an attempt that has ended.
  if (!bottleneck.receiver_id &&
      now - senders.get_stall_report_time() <= admission_.get_allowance()) {
    return 0;
  }
  const std::size_t link_count = turns_.get_host_links().get_usable_link_count();
  const double offered_count =
      admission_.get_estimate().open_count / admission_.get_carried_share();
  // A single link is a limit that all senders share.
  return link_count > 1 && offered_count >= static_cast<double>(link_count) ? link_count : 0;
}

// The attempts of a group are one failure.
void FrameDispatcher::begin_backoff(const FrameRecord& frame, TimePoint now) {
  const AttemptId group_id = attempts_.get_group_id(frame.attempt);
  if (group_id != AttemptId{} && std::exchange(failed_group_id_, group_id) == group_id) return;
  turns_.begin_backoff(*frame.receiver_id, now);
}

// An attempt is revoked only in favour of another receiver that can take the frame.
void FrameDispatcher::revoke_failed_attempts(TimePoint now) {
  const auto can_retry = [&](FrameKey key, ReceiverId receiver_id, TimePoint end_time,
                             bool is_advancing) {
    return !assigner_.must_keep_attempt(key, receiver_id, now) &&
           assigner_.can_retry(key, receiver_id, end_time - now, is_advancing);
  };
  for (const RevokeAttempt& revocation :
       attempts_.find_failed_attempts(turns_.get_trusted_count(), can_retry, now)) {
    turns_.get_failures().record_failure(*state_.find_frame(revocation.key)->receiver_id,
                                         /*is_frame_dropped=*/false);
    const bool is_own_fault = revocation.cause != RevocationCause::kMissingSenders;
    // An outage explains only the pieces of its own senders.
    const auto has_outage = [&](SenderId id) { return waits_.has_outage({id}); };
    if (is_own_fault || !std::ranges::all_of(revocation.missing_senders, has_outage))
      begin_backoff(*state_.find_frame(revocation.key), now);
    propose_command_(revocation, now);
  }
}

bool FrameDispatcher::has_just_stalled(SenderId sender_id, TimePoint now) const {
  const SenderMonitor::Silence silence = attempts_.get_senders().get_silence(sender_id);
  return now - silence.end_time < timing_.get_lag_timeout() &&
         silence.duration <= admission_.get_allowance();
}

TimePoint FrameDispatcher::get_next_deadline() const {
  return std::min({check_time_, probe_time_, step_time_});
}

LeaderEstimates FrameDispatcher::get_estimates(TimePoint now) const {
  return {admission_.get_estimate(),          load_.get_frame_rate_hz(),
          attempts_.get_recent_lag(now),      assigner_.is_shedding(now),
          attempts_.get_time_since_save(now), limiter_.get_max_rate_hz(),
          limiter_.get_min_batch_period(),    turns_.get_uplinks().list_limits(now)};
}

void FrameDispatcher::drop_expired_frames(TimePoint now) {
  const RunInfo& run = partition_.run;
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
    if (drop.reason == Outcome::kMissingPiece && tracker_.is_ahead_of_readouts(drop.range.first) &&
        propose_command_(DiscardEarlyPieces{drop.run_id, drop.range, drop.senders}, now)) {
      continue;
    }
    if (!tracker_.admit_drop({drop.run_id, drop.range}, now)) continue;
    const FrameKey key{drop.run_id, drop.range.first};
    if (const FrameRecord* frame = state_.find_frame(key)) {
      // A later save has measured the farm, so the delay is then this attempt's own.
      if (attempts_.has_later_save(frame->attempt)) {
        turns_.get_failures().record_failure(*frame->receiver_id, /*is_frame_dropped=*/true);
      } else {
        attempts_.record_expiry(frame->attempt, now);
      }
      // No save shows that this attempt lags. Its receiver gets its turn back, and would also get
      // the next attempt.
      if (frame->receiver_id && drop.reason == Outcome::kTransferTimeout &&
          attempts_.is_stalled(now) &&
          !waits_.has_outage(attempts_.list_missing_senders(frame->attempt)))
        begin_backoff(*frame, now);
    }
    propose_command_(drop, now);
  }
  if (awaits_reports) return;
  for (const FrameRange gap : tracker_.take_expired_gaps(now)) {
    for (const auto& [run_id, range] : state_.run_catalog.resolve_range(run.run_id, gap)) {
      propose_command_(DropFrames{run_id, range, Outcome::kMissingPiece,
                                  state_.get_run(partition_, range.first).list_all_senders()},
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
    propose_command_(RunChanged{{.run_id = run.run_id, .state = RunState::kStopped}}, now);
  }
}

}  // namespace tfb
