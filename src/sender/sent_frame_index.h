#pragma once

#include <map>

#include "protocol/history_summary.h"

namespace tfb {

// Finds the assigned or unreleased frame of a summary that has the piece with a stamped key.
class SentFrameIndex {
 public:
  // `summary` outlives the object.
  explicit SentFrameIndex(const HistorySummary& summary);

  std::optional<FrameKey> find_key(FrameKey stamped_key) const;

 private:
  bool contains_frame(FrameKey key) const {
    return summary_.unreleased_frames.contains(key) || summary_.assigned_frames.contains(key);
  }

  const HistorySummary& summary_;
  std::multimap<RunId, RunId> run_ids_;  // Of the runs with unreleased frames, by series id.
};

}  // namespace tfb
