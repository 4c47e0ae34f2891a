#pragma once

#include <optional>
#include <set>

#include "base/time.h"
#include "protocol/ids.h"
#include "protocol/tuning.h"

namespace tfb {

// While a receiver is paused or reaches no quorum, a recovery or a retirement can deliver its
// frames elsewhere. This tells until when its view shows that they have no other owner.
class ViewValidity {
 public:
  explicit ViewValidity(std::size_t replica_count) : quorum_size_(replica_count / 2 + 1) {}

  void set_replica_connected(ReplicaIndex replica, bool is_connected) {
    if (is_connected) {
      connected_replicas_.insert(replica);
    } else if (connected_replicas_.erase(replica) > 0 && !reaches_quorum()) {
      is_view_awaited_ = true;
    }
  }
  // A minority may be cut off with this receiver, unless it still commits.
  void record_view(bool is_newer) { is_view_awaited_ &= !is_newer && !reaches_quorum(); }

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

  bool reaches_quorum() const { return connected_replicas_.size() >= quorum_size_; }

  const std::size_t quorum_size_;
  std::set<ReplicaIndex> connected_replicas_;
  bool is_view_awaited_ = false;  // Since the loss of the connections to a quorum.
  TimePoint end_time_ = kLongAgo;
};

}  // namespace tfb
