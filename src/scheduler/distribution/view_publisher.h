#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "scheduler/distribution/open_run_list.h"
#include "scheduler/distribution/replica_interface.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// Sends each connected receiver its committed view when that changes. Once a name is registered, a
// change needs no look-up by name. Of a large view, it sends only the entries that have changed,
// in bounded parts. See journal/view-parts.md.
class ViewPublisher {
 public:
  ViewPublisher(const ClusterState& state, ReplicaOutput& output);

  void add_subscriber(ConnectionId connection, const SubscribeReceiver& subscription);
  // Returns the receiver if `connection` was the last one of its name.
  std::optional<ReceiverId> remove_subscriber(ConnectionId connection);
  void mark_changed(ReceiverId receiver_id);
  // Call it before mark_changed if a job has left the id.
  void forget_receiver(ReceiverId receiver_id);
  bool is_any_view_in_parts(std::span<const ReceiverId> receiver_ids);
  // Call after each command for which is_any_view_in_parts. `keys` are as list_changed_frames
  // returns them.
  void record_changes(std::span<const ReceiverId> receiver_ids,
                      const std::optional<std::vector<FrameKey>>& keys);
  // Call these two when a snapshot has replaced the state.
  void discard_parts();
  void mark_all_changed();
  // Call with the time from a view to its echo, less the receiver's answer delay.
  void record_round_trip(ConnectionId connection, Duration round_trip);
  void send_views(ViewTimestamp timestamp,
                  const std::function<double(PartitionIndex)>& get_frame_rate_hz);
  bool has_views_to_send() const { return !outdated_.empty(); }

 private:
  struct Subscriber {
    std::string name;
    std::optional<LogPoint> point;  // Of the subscription, until its first view.
    std::uint64_t sender_names_checksum = 0;
    std::optional<ReceiverId> receiver_id;
    bool is_outdated = false;
    Duration round_trip{};  // Of its latest echo.
    // The entries in which the parts so far differ from the view. Empty unless parts were sent.
    std::optional<std::deque<FrameKey>> unsent_keys;
  };
  // A name has several connections while an old process or a dead connection lingers.
  using Connections = boost::container::small_vector<ConnectionId, 1>;

  void index_subscriber(ConnectionId connection);
  void mark_outdated(ConnectionId connection);
  Connections& get_connections(ReceiverId receiver_id);
  // Returns the cost of its entries.
  std::size_t send_view(ConnectionId connection, Subscriber& subscriber, ReceiverView view);
  // Without frames and backups.
  ReceiverView create_view(std::optional<ReceiverId> receiver_id) const;

  const ClusterState& state_;
  ReplicaOutput& output_;
  OpenRunList open_runs_{state_};
  boost::unordered_flat_map<ConnectionId, Subscriber> subscribers_;
  std::vector<Connections> registered_;  // Indexed by ReceiverId.
  std::set<std::pair<std::string, ConnectionId>> unregistered_;
  std::deque<ConnectionId> outdated_;
  // The state neither has their points nor a record of their loss.
  std::set<ConnectionId> waiting_;
  std::set<ConnectionId> congested_;  // Their views are outdated, and wait for their queues.
  LogPosition checked_position_ = 0;  // At the latest test of waiting_.
  LogPosition restored_run_position_ = 0;
  bool has_sent_part_ = false;
};

}  // namespace tfb
