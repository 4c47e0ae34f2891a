#include "sender/replica_selector.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace tfb {

namespace {

// Each return to a slow path delays a few frames. Staying away only spreads the senders unevenly.
constexpr Duration kMaxAvoidanceDuration = 1min;

}  // namespace

ReplicaSelector::ReplicaSelector(const SenderOptions& options, SenderOutput& output)
    : sender_id_(options.sender_id),
      process_token_(options.process_token),
      preferred_(to_integer(options.sender_id) % options.replica_count),
      output_(output),
      links_(options.replica_count) {}

void ReplicaSelector::set_connected(ReplicaIndex replica, bool is_connected) {
  links_.at(replica) = {.is_connected = is_connected};
  if (current_ == replica) current_.reset();
}

bool ReplicaSelector::record_batch(ReplicaIndex replica, TimePoint now) {
  if (!links_.at(replica).is_subscribed) return false;
  const bool is_change = current_ != replica;
  batch_time_ = now;
  if (!is_change) return false;
  check_invariant(links_[replica].is_connected, "a subscribed replica is connected");
  current_ = replica;
  is_path_slow_ = false;
  // The preferred replica may be unreliable.
  return_time_ = std::max(now + kReceiverHeartbeatPeriod, avoidance_time_ + avoidance_duration_);
  for (ReplicaIndex other = 0; other < links_.size(); ++other) {
    if (other != replica && std::exchange(links_[other].is_subscribed, false)) {
      output_.send_to_replica(other, encode(NodeMessage{UnsubscribeSender{}}));
    }
  }
  return true;
}

void ReplicaSelector::record_slow_path(ReplicaIndex replica, TimePoint now) {
  // Every path may be slow, and each change of the replica repeats the sender's reports.
  if (replica != current_ || now - search_time_ < kReceiverHeartbeatPeriod) return;
  search_time_ = now;
  is_path_slow_ = true;
  if (replica != preferred_) return;
  if (now - avoidance_time_ > 2 * kMaxAvoidanceDuration) avoidance_duration_ = {};
  avoidance_time_ = now;
  avoidance_duration_ = std::clamp<Duration>(2 * avoidance_duration_, kReceiverHeartbeatPeriod,
                                             kMaxAvoidanceDuration);
}

void ReplicaSelector::renew_subscriptions() {
  for (Link& link : links_) link.is_subscribed = false;
}

void ReplicaSelector::renew_identifications() {
  for (Link& link : links_) link.is_identified = false;
}

void ReplicaSelector::advance_time(TimePoint now, LogPosition position,
                                   const NodeKnowledge& knowledge, Duration timeout) {
  if (now >= get_next_deadline(timeout)) current_.reset();
  for (ReplicaIndex replica = 0; replica < links_.size(); ++replica) {
    Link& link = links_[replica];
    const bool is_needed = !current_ || is_path_slow_ || replica == current_ ||
                           (replica == preferred_ && now >= return_time_);
    if (!link.is_connected || link.is_subscribed || (link.is_identified && !is_needed)) continue;
    link.is_identified = true;
    link.is_subscribed = is_needed;
    output_.send_to_replica(
        replica,
        encode(NodeMessage{SubscribeSender{sender_id_, position, knowledge, process_token_}}));
    if (!is_needed) output_.send_to_replica(replica, encode(NodeMessage{UnsubscribeSender{}}));
  }
}

TimePoint ReplicaSelector::get_next_deadline(Duration timeout) const {
  return current_ ? batch_time_ + timeout : kNever;
}

}  // namespace tfb
