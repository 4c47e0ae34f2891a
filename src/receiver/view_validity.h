#pragma once

#include <algorithm>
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
    } else if (connected_replicas_.erase(replica) == 0) {
      return;
    }
    awaited_reply_count_ =
        std::min(awaited_reply_count_ + is_connected, connected_replicas_.size());
    if (!is_connected && !reaches_quorum()) state_ = State::kQuorumLost;
  }
  // A minority may be cut off with this receiver, so it proves only the commit that it has just
  // applied. The reply to a subscription may be of any age.
  void record_view(bool is_newer) {
    const bool is_reply = awaited_reply_count_ > 0;
    awaited_reply_count_ -= is_reply;
    if (reaches_quorum()) {
      state_ = State::kRenewing;
    } else if (is_reply && state_ == State::kRenewing) {  // It has never reached a quorum.
      state_ = State::kQuorumLost;
    } else if (is_newer && !is_reply && state_ != State::kRenewing) {
      state_ = State::kCommitSeen;
    }
  }

  // Returns the end of the validity if it has changed. Call at least once per heartbeat period.
  std::optional<TimePoint> advance_time(TimePoint now) {
    const State state = state_;
    if (state != State::kRenewing) state_ = State::kExpiring;
    if (state == State::kExpiring) return std::nullopt;
    if (state == State::kQuorumLost) {
      if (end_time_ <= now + kReceiverHeartbeatPeriod) return std::nullopt;
      return end_time_ = now + kReceiverHeartbeatPeriod;  // A reconnection takes less.
    }
    if (end_time_ > now + kLeaseDuration - kReceiverHeartbeatPeriod / 2) return std::nullopt;
    return end_time_ = now + kLeaseDuration;
  }

 private:
  // advance_time turns the second and the third into kExpiring.
  enum class State : std::uint8_t { kRenewing, kQuorumLost, kCommitSeen, kExpiring };

  static constexpr Duration kLeaseDuration = 3 * kReceiverHeartbeatPeriod;

  bool reaches_quorum() const { return connected_replicas_.size() >= quorum_size_; }

  const std::size_t quorum_size_;
  std::set<ReplicaIndex> connected_replicas_;
  std::size_t awaited_reply_count_ = 0;  // Subscriptions that no view has answered.
  State state_ = State::kRenewing;
  TimePoint end_time_ = kLongAgo;
};

}  // namespace tfb
