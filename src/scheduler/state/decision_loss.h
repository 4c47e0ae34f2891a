// The replicated state and the commands that concern decisions which a recovery has lost.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/backup_origin.h"
#include "protocol/history_summary.h"
#include "protocol/outcome_ranges.h"

namespace tfb {

// Exclusive. It leaves a term at least half of its positions.
inline constexpr LogPosition kMaxPositionOffset = LogPosition{1} << (kTermPositionShift - 1);

// Positions of epoch 0 that this log has skipped. A node that knows one has acted on lost
// decisions.
struct PositionGap {
  static constexpr std::size_t kVersion2FieldCount = 5;

  LogPosition before = 0;  // The last position that the log has, or has restored.
  LogPosition last = 0;
  std::size_t receiver_count = 0;  // Registered before the gap.
  bool is_loss_recorded = false;
  LogPosition kept_position = 0;      // The value of `before` without any restoration.
  LogPosition recovery_position = 0;  // Unused, like the next.
  LogPosition position_offset = 0;
};

struct DecisionLoss {
  static constexpr std::size_t kVersion2FieldCount = 6;
  static constexpr std::size_t kVersion3FieldCount = 14;
  static constexpr std::size_t kMaxFrameCount =
      16384;  // In released_digests and conflicting_frames.

  const PositionGap* find_gap(LogPosition position) const {
    const auto gap = std::ranges::lower_bound(gaps, position, {}, &PositionGap::last);
    return gap != gaps.end() && position > gap->kept_position ? &*gap : nullptr;
  }
  bool is_unsettled(RunId run_id) const {
    return std::ranges::count(unsettled_run_ids, run_id) > 0;
  }
  bool is_restoring() const { return command_count % 2 == 1; }

  // The latest ones, ascending. A snapshot of version 1 has none, so no rule may depend on them.
  std::vector<PositionGap> gaps;
  // Decisions that no node knows may have released the frames that were saved before this position.
  LogPosition uncertain_position = 0;
  FrameKey version3_uncertain_end;   // Unused. PartitionState has it.
  std::uint64_t command_count = 0;   // Of BeginRestoration and EndRestoration.
  LogPosition command_position = 0;  // Of the latest of them.
  std::size_t receiver_count = 0;    // Unused. Version 2 has it.
  // Frames that have ended without a known release, so they may never have been delivered. A
  // snapshot of version 2 has none, so no rule may depend on them.
  OutcomeRanges unrecorded_frames;
  // For entries of version 3: the runs of the catalog of which only the id is known.
  std::vector<RunId> lost_run_ids;
  // Of the catalog's runs, except the restored ones. It is like unrecorded_frames.
  std::map<RunId, LogPosition> run_start_positions;
  // For entries of version 3: the ends that RecordLostRun can raise.
  std::map<RunId, FrameId> presumed_ends;
  // From the log's first term, so a receiver whose registration is lost gets it again. See
  // CopySource.
  std::uint64_t copy_token = 0;
  RunId latest_save_run_id = 0;  // Unused, like the next.
  LogPosition latest_save_position = 0;
  // Set if a recovery was forced while copy_token was 0, so the lost decisions may have had one.
  // The value is as in RecordLoss.
  std::optional<std::uint64_t> recovered_copy_token;
  PointSet lost_points;  // Nodes have presented them, or this log has ended their epochs by force.
  PointSet merged_points;  // Lost points whose senders have nothing to add.
  LogPoint
      progress_point;  // Of the latest first save, run start, or summary that has extended the log.
  // Of the latest released frames with is_save_restored. No summary restores them again.
  std::vector<FrameDigest> released_digests;
  // The latest unreleased frames of summaries that the log cannot list, because another run has the
  // id or another frame the key. Their senders quarantine the pieces.
  std::vector<FrameIdentity> conflicting_frames;
  // The stopped runs that this restoration has added. Their frames have outcomes after its end.
  std::vector<RunId> unsettled_run_ids;
  ClusterUid cluster_uid{};  // The log's copy_token, or else the id of its first epoch.
  // The latest kMaxPartFrameCount ranges. Each sender that has sent a piece keeps it as a file.
  std::vector<UnverifiedFrames> unverified_frames;
};

// Starts an epoch. No node is served until EndRestoration, which may be several entries later.
struct BeginRestoration {
  EpochId epoch_id{};
  LogPosition min_position = 0;     // The log continues above it.
  LogPosition position_offset = 0;  // As in BeginTerm.
  PointSet lost_points;
  Bytes base_state;                        // As in BeginTerm.
  std::optional<RestorationBegun> record;  // Empty before format version 5.
};

// Precedes the parts of a summary that contains DecisionLoss::progress_point.
struct ExtendLineage {
  LogPoint point;   // Of the summary.
  PointSet points;  // Those that it contains, and the log lacks.
};

// One part of a HistorySummary, about one run. It changes no outcome, and has no effect if the
// run's id has another run_uid. A run that the log lacks is added as stopped.
struct MergeSummary {
  static constexpr std::size_t kMaxItemCount = 1024;  // Of each list.

  // Of a frame that the log has.
  struct Release {
    FrameId frame_id = 0;
    FrameDigest frame_digest{};
    ReleaseResult result{};
  };
  struct Span {
    FrameRange range;
    Outcome outcome = Outcome::kUnknown;
    ReleaseResult result = ReleaseResult::kUnknown;  // With kSaved.
    bool is_beyond_end = false;                      // Of a run that the log has stopped.
  };

  RunDescriptor descriptor;
  bool extends_log = false;
  std::vector<Release> releases;
  std::vector<std::pair<FrameId, UnreleasedFrame>> frames;
  std::vector<Span> spans;
  RunId series_id = 0;  // For RunCatalog::Entry::lost_series_id.
};

// Adds to the lists of DecisionLoss.
struct RecordConflicts {
  std::vector<FrameIdentity> frames;
  std::vector<UnverifiedFrames> unverified_frames;
};

struct EndRestoration {
  PointSet merged_points;
  std::vector<RunId> used_run_ids;  // Of runs of which nothing else is known.
  RunId forgotten_run_id = 0;       // The highest of the summaries' catalogs.
};

// Ends the frames in `range` that have no outcome, because their records are lost.
struct SettleFrames {
  RunId run_id = 0;
  FrameRange range;
  bool is_saved = false;  // Otherwise nobody knows.
};

}  // namespace tfb
