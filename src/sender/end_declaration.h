#pragma once

#include <algorithm>
#include <utility>

#include "protocol/run_catalog.h"

namespace tfb {

// The readout's declaration by PieceProducer::finish_run. It belongs to one run: the one that it
// names, or the later one of that series that has its frame id.
class EndDeclaration {
 public:
  void set_last_frame(std::optional<FrameKey> key) {
    if (std::exchange(last_frame_, key) != key) is_withdrawn_ = false;
  }

  // The producer does not know the series, so it withdraws the declaration only for an equal run
  // id.
  void record_piece(FrameKey stamped, const RunCatalog& catalog) {
    if (!last_frame_ || is_withdrawn_ || stamped.run_id == last_frame_->run_id) return;
    is_withdrawn_ = stamped.frame_id > last_frame_->frame_id &&
                    catalog.find_last_of_series(stamped.run_id) ==
                        catalog.find_last_of_series(last_frame_->run_id);
  }

  // Returns nullopt unless the declaration is of the run in which the series of `latest` ends.
  std::optional<FrameId> find_last_frame_id(const RunInfo& latest,
                                            const RunCatalog& catalog) const {
    if (!last_frame_ || is_withdrawn_ ||
        catalog.find_last_of_series(last_frame_->run_id) != latest.run_id) {
      return std::nullopt;
    }
    const RunId frame_run_id = catalog.resolve_key(*last_frame_).run_id;
    const bool is_of_latest = last_frame_->run_id == latest.run_id || frame_run_id == latest.run_id;
    // The readout ends before the boundary, or a stop before it leaves the latest run empty.
    const bool is_of_last_with_frames =
        (last_frame_->frame_id + 1 < latest.first_frame_id ||
         latest.end_frame_id == latest.first_frame_id) &&
        std::ranges::count(catalog.stopping_runs, frame_run_id, &RunInfo::run_id) > 0;
    return is_of_latest || is_of_last_with_frames ? std::optional(last_frame_->frame_id)
                                                  : std::nullopt;
  }

 private:
  std::optional<FrameKey> last_frame_;
  bool is_withdrawn_ = false;
};

}  // namespace tfb
