#include "consensus/peer_table.h"

#include "base/check.h"

namespace tfb {

PeerTable::PeerTable(const ConsensusOptions& options, const ActiveClock& clock)
    : own_index_(options.replica_index),
      election_timeout_(options.timing.election_timeout),
      clock_(clock) {
  for (ReplicaIndex index = 0; index < options.replica_count; ++index) {
    if (index != own_index_) peers_.push_back({.index = index});
  }
}

PeerReplica& PeerTable::get_peer(ReplicaIndex index) {
  check_invariant(index != own_index_ && index <= peers_.size(), "the index is another replica's");
  return peers_[index < own_index_ ? index : index - 1];
}

void PeerTable::record_message(ReplicaIndex index, const ConsensusMessage& message) {
  PeerReplica& peer = get_peer(index);
  peer.receive_time = clock_.get_time();
  if (message.header.is_receiving) peer.contact_time = peer.receive_time;
  if (const auto* status = std::get_if<PeerStatus>(&message.body)) {
    peer.header = message.header;
    peer.status = *status;
  }
}

void PeerTable::record_disconnection(ReplicaIndex index) {
  PeerReplica& peer = get_peer(index);
  peer.receive_time = peer.contact_time = kDistantPast;
}

bool PeerTable::is_receiving_from(const PeerReplica& peer) const {
  return clock_.get_time() - peer.receive_time < election_timeout_ / 2;
}

bool PeerTable::is_reachable(const PeerReplica& peer) const {
  return peer.header.source != RaftId{} &&
         clock_.get_time() - peer.contact_time < election_timeout_;
}

bool PeerTable::is_id_reachable(RaftId id) const {
  return std::ranges::any_of(peers_, [&](const PeerReplica& peer) {
    return peer.header.source == id && is_reachable(peer);
  });
}

bool PeerTable::are_all_reachable() const {
  return std::ranges::all_of(peers_, [&](const PeerReplica& peer) { return is_reachable(peer); });
}

bool PeerTable::has_quorum(const Membership& membership, RaftId own_id) const {
  const Member* own_member = find_member(membership, own_id);
  if (own_member == nullptr || !own_member->is_voter) return false;
  std::size_t reachable_count = 1;
  for (const Member& member : membership) {
    if (member.is_voter && is_id_reachable(member.id)) ++reachable_count;
  }
  return reachable_count >= get_quorum_size(count_voters(membership));
}

}  // namespace tfb
