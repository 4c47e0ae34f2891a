// Frozen: the commands that only log entries of format versions 1 to 3 have.
#pragma once

#include "protocol/operator_command.h"

namespace tfb {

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

// Makes a stopped run the latest again, after the restoration of runs that came before it.
struct ReinstateRun {
  RunInfo run;
  RunCounters counters;
};

// Records a backup that its holder saved under decisions which a recovery has lost.
struct RestoreBackup {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId holder_id{};
};

}  // namespace tfb
