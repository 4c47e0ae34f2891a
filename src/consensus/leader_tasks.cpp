#include "consensus/leader_tasks.h"

#include "base/codec.h"

namespace tfb {
namespace {

// A standby with at most this lag delays no commit for long once it is a voter.
constexpr std::uint64_t kMaxPromotionLagEntryCount = 512;

bool has_committed_in_term(const RaftInstance& raft) {
  return raft.get_commit_index() >= raft.get_first_index_of_term();
}

}  // namespace

std::uint64_t count_lag_entries(const PeerReplica& peer, const RaftInstance& raft,
                                const RaftLog& log) {
  return log.get_last_entry().index - raft.get_match_index(peer.header.source);
}

void advance_membership(RaftInstance& raft, RaftId own_id, const PeerTable& peers,
                        const RaftLog& log) {
  // Otherwise a change of this term and one of an earlier term could have disjoint quorums.
  if (!has_committed_in_term(raft) || !raft.is_membership_committed()) return;
  std::vector<RunningReplica> replicas = {{own_id, true}};
  for (const PeerReplica& peer : peers.get_peers()) {
    if (!peers.is_reachable(peer) ||
        peer.status.forced_recovery != log.get_metadata().forced_recovery) {
      continue;
    }
    const bool has_log = raft.get_match_index(peer.header.source) > 0 &&
                         count_lag_entries(peer, raft, log) <= kMaxPromotionLagEntryCount;
    replicas.push_back({peer.header.source, has_log && peer.status.is_caught_up});
  }
  const auto membership =
      plan_membership_change(raft.get_membership(), replicas, peers.get_replica_count());
  if (membership)
    raft.submit_entry(EntryType::kMembership, encode<Encoding::kPositional>(*membership));
}

void send_commit_notices(const RaftInstance& raft, PeerTable& peers, const RaftLog& log,
                         RaftTransport& transport) {
  if (!has_committed_in_term(raft)) return;
  const std::uint64_t commit_index = raft.get_commit_index();
  for (PeerReplica& peer : peers.get_peers()) {
    if (peer.notified_commit_index >= commit_index || !peers.is_reachable(peer)) continue;
    peer.notified_commit_index = commit_index;
    transport.send_body(peer.header.source, CommitNotice{log.get_entry_id(commit_index)});
  }
}

}  // namespace tfb
