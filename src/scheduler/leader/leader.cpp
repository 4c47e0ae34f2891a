#include "scheduler/leader/leader.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/overloaded.h"

namespace tfb {

namespace {

// Commands that no frame waits for share the entry of the next one that does.
bool is_urgent(const Command& command) {
  return !std::holds_alternative<ReleaseFrame>(command) &&
         !std::holds_alternative<ProbeReceiver>(command) &&
         !std::holds_alternative<ConditionObserved>(command);
}

// Lists the frames of `drop` that were in transfer at a restoration with incomplete knowledge. Lost
// decisions may have saved them, so that their pieces are gone and the drop would be false.
std::vector<SettleFrames> list_uncertain_frames(const ClusterState& state, const DropFrames& drop) {
  const FrameKey end = state.get_serving_partition(drop.run_id).uncertain_end;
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

RunInfo* find_started_run(Command& command) {
  if (auto* continuation = std::get_if<ContinueRun>(&command)) return &continuation->run;
  auto* change = std::get_if<RunChanged>(&command);
  return change != nullptr && change->run.state == RunState::kRunning ? &change->run : nullptr;
}

}  // namespace

Leader::Leader(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
               const Timing& timing, TimePoint outage_start_time, TimePoint now,
               std::uint64_t random_seed)
    : state_(std::move(committed_state)),
      random_seed_(random_seed),
      term_(term.term),
      farm_(farm),
      timing_(timing),
      outage_start_time_(outage_start_time),
      limiter_(farm, now),
      backups_(state_, farm, add_partitions(now).get_host_links(),
               std::bind_front(&Leader::propose_command, this)),
      claims_(state_, farm, std::bind_front(&Leader::propose_command, this), now) {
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

PartitionLeader& Leader::add_partitions(TimePoint now) {
  while (partitions_.size() < state_.partitions.size()) {
    const PartitionState& partition = state_.partitions[partitions_.size()];
    partitions_.emplace_back(state_, partition, farm_, timing_, limiter_,
                             std::bind_front(&Leader::propose_command, this), outage_start_time_,
                             now);
  }
  return partitions_.front();
}

// The time separates two continuations of one process, as from a snapshot of its virtual machine.
RunUid Leader::draw_run_uid(TimePoint now) const {
  const std::array<std::uint64_t, 3> words{
      random_seed_, state_.position, static_cast<std::uint64_t>(now.time_since_epoch().count())};
  return RunUid{std::max<std::uint64_t>(
      compute_checksum({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)}), 1)};
}

bool Leader::propose_command(Command command, TimePoint now) {
  if (RunInfo* run = find_started_run(command)) run->run_uid = draw_run_uid(now);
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
  // A partition that is added during the term has had no outage.
  if (partitions_.size() < state_.partitions.size()) {
    outage_start_time_ = now;
    add_partitions(now);
    for (const auto& entry : state_.receiver_ids) effects.changed_receivers.push_back(entry.second);
  }
  if (const auto* completion = std::get_if<CompleteFrame>(&command))
    get_serving_partition(completion->key.run_id).record_completion(*completion, now);
  for (const LedgerEvent& event : effects.events) {
    has_retry_command_ |= retries_.record_event(event);
    handle_event(event, now);
  }
  for (const ReceiverId id : effects.changed_receivers) update_receiver(id, now);
  return true;
}

void Leader::propose_commands(const std::vector<Command>& commands, TimePoint now) {
  const std::size_t first_index = taken_command_count_ + commands_.size();
  for (const Command& command : commands) propose_command(command, now);
  command_groups_.emplace_back(first_index, taken_command_count_ + commands_.size());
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
  for (PartitionLeader& partition : partitions_) partition.record_commit(position, now);
}

std::vector<Command> Leader::take_commands(std::size_t max_count) {
  std::size_t end_index = taken_command_count_ + std::min(max_count, commands_.size());
  for (; !command_groups_.empty() && command_groups_.front().first < end_index;
       command_groups_.pop_front()) {
    end_index = std::max(end_index, command_groups_.front().second);
  }
  const auto end =
      commands_.begin() + static_cast<std::ptrdiff_t>(end_index - taken_command_count_);
  taken_command_count_ = end_index;
  std::vector<Command> commands(std::move_iterator(commands_.begin()), std::move_iterator(end));
  commands_.erase(commands_.begin(), end);
  if (commands_.empty()) submit_time_ = kNever;
  has_retry_command_ &= !commands_.empty();
  return commands;
}

void Leader::handle_event(const LedgerEvent& event, TimePoint now) {
  losses_.record_event(event);
  if (const auto* release = std::get_if<FrameReleased>(&event))
    claims_.record_release(release->key);
  for (PartitionLeader& partition : partitions_) partition.handle_event(event, now);
}

// The BackupPlanner reads the HostLinks of the first partition.
void Leader::update_receiver(ReceiverId receiver_id, TimePoint now) {
  const PartitionIndex index = state_.get_receiver(receiver_id).partition_index;
  receiver_partitions_.resize(state_.receivers.size());
  const PartitionIndex former_index =
      std::exchange(receiver_partitions_[to_integer(receiver_id)], index);
  partitions_[0].update_receiver(receiver_id, now);
  if (index != 0) partitions_[index].update_receiver(receiver_id, now);
  if (former_index != 0 && former_index != index)
    partitions_[former_index].update_receiver(receiver_id, now);
}

void Leader::handle_sender_status(const SenderStatus& status, TimePoint now) {
  for (const auto& [first, span] : status.unavailable.spans) {
    const PartitionState* partition = state_.find_partition(first.run_id);
    if (partition == nullptr) continue;
    partitions_[partition->get_index()].drop_unavailable_frames(
        status.sender_id, {first.run_id, {first.frame_id, span.last}}, span.outcome, now);
  }
  if (const PartitionState* partition = state_.find_partition(status.run_id))
    partitions_[partition->get_index()].record_pieces(status, now);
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
  const std::vector<SenderId>& senders = state_.get_senders(key);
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
  } else if (!get_serving_partition(key.run_id)
                  .get_tracker()
                  .get_frame(key.frame_id)
                  .has_piece_of(sender_id)) {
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
    for (const auto& [key, frame_digest] : report->unlisted_digests) {
      propose_command(RecordDigest{key, report->incarnation, frame_digest}, now);
    }
    for (const SlotReport& slot : report->slots) handle_slot_report(*report, slot, now);
    backups_.handle_report(*report, now);
    claims_.handle_report(*report, now);
    if (report->is_shutting_down) {
      propose_command(ShutDownReceiver{receiver_id, report->incarnation}, now);
    }
  }
  update_receiver(receiver_id, now);
}

void Leader::handle_slot_report(const ReceiverReport& report, const SlotReport& slot,
                                TimePoint now) {
  switch (slot.status) {
    case SlotStatus::kBuilding:
      get_serving_partition(slot.key.run_id)
          .record_progress(slot, farm_.get_receiver(report.receiver_id).report_time);
      break;
    case SlotStatus::kComplete:
      // A new leader reads stored reports, whose receivers may have failed since.
      if (!farm_.is_receiver_up(state_, report.receiver_id, now)) break;
      handle_other_content(report, slot, now);
      propose_command(
          SaveFrame{slot.key, slot.attempt,
                    get_serving_partition(slot.key.run_id).get_tracker().get_age(slot.key, now),
                    slot.frame_digest},
          now);
      break;
    case SlotStatus::kMissing:
      propose_command(RefetchFrame{slot.key, report.incarnation, report.view_position}, now);
      break;
    case SlotStatus::kReleased:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kReconstructed},
                      now);
      break;
    case SlotStatus::kFailed:
      propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kFailed}, now);
      break;
    case SlotStatus::kWriting:  // Only a backup has these.
    case SlotStatus::kUnreadable:
    case SlotStatus::kNotFound:
    case SlotStatus::kCount:
      break;
  }
}

// A fetch from a receiver verifies the digest itself, so this content is from the senders. One of
// them has another piece, which counts as a missing one.
void Leader::handle_other_content(const ReceiverReport& report, const SlotReport& slot,
                                  TimePoint now) {
  const FrameRecord* frame = state_.find_frame(slot.key);
  if (frame == nullptr || frame->attempt != slot.attempt || frame->attempt == AttemptId{} ||
      matches_digest(slot.frame_digest, frame->frame_digest) ||
      !std::ranges::all_of(frame->copies.backups, &BackupRecord::is_saved)) {
    return;
  }
  if (!frame->copies.backups.empty()) {
    propose_command(ReleasePieces{slot.key}, now);
  } else if (losses_.record_missing_piece(slot.key, now)) {
    propose_command(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kLost}, now);
  }
}

void Leader::advance_time(TimePoint now) {
  double frame_rate_hz = 0;
  for (PartitionLeader& partition : partitions_) {
    const bool is_check_due = partition.is_check_due(now);
    partition.check_frames(is_check_due && claims_.awaits_claims(now), now);
    frame_rate_hz += partition.get_frame_rate_hz();
  }
  limiter_.update_limit(frame_rate_hz, now);
  // They take turns at being the first to use the LoadLimiter's rate.
  first_partition_index_ = (first_partition_index_ + 1) % partitions_.size();
  for (std::size_t index = 0; index < partitions_.size(); ++index)
    partitions_[(first_partition_index_ + index) % partitions_.size()].assign_frames(now);
  backups_.advance_time(now, is_congested());
  for (PartitionLeader& partition : partitions_) partition.end_step();
}

TimePoint Leader::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const PartitionLeader& partition : partitions_)
    deadline = std::min(deadline, partition.get_next_deadline());
  return deadline;
}

}  // namespace tfb
