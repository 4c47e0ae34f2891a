#pragma once

#include <map>
#include <string>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Reserves the links that receivers with one IP address share. Each of them paces its transfers at
// the link's whole rate, so two at once lose packets. See journal/scale.md. They also become slow
// together, so it counts each host's attempts and timeouts. See journal/slowest-frame.md.
class HostLinks {
 public:
  HostLinks(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Call after any change to the receiver's record, and before the other methods.
  // `is_usable` is true if the receiver is up and accepts frames.
  void update_receiver(ReceiverId receiver_id, bool is_usable = true);
  // Appends a transfer to the reservation of the receiver's link.
  void reserve_link(ReceiverId receiver_id, std::uint64_t frame_bytes, TimePoint now);
  // Reserves links for the copies of saved frames, which use no turn, and follows attempts' ends.
  void record_event(const LedgerEvent& event, TimePoint now);

  // Until the reservation ends; 0 if no other receiver shares the link.
  Duration get_wait_time(ReceiverId receiver_id, TimePoint now) const;
  // True if the receiver's host has far more than its share of the open attempts. Like the next, it
  // is false for a receiver that is alone on its host, or whose host is half of the farm.
  bool is_crowded(ReceiverId receiver_id, TimePoint now) const;
  // True if an attempt on the receiver's host has timed out within the drop age.
  bool has_recent_timeout(ReceiverId receiver_id, TimePoint now) const;
  std::size_t get_usable_link_count() const { return usable_link_count_; }
  std::size_t get_host_count() const { return links_.size(); }

 private:
  struct Link {
    std::size_t receiver_count = 0;
    std::size_t usable_count = 0;
    TimePoint idle_time = kLongAgo;
    // Of the latest transfer.
    ReceiverId receiver_id{};
    Duration reserved_duration{};
    double capacity_hz = 0;  // Of the usable receivers.
    std::size_t open_count = 0;
    // The attempts that have timed out since a later one was saved, and the latest of them.
    std::size_t timeout_count = 0;
    AttemptId timeout_attempt{};
    TimePoint timeout_time = kLongAgo;
  };
  using LinksByAddress = std::map<std::string, Link, std::less<>>;

  struct Member {
    std::optional<LinksByAddress::iterator> link;
    bool is_usable = false;
    double capacity_hz = 0;  // 0 unless it is usable.
    std::size_t open_count = 0;
  };

  void count_attempt(ReceiverId receiver_id, bool is_open);
  std::size_t count_timeouts(const Link& link, TimePoint now) const;
  const Link* find_minority_link(ReceiverId receiver_id) const;
  Link* find_link(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  LinksByAddress links_;
  std::size_t usable_link_count_ = 0;
  double capacity_hz_ = 0;  // The sum over the links, like the next.
  std::size_t open_count_ = 0;
  std::vector<Member> members_;  // Indexed by ReceiverId.
};

}  // namespace tfb
