#include "sender/decision_journal.h"

#include <algorithm>
#include <tuple>

#include "base/codec.h"

namespace tfb {
namespace {

// These keep a checkpoint below a third of its segment.
constexpr std::size_t kMaxCheckpointSpanCount = 1024;
constexpr std::size_t kMaxCheckpointRunCount = 32;

std::optional<JournalCheckpoint> decode_checkpoint(ByteView record) {
  auto checkpoint = decode<JournalCheckpoint>(record);
  if (checkpoint && checkpoint->format_version == kJournalCheckpointVersion) return checkpoint;
  checkpoint = decode<JournalCheckpoint>(record, 2);
  if (checkpoint) checkpoint->format_version = 2;
  return checkpoint;
}

// Copies the highest spans up to `last_key` while they are of runs from `min_run_id` on.
void copy_spans(const OutcomeRanges& source, RunId min_run_id, FrameKey last_key,
                OutcomeRanges& destination) {
  for (auto span = std::make_reverse_iterator(source.spans.upper_bound(last_key));
       span != source.spans.rend() && span->first.run_id >= min_run_id &&
       destination.spans.size() < kMaxCheckpointSpanCount;
       ++span) {
    destination.spans.insert(*span);
  }
}

}  // namespace

// A segment's first record is a JournalCheckpoint, and each other has encoded Decisions.
DecisionJournal::DecisionJournal(std::span<std::uint8_t> memory,
                                 std::vector<std::string> sender_names)
    : records_(memory), segment_bytes_(memory.size() / 2) {
  for (const JournalSegment& segment : create_report().segments) {
    const LogPosition start_position = segment.checkpoint.position;
    if (start_position > knowledge_.position) {
      knowledge_.position = knowledge_.journal_position = start_position;
    }
    runs_ = segment.checkpoint.earlier_runs;
    follow_run(segment.checkpoint.run);
    Decoder decoder(segment.decisions, segment.checkpoint.format_version);
    for (Decisions decisions; decoder.read_value(decisions);) {
      if (decisions.position > knowledge_.position) follow_decisions(decisions);
      knowledge_.position = std::max(knowledge_.position, decisions.position);
    }
    listed_runs_ = read_listed_runs(segment);
  }
  if (listed_runs_.sender_names != sender_names) listed_runs_ = {std::move(sender_names)};
}

void DecisionJournal::record_snapshot(const SenderSnapshot& snapshot) {
  knowledge_ = {.position = snapshot.position, .journal_position = snapshot.position};
  open_run_id_ = snapshot.open_run_id;
  provisional_run_id_ = snapshot.is_end_provisional ? snapshot.run.run_id : 0;
  unreleased_frames_ = snapshot.owned_frames;
  attempt_sizes_.clear();
  for (const FrameAssigned& attempt : snapshot.open_attempts) follow_attempt(attempt);
  // The catalog lacks the runs of lost decisions.
  std::erase_if(runs_, [&](const RunInfo& run) {
    return !snapshot.run_catalog.entries.contains(run.run_id);
  });
  for (const RunInfo& run : snapshot.run_catalog.stopping_runs) follow_run(run);
  follow_run(snapshot.run);
  listed_runs_.follow_snapshot(snapshot);
  write_checkpoint(snapshot.run, snapshot.history, snapshot.run_catalog);
}

void DecisionJournal::record_batch(const DecisionBatch& batch, const RunInfo& run,
                                   const OutcomeHistory& history, const RunCatalog& catalog) {
  if (batch.to_position <= knowledge_.position) return;
  bool is_recorded = batch.decisions.empty() || records_.append_record(batch.decisions);
  if (!is_recorded) {
    write_checkpoint(run, history, catalog);
    is_recorded = records_.append_record(batch.decisions);
  }
  knowledge_.position = batch.to_position;
  if (is_recorded) return;
  knowledge_.journal_position = batch.to_position;
  write_checkpoint(run, history, catalog);
}

void DecisionJournal::follow_decisions(const Decisions& decisions) {
  open_run_id_ = decisions.open_run_id;
  listed_runs_.follow_decisions(decisions);
  for (const LedgerEvent& event : decisions.events) {
    if (const auto* change = std::get_if<RunChanged>(&event)) follow_run(change->run);
    if (const auto* end = std::get_if<RunEndChanged>(&event);
        end != nullptr && !end->end_frame_id) {
      provisional_run_id_ = end->is_provisional ? end->run_id : 0;
    }
    update_owned_frames(event, unreleased_frames_, follow_attempt(event));
  }
}

std::uint64_t DecisionJournal::follow_attempt(const LedgerEvent& event) {
  if (const auto* assignment = std::get_if<FrameAssigned>(&event)) {
    if (!assignment->is_saved && assignment->payload_bytes != kUnknownBytes) {
      attempt_sizes_.insert_or_assign(attempt_sizes_.end(), assignment->key,
                                      assignment->frame_bytes);
    }
  } else if (const auto* revocation = std::get_if<AttemptRevoked>(&event)) {
    attempt_sizes_.erase(revocation->key);
  } else if (const auto* save = std::get_if<FrameSaved>(&event)) {
    if (const auto entry = attempt_sizes_.extract(save->key)) return entry.mapped();
  }
  return 0;
}

void DecisionJournal::follow_run(const RunInfo& run) {
  if (run.run_id == 0) return;
  const auto known = std::ranges::find(runs_, run.run_id, &RunInfo::run_id);
  (known != runs_.end() ? *known : runs_.emplace_back()) = run;
  if (runs_.size() > kMaxCheckpointRunCount) runs_.erase(runs_.begin());
}

JournalReport DecisionJournal::create_report() const {
  JournalReport report{knowledge_.position};
  for (const RecordJournal::Segment& records : records_.read_segments()) {
    auto checkpoint = decode_checkpoint(records.front());
    if (!checkpoint) continue;
    Bytes& decisions =
        report.segments.emplace_back(JournalSegment{std::move(*checkpoint)}).decisions;
    for (const ByteView record : std::span(records).subspan(1)) {
      decisions.insert(decisions.end(), record.begin(), record.end());
    }
  }
  return report;
}

void DecisionJournal::write_checkpoint(const RunInfo& run, const OutcomeHistory& history,
                                       const RunCatalog& catalog) {
  JournalCheckpoint checkpoint{
      .position = knowledge_.position,
      .run = run,
      .open_run_id = open_run_id_,
      .run_catalog = catalog,
      .earlier_runs = runs_,
      .is_end_provisional = run.run_id != 0 && run.run_id == provisional_run_id_};
  std::erase_if(checkpoint.earlier_runs,
                [&](const RunInfo& earlier) { return earlier.run_id == run.run_id; });
  // The latest runs first, whose ids need not be the highest.
  for (auto known = runs_.rbegin(); known != runs_.rend(); ++known) {
    copy_spans(history.ranges, known->run_id, {known->run_id, kMaxFrameId}, checkpoint.outcomes);
  }
  copy_spans(history.ranges, 0, {UINT64_MAX, kMaxFrameId}, checkpoint.outcomes);
  checkpoint.unreleased_frames.insert(
      unreleased_frames_.begin(),
      std::next(unreleased_frames_.begin(),
                std::min<std::ptrdiff_t>(std::ssize(unreleased_frames_),
                                         JournalCheckpoint::kMaxFrameCount)));
  records_.begin_segment(encode(checkpoint));
  std::erase_if(listed_runs_.run_ids,
                [&](RunId run_id) { return !catalog.entries.contains(run_id); });
  if (!listed_runs_.sender_names.empty()) {
    // It has the same bound as the checkpoint, which leaves a third for the decisions.
    const Bytes record = encode(listed_runs_.create_decisions());
    if (record.size() <= segment_bytes_ / 3) std::ignore = records_.append_record(record);
  }
  knowledge_.journal_position = std::max(knowledge_.journal_position, checkpoint_position_);
  checkpoint_position_ = checkpoint.position;
}

}  // namespace tfb
