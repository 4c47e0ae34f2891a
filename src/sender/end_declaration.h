#pragma once

#include <algorithm>

#include "protocol/last_frame.h"
#include "protocol/run_catalog.h"

namespace tfb {

// The readout's declaration by PieceProducer::finish_run. It belongs to one run: the one that it
// names, or the later one of that series that has its frame id.
class EndDeclaration {
 public:
  void set_last_frame(const std::optional<LastFrame>& last_frame) { last_frame_ = last_frame; }

  // Returns nullopt unless the declaration is of the run in which the series of `latest` ends.
  std::optional<FrameId> find_last_frame_id(const RunInfo& latest,
                                            const RunCatalog& catalog) const {
    const auto is_of_series = [&](RunId run_id) {
      return run_id != 0 && catalog.find_last_of_series(run_id) == latest.run_id;
    };
    // A later piece of the series has withdrawn it.
    if (!last_frame_ || is_of_series(last_frame_->later_run_id)) return std::nullopt;
    const FrameKey key = last_frame_->key;
    if (!is_of_series(key.run_id)) return std::nullopt;
    const RunId frame_run_id = catalog.resolve_key(key).run_id;
    const bool is_of_latest = key.run_id == latest.run_id || frame_run_id == latest.run_id;
    // The readout ends before the boundary, or a stop before it leaves the latest run empty.
    const bool is_of_last_with_frames =
        (key.frame_id + 1 < latest.first_frame_id ||
         latest.end_frame_id == latest.first_frame_id) &&
        std::ranges::count(catalog.stopping_runs, frame_run_id, &RunInfo::run_id) > 0;
    return is_of_latest || is_of_last_with_frames ? std::optional(key.frame_id) : std::nullopt;
  }

 private:
  std::optional<LastFrame> last_frame_;
};

}  // namespace tfb
