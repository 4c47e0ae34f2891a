#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/timing.h"

namespace tfb {

// Decides when a receiver reports its attempts to the leader: at milestones, and when one stalls or
// resumes. The time between milestones doubles, up to a fixed part of the attempt's duration, so
// their number hardly depends on that duration.
class ProgressForecaster {
 public:
  ProgressForecaster(const Timing& timing, std::uint64_t link_bytes_per_s)
      : timing_(timing), link_bytes_per_s_(link_bytes_per_s) {}

  void apply_view(const std::vector<ListedFrame>& frames, TimePoint now);
  // Call at get_next_deadline. Returns true if `slots` should be reported.
  bool check_progress(const std::vector<SlotReport>& slots, TimePoint now);
  void add_forecasts(std::vector<SlotReport>& slots, TimePoint now);
  TimePoint get_next_deadline() const;
  std::uint64_t get_peak_bytes_per_s() const { return peak_.bytes_per_s; }
  std::uint64_t get_measured_frame_bytes() const { return peak_.frame_bytes; }

 private:
  struct RateSample {
    std::uint64_t get_bytes_per_s(TimePoint now) const;

    TimePoint start_time;
    std::uint64_t byte_count = 0;
  };

  struct PeakRate {
    // `is_short` is true for a sample of less than stall_timeout. Such a sample of a far smaller
    // frame counts only if the present rate predicts at least `max_error` for that frame.
    void record_rate(std::uint64_t sample_bytes_per_s, std::uint64_t sample_frame_bytes,
                     bool is_short, Duration max_error);

    std::uint64_t bytes_per_s = 0;
    std::uint64_t frame_bytes = 0;  // The largest frame that has raised the rate or been completed.
  };

  struct Attempt {
    std::uint64_t frame_bytes = 0;
    std::uint64_t received_bytes = 0;
    std::size_t missing_count = 0;
    // Older attempts have the link first, so these amounts include theirs.
    std::uint64_t pending_bytes = 0;
    RateSample since_start;
    RateSample since_milestone;
    std::uint64_t milestone_bytes_per_s = 0;  // Between the last two milestones.
    TimePoint progress_time;
    TimePoint check_time;
    TimePoint milestone_time;
    TimePoint end_time;
    TimePoint overrun_start_time = kNever;  // When it first missed its end_time.
    // Those that have been overdue at every check since overdue_time.
    std::vector<SenderId> overdue_senders;
    TimePoint overdue_time;
    std::size_t reported_overdue_count = 0;
    bool has_progress = false;  // Since the last check.
    bool is_stalled = false;
    bool is_copy = false;  // It comes from another receiver, and lacks no sender.
  };

  void record_progress(const std::vector<SlotReport>& slots, TimePoint now);
  void sample_link_rate(const std::vector<SlotReport>& slots, std::uint64_t new_bytes,
                        TimePoint now);
  void record_attempt_end(const Attempt& attempt);
  static void record_overdue_senders(Attempt& attempt, const std::vector<SenderId>& senders,
                                     TimePoint now);
  bool check_attempt(Attempt& attempt, TimePoint now) const;
  void set_next_milestone(Attempt& attempt, TimePoint now) const;

  Timing timing_;
  std::uint64_t link_bytes_per_s_;
  std::map<AttemptId, Attempt> attempts_;
  // Empty if pieces may have arrived before their attempt was timed.
  std::optional<RateSample> link_sample_;
  bool has_incomplete_frame_ = false;  // In the latest view.
  PeakRate peak_;
  // Since the last complete attempt: the peak, and the attempts that were ended while they
  // advanced.
  PeakRate recent_peak_;
  int slow_attempt_count_ = 0;
};

}  // namespace tfb
