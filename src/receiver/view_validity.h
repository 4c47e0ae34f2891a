#pragma once

#include <set>

#include "protocol/ids.h"
#include "protocol/tuning.h"

namespace tfb {

// While a receiver is paused or reaches no replica, a recovery or a retirement can deliver its
// frames elsewhere. This tells until when its view shows that they have no other owner.
class ViewValidity {
 public:
  void set_replica_connected(ReplicaIndex replica, bool is_connected) {
    if (is_connected) {
      connected_replicas_.insert(replica);
    } else if (connected_replicas_.erase(replica) > 0 && connected_replicas_.empty()) {
      is_view_awaited_ = true;
    }
  }
  void record_view() { is_view_awaited_ = false; }

  // Returns the end of the validity if it has changed. Call at least once per heartbeat period.
  std::optional<TimePoint> advance_time(TimePoint now) {
    if (is_view_awaited_) {
      if (end_time_ <= now + kReceiverHeartbeatPeriod) return std::nullopt;
      return end_time_ = now + kReceiverHeartbeatPeriod;  // A reconnection takes less.
    }
    if (end_time_ > now + kLeaseDuration - kReceiverHeartbeatPeriod / 2) return std::nullopt;
    return end_time_ = now + kLeaseDuration;
  }

 private:
  static constexpr Duration kLeaseDuration = 3 * kReceiverHeartbeatPeriod;

  std::set<ReplicaIndex> connected_replicas_;
  bool is_view_awaited_ = false;  // Since the loss of the last connection.
  TimePoint end_time_ = kLongAgo;
};

}  // namespace tfb
