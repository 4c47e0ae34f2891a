#include "scheduler/runs/run_boundaries.h"

#include <cmath>

#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

constexpr FrameId kOutlierDistance = ReadoutPosition::kOutlierDistance;

template <typename Predicate>
std::optional<FrameId> find_first_span(const OutcomeRanges& ranges, RunId run_id,
                                       Predicate predicate) {
  for (auto entry = ranges.spans.lower_bound({run_id, 0});
       entry != ranges.spans.end() && entry->first.run_id == run_id; ++entry) {
    if (predicate(entry->first.frame_id, entry->second)) return entry->first.frame_id;
  }
  return std::nullopt;
}

// The result is at most one past the highest frame id.
FrameId add_frames(FrameId frame_id, FrameId count) {
  return frame_id + std::min(count, UINT64_MAX - frame_id);
}

}  // namespace

std::optional<SetRunStart> RunBoundaries::find_due_start() const {
  if (const auto frame_id = find_first_common_frame_id(/*accepts_outliers=*/false)) {
    return can_start_move_down() ? std::nullopt : std::optional(make_start(frame_id));
  }
  const bool is_due = partition_.is_run_end_reached && has_start_timed_out();
  return is_due ? std::optional(find_final_start()) : std::nullopt;
}

SetRunStart RunBoundaries::find_final_start() const {
  auto frame_id = find_first_common_frame_id(/*accepts_outliers=*/false);
  if (!frame_id) frame_id = find_first_common_frame_id(/*accepts_outliers=*/true);
  if (!frame_id) {  // A readout may have skipped every frame so far.
    frame_id = find_first_span(state_.history.ranges, partition_.run.run_id,
                               [](FrameId first, const auto& span) { return span.last > first; });
  }
  return make_start(frame_id);
}

// Without a common frame, the run begins with the consecutive ids that `senders` are publishing.
SetRunStart RunBoundaries::find_continued_start(const std::vector<SenderId>& senders) const {
  if (const auto common_id = find_first_common_frame_id(/*accepts_outliers=*/false)) {
    return make_start(common_id);
  }
  const RunInfo& run = partition_.run;
  const auto reached_id = tracker_.find_reached_frame_id(senders);
  if (!reached_id) return make_start(std::nullopt);
  FrameId frame_id = *reached_id;
  while (frame_id > run.first_frame_id && is_known({run.run_id, frame_id - 1})) {
    frame_id = extend_start(frame_id - 1);
  }
  return make_start(frame_id < *reached_id ? std::optional(frame_id) : std::nullopt);
}

SetRunStart RunBoundaries::make_start(std::optional<FrameId> frame_id) const {
  const RunInfo& run = partition_.run;
  return {run.run_id, std::min(extend_start(frame_id.value_or(run.first_frame_id)),
                               run.end_frame_id.value_or(kMaxFrameId))};
}

bool RunBoundaries::can_start_move_down() const {
  return find_final_start().first_frame_id != partition_.run.first_frame_id &&
         !has_start_timed_out();
}

bool RunBoundaries::has_start_timed_out() const {
  TimePoint oldest_time = position_.get_newest_frame_id() ? position_.get_first_arrival_time()
                                                          : tracker_.get_activity_time();
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    oldest_time = std::min(oldest_time, frame.first_piece_time);
  }
  return oldest_time <= now_ - timing_.get_drop_age();
}

// Free-running readouts learn of the run at different frames, so the first ones are incomplete.
std::optional<FrameId> RunBoundaries::find_first_common_frame_id(bool accepts_outliers) const {
  const auto is_accepted = [&](FrameId id) { return accepts_outliers || !is_outlier(id); };
  const auto decided_id = find_first_span(
      state_.history.ranges, partition_.run.run_id, [&](FrameId first, const auto& span) {
        return implies_all_pieces(span.outcome) && (span.last > first || is_accepted(first));
      });
  std::optional<FrameId> majority_id;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    if (frame.piece_count == state_.get_senders(partition_, frame_id).size() &&
        is_accepted(frame_id)) {
      return std::min(frame_id, decided_id.value_or(frame_id));
    }
    if (!majority_id && has_most_pieces(frame_id, frame) && is_accepted(frame_id)) {
      majority_id = frame_id;
    }
  }
  return decided_id ? decided_id : majority_id;
}

// True if the id is not the announced one, and no known id follows it closely or precedes it.
bool RunBoundaries::is_outlier(FrameId frame_id) const {
  const RunInfo& run = partition_.run;
  if (frame_id == run.first_frame_id || is_known({run.run_id, frame_id - 1})) return false;
  const FrameId last_id =
      add_frames(frame_id, std::max(kOutlierDistance, position_.estimate_usual_gap()));
  const auto frame = tracker_.get_frames().upper_bound(frame_id);
  const auto span = state_.history.ranges.spans.upper_bound({run.run_id, frame_id});
  return (frame == tracker_.get_frames().end() || frame->first > last_id) &&
         (span == state_.history.ranges.spans.end() || span->first > FrameKey{run.run_id, last_id});
}

bool RunBoundaries::is_known(FrameKey key) const {
  return state_.history.ranges.find_outcome(key) || tracker_.get_frames().contains(key.frame_id);
}

bool RunBoundaries::is_stray(FrameId frame_id) const {
  const FrameKey newest = partition_.newest_frame;
  const std::optional<FrameId> reached_id = tracker_.find_reached_frame_id(partition_.run.senders);
  return state_.find_partition(newest.run_id) == &partition_ && newest.frame_id < frame_id &&
         reached_id.value_or(0) < frame_id &&
         !is_known(state_.run_catalog.resolve_key({partition_.run.run_id, frame_id - 1}));
}

// Adds the adjacent frames that have an outcome. Readouts that have counted up from the announced
// first frame id owe the run every frame since.
FrameId RunBoundaries::extend_start(FrameId frame_id) const {
  const RunInfo& run = partition_.run;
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

bool RunBoundaries::is_complete(FrameId frame_id) const {
  const RunInfo& run = state_.get_run(partition_, frame_id);
  const auto frame = tracker_.get_frames().find(frame_id);
  if (frame != tracker_.get_frames().end())
    return frame->second.piece_count == run.get_senders(frame_id).size();
  const auto outcome = state_.history.ranges.find_outcome({run.run_id, frame_id});
  return outcome && implies_all_pieces(*outcome);
}

// Too high an end only adds drops to a run, but too high a boundary loses the frames below it. So
// the only id of a series, which may be a stray one, moves no boundary.
FrameId RunBoundaries::find_complete_end() const {
  const auto anchor = position_.find_anchor([&](FrameId id) { return is_complete(id); });
  if (!anchor || position_.get_recent_count() <= 1) return 0;
  // Frames can complete out of order. One that is beyond every readout by more than their skew was
  // a stray.
  FrameId max_id = *anchor;
  for (const SenderId id : partition_.run.senders) {
    max_id = std::max(max_id, tracker_.get_readout(id).latest_frame_id);
  }
  max_id = std::min(add_frames(max_id, count_frames_in(timing_.drop_margin)), kMaxFrameId);
  FrameId last_id = *anchor;
  for (FrameId id = last_id + 1; id <= max_id && id - last_id <= kOutlierDistance; ++id) {
    if (is_complete(id)) last_id = id;
  }
  return last_id + 1;
}

std::optional<FrameId> RunBoundaries::find_declared_end() const {
  std::vector<FrameId> last_ids;
  for (const SenderId id : partition_.run.senders) {
    const std::optional<FrameId> last_id = tracker_.get_readout(id).declared_last_frame_id;
    if (last_id && *last_id <= kMaxFrameId) last_ids.push_back(*last_id);
  }
  const std::size_t index = partition_.run.senders.size() / 2;
  if (last_ids.size() <= index) return std::nullopt;
  std::ranges::sort(last_ids, std::greater());
  return last_ids[index] + 1;
}

FrameId RunBoundaries::find_end_frame_id(const RunInfo& run) const {
  return find_position(run, find_declared_end().value_or(position_.find_recent_end()),
                       {.live_id = find_live_frame_id(run)});
}

FrameId RunBoundaries::find_position(const RunInfo& run, FrameId min_end,
                                     const Reach& reach) const {
  OutcomeRanges known = state_.history.ranges;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    const bool has_majority = has_most_pieces(frame_id, frame);
    if (!has_majority && frame_id > reach.max_minority_id) continue;
    known.fill_range(state_.get_run(partition_, frame_id).run_id, {frame_id, frame_id},
                     has_majority ? Outcome::kSaved : Outcome::kMissingPiece);
  }
  const FrameId usual_gap = position_.estimate_usual_gap();
  const std::optional<FrameId> live_id = reach.live_id;
  const bool is_start_open = partition_.is_run_start_open && run.run_id == partition_.run.run_id;
  FrameId end = std::max({is_start_open ? *find_final_start().first_frame_id : run.first_frame_id,
                          position_.get_end_frame_id(), min_end});
  FrameId common_count = 0;  // The ids from `end` on that most senders had.
  for (auto entry = known.spans.lower_bound({run.run_id, 0});
       entry != known.spans.end() && entry->first.run_id == run.run_id; ++entry) {
    const auto [last, outcome] = entry->second;
    if (last < end) continue;
    const FrameId first = std::max(entry->first.frame_id, end);
    if (implies_all_pieces(outcome)) {
      // The recent ids may all be late ones, with a hole between them and the highest frames.
      common_count += last + 1 - first;
      if (common_count <= (last + 1 - end) / 2) continue;
      end = last + 1;
    } else {
      const FrameId gap = first - end;
      const bool is_passed = gap <= kOutlierDistance && live_id > first;
      // While the others are down, the remaining readouts alone confirm a jump.
      const bool is_confirmed = live_id >= first && live_id <= last + 1 &&
                                *live_id - first + 1 >= ReadoutPosition::kConfirmationCount;
      const bool is_usual_step = gap < usual_gap && live_id >= first;
      if (first >= reach.drop_limit || !(gap == 0 || is_passed || is_confirmed || is_usual_step))
        continue;
      end = std::min(last + 1, reach.drop_limit);
    }
    common_count = 0;
  }
  return std::min(end, run.end_frame_id.value_or(end));
}

// A skip or an overflow drops its frame ahead of the other readouts, whose pieces are then gone.
// Readouts that have stood still for the drop age have no such piece on its way.
FrameId RunBoundaries::find_drop_limit(const std::vector<SenderId>& senders,
                                       std::optional<FrameId> reached_id) const {
  std::vector<SenderId> remaining;
  std::ranges::set_intersection(senders, partition_.run.senders, std::back_inserter(remaining));
  if (!reached_id) {
    const auto& start_positions = state_.decision_loss.run_start_positions;
    const auto start = start_positions.find(partition_.run.run_id);
    // A sender that has restarted during the run does not know what its readout has published.
    const auto has_not_begun = [&](SenderId id) {
      const FrameTracker::Readout& readout = tracker_.get_readout(id);
      return readout.report_time != kLongAgo && readout.publish_time == kLongAgo &&
             start != start_positions.end() &&
             to_integer(state_.senders.at(to_integer(id)).incarnation) < start->second;
    };
    return !remaining.empty() && std::ranges::all_of(remaining, has_not_begun) ? 0 : UINT64_MAX;
  }
  const bool is_paused = std::ranges::all_of(remaining, [&](SenderId id) {
    return tracker_.get_readout(id).advance_time < now_ - timing_.get_drop_age();
  });
  // There is no frame rate while every frame is skipped.
  const FrameId skew_count = std::max<FrameId>(
      add_frames(position_.estimate_usual_gap(), count_frames_in(timing_.drop_margin)),
      ReadoutPosition::kConfirmationCount);
  return add_frames(*reached_id, is_paused ? 1 : skew_count);
}

std::vector<SenderId> RunBoundaries::select_reporting_senders(std::vector<SenderId> senders,
                                                              Duration max_age) const {
  std::erase_if(senders,
                [&](SenderId id) { return tracker_.get_readout(id).report_time < now_ - max_age; });
  return senders;
}

std::optional<FrameId> RunBoundaries::find_live_frame_id(const RunInfo& run) const {
  const std::vector<SenderId> senders = select_reporting_senders(run.senders, timing_.drop_margin);
  if (2 * senders.size() < run.senders.size()) return std::nullopt;
  return tracker_.find_reached_frame_id(senders);
}

std::optional<FrameId> RunBoundaries::find_last_saved_frame_id(const RunInfo& run) const {
  const auto& spans = state_.history.ranges.spans;
  const FrameId end = find_end_frame_id(run);
  for (auto entry = std::make_reverse_iterator(spans.lower_bound({run.run_id, end}));
       entry != spans.rend() && entry->first >= FrameKey{run.run_id, run.first_frame_id}; ++entry) {
    const auto [last, outcome] = entry->second;
    if (outcome == Outcome::kSaved && !(last == entry->first.frame_id && is_stray(last)))
      return last;
  }
  return std::nullopt;
}

bool RunBoundaries::has_complete_frame_beyond_end() const {
  const FrameTracker::FrameMap& frames = tracker_.get_frames();
  return std::any_of(frames.lower_bound(find_end_frame_id(partition_.run)), frames.end(),
                     [&](const auto& entry) { return is_complete(entry.first); });
}

// A stop before the latest boundary leaves the later runs empty.
bool RunBoundaries::has_reached_end() const {
  const RunInfo* run = &partition_.run;
  const std::vector<RunInfo>& previous_runs = state_.list_stopping_runs(partition_);
  for (auto previous = previous_runs.rbegin(); run->end_frame_id == run->first_frame_id;
       ++previous) {
    if (previous == previous_runs.rend()) return true;
    run = &*previous;
  }
  const FrameId end = *run->end_frame_id;
  if (position_.get_end_frame_id() >= end || find_declared_end()) return true;
  return is_known({run->run_id, end - 1}) &&
         (tracker_.find_reached_frame_id(run->senders) >= end - 1 ||
          find_end_frame_id(*run) >= end);
}

FrameId RunBoundaries::find_boundary(const std::vector<SenderId>& senders, bool starts_run) const {
  const RunInfo& latest = partition_.run;
  // The latest id of a sender that has just stalled is out of date.
  const std::vector<SenderId> reporting_senders =
      select_reporting_senders(senders, timing_.get_lag_timeout());
  // So is that of a stalled readout, but fewer than half of the readouts move no boundary.
  std::vector<SenderId> publishing_senders = senders;
  std::erase_if(publishing_senders, [&](SenderId id) {
    return !latest.contains_sender(id) ||
           tracker_.get_readout(id).publish_time < now_ - timing_.get_lag_timeout();
  });
  if (2 * publishing_senders.size() < latest.senders.size()) publishing_senders.clear();
  const auto is_in_run = [&](SenderId id) { return latest.contains_sender(id); };
  std::optional<FrameId> reached_id;
  std::optional<FrameId> majority_id;
  for (const auto& group : {senders, reporting_senders, publishing_senders}) {
    const std::optional<FrameId> frame_id = tracker_.find_reached_frame_id(group);
    reached_id = std::max(reached_id, frame_id);
    // The ids of half of the readouts may be wrong, so they count only while they leave no gap.
    if (2 * std::ranges::count_if(group, is_in_run) > std::ranges::count_if(senders, is_in_run))
      majority_id = std::max(majority_id, frame_id);
  }
  const Reach reach{majority_id, reached_id.value_or(UINT64_MAX),
                    find_drop_limit(senders, reached_id)};
  FrameId position = find_position(latest, find_complete_end(), reach);
  const FrameId min_boundary = latest.get_latest_boundary();
  if (std::ranges::includes(latest.senders, senders)) {
    const auto is_excluded = [&](SenderId id) {
      return is_in_run(id) && !std::ranges::binary_search(senders, id);
    };
    if (!starts_run && position < min_boundary &&
        std::ranges::any_of(latest.get_senders(position), is_excluded))
      return find_exclusion_boundary(position, latest.first_frame_id, senders);
    return find_exclusion_boundary(std::max(position, min_boundary), min_boundary, senders);
  }
  // The readouts may not have reached the boundary of an earlier inclusion.
  const std::vector<RunInfo>& runs = state_.list_stopping_runs(partition_);
  for (auto run = runs.rbegin(); run != runs.rend() && position == run->end_frame_id; ++run) {
    position = find_position(*run, find_complete_end(), reach);
  }
  // A late piece does not show that the readouts have gone back.
  if (position_.is_latest_id_late()) position = std::max(position, position_.find_recent_end());
  // An included sender rejects its pieces until it has the decision, which one failover may
  // delay. Its readout, which may wait for the run, gets the same time again.
  const Duration delay = 2 * timing_.drop_margin;
  return std::max(min_boundary,
                  add_frames(position, std::max(count_frames_in(delay),
                                                count_frames_after_stall(senders, delay))));
}

// The position and the rate are those of the time until which half of the readouts have published.
FrameId RunBoundaries::count_frames_after_stall(std::vector<SenderId> senders,
                                                Duration duration) const {
  std::erase_if(senders, [&](SenderId id) { return !partition_.run.contains_sender(id); });
  if (senders.empty()) senders = partition_.run.senders;
  const auto get_publish_time = [&](SenderId id) { return tracker_.get_readout(id).publish_time; };
  std::ranges::sort(senders, {}, get_publish_time);
  const TimePoint stall_time = get_publish_time(senders[senders.size() / 2]);
  if (stall_time < now_ - timing_.get_drop_age() || stall_time > now_ - timing_.get_lag_timeout())
    return 0;
  return static_cast<FrameId>(std::ceil(tracker_.estimate_frame_rate_hz(stall_time) *
                                        to_seconds(now_ - stall_time + duration)));
}

std::vector<FramesInherited> RunBoundaries::list_inherited_frames(const RunInfo& next) const {
  const RunId run_id = partition_.run.run_id;
  const auto& spans = state_.history.ranges.spans;
  std::vector<FramesInherited> inherited;
  for (auto entry = spans.lower_bound({run_id, 0});
       entry != spans.end() && entry->first.run_id == run_id; ++entry) {
    const auto [last, outcome] = entry->second;
    const FrameId first = std::max(entry->first.frame_id, next.first_frame_id);
    if (first <= last && !is_drop_reason(outcome))
      inherited.push_back({next.run_id, {first, last}, outcome, run_id});
  }
  return inherited;
}

// The end is the one that over half of the readouts have reached. It is known once the senders
// that have not reported could move it by no more than the readouts' skew.
std::optional<ConfirmRunEnd> RunBoundaries::plan_end_confirmation() const {
  const RunInfo& run = partition_.run;
  std::vector<FrameId> firsts;
  std::vector<FrameId> ends;
  for (const SenderId id : run.senders) {
    const std::optional<StopReport>& report = tracker_.get_readout(id).stop_report;
    if (!report) continue;
    const std::optional<FrameRange>& ids = report->frame_ids;
    const bool has_position =
        ids && ids->last <= kMaxFrameId &&
        (ids->first < ids->last || ids->last < add_frames(*run.end_frame_id, kOutlierDistance));
    if (has_position) firsts.push_back(ids->first);
    ends.push_back(has_position ? ids->last + 1 : 0);
  }
  const std::size_t index = run.senders.size() / 2;
  if (ends.size() <= index) return std::nullopt;
  std::ranges::sort(ends, std::greater());
  const FrameId max_end = ends[index - (run.senders.size() - ends.size())];
  if (max_end > add_frames(ends[index], ReadoutPosition::kConfirmationCount)) return std::nullopt;
  // An open start is the first frame of all readouts that have published below the end.
  std::erase_if(firsts, [&](FrameId first) { return first >= ends[index]; });
  // One sender's clock orders a frame, unless its readout's ids are ahead of the others'.
  FrameId first_unordered_id = 0;
  for (const SenderId id : run.senders) {
    const std::optional<StopReport>& report = tracker_.get_readout(id).stop_report;
    if (!report || !report->frame_ids ||
        report->frame_ids->last >= add_frames(ends[index], ReadoutPosition::kConfirmationCount)) {
      continue;
    }
    first_unordered_id = std::max(
        first_unordered_id, std::min(report->first_unordered_id, report->frame_ids->last + 1));
  }
  return ConfirmRunEnd{run.run_id, ends[index], firsts.empty() ? 0 : std::ranges::max(firsts),
                       first_unordered_id};
}

// The next set takes over the frames that wait for an excluded sender, if they have half of their
// time left for the transfer. They get half of the free slots at most, so they displace no new
// frame. The attempts that wait for the excluded sender yield their slots.
FrameId RunBoundaries::find_exclusion_boundary(
    FrameId position, FrameId min_boundary, const std::vector<SenderId>& remaining_senders) const {
  std::int64_t free_slot_count = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (!partition_.has_receiver(receiver)) continue;
    if (receiver.accepts_frames()) free_slot_count += count_usable_slots(receiver);
    free_slot_count -=
        std::ssize(receiver.frames) -
        std::ranges::count(receiver.open_attempts, true, &OpenAttempt::is_incomplete);
  }
  FrameId boundary = position;
  for (; boundary > min_boundary && free_slot_count >= 2; --boundary, free_slot_count -= 2) {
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
  return 2 * frame.piece_count > state_.get_senders(partition_, frame_id).size() ||
         state_.find_frame(state_.get_frame_key(partition_, frame_id)) != nullptr;
}

FrameId RunBoundaries::count_frames_in(Duration duration) const {
  return static_cast<FrameId>(
      std::ceil(tracker_.estimate_frame_rate_hz(now_) * to_seconds(duration)));
}

}  // namespace tfb
