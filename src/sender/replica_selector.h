#pragma once

#include <optional>
#include <vector>

#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {

// Chooses the replica whose decision stream a sender follows. When that replica is silent, the
// sender subscribes to all and keeps the first that answers. It does the same with the others when
// that replica's path is slow. It returns to its preferred replica when it can, which spreads the
// senders evenly.
class ReplicaSelector {
 public:
  ReplicaSelector(const SenderOptions& options, SenderOutput& output);

  void set_connected(ReplicaIndex replica, bool is_connected);
  // `replica` sent a usable batch. Returns true if that made it the current replica.
  bool record_batch(ReplicaIndex replica, TimePoint now);
  // Looks for another replica if `replica` is the current one, which it follows meanwhile.
  void record_slow_path(ReplicaIndex replica, TimePoint now);
  // Subscribes again at the next advance_time, with the position that is passed there.
  void renew_subscriptions();
  // Presents the knowledge of the next advance_time to the replicas without a subscription too.
  void renew_identifications();
  void advance_time(TimePoint now, LogPosition position, const NodeKnowledge& knowledge,
                    Duration timeout);
  TimePoint get_next_deadline(Duration timeout) const;

  std::optional<ReplicaIndex> get_current_replica() const { return current_; }

 private:
  struct Link {
    bool is_connected = false;
    bool is_subscribed = false;
    // A subscription tells the replica whose connection this is, so that it notices an exit.
    bool is_identified = false;
  };

  SenderId sender_id_;
  std::uint64_t process_token_;
  ReplicaIndex preferred_;
  SenderOutput& output_;
  std::vector<Link> links_;
  std::optional<ReplicaIndex> current_;
  TimePoint batch_time_;
  TimePoint return_time_;             // When to subscribe to the preferred replica again.
  bool is_path_slow_ = false;         // That of the current replica.
  TimePoint search_time_ = kLongAgo;  // When a slow path last began a search.
  // The preferred replica is avoided for avoidance_duration_ from when its path was last slow.
  TimePoint avoidance_time_ = kLongAgo;
  Duration avoidance_duration_{};
};

}  // namespace tfb
