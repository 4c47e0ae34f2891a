#include "sender/replica_selector.h"

#include <utility>

#include "base/codec.h"

namespace tfb {

ReplicaSelector::ReplicaSelector(SenderId sender_id, std::uint32_t replica_count,
                                 SenderOutput& output)
    : sender_id_(sender_id),
      preferred_(to_integer(sender_id) % replica_count),
      output_(output),
      links_(replica_count) {}

void ReplicaSelector::set_connected(ReplicaIndex replica, bool is_connected) {
  links_.at(replica) = {.is_connected = is_connected};
  if (current_ == replica) current_.reset();
}

bool ReplicaSelector::record_batch(ReplicaIndex replica, TimePoint now) {
  if (!links_.at(replica).is_subscribed) return false;
  const bool is_change = current_ != replica;
  batch_time_ = now;
  if (!is_change) return false;
  current_ = replica;
  return_time_ = now + kReceiverHeartbeatPeriod;  // The preferred replica may be unreliable.
  for (ReplicaIndex other = 0; other < links_.size(); ++other) {
    if (other != replica && std::exchange(links_[other].is_subscribed, false)) {
      output_.send_to_replica(other, encode(NodeMessage{UnsubscribeSender{}}));
    }
  }
  return true;
}

void ReplicaSelector::renew_subscriptions() {
  for (Link& link : links_) link.is_subscribed = false;
}

void ReplicaSelector::advance_time(TimePoint now, LogPosition position,
                                   const NodeKnowledge& knowledge, Duration timeout) {
  if (now >= get_next_deadline(timeout)) current_.reset();
  for (ReplicaIndex replica = 0; replica < links_.size(); ++replica) {
    Link& link = links_[replica];
    const bool is_needed =
        !current_ || replica == current_ || (replica == preferred_ && now >= return_time_);
    if (is_needed && link.is_connected && !std::exchange(link.is_subscribed, true)) {
      output_.send_to_replica(
          replica, encode(NodeMessage{SubscribeSender{sender_id_, position, knowledge}}));
    }
  }
}

TimePoint ReplicaSelector::get_next_deadline(Duration timeout) const {
  return current_ ? batch_time_ + timeout : kNever;
}

}  // namespace tfb
