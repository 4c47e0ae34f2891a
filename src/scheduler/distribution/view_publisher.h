#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>
#include <tuple>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// Sends each connected receiver its committed view when that changes. Once a name is registered, a
// change needs no look-up by name.
class ViewPublisher {
 public:
  ViewPublisher(const ClusterState& state, ReplicaOutput& output);

  void add_subscriber(ConnectionId connection, const SubscribeReceiver& subscription);
  // Returns the receiver if `connection` was the last one of its name.
  std::optional<ReceiverId> remove_subscriber(ConnectionId connection);
  void mark_changed(ReceiverId receiver_id);
  // Call when a snapshot has replaced the state.
  void mark_all_changed();
  void send_views();
  bool has_views_to_send() const { return !outdated_.empty(); }

 private:
  struct FramePosition {
    FrameKey key;
    LogPosition position = 0;
    bool is_orphaned = false;
  };
  struct Subscriber {
    std::string name;
    LogPosition known_position = 0;
    // The subscription's frames, each with the position of the last view that listed it.
    std::vector<FramePosition> frame_positions;
    std::vector<FrameKey> sent_conflicts;
    std::optional<ReceiverId> receiver_id;
    bool is_outdated = false;
  };
  // A name has several connections while an old process or a dead connection lingers.
  using Connections = boost::container::small_vector<ConnectionId, 1>;
  // The latest run's id, first frame id and end, and whether its start is open.
  using RunRange = std::tuple<RunId, FrameId, std::optional<FrameId>, bool>;

  void mark_changed_conflicts();
  std::vector<FrameKey> list_conflicts(const Subscriber& subscriber) const;
  void index_subscriber(ConnectionId connection);
  void mark_outdated(ConnectionId connection);
  Connections& get_connections(ReceiverId receiver_id);
  ReceiverView create_view(std::optional<ReceiverId> receiver_id) const;

  const ClusterState& state_;
  ReplicaOutput& output_;
  boost::unordered_flat_map<ConnectionId, Subscriber> subscribers_;
  std::vector<Connections> registered_;  // Indexed by ReceiverId.
  std::set<std::pair<std::string, ConnectionId>> unregistered_;
  std::deque<ConnectionId> outdated_;
  std::uint64_t loss_command_count_ = 0;
  RunRange checked_range_;
};

}  // namespace tfb
