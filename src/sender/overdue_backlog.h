#pragma once

#include <functional>

#include "protocol/frame_map.h"
#include "protocol/timing.h"

namespace tfb {

// Paces the reports of pieces that are past their deadline. The leader can only drop their frames,
// and tracks a bounded number of them, so further ones are reported as earlier ones get outcomes.
class OverdueBacklog {
 public:
  // `undecided` has the pieces without an outcome, with their expiry time, or kNever after it.
  OverdueBacklog(const FrameMap<TimePoint>& undecided, const Timing& timing)
      : undecided_(undecided), timeout_(timing.drop_margin) {}

  // Starts again at the lowest key. `is_repeat` if this leader has had a whole pass.
  void begin_pass(bool is_repeat, TimePoint now);
  // True if a piece with this entry in `undecided` belongs to the pass.
  bool is_overdue(TimePoint expiry_time) const {
    return expiry_time == kNever || expiry_time <= pass_time_;
  }
  // Visits the next `max_count` overdue pieces, and returns those for which `is_reported` is true.
  std::vector<FrameKey> take_pieces(std::size_t max_count,
                                    const std::function<bool(FrameKey)>& is_reported,
                                    TimePoint now);

  bool is_pass_finished() const { return !next_key_; }
  bool has_unreported_pieces() const { return next_key_ && !is_repeat_; }

 private:
  const FrameMap<TimePoint>& undecided_;
  Duration timeout_;
  std::optional<FrameKey> next_key_;
  bool is_repeat_ = false;
  TimePoint pass_time_ = kLongAgo;
  std::vector<FrameKey> reported_;      // Those that may still await their outcome.
  TimePoint progress_time_ = kLongAgo;  // When reported_ last changed.
};

}  // namespace tfb
