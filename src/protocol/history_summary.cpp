#include "protocol/history_summary.h"

#include <algorithm>
#include <set>

namespace tfb {
namespace {

template <typename Value>
bool are_spans_disjoint(const FrameRangeMap<Value>& ranges) {
  FrameKey min_key;
  for (const auto& [first, span] : ranges.spans) {
    if (first < min_key || span.last < first.frame_id || span.last > kMaxFrameId) return false;
    min_key = {first.run_id, span.last + 1};
  }
  return true;
}

struct EventApplier {
  void operator()(const FrameAssigned& assignment) const {
    if (assignment.is_saved) return;
    summary.assigned_frames[assignment.key] =
        assignment.payload_bytes == kUnknownBytes ? 0 : assignment.frame_bytes;
  }
  void operator()(const AttemptRevoked& revocation) const {
    summary.assigned_frames.erase(revocation.key);
  }
  void operator()(const FrameSaved& save) const {
    if (save.is_copy && !save.is_late) return;
    const auto [run_id, frame_id] = save.key;
    summary.unreleased_frames[save.key] = {save.frame_digest, save.payload_bytes,
                                           summary.assigned_frames.take_value(save.key).value_or(0),
                                           summary.position, save.is_late};
    if (!save.is_late)
      summary.outcomes.record_outcome(run_id, {frame_id, frame_id}, Outcome::kSaved);
  }
  void operator()(const FrameReleased& release) const {
    const auto [run_id, frame_id] = release.key;
    const auto frame = summary.unreleased_frames.take_value(release.key);
    if (!frame || !frame->is_late) record_release(run_id, {frame_id, frame_id}, release.result);
  }
  void operator()(const FramesDropped& drop) const {
    summary.outcomes.record_outcome(drop.run_id, drop.range, drop.reason);
  }
  void operator()(const FramesInherited& frames) const {
    summary.outcomes.record_outcome(frames.run_id, frames.range, frames.outcome);
  }
  void operator()(const FrameRecordsLost& loss) const {
    summary.outcomes.record_outcome(loss.run_id, loss.range, loss.outcome);
    record_release(loss.run_id, loss.range, loss.result);
  }
  void operator()(const RunContinued& continuation) const {
    const RunHistory::Entry* previous = summary.runs.find_entry(continuation.previous_run_id);
    if (previous == nullptr) return;
    const RunInfo& run = continuation.run;
    summary.run_catalog.record_continuation(previous->run, run, continuation.is_automatic);
    summary.runs.record_descriptor({run, summary.sender_names});
    summary.runs.entries.back().is_automatic = continuation.is_automatic;
    summary.remove_old_runs();
  }
  void operator()(const SendersChanged& change) const {
    summary.sender_names = change.sender_names;
    summary.runs.record_sender_change({change.run, change.sender_names});
  }
  void operator()(const RunChanged& change) const {
    const RunInfo& run = change.run;
    summary.run_catalog.record_change(run, summary.outcomes.active_run_ids);
    summary.outcomes.record_run(run.run_id, run.is_active());
    if (summary.runs.record_change(run) || run.state != RunState::kRunning) return;
    summary.runs.record_descriptor({run, summary.sender_names});
    summary.remove_old_runs();
  }
  void operator()(const RunEndChanged& change) const {
    if (change.end_frame_id) return;
    std::erase(summary.provisional_run_ids, change.run_id);
    if (change.is_provisional) summary.provisional_run_ids.push_back(change.run_id);
  }
  void operator()(const auto& /*event*/) const {}

  void record_release(RunId run_id, FrameRange range, ReleaseResult result) const {
    if (result == ReleaseResult::kUnknown) return;
    summary.releases.fill_range(run_id, range, result);
    summary.releases.limit_span_count(OutcomeHistory::kMaxSpanCount, run_id);
  }

  HistorySummary& summary;
};

}  // namespace

bool HistorySummary::is_consistent() const {
  const auto is_valid_frame = [](const auto& entry) {
    return entry.first.frame_id <= kMaxFrameId && entry.second.payload_bytes != kUnknownBytes;
  };
  return runs.is_consistent() && run_catalog.is_consistent() &&
         are_spans_disjoint(outcomes.ranges) && are_spans_disjoint(releases) &&
         std::ranges::all_of(unreleased_frames, is_valid_frame);
}

void HistorySummary::apply_decisions(const Decisions& decisions) {
  if (decisions.position <= position) return;
  if (const auto& change = decisions.epoch_change) {
    lineage.begin_epoch(change->epoch_id, change->previous_point.position);
  }
  position = decisions.position;
  open_run_ids = decisions.open_run_ids;
  if (decisions.version3_open_run_id != 0) open_run_ids.push_back(decisions.version3_open_run_id);
  decisions.visit_events(EventApplier{*this});
}

void HistorySummary::remove_old_runs(std::size_t max_run_count) {
  std::size_t kept_count = 0;
  for (std::size_t sender_count = 0; kept_count < std::min(runs.entries.size(), max_run_count);
       ++kept_count) {
    const RunInfo& run = runs.entries.rbegin()[static_cast<std::ptrdiff_t>(kept_count)].run;
    sender_count += run.senders.size();
    for (const std::vector<SenderId>& set : run.sender_sets.lists) sender_count += set.size();
    if (kept_count >= kMinRunCount && sender_count > kMaxRunSenderCount) break;
  }
  std::set<RunId> old_run_ids;
  for (std::size_t index = 0; index + kept_count < runs.entries.size(); ++index) {
    const RunInfo& run = runs.entries[index].run;
    const auto frame = unreleased_frames.lower_bound({run.run_id, 0});
    const bool has_frames = frame != unreleased_frames.end() && frame->first.run_id == run.run_id;
    if (!has_frames && !run.is_active()) old_run_ids.insert(run.run_id);
  }
  runs.remove_runs([&](RunId run_id) { return old_run_ids.contains(run_id); });
}

}  // namespace tfb
