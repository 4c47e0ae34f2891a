// Continues the log when restarts have left no membership with a running quorum.
//
// 1. Every replica becomes idle: it takes an id that has no part in Raft.
// 2. The one with the most complete log proposes a higher term to those idle ids. Unless the
// restart
//    records prove that log complete, the application first checks that nothing shows a lost entry.
// 3. Each accepts if it is still idle, by storing the term and taking yet another id.
// 4. The proposer appends a membership of the ids of step 3, and campaigns.
//
// Each id of step 1 was idle both before and after the proposal was sent. So at that instant all
// were idle: no earlier membership can commit again, and the reported logs are final. An id of
// step 3 belongs to one proposal only, so of two proposals at most one elects a leader.
#pragma once

#include "consensus/log_applier.h"
#include "consensus/peer_table.h"
#include "consensus/raft_log.h"

namespace tfb {

// The proposer's side. The caller is idle whenever it calls `advance_proposal`.
class RecoveryProposer {
 public:
  struct Action {
    std::vector<RaftId> proposal_destinations;  // Send each a RecoveryProposal.
    Membership membership;                      // If not empty, append it and campaign.
  };

  RecoveryProposer(RaftLog& log, const PeerTable& peers, const LogApplier& applier,
                   ReplicatedApplication& application)
      : log_(log), peers_(peers), applier_(applier), application_(application) {}

  // `own_bound` is RestartRecord::acknowledgement_bound.
  Action advance_proposal(RaftId own_id, std::optional<EntryId> own_bound);

 private:
  bool is_most_complete(RaftId own_id) const;
  bool is_provably_complete(std::optional<EntryId> own_bound) const;
  bool advance_check(RaftId own_id);
  void begin_check();
  void start_proposal(RaftId own_id);
  Action collect_acceptances();

  RaftLog& log_;
  const PeerTable& peers_;
  const LogApplier& applier_;
  ReplicatedApplication& application_;
  std::uint64_t check_id_ = 0;
  ProposalId proposal_;
  std::vector<RaftId> idle_ids_;  // In the order of the peers.
};

// Decides when a replica that takes part in Raft becomes idle. It affects liveness only.
class RecoveryTrigger {
 public:
  RecoveryTrigger(Duration election_timeout, const PeerTable& peers, const ActiveClock& clock)
      : election_timeout_(election_timeout), peers_(peers), clock_(clock) {}

  void reset_timers() { electable_time_ = leader_time_ = clock_.get_time(); }
  // Takes this replica's state. True if all replicas are reachable and yet cannot elect a leader.
  bool check_recovery_needed(bool is_electable, bool is_leader);

 private:
  Duration election_timeout_;
  const PeerTable& peers_;
  const ActiveClock& clock_;
  Duration electable_time_{};
  Duration leader_time_{};
};

// True if `log` has all that `record.id` acknowledged, so that this process may continue that id.
bool can_resume_id(const RaftLog& log, const RestartRecord& record, ReplicaIndex replica_index);

RecoverySupport get_recovery_support(const RaftLog& log, const PeerTable& peers);

// Stores the peer's forced recoveries and returns true if its latest replaces the known one.
// Throws std::runtime_error if `log` has entries that one of them lacked, because the ledger beside
// this log may have their records, or if one has discarded an entry up to `applied_index`.
bool adopt_forced_recovery(RaftLog& log, const PeerTable& peers, const PeerStatus& status,
                           std::uint64_t applied_index, SenderService own_service);

// For an idle replica. Throws std::runtime_error if `log` is of another history than the leader's,
// or, while all replicas are reachable, than that of most peers which have a log.
void check_lineage(const RaftLog& log, const PeerTable& peers);

// Throws std::runtime_error if the latest membership of `log` has more replicas, because a recovery
// would then not hear from all that may have committed entries.
void check_replica_count(const RaftLog& log, std::uint32_t replica_count);

}  // namespace tfb
