#pragma once

#include <deque>
#include <map>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The congestion window of the farm. When a sender's host or link is the bottleneck, further
// attempts only lengthen its queue, until retransmissions, probes and revocations displace the
// pieces. Frames therefore wait at the leader instead. See journal/recovery-traffic.md.
class AttemptWindow {
 public:
  // For an attempt whose frame is complete. A resumed one was assigned before that, or by an
  // earlier leader, so its duration is unknown.
  void add_attempt(AttemptId attempt, bool is_resumed, TimePoint now);
  void remove_attempt(AttemptId attempt, bool is_saved, TimePoint now);
  // Call before the removal of an attempt that has reached the drop age.
  void record_expiry(AttemptId attempt, TimePoint now);

  bool has_room(std::uint64_t frame_bytes, double frame_rate_hz, TimePoint now) const;
  // Fewer attempts are open than have just been saved, so the next one needs no pacing.
  bool is_below_save_rate(TimePoint now) const;
  // The queue no longer drains under the load of a backlog, which therefore has to be dropped.
  bool is_collapsed(TimePoint now) const { return now < collapse_end_time_; }
  bool has_sample() const { return sample_count_ > 0; }
  Duration get_mean_duration() const { return mean_duration_; }
  // No recent attempt was faster. It is zero before the first few samples.
  Duration get_min_duration() const;

 private:
  struct Attempt {
    TimePoint start_time;
    bool is_resumed = false;
  };

  void record_duration(Duration duration, TimePoint now);

  // Without those that a much faster one has overtaken: they have faults of their own.
  std::map<AttemptId, Attempt> attempts_;
  bool has_save_ = false;             // Until then, the attempts' duration is unknown.
  std::deque<TimePoint> save_times_;  // Of the latest saves.
  int sample_count_ = 0;              // Saturates at the length of the moving average.
  Duration mean_duration_{};
  Duration min_duration_{};
  Duration previous_min_duration_{};
  TimePoint period_start_time_ = kLongAgo;
  TimePoint progress_time_ = kLongAgo;
  TimePoint overload_end_time_ = kLongAgo;
  std::size_t expiry_count_ = 0;  // In this overload, less the saves.
  TimePoint collapse_end_time_ = kLongAgo;
};

}  // namespace tfb
