#include "consensus/peer_table.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {
namespace {

// A slow round trip takes this many election timeouts, so that a failover costs less than one
// commit, and this many of a peer's round trips, so that jitter and a shared cause do not count.
constexpr int kSlowLinkFactor = 4;

}  // namespace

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

void PeerTable::record_header(ReplicaIndex index, const MessageHeader& header) {
  PeerReplica& peer = get_peer(index);
  peer.last_header = header;
  peer.receive_time = clock_.get_time();
  // Only the campaign waits longer. These timeouts precede it if a link fails in one direction.
  peer.stall_time = std::min(header.stall_time, kIdlePeriodFactor * election_timeout_);
  if (header.is_receiving) peer.contact_time = peer.receive_time;
}

void PeerTable::record_message(ReplicaIndex index, const ConsensusMessage& message) {
  record_header(index, message.header);
  PeerReplica& peer = get_peer(index);
  if (const auto* status = std::get_if<PeerStatus>(&message.body)) {
    peer.header = message.header;
    peer.status = *status;
    // An echo of a later time is from before this process started.
    const bool is_valid =
        status->echo_time && *status->echo_time >= 0s && *status->echo_time <= peer.receive_time;
    peer.round_trip =
        is_valid ? std::optional(peer.receive_time - *status->echo_time) : std::nullopt;
  }
}

void PeerTable::record_disconnection(ReplicaIndex index) {
  PeerReplica& peer = get_peer(index);
  peer.receive_time = peer.contact_time = kDistantPast;
  peer.last_header.reset();
}

bool PeerTable::is_receiving_from(const PeerReplica& peer) const {
  return clock_.get_time() - peer.receive_time < election_timeout_ / 2 + peer.stall_time;
}

bool PeerTable::is_reachable(const PeerReplica& peer) const {
  return peer.header.source != RaftId{} &&
         clock_.get_time() - peer.contact_time < election_timeout_ + peer.stall_time;
}

bool PeerTable::is_id_reachable(RaftId id) const {
  return std::ranges::any_of(peers_, [&](const PeerReplica& peer) {
    return peer.header.source == id && is_reachable(peer);
  });
}

bool PeerTable::are_all_reachable() const {
  return std::ranges::all_of(peers_, [&](const PeerReplica& peer) { return is_reachable(peer); });
}

std::optional<Duration> PeerTable::find_quorum_round_trip() const {
  std::vector<Duration> round_trips{0s};
  for (const PeerReplica& peer : peers_) {
    if (is_reachable(peer) && peer.round_trip) round_trips.push_back(*peer.round_trip);
  }
  const std::size_t quorum_size = get_quorum_size(get_replica_count());
  if (round_trips.size() < quorum_size) return std::nullopt;
  std::ranges::sort(round_trips);
  return round_trips[quorum_size - 1];
}

bool PeerTable::has_slow_links() const {
  const Duration round_trip = find_quorum_round_trip().value_or(0s);
  return round_trip > kSlowLinkFactor * election_timeout_ &&
         std::ranges::any_of(peers_, [&](const PeerReplica& peer) {
           return is_reachable(peer) && peer.status.is_electable &&
                  peer.status.quorum_round_trip.value_or(round_trip) < round_trip / kSlowLinkFactor;
         });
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
