#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "protocol/tuning.h"

namespace tfb {

// The protocol's timeouts and periods. None of them affects safety.
struct Timing {
  // Limit from a frame's first piece to its outcome at the readout.
  Duration frame_deadline = 2s;
  // The leader drops this long before frame_deadline, which leaves time for one failover.
  Duration drop_margin = 300ms;
  // A sender drops an unsent piece this long before frame_deadline, if it has no outcome.
  Duration expiry_margin = 150ms;
  // How long a complete frame waits for credit before it is refused.
  Duration credit_wait = 200ms;
  // An attempt is revoked no sooner than this after its last progress.
  Duration stall_timeout = 80ms;
  // Shortest time between the milestones of an attempt.
  Duration progress_period = 20ms;
  // Longest period of the decision stream to the senders, which answer with their status.
  Duration batch_period = 10ms;
  // A sender changes to another replica after this long without a batch.
  Duration replica_timeout = 30ms;
  // Raft timers.
  Duration heartbeat_period = 6ms;
  Duration election_timeout = 30ms;

  Duration get_drop_age() const { return frame_deadline - drop_margin; }
  Duration get_expiry_age() const { return frame_deadline - expiry_margin; }
  // How long an expected message may be overdue.
  Duration get_lag_timeout() const {
    return std::max(stall_timeout - progress_period, progress_period);
  }
  // After this long without a status, a sender is down.
  Duration get_sender_timeout() const {
    return kMissedPeriodCount * kIdlePeriodFactor * batch_period + replica_timeout;
  }
  // A sender without news answers the first batch that comes this long after its last status.
  Duration get_status_period() const {
    return std::min(get_lag_timeout(), get_sender_timeout()) / (kMissedPeriodCount + 1);
  }
  // After this long without a status during a run, a sender is late.
  Duration get_status_timeout() const {
    return std::max(get_lag_timeout(), get_status_period() + kMissedPeriodCount * batch_period);
  }
  // How long one piece may be overdue while others arrive. With the lag timeout, it outlasts one of
  // TCP's retransmission timeouts.
  Duration get_cut_path_timeout() const { return 2 * stall_timeout; }
  // A silent failure shows only at the next milestone, which must leave time for a retry.
  Duration get_max_milestone_interval(Duration attempt_duration) const {
    return std::max(get_lag_timeout(), attempt_duration / 8);
  }
  // From the start of an attempt.
  Duration get_first_milestone(Duration wire_time) const {
    return std::clamp(wire_time / 4, progress_period, get_max_milestone_interval(wire_time));
  }
};

// Returns 0 if `link_bytes_per_s` is 0, which means that no link is declared.
constexpr Duration compute_wire_time(std::uint64_t bytes, std::uint64_t link_bytes_per_s) {
  if (link_bytes_per_s == 0) return {};
  return convert_seconds(
      std::min(static_cast<double>(bytes) / static_cast<double>(link_bytes_per_s), to_seconds(1h)));
}

}  // namespace tfb
