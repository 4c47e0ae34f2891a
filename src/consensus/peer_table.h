// What this replica knows about the others, from their messages.
#pragma once

#include "consensus/active_clock.h"
#include "consensus/consensus.h"
#include "consensus/messages.h"

namespace tfb {

struct PeerReplica {
  ReplicaIndex index = 0;
  MessageHeader header;  // Of the latest status.
  PeerStatus status;
  // Of the latest message, until a disconnection.
  std::optional<MessageHeader> last_header;
  Duration receive_time = kDistantPast;  // Of the latest message.
  Duration contact_time = kDistantPast;  // Of the latest message with `is_receiving`.
  Duration stall_time{};                 // Of the latest message.
  std::optional<Duration> round_trip;    // Of a status, by its latest echo.
  std::uint64_t notified_commit_index = 0;
};

class PeerTable {
 public:
  PeerTable(const ConsensusOptions& options, const ActiveClock& clock);

  std::vector<PeerReplica>& get_peers() { return peers_; }
  const std::vector<PeerReplica>& get_peers() const { return peers_; }
  std::uint32_t get_replica_count() const { return static_cast<std::uint32_t>(peers_.size() + 1); }
  // Requires the index of another replica.
  PeerReplica& get_peer(ReplicaIndex index);

  void record_message(ReplicaIndex index, const ConsensusMessage& message);
  // The part of record_message that shows that the peer is running.
  void record_header(ReplicaIndex index, const MessageHeader& header);
  void record_disconnection(ReplicaIndex index);

  // The value of MessageHeader::is_receiving for `peer`.
  bool is_receiving_from(const PeerReplica& peer) const;
  // Messages passed in both directions within the election timeout.
  bool is_reachable(const PeerReplica& peer) const;
  bool is_id_reachable(RaftId id) const;
  bool are_all_reachable() const;
  // The round trip within which a majority of the replicas answers; empty if none is reachable.
  std::optional<Duration> find_quorum_round_trip() const;
  // True if this replica needs long to reach a majority, and an electable peer needs much less.
  bool has_slow_links() const;
  // True if `own_id` is a voter, and a quorum with the reachable voters.
  bool has_quorum(const Membership& membership, RaftId own_id) const;

 private:
  ReplicaIndex own_index_;
  Duration election_timeout_;
  const ActiveClock& clock_;
  std::vector<PeerReplica> peers_;
};

}  // namespace tfb
