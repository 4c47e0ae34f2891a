#include "scheduler/state/transition.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxUnrecordedSpanCount = 4096;

}  // namespace

bool Transition::operator()(const SettleFrames& command) {
  if (find_active_run(command.run_id) == nullptr || command.range.last > kMaxFrameId) return false;
  const Outcome outcome = command.is_saved ? Outcome::kSaved : Outcome::kUnknown;
  const auto holes = state_.history.ranges.find_holes(command.run_id, command.range);
  for (const FrameRange hole : holes) settle_range({command.run_id, hole}, outcome);
  return !holes.empty();
}

// The senders may lack the pieces because they have released them.
bool Transition::may_have_lost_outcomes(RunFrames frames) const {
  const FrameKey end = state_.get_serving_partition(frames.run_id).uncertain_end;
  // The lost decisions may also have decided the frames of the runs that end.run_id continues.
  const RunCatalog& catalog = state_.run_catalog;
  const bool is_in_series =
      format_version_ >= 4 && catalog.entries.contains(end.run_id) &&
      frames.range.first < catalog.entries.at(end.run_id).boundary &&
      catalog.resolve_key({end.run_id, frames.range.first}).run_id == frames.run_id;
  if (!is_in_series && (frames.run_id != end.run_id || frames.range.first >= end.frame_id))
    return false;
  return state_.frames.lower_bound({frames.run_id, frames.range.first}) ==
         state_.frames.upper_bound({frames.run_id, frames.range.last});
}

void Transition::add_unrecorded_frames(RunFrames frames) {
  OutcomeRanges& ranges = state_.decision_loss.unrecorded_frames;
  ranges.fill_range(frames.run_id, frames.range, Outcome::kUnknown);
  while (ranges.spans.size() > kMaxUnrecordedSpanCount) ranges.spans.erase(ranges.spans.begin());
}

// None of `frames` has an outcome.
void Transition::settle_range(RunFrames frames, Outcome outcome, ReleaseResult result) {
  for (const FrameKey key :
       list_unsaved_frames(frames.run_id, frames.range.first, frames.range.last)) {
    end_attempt(key, RevocationCause::kRecordsLost, {});
    state_.frames.erase(key);
  }
  record_outcome(frames, outcome);
  record_release(frames, result);
  const std::uint64_t frame_count = frames.range.last - frames.range.first + 1;
  if (outcome == Outcome::kSaved) {
    count_releases(frames.run_id, result, frame_count);
    if (format_version_ >= 5)
      state_.operator_state.total_outcome_counts[to_integer(Outcome::kSaved)] += frame_count;
  } else {  // The run's counters have it as an outcome.
    state_.total_release_counts[to_integer(ReleaseResult::kUnknown)] += frame_count;
  }
  emit_event(FrameRecordsLost{frames.run_id, frames.range, outcome, result});
}

void Transition::record_release(RunFrames frames, ReleaseResult result) {
  if (result == ReleaseResult::kUnknown) return add_unrecorded_frames(frames);
  if (format_version_ < 4) return;
  state_.releases.fill_range(frames.run_id, frames.range, result);
  if (state_.releases.spans.size() <= OutcomeHistory::kMaxSpanCount) return;
  const PartitionState& partition = format_version_ >= 5
                                        ? state_.get_serving_partition(frames.run_id)
                                        : get_version4_serving_partition(frames.run_id);
  state_.releases.limit_span_count(OutcomeHistory::kMaxSpanCount, partition.run.run_id);
}

void Transition::begin_epoch(EpochId epoch_id, LogPosition min_position,
                             LogPosition position_offset) {
  if (state_.lineage.epoch_id == EpochId{}) {
    describe_version3_runs();
    DecisionLoss& loss = state_.decision_loss;
    loss.progress_point = state_.get_point();
    loss.cluster_uid = ClusterUid{loss.copy_token != 0 ? loss.copy_token : to_integer(epoch_id)};
  }
  state_.lineage.begin_epoch(epoch_id, state_.position);
  state_.position = std::max(state_.position, min_position) + position_offset % kMaxPositionOffset;
}

}  // namespace tfb
