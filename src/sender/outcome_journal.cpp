#include "sender/outcome_journal.h"

#include "base/codec.h"

namespace tfb {

OutcomeJournal::OutcomeJournal(std::span<std::uint8_t> memory)
    : journal_(memory), has_memory_(!memory.empty()) {
  const std::vector<RecordJournal::Segment> segments = journal_.read_segments();
  if (segments.empty()) return;
  state_ = decode<Checkpoint>(segments.back().front()).value_or(Checkpoint{});
  for (const ByteView record : std::span(segments.back()).subspan(1)) {
    if (const auto entry = decode<PieceEntry>(record)) apply_entry(*entry);
  }
  inherited_sequence_ = state_.max_sequence;
}

void OutcomeJournal::record_piece(const PublishedPiece& piece) {
  if (open_entry_ && piece.key == FrameKey{open_entry_->key.run_id, open_entry_->get_end_id()}) {
    ++open_entry_->frame_count;
    open_entry_->sequence = std::max(open_entry_->sequence, piece.sequence);
    return;
  }
  flush_pieces();
  open_entry_ = {piece.key, piece.sequence};
}

void OutcomeJournal::flush_pieces() {
  if (!open_entry_) return;
  const PieceEntry entry = *open_entry_;
  open_entry_.reset();
  apply_entry(entry);
  if (!has_memory_) return;
  encoded_entry_.clear();
  append_encoded(entry, encoded_entry_);
  if (!journal_.append_record(encoded_entry_)) journal_.begin_segment(encode(state_));
}

void OutcomeJournal::record_run(RunId run_id, RunUid run_uid) {
  flush_pieces();
  auto& spans = state_.frames.spans;
  if (const auto known = state_.run_uids.find(run_id); known != state_.run_uids.end()) {
    if (known->second == run_uid) return;
    spans.erase(spans.lower_bound({run_id, 0}), spans.upper_bound({run_id, kMaxFrameId}));
  }
  std::erase_if(state_.run_uids, [&](const auto& run) {
    const auto span = spans.lower_bound({run.first, 0});
    return span == spans.end() || span->first.run_id != run.first;
  });
  state_.run_uids[run_id] = run_uid;
  if (has_memory_) journal_.begin_segment(encode(state_));
}

bool OutcomeJournal::is_repeat(const PublishedPiece& piece) const {
  const bool is_in_open_entry =
      open_entry_ && piece.key.run_id == open_entry_->key.run_id &&
      piece.key.frame_id - open_entry_->key.frame_id < open_entry_->frame_count;
  return (!piece.is_recovered || piece.sequence > inherited_sequence_) &&
         (is_in_open_entry || state_.frames.find_outcome(piece.key).has_value());
}

void OutcomeJournal::apply_entry(const PieceEntry& entry) {
  state_.max_sequence = std::max(state_.max_sequence, entry.sequence);
  OutcomeRanges& frames = state_.frames;
  frames.fill_range(entry.key.run_id, {entry.key.frame_id, entry.get_end_id() - 1},
                    Outcome::kDuplicatePiece);
  if (frames.spans.size() > OutcomeHistory::kMaxSpanCount) frames.spans.erase(frames.spans.begin());
}

}  // namespace tfb
