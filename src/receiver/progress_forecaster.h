#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/timing.h"

namespace tfb {

// Decides when a receiver's attempts have news for the leader: at milestones, and when one stalls
// or resumes. Each milestone at least doubles the time since the start, or is at the expected end.
class ProgressForecaster {
 public:
  ProgressForecaster(const Timing& timing, std::uint64_t link_bytes_per_s)
      : timing_(timing), link_bytes_per_s_(link_bytes_per_s) {}

  void apply_view(const std::vector<ListedFrame>& frames, TimePoint now);
  // Call at get_next_deadline. Returns true if `slots` should be reported.
  bool check_progress(const std::vector<SlotReport>& slots, TimePoint now);
  void add_forecasts(std::vector<SlotReport>& slots, TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  // Older attempts have the link first, so these amounts include theirs.
  struct Attempt {
    std::uint64_t frame_bytes = 0;
    std::uint64_t total_bytes = 0;
    std::uint64_t pending_bytes = 0;
    std::size_t missing_count = 0;
    TimePoint start_time;
    TimePoint check_time;
    TimePoint end_time;
    TimePoint overrun_start_time = kNever;  // When it first missed its end_time.
    bool is_stalled = false;
  };

  bool check_attempt(Attempt& attempt, std::uint64_t pending_bytes, std::size_t missing_count,
                     TimePoint now) const;

  Timing timing_;
  std::uint64_t link_bytes_per_s_;
  std::map<AttemptId, Attempt> attempts_;
};

}  // namespace tfb
