// Frozen: log entries of format versions 1 to 3 must replay to the same ledger.
#include "scheduler/state/transition.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxGapCount = 1024;

}  // namespace

void Transition::begin_version3_term(const BeginTerm& command) {
  LogPosition base_position = command.term << kTermPositionShift;
  // A restoration can leave the positions ahead of the terms. A new term needs its gap then too,
  // but must not skip the first position of another term, which would pass for that term's start.
  const LogPosition current_base = state_.position >> kTermPositionShift << kTermPositionShift;
  if (command.position_offset != 0 && current_base >= base_position) {
    const bool is_offset_used =
        current_base + command.position_offset % kMaxPositionOffset <= state_.position;
    base_position = current_base + (is_offset_used ? kMaxPositionOffset : 0);
  }
  skip_positions(base_position, command.position_offset);
}

bool Transition::operator()(const RecordLoss& command) {
  skip_positions(command.min_position, command.position_offset);
  DecisionLoss& loss = state_.decision_loss;
  ++loss.command_count;
  loss.command_position = state_.position + 1;
  if (loss.copy_token == 0 && command.recovered_copy_token) {
    loss.recovered_copy_token = command.recovered_copy_token;
  }
  for (PositionGap& gap : loss.gaps) {
    gap.is_loss_recorded |= gap.before < command.known_position;
    gap.before = std::clamp(command.restored_position, gap.before, gap.last);
  }
  for (ReceiverRecord& receiver : state_.receivers) {
    receiver.is_retirement_uncertain = receiver.is_retired;
  }
  for (const RunId run_id : command.used_run_ids) (*this)(RecordLostRun{run_id});
  for (const auto& [run_id, position] : command.run_start_positions) {
    loss.run_start_positions.try_emplace(run_id, position);
    loss.presumed_ends.erase(run_id);
  }
  for (const auto& [run_id, end] : command.presumed_ends) loss.presumed_ends[run_id] = end;
  if (command.is_uncertain) {
    loss.uncertain_position = position_;
    state_.partitions[0].uncertain_end = {state_.partitions[0].run.run_id, kMaxFrameId};
  }
  return true;
}

bool Transition::operator()(const RecordLostRun& command) {
  RunCatalog& catalog = state_.run_catalog;
  std::vector<RunId>& lost_ids = state_.decision_loss.lost_run_ids;
  if (!command.is_lost) {
    if (std::erase(lost_ids, command.run_id) == 0) return false;
    catalog.entries.erase(command.run_id);
    return true;
  }
  const bool is_new = !catalog.has_started(command.run_id);
  if (is_new) {
    // The next start of a run bounds the catalog again.
    catalog.entries.try_emplace(command.run_id);
    catalog.add_to_list(command.run_id, lost_ids);
    state_.decision_loss.presumed_ends.try_emplace(command.run_id);
  }
  return raise_presumed_end(command.run_id, command.min_end_frame_id) || is_new;
}

// The ledger has no record of a lost run. Its restoration uses the presumed end.
bool Transition::raise_presumed_end(RunId run_id, FrameId end) {
  DecisionLoss& loss = state_.decision_loss;
  const auto entry = loss.presumed_ends.find(run_id);
  if (entry == loss.presumed_ends.end() || end <= entry->second || end > kMaxFrameId + 1 ||
      find_active_run(run_id) != nullptr) {
    return false;
  }
  const FrameRange range{std::exchange(entry->second, end), end - 1};
  if (std::ranges::count(loss.lost_run_ids, run_id) > 0) return true;
  for (const FrameRange hole : state_.history.ranges.find_holes(run_id, range)) {
    settle_range({run_id, hole}, Outcome::kUnknown);
  }
  if (run_id == state_.partitions[0].run.run_id) state_.partitions[0].run.end_frame_id = end;
  for (ProvisionalRun& provisional : state_.partitions[0].provisional_runs) {
    if (provisional.run.run_id == run_id) provisional.run.end_frame_id = end;
  }
  // A sender would take a RunChanged for that of the latest run.
  return emit_event(RunEndChanged{run_id, /*is_provisional=*/false, end});
}

bool Transition::operator()(const ReinstateRun& command) {
  const RunInfo& run = command.run;
  if (state_.partitions[0].run.is_active() || run.state != RunState::kStopped ||
      !run.end_frame_id || run.run_id == state_.partitions[0].run.run_id ||
      !state_.run_catalog.has_started(run.run_id) ||
      std::ranges::any_of(run.senders,
                          [&](SenderId id) { return to_integer(id) >= state_.senders.size(); })) {
    return false;
  }
  confirm_run_end(state_.partitions[0]);
  state_.partitions[0].run = run;
  state_.partitions[0].counters = command.counters;
  return emit_event(RunChanged{run});
}

bool Transition::operator()(const RestoreFrame& command) {
  const FrameKey key = command.key;
  const RunInfo* run = find_active_run(key.run_id);
  if (run == nullptr || !run->contains_frame(key) || state_.history.find_outcome(key) ||
      command.payload_bytes == kUnknownBytes) {
    return false;
  }
  FrameRecord& frame = state_.frames[key];
  end_attempt(key, RevocationCause::kRecordsLost, {});
  frame.frame_bytes = command.frame_bytes;
  frame.payload_bytes = command.payload_bytes;
  frame.copies.retired_owner_id = kUnknownReceiverId;
  record_first_save(key, frame);
  return emit_event(FrameSaved{key, AttemptId{position_}, kUnknownReceiverId, frame.payload_bytes});
}

bool Transition::operator()(const RestoreOwner& command) {
  const auto [key, receiver_id] = command;
  FrameRecord* frame = find_saved_frame(key);
  if (frame == nullptr || !has_receiver(receiver_id)) return false;
  if (frame->receiver_id == receiver_id) return (*this)(SaveFrame{key, frame->attempt});
  const ReceiverRecord& current = get_receiver(receiver_id);
  if (current.is_retired || current.frames.size() >= current.profile.slot_count) return false;
  cancel_move(key);
  end_attempt(key, RevocationCause::kRecordsLost, {});
  if (const auto former_id = std::exchange(frame->receiver_id, receiver_id)) {
    std::erase(change_receiver(*former_id).frames, key);
    emit_event(FrameReturned{key, *former_id, ReturnCause::kRecordsLost});
  }
  ReceiverRecord& owner = change_receiver(receiver_id);
  owner.frames.push_back(key);
  const std::uint64_t number = ++owner.assignment_count;
  set_attempt(key, *frame, AttemptId{position_});
  emit_event(FrameAssigned{key, frame->attempt, receiver_id, owner.incarnation, number, number,
                           frame->frame_bytes, frame->payload_bytes, /*is_saved=*/true});
  return (*this)(SaveFrame{key, frame->attempt});
}

void Transition::skip_positions(LogPosition base_position, LogPosition position_offset) {
  const LogPosition last_position = base_position + position_offset % kMaxPositionOffset;
  if (last_position <= state_.position) return;
  std::vector<PositionGap>& gaps = state_.decision_loss.gaps;
  if (gaps.size() == kMaxGapCount) gaps.erase(gaps.begin());
  gaps.push_back({.before = state_.position,
                  .last = last_position,
                  .receiver_count = state_.receivers.size(),
                  .kept_position = state_.position});
  state_.position = last_position;
}

bool Transition::operator()(const RestoreBackup& command) {
  const auto [key, attempt, holder_id] = command;
  FrameRecord* frame = find_saved_frame(key);
  if (frame == nullptr || to_integer(attempt) >= state_.decision_loss.command_position ||
      !has_receiver(holder_id) || !frame->copies.can_add_backup(holder_id) ||
      frame->copies.find_backup(attempt) != nullptr || get_receiver(holder_id).is_retired) {
    return false;
  }
  add_backup(key, {holder_id, attempt, false, holder_id});
  return (*this)(SaveBackup{key, attempt, frame->frame_digest});
}

}  // namespace tfb
