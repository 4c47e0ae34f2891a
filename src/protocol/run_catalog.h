#pragma once

#include "protocol/registration.h"

namespace tfb {

// A single frame id that is further above the previous one is taken for a stray one.
inline constexpr FrameId kMaxFrameIdStep = 1024;

inline constexpr RunId kMaxRunId = UINT64_MAX - 1;

struct RunFrames {
  RunId run_id = 0;
  FrameRange range{0, kMaxFrameId};
};

// The run ids in use, and which runs continue which. A run that continues another takes over its
// frame ids from a boundary on; such runs form a series. A readout may stamp a piece with any run
// id of the series, because the frame id alone selects the run.
struct RunCatalog {
  static constexpr std::size_t kVersion2FieldCount = 3;
  // Bounds a sender's snapshot.
  static constexpr std::size_t kMaxRunCount = 1024;

  struct Entry {
    static constexpr std::size_t kVersion3FieldCount = 4;

    RunId previous_run_id = 0;  // The run that this one continues, or 0.
    RunId next_run_id = 0;
    FrameId boundary = 0;          // The lower frame ids belong to previous_run_id.
    bool is_automatic = false;     // No operator has asked for this continuation.
    bool changes_senders = false;  // Always false in data of format version 3 or earlier.
    // For a run that a recovery has added without its links: the first run of its series, or 0.
    RunId lost_series_id = 0;
  };

  struct RunIdRange {
    RunId first = 0;
    RunId last = 0;
  };

  // The oldest runs of a series that has outgrown `entries`. Readouts may still stamp their ids.
  struct SeriesPrefix {
    bool contains_run(RunId run_id) const;
    // Returns the highest id that it no longer has, or 0.
    RunId append_run(RunId run_id, RunId successor_id);

    std::vector<RunIdRange> run_ids;  // The first range, and the latest ones.
    RunId next_run_id = 0;            // The oldest run of the series in `entries`.
  };

  // Call with each new state of a run. The series of `active_run_ids` keep their entries.
  void record_change(const RunInfo& run, const std::vector<RunId>& active_run_ids = {});
  // `previous` is the latest run. It is stopping from now on, at `next.first_frame_id`.
  void record_continuation(const RunInfo& previous, const RunInfo& next, bool is_automatic);

  // True if the entries form series, with ascending boundaries. The other methods require it.
  bool is_consistent() const;
  bool has_started(RunId run_id) const {
    return run_id <= forgotten_run_id || entries.contains(run_id) ||
           series_prefix.contains_run(run_id);
  }
  // The runs that still have frames without an outcome must keep their entries.
  bool can_record_continuation() const { return stopping_runs.size() + 1 < kMaxRunCount; }
  // Returns the next one after `previous_run_id`, or else the lowest. It exceeds kMaxRunId if none
  // is left.
  RunId find_unused_run_id(RunId previous_run_id) const;
  // Also removes the forgotten runs from `run_ids`, which bounds it.
  void add_to_list(RunId run_id, std::vector<RunId>& run_ids) const;
  // Oldest first. A run that has not started is its own series.
  std::vector<RunId> list_series(RunId run_id) const;
  RunId find_last_of_series(RunId run_id) const;
  // Equal for the runs of one series, also if a recovery has added them without their links.
  RunId get_series_id(RunId run_id) const;
  // Follows only the continuations that change the senders.
  RunId follow_sender_changes(RunId run_id) const;
  // Returns the frame that a piece with the `stamped` key belongs to.
  FrameKey resolve_key(FrameKey stamped) const;
  std::vector<RunFrames> resolve_range(RunId stamped_run_id, FrameRange range) const;
  // Returns the one of stopping_runs in the partition of `latest` that contains `frame_id`, or else
  // `latest`.
  const RunInfo& get_run(const RunInfo& latest, FrameId frame_id) const;

  std::map<RunId, Entry> entries;
  RunId forgotten_run_id = 0;  // The ids up to it may have been used.
  // The continued runs that still have frames without an outcome, oldest first.
  std::vector<RunInfo> stopping_runs;
  SeriesPrefix series_prefix;
};

}  // namespace tfb
