// What a sender knows of the log. It restores the decisions that a recovery has lost.
#pragma once

#include "protocol/decisions.h"
#include "protocol/frame_map.h"
#include "protocol/ledger_record.h"
#include "protocol/lineage.h"
#include "protocol/outcome_ranges.h"
#include "protocol/run_catalog.h"
#include "protocol/run_history.h"

namespace tfb {

// A saved frame that is not released.
struct UnreleasedFrame {
  FrameDigest frame_digest{};
  std::uint64_t payload_bytes = 0;
  std::uint64_t frame_bytes = 0;  // With the pieces' padding, or 0 if that is unknown.
  LogPosition save_position = 0;  // Any of the log entry with its first save.
  bool is_late = false;           // As in FrameSaved.
};

struct FrameIdentity {
  bool operator==(const FrameIdentity&) const = default;

  FrameKey key;
  RunUid run_uid{};
  FrameDigest frame_digest{};
};

// Frames that may have been saved, and whose pieces a restoration could not ask every sender for.
struct UnverifiedFrames {
  RunId run_id = 0;
  RunUid run_uid{};
  FrameRange range;
};

// For two frames with one key and run_uid. One from format version 3 or earlier may have no digest.
constexpr bool are_different_frames(FrameDigest left, FrameDigest right) {
  return left != right && left != FrameDigest{} && right != FrameDigest{};
}

// Facts about one log at one point. It may lack some, so the absence of a fact proves nothing.
// Stored format.
struct HistorySummary {
  // It has as many of the latest runs as a RunCatalog, while their sets have this many senders in
  // total. It also has those with unreleased frames.
  static constexpr std::size_t kMaxRunSenderCount = 64 * kMaxSenderCount;
  static constexpr std::size_t kMinRunCount = 64;

  LogPoint get_point() const { return {lineage.epoch_id, position}; }
  // True if its log has had the decisions up to `point`, or has restored them.
  bool contains_point(LogPoint point) const {
    return lineage.contains_point(point, position) || lineage.restored_points.contains_point(point);
  }
  // The other methods, and a restoration, require it.
  bool is_consistent() const;
  // Ignores decisions that it has already.
  void apply_decisions(const Decisions& decisions);
  void remove_old_runs(std::size_t max_run_count = RunCatalog::kMaxRunCount);

  LogPosition position = 0;
  Lineage lineage;
  std::vector<std::string> sender_names;  // The log's list, with which the next run starts.
  RunHistory runs;
  RunCatalog run_catalog;
  std::vector<RunId> open_run_ids;         // As in Decisions.
  std::vector<RunId> provisional_run_ids;  // The runs whose end is provisional.
  OutcomeHistory outcomes;
  ReleaseRanges releases;  // As in ClusterState.
  FrameMap<UnreleasedFrame> unreleased_frames;
  // The unsaved frames with an open attempt, and their frame_bytes, or 0 if that is unknown.
  FrameMap<std::uint64_t> assigned_frames;
};

}  // namespace tfb
