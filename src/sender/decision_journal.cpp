#include "sender/decision_journal.h"

#include "base/codec.h"

namespace tfb {
namespace {

// Keeps a checkpoint below a tenth of its segment.
constexpr std::size_t kMaxCheckpointSpanCount = 1024;

}  // namespace

// A segment's first record is a JournalCheckpoint, and each other is DecisionBatch::decisions.
DecisionJournal::DecisionJournal(std::span<std::uint8_t> memory) : records_(memory) {
  for (const JournalSegment& segment : create_report().segments) {
    const LogPosition start_position = segment.checkpoint.position;
    if (start_position > knowledge_.position) {
      knowledge_.position = knowledge_.journal_position = start_position;
    }
    Decoder decoder(segment.decisions);
    for (Decisions decisions; decoder.read_value(decisions);) {
      knowledge_.position = std::max(knowledge_.position, decisions.position);
    }
  }
}

void DecisionJournal::record_snapshot(const SenderSnapshot& snapshot) {
  knowledge_ = {.position = snapshot.position, .journal_position = snapshot.position};
  write_checkpoint(snapshot.run, snapshot.history);
}

void DecisionJournal::record_batch(const DecisionBatch& batch, const RunInfo& run,
                                   const OutcomeHistory& history) {
  if (batch.to_position <= knowledge_.position) return;
  bool is_recorded = batch.decisions.empty() || records_.append_record(batch.decisions);
  if (!is_recorded) {
    write_checkpoint(run, history);
    is_recorded = records_.append_record(batch.decisions);
  }
  knowledge_.position = batch.to_position;
  if (!is_recorded)
    record_snapshot({.position = batch.to_position, .run = run, .history = history});
}

JournalReport DecisionJournal::create_report() const {
  JournalReport report{knowledge_.position};
  for (const RecordJournal::Segment& records : records_.read_segments()) {
    auto checkpoint = decode<JournalCheckpoint>(records.front());
    if (!checkpoint) continue;
    Bytes& decisions =
        report.segments.emplace_back(JournalSegment{std::move(*checkpoint)}).decisions;
    for (const ByteView record : std::span(records).subspan(1)) {
      decisions.insert(decisions.end(), record.begin(), record.end());
    }
  }
  return report;
}

void DecisionJournal::write_checkpoint(const RunInfo& run, const OutcomeHistory& history) {
  JournalCheckpoint checkpoint{knowledge_.position, run};
  const auto& spans = history.ranges.spans;
  for (auto span = spans.upper_bound({run.run_id, kMaxFrameId});
       span != spans.begin() && checkpoint.outcomes.spans.size() < kMaxCheckpointSpanCount;) {
    checkpoint.outcomes.spans.insert(*--span);
  }
  records_.begin_segment(encode(checkpoint));
  knowledge_.journal_position = std::max(knowledge_.journal_position, checkpoint_position_);
  checkpoint_position_ = checkpoint.position;
}

}  // namespace tfb
