#include "scheduler/run_boundaries.h"

#include <cmath>

namespace tfb {

namespace {

bool implies_all_pieces(Outcome outcome) {
  return outcome == Outcome::kSaved || outcome == Outcome::kNoCredit ||
         outcome == Outcome::kFrameTooLarge || outcome == Outcome::kTransferTimeout ||
         outcome == Outcome::kNoBandwidth;
}

template <typename Predicate>
std::optional<FrameId> find_first_span(const OutcomeRanges& ranges, RunId run_id,
                                       Predicate predicate) {
  for (auto entry = ranges.spans.lower_bound({run_id, 0});
       entry != ranges.spans.end() && entry->first.run_id == run_id; ++entry) {
    if (predicate(entry->first.frame_id, entry->second)) return entry->first.frame_id;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SetRunStart> RunBoundaries::find_due_start() const {
  const bool is_due = find_first_common_frame_id()
                          ? !can_start_move_down()
                          : state_.run.state == RunState::kStopping && has_start_timed_out();
  return is_due ? std::optional(find_start()) : std::nullopt;
}

SetRunStart RunBoundaries::find_start() const {
  auto frame_id = find_first_common_frame_id();
  if (!frame_id) {  // A readout may have skipped every frame so far.
    frame_id = find_first_span(state_.history.ranges, state_.run.run_id,
                               [](FrameId first, const auto& span) { return span.last > first; });
  }
  const RunInfo& run = state_.run;
  return {run.run_id, std::min(extend_start(frame_id.value_or(run.first_frame_id)),
                               run.end_frame_id.value_or(kMaxFrameId))};
}

bool RunBoundaries::can_start_move_down() const {
  return find_start().first_frame_id != state_.run.first_frame_id && !has_start_timed_out();
}

bool RunBoundaries::has_start_timed_out() const {
  TimePoint oldest_time = tracker_.get_newest_frame_id() ? tracker_.get_first_arrival_time()
                                                         : tracker_.get_activity_time();
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    oldest_time = std::min(oldest_time, frame.first_piece_time);
  }
  return oldest_time <= now_ - timing_.get_drop_age();
}

// Free-running readouts learn of the run at different frames, so the first ones are incomplete.
std::optional<FrameId> RunBoundaries::find_first_common_frame_id() const {
  const auto decided_id =
      find_first_span(state_.history.ranges, state_.run.run_id,
                      [](FrameId, const auto& span) { return implies_all_pieces(span.outcome); });
  std::optional<FrameId> majority_id;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    if (frame.piece_count == state_.run.senders.size()) {
      return std::min(frame_id, decided_id.value_or(frame_id));
    }
    if (!majority_id && has_most_pieces(frame_id, frame)) majority_id = frame_id;
  }
  return decided_id ? decided_id : majority_id;
}

// Adds the adjacent frames that have an outcome. Readouts that have counted up from the announced
// first frame id owe the run every frame since.
FrameId RunBoundaries::extend_start(FrameId frame_id) const {
  const RunInfo& run = state_.run;
  const OutcomeRanges& decided = state_.history.ranges;
  std::optional<FrameId> first_decided_id;
  while (frame_id > run.first_frame_id) {
    const FrameKey previous{run.run_id, frame_id - 1};
    if (decided.find_outcome(previous)) {
      frame_id = std::prev(decided.spans.upper_bound(previous))->first.frame_id;
      continue;
    }
    first_decided_id = first_decided_id.value_or(frame_id);
    if (!tracker_.get_frames().contains(--frame_id)) return *first_decided_id;
  }
  return run.first_frame_id;
}

FrameId RunBoundaries::find_end_frame_id(const RunInfo& run) const {
  OutcomeRanges known = state_.history.ranges;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    known.fill_range(state_.get_run(frame_id).run_id, {frame_id, frame_id},
                     has_most_pieces(frame_id, frame) ? Outcome::kSaved : Outcome::kMissingPiece);
  }
  const std::optional<FrameId> newest_id = tracker_.get_newest_frame_id();
  const bool is_start_open = state_.is_run_start_open && run.run_id == state_.run.run_id;
  FrameId end = is_start_open ? *find_start().first_frame_id : run.first_frame_id;
  for (auto entry = known.spans.lower_bound({run.run_id, 0});
       entry != known.spans.end() && entry->first.run_id == run.run_id; ++entry) {
    const auto [last, outcome] = entry->second;
    if (last < end) continue;
    const FrameId first = std::max(entry->first.frame_id, end);
    const bool is_newest = newest_id ? newest_id == last : state_.newest_frame == entry->first;
    const bool is_isolated = first == last && !known.spans.contains({run.run_id, last + 1});
    const bool is_outlier =
        is_isolated && first - end > FrameTracker::kOutlierDistance && !is_newest;
    if (first == end || (implies_all_pieces(outcome) && !is_outlier)) end = last + 1;
  }
  return end;
}

ContinueRun RunBoundaries::plan_continuation(RunId run_id, std::vector<SenderId> senders) const {
  RunInfo next = state_.run;
  if (std::ranges::includes(next.senders, senders)) {
    next.first_frame_id = find_exclusion_boundary(senders);
  } else {
    // An included sender rejects its pieces until it has the decision, which one failover may
    // delay. Its readout, which may wait for the run, gets the same time again.
    const double lead_count =
        std::ceil(tracker_.estimate_frame_rate_hz(now_) * to_seconds(2 * timing_.drop_margin));
    const FrameId end = find_lowest_free_frame_id();
    next.first_frame_id = end + std::min(static_cast<FrameId>(lead_count), kMaxFrameId + 1 - end);
  }
  next.run_id = run_id;
  next.senders = std::move(senders);
  return {state_.run.run_id, std::move(next)};
}

// A skip or an overflow can drop frames ahead of the others, and their pieces are then gone.
FrameId RunBoundaries::find_lowest_free_frame_id() const {
  FrameId frame_id = find_end_frame_id(state_.run);
  const auto& spans = state_.history.ranges.spans;
  auto entry = spans.lower_bound({state_.run.run_id, frame_id});
  if (const auto reached_id = tracker_.find_reached_frame_id();
      reached_id && reached_id <= kMaxFrameId) {
    frame_id = std::max(frame_id, *reached_id + 1);
  }
  for (; entry != spans.end() && entry->first.run_id == state_.run.run_id &&
         std::max(entry->first.frame_id, frame_id) - frame_id <= FrameTracker::kOutlierDistance;
       ++entry) {
    frame_id = std::max(frame_id, entry->second.last + 1);
  }
  return frame_id;
}

// The next run takes over the frames that wait for an excluded sender, if they have half of their
// time left for the transfer. They get half of the free slots at most, so they displace no new
// frame.
FrameId RunBoundaries::find_exclusion_boundary(
    const std::vector<SenderId>& remaining_senders) const {
  std::int64_t free_slot_count = -std::ssize(state_.frames);
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (receiver.is_selected && receiver.accepts_frames())
      free_slot_count += receiver.profile.slot_count;
  }
  FrameId boundary = find_lowest_free_frame_id();
  for (; boundary > state_.run.first_frame_id && free_slot_count >= 2;
       --boundary, free_slot_count -= 2) {
    const auto entry = tracker_.get_frames().find(boundary - 1);
    if (entry == tracker_.get_frames().end() ||
        now_ - entry->second.first_piece_time > timing_.get_drop_age() / 2 ||
        std::ranges::includes(remaining_senders, tracker_.list_missing_senders(entry->second))) {
      break;
    }
  }
  return boundary;
}

// An assignment proves it too, before the senders have reported to a new leader.
bool RunBoundaries::has_most_pieces(FrameId frame_id, const FrameTracker::Frame& frame) const {
  return 2 * frame.piece_count > state_.get_run(frame_id).senders.size() ||
         state_.find_frame(state_.get_frame_key(frame_id)) != nullptr;
}

}  // namespace tfb
