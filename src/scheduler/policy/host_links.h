#pragma once

#include <map>
#include <string>

#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// Reserves the links that receivers with one IP address share. Each of them paces its transfers at
// the link's whole rate, so two at once lose packets. See journal/scale.md.
class HostLinks {
 public:
  HostLinks(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Call after any change to the receiver's record, and before the other methods.
  void update_receiver(ReceiverId receiver_id);
  // Appends a transfer to the reservation of the receiver's link.
  void reserve_link(ReceiverId receiver_id, std::uint64_t frame_bytes, TimePoint now);
  // Reserves links for the copies of saved frames, which use no turn, and follows attempts' ends.
  void record_event(const LedgerEvent& event, TimePoint now);

  // Until the reservation ends; 0 if no other receiver shares the link.
  Duration get_wait_time(ReceiverId receiver_id, TimePoint now) const;
  // The links on which a receiver is up and accepts frames. It visits every receiver.
  std::size_t count_usable_links(TimePoint now) const;
  std::size_t get_host_count() const { return links_.size(); }

 private:
  struct Link {
    std::size_t receiver_count = 0;
    TimePoint idle_time = kLongAgo;
    // Of the latest transfer.
    ReceiverId receiver_id{};
    Duration reserved_duration{};
  };
  using LinksByAddress = std::map<std::string, Link, std::less<>>;

  Link* find_link(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  LinksByAddress links_;
  std::vector<std::optional<LinksByAddress::iterator>> receiver_links_;  // Indexed by ReceiverId.
};

}  // namespace tfb
