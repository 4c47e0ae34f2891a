#pragma once

#include "base/record_journal.h"
#include "protocol/buffer_content.h"
#include "protocol/outcome_ranges.h"

namespace tfb {

// The frames for which a piece of this sender has got the frame's outcome, across its restarts. It
// tells a repeated piece from a first one, and never decides whether a piece is sent.
class OutcomeJournal {
 public:
  // `memory` outlives the process. If it is empty, nothing is stored.
  explicit OutcomeJournal(std::span<std::uint8_t> memory);

  // Call after the outcome is reported. Beyond OutcomeHistory::kMaxSpanCount ranges of consecutive
  // frame ids, the lowest is forgotten.
  void record_piece(const PublishedPiece& piece);
  // Stores the recorded pieces. Call before any of them is released.
  void flush_pieces();
  // Forgets the frames of another run with this id, which a recovery has lost.
  void record_run(RunId run_id, RunUid run_uid);
  // True only if the recorded piece of the frame is certainly not `piece` itself, which a restored
  // buffer can have again.
  bool is_repeat(const PublishedPiece& piece) const;

 private:
  // The first record of each segment. The others are PieceEntry records.
  struct Checkpoint {
    OutcomeRanges frames;  // All with one outcome, so that adjacent ranges merge.
    std::map<RunId, RunUid> run_uids;
    std::uint64_t max_sequence = 0;
  };
  struct PieceEntry {
    FrameId get_end_id() const { return key.frame_id + frame_count; }

    FrameKey key;                // The first of frame_count consecutive ids.
    std::uint64_t sequence = 0;  // The highest.
    std::uint64_t frame_count = 1;
  };

  void apply_entry(const PieceEntry& entry);

  RecordJournal journal_;
  bool has_memory_;
  Checkpoint state_;
  std::uint64_t inherited_sequence_ = 0;  // The highest that earlier processes have recorded.
  std::optional<PieceEntry> open_entry_;  // Neither in state_ nor in journal_ yet.
  Bytes encoded_entry_;
};

}  // namespace tfb
