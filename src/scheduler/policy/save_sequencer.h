#pragma once

#include <map>
#include <utility>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The attempts that began during a sender outage finish in any order, which a small share does not
// tolerate. A finished attempt therefore waits for those whose frames are much older. They reach
// the drop age first, so the wait drops no frame. See journal/consecutive-outages.md.
class SaveSequencer {
 public:
  void add_early_attempt(AttemptId attempt, TimePoint frame_time) { early_[attempt] = frame_time; }

  void add_finished_attempt(AttemptId attempt, FrameKey key, TimePoint frame_time) {
    early_.erase(attempt);
    finished_[attempt] = {key, frame_time};
  }

  void remove_attempt(AttemptId attempt) {
    early_.erase(attempt);
    finished_.erase(attempt);
  }

  // Removes and returns the finished attempts that are within `tolerance` of the first early one.
  std::map<AttemptId, FrameKey> take_due_attempts(Duration tolerance) {
    std::map<AttemptId, FrameKey> due;
    std::erase_if(finished_, [&](const auto& entry) {
      const auto [key, frame_time] = entry.second;
      const bool is_due = early_.empty() || frame_time - early_.begin()->second <= tolerance;
      if (is_due) due[entry.first] = key;
      return is_due;
    });
    return due;
  }

  bool has_early_attempts() const { return !early_.empty(); }

 private:
  std::map<AttemptId, TimePoint> early_;
  std::map<AttemptId, std::pair<FrameKey, TimePoint>> finished_;
};

}  // namespace tfb
