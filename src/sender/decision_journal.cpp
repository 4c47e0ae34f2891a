#include "sender/decision_journal.h"

#include <algorithm>

#include "base/codec.h"
#include "upgrade/version3_sender_journal.h"

namespace tfb {
namespace {

// A fifth of a second at 11 kHz, which takes a few hundred microseconds to apply.
constexpr std::size_t kMaxUnappliedBytes = 48 << 10;

void apply_encoded_decisions(ByteView encoded, HistorySummary& summary) {
  Decoder decoder(encoded);
  for (Decisions decisions; decoder.read_value(decisions);) summary.apply_decisions(decisions);
}

// A segment's first record is a HistorySummary, and each other has encoded Decisions.
std::optional<HistorySummary> read_segment(const RecordJournal::Segment& records) {
  auto summary = decode_record<HistorySummary>(records.front());
  if (!summary || !summary->is_consistent()) return std::nullopt;
  for (const ByteView record : std::span(records).subspan(1))
    apply_encoded_decisions(record, *summary);
  return summary;
}

// Removes half of the old runs or of the ranges, which only the reports need, or else the oldest
// quarter of the frames, which are the first to get backups. Returns false if it has neither.
bool shrink_summary(HistorySummary& summary) {
  const std::size_t run_count = summary.runs.entries.size();
  summary.remove_old_runs(std::max(run_count / 2, HistorySummary::kMinRunCount));
  if (summary.runs.entries.size() < run_count) return true;
  const RunId run_id = summary.runs.entries.empty() ? 0 : summary.runs.entries.back().run.run_id;
  const std::size_t span_count =
      std::max(summary.outcomes.ranges.spans.size(), summary.releases.spans.size());
  summary.outcomes.ranges.limit_span_count(span_count / 2, run_id);
  summary.releases.limit_span_count(span_count / 2, run_id);
  if (span_count > 0) return true;
  auto& frames = summary.unreleased_frames;
  if (frames.empty()) return false;
  std::vector<LogPosition> positions;
  positions.reserve(frames.size());
  for (const auto& [key, frame] : frames) positions.push_back(frame.save_position);
  std::ranges::sort(positions);
  const LogPosition last_position = positions[positions.size() / 4];
  for (auto entry = frames.begin(); entry != frames.end();)
    entry = entry->second.save_position <= last_position ? frames.erase(entry) : std::next(entry);
  return true;
}

// A conflict stays in the log after a later summary or claim has resolved it.
bool can_fetch_frame(const HistorySummary& log, const FrameIdentity& frame) {
  const RunHistory::Entry* entry = log.runs.find_entry(frame.key.run_id);
  const auto listed = log.unreleased_frames.find(frame.key);
  return entry != nullptr && !entry->is_reserved() && entry->run.run_uid == frame.run_uid &&
         listed != log.unreleased_frames.end() && listed->second.frame_digest == frame.frame_digest;
}

}  // namespace

DecisionJournal::DecisionJournal(std::span<std::uint8_t> memory,
                                 const std::vector<std::string>& sender_names)
    : records_(memory), max_checkpoint_bytes_(memory.size() / 3) {
  for (const RecordJournal::Segment& records : records_.read_segments()) {
    const ByteView checkpoint = records.front();
    const bool has_lengths =
        std::ranges::mismatch(kLengthMarker, checkpoint).in1 == kLengthMarker.end();
    auto summary = has_lengths ? read_segment(records)
                               : read_version3_segment(records, summary_, sender_names);
    if (summary) summary_ = std::move(*summary);
  }
  knowledge_ = {
      .position = summary_.position, .is_stored = true, .epoch_id = summary_.lineage.epoch_id};
}

const HistorySummary& DecisionJournal::get_summary() const {
  update_summary();
  return summary_;
}

void DecisionJournal::update_summary() const {
  apply_encoded_decisions(unapplied_decisions_, summary_);
  unapplied_decisions_.clear();
  summary_.position = knowledge_.position;
}

bool DecisionJournal::can_follow(const SenderSnapshot& snapshot) const {
  return snapshot.summary.lineage.contains_point(knowledge_.get_point(), snapshot.position) ||
         snapshot.merged_points.contains_point(knowledge_.get_point());
}

std::vector<FrameIdentity> DecisionJournal::list_conflicting_frames(
    const SenderSnapshot& snapshot) const {
  const HistorySummary& summary = get_summary();
  std::vector<FrameIdentity> frames;
  for (const FrameIdentity& conflict : snapshot.conflicting_frames) {
    if (summary.runs.get_run_uid(conflict.key.run_id) != conflict.run_uid) continue;
    if (can_fetch_frame(snapshot.summary, conflict)) continue;
    // Another sender's summary may have a save that this one has only as an attempt.
    const auto own = summary.unreleased_frames.find(conflict.key);
    if (own != summary.unreleased_frames.end() ? own->second.frame_digest == conflict.frame_digest
                                               : summary.assigned_frames.contains(conflict.key)) {
      frames.push_back(conflict);
    }
  }
  return frames;
}

std::vector<FrameIdentity> DecisionJournal::list_unverified_frames(
    const SenderSnapshot& snapshot) const {
  const HistorySummary& summary = get_summary();
  std::vector<FrameIdentity> frames;
  for (const auto& [run_id, run_uid, range] : snapshot.unverified_frames) {
    if (summary.runs.get_run_uid(run_id) != run_uid) continue;
    const FrameKey first{run_id, range.first};
    const FrameKey last{run_id, range.last};
    for (auto entry = summary.assigned_frames.lower_bound(first);
         entry != summary.assigned_frames.end() && entry->first <= last; ++entry) {
      frames.push_back({entry->first, run_uid});
    }
    // This sender knows of the save, but the others have only files. A late frame is from a
    // snapshot that has had this range.
    for (auto entry = summary.unreleased_frames.lower_bound(first);
         entry != summary.unreleased_frames.end() && entry->first <= last; ++entry) {
      if (!entry->second.is_late) frames.push_back({entry->first, run_uid});
    }
  }
  return frames;
}

std::vector<RunId> DecisionJournal::list_replaced_runs(const SenderSnapshot& snapshot) const {
  std::vector<RunId> run_ids;
  for (const RunHistory::Entry& entry : snapshot.summary.runs.entries) {
    const RunHistory::Entry* own = get_summary().runs.find_entry(entry.run.run_id);
    if (own != nullptr && own->run.run_uid != entry.run.run_uid)
      run_ids.push_back(entry.run.run_id);
  }
  return run_ids;
}

void DecisionJournal::record_snapshot(const SenderSnapshot& snapshot) {
  unapplied_decisions_.clear();
  summary_ = snapshot.summary;
  summary_.outcomes = snapshot.history;
  summary_.run_catalog = snapshot.run_catalog;
  if (!summary_.is_consistent()) summary_ = {.lineage = snapshot.summary.lineage};
  summary_.apply_decisions(
      {.position = snapshot.position,
       .events = {snapshot.open_attempts.begin(), snapshot.open_attempts.end()},
       .open_run_ids = summary_.open_run_ids});
  knowledge_ = {
      .position = summary_.position, .is_stored = false, .epoch_id = summary_.lineage.epoch_id};
  write_checkpoint();
}

void DecisionJournal::record_batch(const DecisionBatch& batch,
                                   const std::vector<Decisions>& decisions) {
  if (batch.to_position <= knowledge_.position) return;
  // The summary must skip the decisions that it has already, by its position.
  if (batch.from_position < knowledge_.position ||
      unapplied_decisions_.size() >= kMaxUnappliedBytes)
    update_summary();
  unapplied_decisions_.insert(unapplied_decisions_.end(), batch.decisions.begin(),
                              batch.decisions.end());
  for (const Decisions& entry : decisions) {
    if (entry.position <= knowledge_.position) continue;
    knowledge_.position = entry.position;
    if (entry.epoch_change) knowledge_.epoch_id = entry.epoch_change->epoch_id;
  }
  knowledge_.position = std::max(knowledge_.position, batch.to_position);
  if (!batch.decisions.empty() && !records_.append_record(batch.decisions)) write_checkpoint();
}

// A third of the segment remains for the decisions.
void DecisionJournal::write_checkpoint() {
  if (max_checkpoint_bytes_ == 0) return;
  Bytes checkpoint = encode_record(get_summary());
  if (checkpoint.size() > max_checkpoint_bytes_) {
    HistorySummary part = summary_;
    while (checkpoint.size() > max_checkpoint_bytes_ && shrink_summary(part))
      checkpoint = encode_record(part);
  }
  records_.begin_segment(checkpoint);
}

}  // namespace tfb
