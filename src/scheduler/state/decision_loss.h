// The replicated state and the commands that concern decisions which a recovery has lost.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include "protocol/outcome_ranges.h"

namespace tfb {

// A term starts above the positions of any earlier log, even one that a recovery cut short.
inline constexpr unsigned kTermPositionShift = 36;
// Exclusive. It leaves a term at least half of its positions.
inline constexpr LogPosition kMaxPositionOffset = LogPosition{1} << (kTermPositionShift - 1);

// Positions that this log has skipped. A node that knows one has acted on lost decisions.
struct PositionGap {
  static constexpr std::size_t kVersion2FieldCount = 5;

  LogPosition before = 0;  // The last position that the log has, or has restored.
  LogPosition last = 0;
  std::size_t receiver_count = 0;  // Registered before the gap.
  bool is_loss_recorded = false;
  LogPosition kept_position = 0;  // The value of `before` without any restoration.
  // Of an earlier recovery, or 0. That recovery has lost the gap's decisions, although their
  // positions are above those of this log's decisions since then.
  LogPosition recovery_position = 0;
  LogPosition position_offset = 0;  // Of `last`, before it wraps, or 0. See get_position_offset.
};

struct DecisionLoss {
  static constexpr std::size_t kVersion2FieldCount = 6;

  // Also finds a position whose decisions have been restored.
  const PositionGap* find_original_gap(LogPosition position) const {
    const auto gap = std::ranges::lower_bound(gaps, position, {}, &PositionGap::last);
    return gap != gaps.end() && position > gap->kept_position ? &*gap : nullptr;
  }
  const PositionGap* find_gap(LogPosition position) const {
    const PositionGap* gap = find_original_gap(position);
    return gap != nullptr && position > gap->before ? gap : nullptr;
  }
  // Only the result orders a lost `position` among those of this log.
  LogPosition get_ordered_position(LogPosition position) const;
  // The last position of this log that precedes a lost `position`. Any other is returned unchanged.
  LogPosition get_preceding_position(LogPosition position) const;
  // The timestamp at which the positions after a new gap start, modulo kMaxPositionOffset. It is
  // above that of every earlier gap, even if `unix_time` is behind.
  LogPosition get_position_offset(std::chrono::microseconds unix_time) const;
  // True if the run began after `position`, so a run with its id at that position was another one.
  bool has_started_after(RunId run_id, LogPosition position) const;
  // True if the run has gone on in this log since the lost decisions at `position`.
  bool has_saved_after(RunId run_id, LogPosition position) const {
    return run_id == latest_save_run_id && latest_save_position > get_ordered_position(position);
  }
  // Between the two RecordLoss of one entry.
  bool is_restoring() const { return command_count % 2 == 1; }
  // Every sender has its piece, so the lost decisions ended before it.
  void record_new_frame(FrameKey key) {
    if (key.run_id == uncertain_end.run_id) uncertain_end = std::min(uncertain_end, key);
  }

  // The latest ones, ascending. A snapshot of version 1 has none, so no rule may depend on them.
  std::vector<PositionGap> gaps;
  // Decisions that no node knows may have released the frames that were saved before this position,
  // and decided those of this run below this id.
  LogPosition uncertain_position = 0;
  FrameKey uncertain_end;
  std::uint64_t command_count = 0;   // Of RecordLoss.
  LogPosition command_position = 0;  // Of the latest RecordLoss.
  std::size_t receiver_count = 0;    // Unused. Version 2 has it.
  // Frames that have ended without a known release, so they may never have been delivered. A
  // snapshot of version 2 has none, so no rule may depend on them.
  OutcomeRanges unrecorded_frames;
  // The runs of the catalog of which only the id is known.
  std::vector<RunId> lost_run_ids;
  // Of the catalog's runs. That of a restored one is a lost position, or a lower bound outside the
  // gaps if no journal had the start. It is like unrecorded_frames.
  std::map<RunId, LogPosition> run_start_positions;
  // One above the highest known frame of each lost run, of each restored run whose stop is lost,
  // and of each run that has saved no frame between an election or a restoration and its stop.
  std::map<RunId, FrameId> presumed_ends;
  // From the log's first term, so a receiver whose registration is lost gets it again. See
  // CopySource.
  std::uint64_t copy_token = 0;
  // Of the latest frame that was saved, and not restored. They are like unrecorded_frames.
  RunId latest_save_run_id = 0;
  LogPosition latest_save_position = 0;
  // Set if a recovery was forced while copy_token was 0, so the lost decisions may have had one.
  // The value is as in RecordLoss.
  std::optional<std::uint64_t> recovered_copy_token;
};

// Precedes and follows the commands that restore lost decisions.
struct RecordLoss {
  static constexpr std::size_t kVersion2FieldCount = 4;

  LogPosition min_position = 0;       // The log continues above it.
  LogPosition known_position = 0;     // The highest of any node.
  LogPosition restored_position = 0;  // The highest of a sender's journal.
  bool is_uncertain = false;          // There may have been decisions that no node knows.
  std::vector<RunId> used_run_ids;    // Of runs of which nothing else is known.
  // Of the restored runs, as in DecisionLoss.
  std::map<RunId, LogPosition> run_start_positions;
  std::map<RunId, FrameId> presumed_ends;
  LogPosition recovery_position = 0;  // The log's decisions since its latest recovery are above it.
  LogPosition position_offset = 0;    // As in BeginTerm. It is added to min_position.
  // Only for a forced recovery: the token in the receivers' journals, or 0 unless it is unique.
  std::optional<std::uint64_t> recovered_copy_token;
};

// Ends the frames in `range` that have no outcome, because their records are lost.
struct SettleFrames {
  RunId run_id = 0;
  FrameRange range;
  bool is_saved = false;  // Otherwise nobody knows.
};

// Lost decisions have saved a frame, and no known receiver can own it yet. It waits for a slot.
struct RestoreFrame {
  FrameKey key;
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
};

// A node's frame or file shows that lost decisions have started this run.
struct RecordLostRun {
  RunId run_id = 0;
  bool is_lost = true;  // False frees the id again, so that a restoration can start the run.
  FrameId min_end_frame_id = 0;  // Raises the run's presumed end, by frames that end as unknown.
};

// Lost decisions have copied a saved frame into a slot of `receiver_id`.
struct RestoreOwner {
  FrameKey key;
  ReceiverId receiver_id{};
};

}  // namespace tfb
