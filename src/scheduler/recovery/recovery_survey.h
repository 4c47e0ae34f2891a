// Decides whether the most complete log may continue after the loss of a majority. A replica cannot
// tell that its disk is old, but running nodes and the ledgers know how far the log had come.
#pragma once

#include <map>
#include <set>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/distribution/survey_messages.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The replica with that log is the proposer. It polls its peers, and every replica asks the nodes
// that are connected to it. No replica can commit meanwhile, so the answers stay valid.
class RecoverySurvey {
 public:
  RecoverySurvey(const ReplicaOptions& options, ReplicaOutput& output)
      : options_(options), output_(output) {}

  void add_sender(ConnectionId connection, SenderId sender_id, TimePoint now);
  void add_receiver(ConnectionId connection, const std::string& name, TimePoint now);
  void remove_node(ConnectionId connection, TimePoint now);
  // Bounds what remove_node remembers of jobs that have left, at an amortized constant cost.
  void forget_former_jobs(const ClusterState& state);
  // Call regularly. In an outage, it probes the receivers, so that a survey finds the timeout of an
  // unreachable one expired. See journal/majority-recovery.md.
  void probe_receivers(bool is_outage, TimePoint node_message_time, TimePoint now);
  void receive_answer(ConnectionId connection, const KnownPosition& answer, TimePoint now);
  // `ledger_record_count` is this replica's.
  void receive_request(ReplicaIndex proposer, const SurveyRequest& request,
                       std::uint64_t ledger_record_count, TimePoint now);
  void receive_reply(ReplicaIndex peer, const SurveyReply& reply, TimePoint now);

  // Makes this replica the proposer. `final_state` results from all entries of its log.
  // The logs of a majority reach `quorum_position`.
  void begin_survey(std::uint64_t survey_id, const ClusterState& final_state,
                    LogPosition quorum_position, std::uint64_t ledger_record_count, TimePoint now);
  // Polls the peers. Returns true if the log may continue. Requires begin_survey.
  bool advance_survey(TimePoint now);

  RecoveryWaitReason get_wait_reason(TimePoint now) const;
  // True on every replica during a survey, and until end_survey or 0.5 s after it.
  bool is_active(TimePoint now) const;
  void end_survey() { poll_time_ = kLongAgo; }

 private:
  // What only the proposer knows.
  struct Proposal {
    std::uint64_t survey_id = 0;
    LogExtent log_extent;
    LogPosition quorum_position = 0;
    LogExtent known_extent;
    bool has_sender_position = false;
    std::set<ReplicaIndex> awaited_peers;
    std::set<NodeName> awaited_nodes;
    std::set<NodeName> unheard_run_senders;
    std::size_t run_sender_count = 0;
    TimePoint sender_deadline;
    TimePoint receiver_deadline;
  };

  void add_node(ConnectionId connection, NodeName node, TimePoint now);
  void mark_unreachable(const NodeName& node, TimePoint now);
  std::set<NodeName> list_awaited_receivers(const ClusterState& final_state, TimePoint now) const;
  void join_survey(std::uint64_t survey_id, TimePoint now);
  void request_position(ConnectionId connection, NodeRole role, std::uint64_t survey_id);
  void record_reply(const SurveyReply& reply, TimePoint now);
  bool is_awaiting_answers(TimePoint now) const;
  RecoveryWaitReason find_wait_reason(TimePoint now) const;

  const ReplicaOptions& options_;
  ReplicaOutput& output_;
  std::map<ConnectionId, NodeName> nodes_;
  // Since when each has been disconnected, or has not answered a probe.
  std::map<NodeName, TimePoint> unreachable_receivers_;
  TimePoint outage_start_time_ = kNever;
  TimePoint probe_time_ = kNever;
  SurveyReply reply_;  // The answers that this replica has not passed on yet.
  TimePoint poll_time_ = kLongAgo;
  RecoveryWaitReason wait_reason_{};
  std::optional<Proposal> proposal_;
};

}  // namespace tfb
