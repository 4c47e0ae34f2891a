// The Raft library under one Raft id. docs/internals/consensus.md lists the library defects handled
// here.
#pragma once

#include "consensus/active_clock.h"
#include "consensus/raft_library.h"
#include "consensus/raft_log.h"
#include "consensus/snapshot_transfer.h"

namespace tfb {

// The library's own election and quorum timers never expire: the caller decides when to campaign
// and to step down.
class RaftInstance {
 public:
  // Starts in no membership, unless one in `log` has `id`. If `may_have_voted`, it grants no vote
  // in the current term.
  RaftInstance(RaftId id, bool may_have_voted, RaftLog& log, RaftTransport& transport,
               Duration heartbeat_period, const ActiveClock& clock);
  RaftInstance(const RaftInstance&) = delete;
  RaftInstance& operator=(const RaftInstance&) = delete;
  ~RaftInstance();

  bool is_leader() const { return raft_.state == RAFT_LEADER; }
  bool is_candidate() const { return raft_.state == RAFT_CANDIDATE; }
  bool is_pre_candidate() const { return is_candidate() && raft_.candidate_state.in_pre_vote; }
  // Never decreases.
  std::uint64_t get_commit_index() const { return commit_index_; }
  // The latest membership in the log, committed or not.
  Membership get_membership() const { return make_membership(raft_.configuration); }
  bool is_membership_committed() const { return raft_.configuration_uncommitted_index == 0; }

  // These require is_leader().
  std::uint64_t get_first_index_of_term() const { return first_index_of_term_; }
  std::uint64_t get_match_index(RaftId member) const;
  void submit_entry(EntryType type, Bytes data);
  void send_heartbeats();
  // Does nothing if this is the only voter.
  void step_down();

  // Starts or repeats a pre-vote. Does nothing while entries are not durable.
  void start_campaign();
  // `applied_entry` is the last entry that the caller applied.
  void receive_append(const MessageHeader& header, AppendRequest request, EntryId applied_entry);
  void receive_append_result(const MessageHeader& header, const AppendResult& result);
  void receive_commit_notice(const MessageHeader& header, const CommitNotice& notice);
  void receive_vote_request(const MessageHeader& header, const VoteRequest& request,
                            bool has_leader);
  void receive_vote_result(const MessageHeader& header, const VoteResult& result);
  void receive_snapshot(const MessageHeader& header, Snapshot snapshot);
  void receive_snapshot_progress(const MessageHeader& header, const SnapshotProgress& progress);

  // Call after RaftLog::complete_writes.
  void record_durable_index();
  void record_membership_applied(std::uint64_t index, const Membership& membership);
  // Requires a durable and applied snapshot.last_entry.
  void compact_log(Snapshot snapshot, std::uint64_t trailing_count);

 private:
  // What an event carries for the log. The library says whether, and from where, to store it.
  struct Payload {
    std::vector<LogEntry> entries;
    Snapshot snapshot;
  };

  void start_library(bool may_have_voted);
  bool reject_stale_leader(const MessageHeader& header);
  void receive_message(const MessageHeader& header, raft_message message, Payload payload);
  void run_step(raft_event event, Payload payload);
  void store_update(const raft_update& update, Payload payload);
  void begin_term_as_leader();

  RaftLog& log_;
  RaftTransport& transport_;
  const ActiveClock& clock_;
  SnapshotSender snapshot_sender_{log_, transport_};
  raft raft_{};
  std::uint64_t commit_index_ = 0;
  std::uint64_t first_index_of_term_ = 0;
  raft_time leadership_start_time_ = 0;
};

}  // namespace tfb
