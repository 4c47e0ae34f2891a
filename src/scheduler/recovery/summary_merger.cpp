#include "scheduler/recovery/summary_merger.h"

#include <set>
#include <span>

#include "protocol/frame_digest.h"
#include "scheduler/recovery/run_advancer.h"

namespace tfb {
namespace {

// Passes consecutive parts of at most MergeSummary::kMaxItemCount items to `add_part`.
template <typename Item>
void split_into_parts(const std::vector<Item>& items, const auto& add_part) {
  for (std::span rest(items); !rest.empty();) {
    const std::span part = rest.first(std::min(rest.size(), MergeSummary::kMaxItemCount));
    add_part(std::vector<Item>(part.begin(), part.end()));
    rest = rest.subspan(part.size());
  }
}

// Merges one summary. If it extends the log, it is the later state of the same history. Otherwise
// the two may have given one frame id different outcomes or bytes.
class SummaryMerger {
 public:
  SummaryMerger(CommandSequence& sequence, const HistorySummary& summary,
                const PointSet& merged_points)
      : sequence_(sequence),
        state_(sequence.state),
        summary_(summary),
        merged_points_(merged_points),
        extends_log_(summary.contains_point(state_.decision_loss.progress_point)),
        released_digests_(state_.decision_loss.released_digests.begin(),
                          state_.decision_loss.released_digests.end()) {}

  // Those that the summary contains, and the log lacks.
  PointSet list_lost_points() const {
    PointSet points = summary_.lineage.restored_points;
    points.add_points(summary_.lineage.list_points(summary_.position));
    std::erase_if(points.last_points, [&](LogPoint point) { return state_.has_point(point); });
    return points;
  }

  void merge_runs() {
    if (extends_log_)
      sequence_.add_command(ExtendLineage{summary_.get_point(), list_lost_points()});
    if (extends_log_) merge_forgotten_runs();
    RunAdvancer advancer(sequence_, summary_);
    for (const RunHistory::Entry& entry : summary_.runs.entries) {
      RunDescriptor descriptor = summary_.runs.get_descriptor(entry);
      if (extends_log_ && !entry.is_restored) advancer.begin_run(descriptor);
      // If the run is added as stopped, no id that may never have been published enters its range.
      RunInfo& run = descriptor.run;
      if (!run.end_frame_id || run.is_active()) {
        const FrameId hole_id =
            summary_.outcomes.ranges.find_first_hole({run.run_id, run.first_frame_id});
        if (!run.end_frame_id || hole_id < run.end_frame_id)
          run.set_end(hole_id, /*is_inferred=*/true);
      }
      merge_run(descriptor);
    }
    split_into_parts(list_conflicting_frames(), [&](std::vector<FrameIdentity> frames) {
      sequence_.add_command(RecordConflicts{std::move(frames)});
    });
    if (extends_log_) advancer.end_all_runs();
  }

  bool extends_log() const { return extends_log_; }

 private:
  // The summary keeps the outcomes of a run for longer than its descriptor.
  void merge_forgotten_runs() {
    for (const RunId run_id : std::vector(state_.history.active_run_ids)) {
      const std::optional<RunDescriptor> descriptor = state_.run_history.find_descriptor(run_id);
      if (!descriptor || summary_.runs.find_entry(run_id) != nullptr) continue;
      add_parts(*descriptor, &MergeSummary::releases, list_releases(run_id));
      add_parts(*descriptor, &MergeSummary::spans, list_missing_spans(run_id, {0, kMaxFrameId}));
    }
  }

  void merge_run(const RunDescriptor& descriptor) {
    const RunId run_id = descriptor.run.run_id;
    if (state_.can_use_run_id(descriptor.run)) sequence_.add_command(MergeSummary{descriptor});
    if (!has_same_run(run_id)) return;
    if (const RunId series_id = summary_.run_catalog.get_series_id(run_id);
        series_id != run_id && state_.run_catalog.get_series_id(run_id) == run_id) {
      sequence_.add_command(MergeSummary{.descriptor = descriptor, .series_id = series_id});
    }
    add_parts(descriptor, &MergeSummary::releases, list_releases(run_id));
    // The history cannot merge the spans around a hole, so the holes are filled after each part.
    const auto frames = list_missing_frames(run_id, /*is_late=*/false);
    FrameId next_id = 0;
    split_into_parts(frames, [&](const std::vector<std::pair<FrameId, UnreleasedFrame>>& part) {
      add_parts(descriptor, &MergeSummary::frames, part);
      const FrameId last_id = part.back().first;
      if (last_id != frames.back().first)
        merge_outcomes(descriptor, {std::exchange(next_id, last_id + 1), last_id});
    });
    merge_outcomes(descriptor, {next_id, kMaxFrameId});
    add_parts(descriptor, &MergeSummary::spans, list_releases_beyond_end(run_id));
    add_parts(descriptor, &MergeSummary::frames, list_missing_frames(run_id, /*is_late=*/true));
  }

  void merge_outcomes(const RunDescriptor& descriptor, FrameRange range) {
    const RunId run_id = descriptor.run.run_id;
    if (extends_log_) inherit_frames(run_id, range);
    if ((extends_log_ && is_active(run_id)) || state_.decision_loss.is_unsettled(run_id)) {
      add_parts(descriptor, &MergeSummary::spans, list_missing_spans(run_id, range));
    }
  }

  template <typename Item>
  void add_parts(const RunDescriptor& descriptor, std::vector<Item> MergeSummary::*list,
                 const std::vector<Item>& items) {
    split_into_parts(items, [&](std::vector<Item> part) {
      MergeSummary command{descriptor, extends_log_};
      command.*list = std::move(part);
      sequence_.add_command(std::move(command));
    });
  }

  bool has_same_run(RunId run_id) const {
    return state_.run_history.get_run_uid(run_id) == summary_.runs.get_run_uid(run_id);
  }

  bool is_active(RunId run_id) const {
    const RunHistory::Entry* entry = state_.run_history.find_entry(run_id);
    return entry != nullptr && entry->run.is_active();
  }

  // A range has no digests, so it releases only a frame whose save the summary's log has had.
  std::vector<MergeSummary::Release> list_releases(RunId run_id) const {
    std::vector<MergeSummary::Release> releases;
    for (auto entry = state_.frames.lower_bound({run_id, 0});
         entry != state_.frames.end() && entry->first.run_id == run_id; ++entry) {
      const auto& [key, frame] = *entry;
      const std::optional<ReleaseResult> result = summary_.releases.find_outcome(key);
      if (!result || !frame.is_saved || frame.copies.is_late) continue;
      if ((extends_log_ && !frame.copies.is_save_restored) ||
          summary_.contains_point(state_.lineage.get_point(frame.copies.save_position))) {
        releases.push_back({key.frame_id, frame.frame_digest, *result});
      }
    }
    return releases;
  }

  // True if the log has this frame, or has had it until its release.
  bool is_recorded(FrameKey key, const UnreleasedFrame& frame) const {
    if (!has_same_run(key.run_id)) return false;
    const FrameRecord* record = state_.find_frame(key);
    const bool is_listed = record != nullptr && record->is_saved &&
                           !are_different_frames(record->frame_digest, frame.frame_digest);
    if (is_listed || released_digests_.contains(frame.frame_digest)) return true;
    const std::optional<Outcome> outcome = state_.history.find_outcome(key);
    if (frame.frame_digest == FrameDigest{} && outcome == Outcome::kSaved) return true;
    const LogPoint save_point = summary_.lineage.get_point(frame.save_position);
    // Replicas that resume from snapshots of their memory repeat some points.
    const bool may_have_save = frame.is_late || (outcome && !is_drop_reason(*outcome));
    return may_have_save &&
           (state_.has_point(save_point) || merged_points_.contains_point(save_point));
  }

  std::vector<std::pair<FrameId, UnreleasedFrame>> list_missing_frames(RunId run_id,
                                                                       bool is_late) const {
    std::vector<std::pair<FrameId, UnreleasedFrame>> frames;
    for (auto entry = summary_.unreleased_frames.lower_bound({run_id, 0});
         entry != summary_.unreleased_frames.end() && entry->first.run_id == run_id; ++entry) {
      const auto& [key, frame] = *entry;
      if (frame.is_late == is_late && !is_recorded(key, frame))
        frames.emplace_back(key.frame_id, frame);
    }
    return frames;
  }

  std::vector<MergeSummary::Span> list_missing_spans(RunId run_id, FrameRange frame_ids) const {
    std::vector<MergeSummary::Span> spans;
    for (const FrameRange hole : state_.history.ranges.find_holes(run_id, frame_ids)) {
      for (const auto& [range, outcome] : summary_.outcomes.ranges.list_spans(run_id, hole)) {
        for (const auto& [released, result] : summary_.releases.list_spans(run_id, range)) {
          spans.push_back({released, Outcome::kSaved, result});
        }
        for (const FrameRange rest : summary_.releases.find_holes(run_id, range))
          spans.push_back({rest, outcome});
      }
    }
    return spans;
  }

  // The log has stopped the run without knowing these frames. Its range stays.
  std::vector<MergeSummary::Span> list_releases_beyond_end(RunId run_id) const {
    std::vector<MergeSummary::Span> spans;
    const RunHistory::Entry* entry = state_.run_history.find_entry(run_id);
    if (entry == nullptr || entry->run.is_active() || entry->is_restored ||
        !entry->run.end_frame_id ||
        !state_.get_serving_partition(run_id).provisional_runs.empty()) {
      return spans;
    }
    const FrameRange beyond_end{*entry->run.end_frame_id, kMaxFrameId};
    for (const FrameRange hole : state_.history.ranges.find_holes(run_id, beyond_end)) {
      for (const auto& [range, result] : summary_.releases.list_spans(run_id, hole))
        spans.push_back({range, Outcome::kSaved, result, /*is_beyond_end=*/true});
    }
    return spans;
  }

  // An id that has an outcome in two runs of a series has it from the earlier one.
  void inherit_frames(RunId run_id, FrameRange frame_ids) {
    const auto entry = state_.run_catalog.entries.find(run_id);
    if (entry == state_.run_catalog.entries.end() || !is_active(run_id)) return;
    const RunId previous_run_id = entry->second.previous_run_id;
    const OutcomeRanges& outcomes = summary_.outcomes.ranges;
    frame_ids.first = std::max(frame_ids.first, entry->second.boundary);
    for (const auto& [earlier, earlier_outcome] : outcomes.list_spans(previous_run_id, frame_ids)) {
      for (const auto& [range, outcome] : outcomes.list_spans(run_id, earlier)) {
        if (outcome == earlier_outcome)
          sequence_.add_command(FramesInherited{run_id, range, outcome, previous_run_id});
      }
    }
  }

  // Call after the merge. No attempt can use the pieces of a run whose senders are unknown either.
  std::vector<FrameIdentity> list_conflicting_frames() const {
    std::vector<FrameIdentity> frames;
    for (const auto& [key, frame] : summary_.unreleased_frames) {
      const auto senders = state_.run_senders.find(key.run_id);
      const bool needs_unknown_senders = senders != state_.run_senders.end() &&
                                         senders->second.empty() &&
                                         !released_digests_.contains(frame.frame_digest);
      if (!is_recorded(key, frame) || needs_unknown_senders) {
        frames.push_back({key, summary_.runs.get_run_uid(key.run_id), frame.frame_digest});
      }
    }
    return frames;
  }

  CommandSequence& sequence_;
  const ClusterState& state_;
  const HistorySummary& summary_;
  const PointSet& merged_points_;
  const bool extends_log_;
  const std::set<FrameDigest> released_digests_;
};

const SentPiece* find_sent_piece(const std::vector<SentPiece>& pieces, FrameKey key,
                                 RunUid run_uid) {
  const auto piece = std::ranges::lower_bound(pieces, key, {}, &SentPiece::key);
  return piece != pieces.end() && piece->key == key && piece->run_uid == run_uid ? &*piece
                                                                                 : nullptr;
}

// Returns nullopt unless every sender of the frame has sent its piece, and still holds it.
std::optional<UnreleasedFrame> describe_sent_frame(FrameKey key, const RunDescriptor& descriptor,
                                                   const SentPiecesByName& sent_pieces) {
  std::vector<PieceEntry> entries;
  for (const SenderId id : descriptor.run.get_senders(key.frame_id)) {
    const auto sender = sent_pieces.find(descriptor.sender_names.at(to_integer(id)));
    if (sender == sent_pieces.end()) return std::nullopt;
    const SentPiece* piece = find_sent_piece(sender->second, key, descriptor.run.run_uid);
    if (piece == nullptr) return std::nullopt;
    entries.push_back({to_integer(id), 0, piece->size_bytes, piece->checksum});
  }
  return UnreleasedFrame{compute_frame_digest(key, entries), count_payload_bytes(entries),
                         count_frame_bytes(entries)};
}

// A frame can be assigned before the leader knows the size of every piece.
bool fits_known_slot(const ClusterState& state, FrameKey key, std::uint64_t frame_bytes,
                     const std::map<FrameKey, std::uint64_t>& assigned_bytes) {
  if (const auto entry = assigned_bytes.find(key);
      entry != assigned_bytes.end() && frame_bytes <= entry->second) {
    return true;
  }
  const PartitionState& partition = state.get_serving_partition(key.run_id);
  return std::ranges::any_of(state.receivers, [&](const ReceiverRecord& receiver) {
    return partition.has_receiver(receiver) && !receiver.is_retired &&
           frame_bytes <= receiver.profile.slot_bytes;
  });
}

// A receiver may have saved such a frame, and may never return. No readout has been told of a drop,
// and the pieces pass both checks of a save: they have their checksums, and fit in a slot. So it
// becomes a saved frame that may have been delivered.
void restore_sent_frames(CommandSequence& sequence, const std::set<FrameKey>& keys,
                         const std::map<FrameKey, std::uint64_t>& assigned_bytes,
                         const SentPiecesByName& sent_pieces) {
  const ClusterState& state = sequence.state;
  for (auto key = keys.begin(); key != keys.end();) {
    const auto run_end = keys.upper_bound({key->run_id, kMaxFrameId});
    const std::optional<RunDescriptor> descriptor = state.run_history.find_descriptor(key->run_id);
    const bool is_restorable =
        descriptor && descriptor->run.is_active() && descriptor->has_sender_names();
    std::vector<std::pair<FrameId, UnreleasedFrame>> frames;
    for (; key != run_end; ++key) {
      if (!is_restorable || !descriptor->run.contains_frame(*key) ||
          state.history.find_outcome(*key)) {
        continue;
      }
      const auto frame = describe_sent_frame(*key, *descriptor, sent_pieces);
      if (frame && fits_known_slot(state, *key, frame->frame_bytes, assigned_bytes))
        frames.emplace_back(key->frame_id, *frame);
    }
    split_into_parts(frames, [&](std::vector<std::pair<FrameId, UnreleasedFrame>> part) {
      sequence.add_command(MergeSummary{.descriptor = *descriptor, .frames = std::move(part)});
    });
  }
}

// False if one of the frame's senders has answered without its piece.
bool may_have_all_pieces(FrameKey key, const RunDescriptor& descriptor,
                         const SentPiecesByName& sent_pieces) {
  return std::ranges::all_of(descriptor.run.get_senders(key.frame_id), [&](SenderId id) {
    const auto sender = sent_pieces.find(descriptor.sender_names.at(to_integer(id)));
    return sender == sent_pieces.end() ||
           find_sent_piece(sender->second, key, descriptor.run.run_uid) != nullptr;
  });
}

// Call after restore_sent_frames, with the frames that have an open attempt in `runs`' log. The
// pieces of those that it could not restore may still be a saved frame's last copy.
void record_unverified_frames(CommandSequence& sequence, const std::set<FrameKey>& keys,
                              const RunHistory& runs, const SentPiecesByName& sent_pieces) {
  const ClusterState& state = sequence.state;
  std::vector<UnverifiedFrames> ranges;
  std::optional<RunDescriptor> descriptor;
  for (const FrameKey key : keys) {
    if (!descriptor || descriptor->run.run_id != key.run_id)
      descriptor = runs.find_descriptor(key.run_id);
    if (!descriptor || !descriptor->has_sender_names()) continue;
    const RunUid run_uid = descriptor->run.run_uid;
    const FrameRecord* frame = state.find_frame(key);
    const bool is_decided =
        (frame != nullptr && frame->is_saved) || state.history.find_outcome(key) == Outcome::kSaved;
    if ((is_decided && state.run_history.get_run_uid(key.run_id) == run_uid) ||
        !may_have_all_pieces(key, *descriptor, sent_pieces)) {
      continue;
    }
    if (ranges.empty() || FrameKey{ranges.back().run_id, ranges.back().range.last + 1} != key)
      ranges.push_back({key.run_id, run_uid, {key.frame_id, key.frame_id}});
    ranges.back().range.last = key.frame_id;
  }
  split_into_parts(ranges, [&](std::vector<UnverifiedFrames> part) {
    sequence.add_command(RecordConflicts{.unverified_frames = std::move(part)});
  });
}

// A catalog has the ids of more runs than its summary describes, and the highest that it has
// removed.
RunId find_max_omitted_run_id(const ClusterState& state,
                              const std::vector<HistorySummary>& summaries) {
  std::set<RunId> run_ids;
  for (const HistorySummary& summary : summaries) {
    run_ids.insert(summary.run_catalog.forgotten_run_id);
    for (const auto& [run_id, entry] : summary.run_catalog.entries) run_ids.insert(run_id);
  }
  for (const HistorySummary& summary : summaries) {
    for (const RunHistory::Entry& entry : summary.runs.entries) run_ids.erase(entry.run.run_id);
  }
  std::erase_if(run_ids, [&](RunId run_id) { return state.run_catalog.has_started(run_id); });
  return run_ids.empty() ? 0 : *run_ids.rbegin();
}

}  // namespace

std::vector<Command> merge_summaries(ClusterState state, const LossEvidence& evidence) {
  BeginRestoration beginning = evidence.beginning;
  beginning.record = RestorationBegun{find_max_omitted_run_id(state, evidence.summaries)};
  CommandSequence sequence{std::move(state)};
  sequence.add_command(std::move(beginning));
  if (!evidence.beginning.lost_points.last_points.empty()) {
    sequence.add_command(ConditionObserved{NodeRole::kScheduler, evidence.leader_index,
                                           NodeCondition::kDecisionsLost});
  }
  if (sequence.state.listed_sender_count == 0) sequence.add_command(evidence.sender_list);
  EndRestoration end{sequence.state.decision_loss.merged_points};
  std::set<FrameKey> assigned_keys;
  std::map<FrameKey, std::uint64_t> assigned_bytes;  // From the summaries; 0 if it is unknown.
  std::vector<const HistorySummary*> forked_summaries;
  for (const HistorySummary& summary : evidence.summaries) {
    if (end.merged_points.contains_point(summary.get_point())) continue;
    SummaryMerger merger(sequence, summary, end.merged_points);
    merger.merge_runs();
    end.merged_points.add_points(merger.list_lost_points());
    for (const auto& [run_id, entry] : summary.run_catalog.entries) {
      if (!sequence.state.run_catalog.has_started(run_id)) end.used_run_ids.push_back(run_id);
    }
    end.forgotten_run_id = std::max(end.forgotten_run_id, summary.run_catalog.forgotten_run_id);
    if (!merger.extends_log()) {
      forked_summaries.push_back(&summary);
      continue;
    }
    for (const auto& [key, frame_bytes] : summary.assigned_frames) {
      assigned_keys.insert(key);
      assigned_bytes[key] = frame_bytes;
    }
  }
  for (const auto& [key, frame] : sequence.state.frames) {
    // A reserved run can have late frames before it becomes active. Their ids cannot be built
    // again.
    const bool is_in_run =
        sequence.state.get_run(sequence.state.get_serving_partition(key.run_id), key.frame_id)
            .contains_frame(key);
    if (frame.is_saved ? frame.copies.is_late && is_in_run : evidence.is_forced)
      assigned_keys.insert(key);
  }
  restore_sent_frames(sequence, assigned_keys, assigned_bytes, evidence.sent_pieces);
  record_unverified_frames(sequence, assigned_keys, sequence.state.run_history,
                           evidence.sent_pieces);
  for (const HistorySummary* summary : forked_summaries) {
    std::set<FrameKey> keys;
    for (const auto& [key, frame_bytes] : summary->assigned_frames) keys.insert(key);
    record_unverified_frames(sequence, keys, summary->runs, evidence.sent_pieces);
  }
  // Any other may have been saved and delivered, so a drop could be false.
  for (const auto [run_id, frame_id] : assigned_keys)
    sequence.add_command(SettleFrames{run_id, {frame_id, frame_id}});
  sequence.add_command(std::move(end));
  return std::move(sequence.commands);
}

}  // namespace tfb
