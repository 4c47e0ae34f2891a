#pragma once

#include <deque>
#include <set>

#include "protocol/messages.h"

namespace tfb {

// Tests the readout of an excluded sender against the frames that are saved without it.
class OmissionMeter {
 public:
  // A piece counts if it is published within `timeout` of its frame's save.
  explicit OmissionMeter(Duration timeout) : timeout_(timeout) {}

  // `publish_time` is that of the piece, if the sender has one.
  void record_save(FrameId frame_id, std::optional<TimePoint> publish_time, TimePoint now) {
    count_due_frames(now);
    saves_.emplace_back(frame_id, now);
    if (publish_time.value_or(kLongAgo) < now - timeout_) missing_frame_ids_.insert(frame_id);
  }

  void record_piece(FrameId frame_id) { missing_frame_ids_.erase(frame_id); }

  // Each frame is counted at its timeout, whether it has a piece or not.
  OmissionCounts count_due_frames(TimePoint now) {
    for (; !saves_.empty() && saves_.front().second <= now - timeout_; saves_.pop_front()) {
      ++counts_.frame_count;
      counts_.omitted_count += missing_frame_ids_.erase(saves_.front().first);
    }
    return counts_;
  }

 private:
  Duration timeout_;
  std::deque<std::pair<FrameId, TimePoint>> saves_;
  std::set<FrameId> missing_frame_ids_;  // Of saves_.
  OmissionCounts counts_;
};

}  // namespace tfb
