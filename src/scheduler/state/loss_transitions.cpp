#include "scheduler/state/transition.h"

namespace tfb {
namespace {

// A node that misses more elections than this can return with lost decisions unnoticed.
constexpr std::size_t kMaxGapCount = 1024;

}  // namespace

bool Transition::operator()(const RecordLoss& command) {
  skip_positions(command.min_position);
  DecisionLoss& loss = state_.decision_loss;
  ++loss.command_count;
  loss.command_position = state_.position + 1;
  loss.receiver_count = state_.receivers.size();
  for (PositionGap& gap : loss.gaps) {
    gap.is_loss_recorded |= gap.before < command.known_position;
    gap.before = std::clamp(command.restored_position, gap.before, gap.last);
  }
  // The next start of a run bounds the catalog again.
  for (const RunId run_id : command.used_run_ids) {
    if (!state_.run_catalog.has_started(run_id)) state_.run_catalog.entries.try_emplace(run_id);
  }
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

void Transition::skip_positions(LogPosition last_position) {
  if (last_position <= state_.position) return;
  std::vector<PositionGap>& gaps = state_.decision_loss.gaps;
  if (gaps.size() == kMaxGapCount) gaps.erase(gaps.begin());
  gaps.push_back({.before = state_.position,
                  .last = last_position,
                  .receiver_count = state_.receivers.size(),
                  .kept_position = state_.position});
  state_.position = last_position;
}

// The senders may lack the pieces because they have released them.
bool Transition::may_have_lost_outcomes(RunFrames frames) const {
  const FrameKey end = state_.decision_loss.uncertain_end;
  if (frames.run_id != end.run_id || frames.range.first >= end.frame_id) return false;
  return state_.frames.lower_bound({frames.run_id, frames.range.first}) ==
         state_.frames.upper_bound({frames.run_id, frames.range.last});
}

// None of `frames` has an outcome.
void Transition::settle_range(RunFrames frames, Outcome outcome) {
  for (const FrameKey key : list_unsaved_frames(frames.run_id, frames.range.first)) {
    if (key.frame_id > frames.range.last) break;
    end_attempt(key, RevocationCause::kRecordsLost, {});
    state_.frames.erase(key);
  }
  record_outcome(frames, outcome);
  if (outcome == Outcome::kSaved && frames.run_id == state_.run.run_id) {
    state_.counters.release_counts[to_integer(ReleaseResult::kUnknown)] +=
        frames.range.last - frames.range.first + 1;
  }
  emit_event(FrameRecordsLost{frames.run_id, frames.range, outcome});
}

}  // namespace tfb
