#include <bit>

#include "scheduler/state/transition.h"

namespace tfb {
namespace {

// A node that misses more elections than this can return with lost decisions unnoticed.
constexpr std::size_t kMaxGapCount = 1024;
// The backups of further frames stay in their directories.
constexpr std::size_t kMaxUnrecordedSpanCount = 4096;
// 1,953 a second, which is more than the decisions at 357 Hz. The offset wraps in 204 days.
constexpr std::chrono::microseconds kPositionOffsetPeriod{512};
// 2.4 hours, so a thousand terms with a clock that is behind stay within half a wrap.
constexpr LogPosition kMaxOffsetIncrement = kMaxPositionOffset >> 11;

// The offset of a `position` in `gap` before it wrapped: the candidate nearest to the gap's own.
LogPosition unwrap_position_offset(LogPosition position, const PositionGap& gap) {
  const LogPosition max_offset =
      std::max(gap.position_offset + kMaxPositionOffset / 2, kMaxPositionOffset);
  return max_offset - (max_offset - position) % kMaxPositionOffset;
}

}  // namespace

// The terms of two histories do not order them, but the offsets do. They ascend within a history,
// so a gap whose offset is not below that of `position` is not part of that position's history.
LogPosition DecisionLoss::get_ordered_position(LogPosition position) const {
  const PositionGap* gap = find_original_gap(position);
  if (gap == nullptr) return position;
  const LogPosition max_position = gap->recovery_position != 0 ? gap->recovery_position : position;
  if (gap->position_offset == 0) return max_position;
  const LogPosition offset = unwrap_position_offset(position, *gap);
  const auto later_gap = std::ranges::find_if(
      gaps, [&](const PositionGap& other) { return other.position_offset >= offset; });
  return later_gap != gaps.end() ? std::min(max_position, later_gap->last) : max_position;
}

LogPosition DecisionLoss::get_preceding_position(LogPosition position) const {
  const LogPosition ordered_position = get_ordered_position(position);
  const PositionGap* gap = find_original_gap(ordered_position);
  return gap != nullptr ? gap->kept_position : ordered_position;
}

bool DecisionLoss::has_started_after(RunId run_id, LogPosition position) const {
  const auto start = run_start_positions.find(run_id);
  if (start == run_start_positions.end()) return false;
  // Every history that has a restored run has continued above its lost start position.
  return start->second > position ||
         get_preceding_position(start->second) > get_ordered_position(position);
}

LogPosition DecisionLoss::get_position_offset(std::chrono::microseconds unix_time) const {
  const auto offset = static_cast<LogPosition>(unix_time / kPositionOffsetPeriod);
  const LogPosition min_offset = gaps.empty() ? 1 : gaps.back().position_offset + 1;
  if (offset >= min_offset) return offset;
  // Two logs that continue one copy should still differ. The increment is a small fraction of the
  // clock's lag, so that the clock catches up in spite of frequent elections.
  const LogPosition increment_limit = std::bit_ceil((min_offset - offset) / 1024);
  return min_offset + offset % std::min(increment_limit, kMaxOffsetIncrement);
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
    if (gap.recovery_position == 0 && gap.kept_position >= command.recovery_position) {
      gap.recovery_position = command.recovery_position;
    }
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
    loss.uncertain_end = {state_.run.run_id, kMaxFrameId};
  }
  return true;
}

bool Transition::operator()(const SettleFrames& command) {
  if (find_active_run(command.run_id) == nullptr || command.range.last > kMaxFrameId) return false;
  const Outcome outcome = command.is_saved ? Outcome::kSaved : Outcome::kUnknown;
  const auto holes = state_.history.ranges.find_holes(command.run_id, command.range);
  for (const FrameRange hole : holes) settle_range({command.run_id, hole}, outcome);
  return !holes.empty();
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
  if (run_id == state_.run.run_id) state_.run.end_frame_id = end;
  for (ProvisionalRun& provisional : state_.provisional_runs) {
    if (provisional.run.run_id == run_id) provisional.run.end_frame_id = end;
  }
  // A sender would take a RunChanged for that of the latest run.
  return emit_event(RunEndChanged{run_id, /*is_provisional=*/false, end});
}

bool Transition::operator()(const ReinstateRun& command) {
  const RunInfo& run = command.run;
  if (state_.run.is_active() || run.state != RunState::kStopped || !run.end_frame_id ||
      run.run_id == state_.run.run_id || !state_.run_catalog.has_started(run.run_id) ||
      std::ranges::any_of(run.senders,
                          [&](SenderId id) { return to_integer(id) >= state_.senders.size(); })) {
    return false;
  }
  confirm_run_end();
  state_.run = run;
  state_.counters = command.counters;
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
  frame->attempt = AttemptId{position_};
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
                  .kept_position = state_.position,
                  .position_offset = position_offset});
  state_.position = last_position;
}

// The senders may lack the pieces because they have released them.
bool Transition::may_have_lost_outcomes(RunFrames frames) const {
  const FrameKey end = state_.decision_loss.uncertain_end;
  if (frames.run_id != end.run_id || frames.range.first >= end.frame_id) return false;
  return state_.frames.lower_bound({frames.run_id, frames.range.first}) ==
         state_.frames.upper_bound({frames.run_id, frames.range.last});
}

void Transition::add_unrecorded_frames(RunFrames frames) {
  OutcomeRanges& ranges = state_.decision_loss.unrecorded_frames;
  ranges.fill_range(frames.run_id, frames.range, Outcome::kUnknown);
  while (ranges.spans.size() > kMaxUnrecordedSpanCount) ranges.spans.erase(ranges.spans.begin());
}

// None of `frames` has an outcome.
void Transition::settle_range(RunFrames frames, Outcome outcome) {
  for (const FrameKey key : list_unsaved_frames(frames.run_id, frames.range.first)) {
    if (key.frame_id > frames.range.last) break;
    end_attempt(key, RevocationCause::kRecordsLost, {});
    state_.frames.erase(key);
  }
  record_outcome(frames, outcome);
  add_unrecorded_frames(frames);
  const std::uint64_t frame_count = frames.range.last - frames.range.first + 1;
  if (outcome == Outcome::kSaved) {
    count_releases(frames.run_id, ReleaseResult::kUnknown, frame_count);
  } else {  // The run's counters have it as an outcome.
    state_.total_release_counts[to_integer(ReleaseResult::kUnknown)] += frame_count;
  }
  emit_event(FrameRecordsLost{frames.run_id, frames.range, outcome});
}

}  // namespace tfb
