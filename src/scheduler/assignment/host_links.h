#pragma once

#include <map>
#include <string>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Reserves the links that receivers with one IP address share. Each of them paces its transfers at
// the link's whole rate, so two at once lose packets. See journal/scale.md.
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
  };
  using LinksByAddress = std::map<std::string, Link, std::less<>>;

  Link* find_link(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  LinksByAddress links_;
  std::size_t usable_link_count_ = 0;
  std::vector<bool> is_usable_;  // Indexed by ReceiverId, like the next.
  std::vector<std::optional<LinksByAddress::iterator>> receiver_links_;
};

}  // namespace tfb
