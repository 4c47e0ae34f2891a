#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The congestion window of the farm. When a sender's host or link is the bottleneck, further
// attempts only lengthen its queue, until retransmissions, probes and revocations displace the
// pieces. Frames therefore wait at the leader instead. See journal/recovery-traffic.md.
class AttemptWindow {
 public:
  // For an attempt whose frame is complete. Its duration counts unless `start_time` is kNever.
  void add_attempt(AttemptId attempt, TimePoint start_time, TimePoint now);
  void remove_attempt(AttemptId attempt, bool is_saved, TimePoint now);

  bool has_room(std::uint64_t frame_bytes, double frame_rate_hz, TimePoint now) const;
  Duration get_mean_duration() const { return mean_duration_; }

 private:
  static constexpr std::size_t kRecentSaveCount = 15;

  // Without the attempts that most recent saves have overtaken: those have faults of their own.
  std::map<AttemptId, TimePoint> start_times_;
  boost::circular_buffer<AttemptId> recent_saves_{kRecentSaveCount};
  Duration mean_duration_{};
  TimePoint progress_time_ = kLongAgo;
};

}  // namespace tfb
