// Notices that nodes have acted on decisions which the log lacks, and collects what they know.
#pragma once

#include <set>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/restoration_plan.h"

namespace tfb {

// Every replica records the nodes' knowledge. The leader restores after a forced recovery, and when
// a node that missed a recovery returns. It decides nothing else until that entry is committed.
class DecisionRestorer {
 public:
  DecisionRestorer(const ClusterState& committed_state, const ReplicaOptions& options,
                   ReplicaOutput& output)
      : state_(committed_state), options_(options), output_(output) {}

  // `receiver_name` is empty for a sender.
  void add_node(ConnectionId connection, std::string receiver_name, NodeKnowledge knowledge);
  void remove_node(ConnectionId connection) { nodes_.erase(connection); }
  void record_position(ConnectionId connection, LogPosition position);
  void receive_journal(ConnectionId connection, JournalReport journal);

  // True until the entry that follows a forced recovery is applied. No node may be served before,
  // because it would discard the saved frames that the log lacks.
  bool is_state_incomplete(const Consensus& consensus) const;
  // Begins or ends a restoration. Returns true while one is in progress.
  bool update_restoration(const Consensus& consensus, TimePoint now);
  bool is_active() const { return phase_ != Phase::kIdle; }
  void advance_time(Consensus& consensus, TimePoint now, std::chrono::microseconds unix_time);
  // Repeats list_lost_runs for each subscribed receiver, without the frames that the log has.
  std::vector<RecordLostRun> list_subscribers_lost_runs() const;
  // Call while a leader works. It handles the subscriptions so far, so in later terms they only
  // reserve run ids: raising an end then would change a final report.
  void mark_subscriptions_handled() { handled_subscription_count_ = subscription_count_; }

 private:
  struct Node {
    std::string receiver_name;
    NodeKnowledge knowledge;
    bool has_frames = true;  // knowledge.frames is of knowledge.position.
    bool is_journal_requested = false;
    std::uint64_t subscription_index = 0;
  };

  void begin_collection(bool is_forced, TimePoint now);
  bool is_awaiting_nodes(TimePoint now) const;
  bool is_lost(LogPosition position) const;
  bool needs_restoration(const Node& node) const;
  // Returns false if no sender can add to the journals.
  bool request_next_journal();
  LossEvidence collect_evidence() const;

  const ClusterState& state_;
  const ReplicaOptions& options_;
  ReplicaOutput& output_;
  std::map<ConnectionId, Node> nodes_;
  std::uint64_t subscription_count_ = 0;
  std::uint64_t handled_subscription_count_ = 0;
  bool is_check_due_ = false;
  std::uint64_t leader_term_ = 0;  // 0 unless this replica leads.

  enum class Phase : std::uint8_t { kIdle, kCollecting, kCommitting };
  Phase phase_ = Phase::kIdle;
  TimePoint connect_deadline_;
  TimePoint absence_deadline_;
  std::set<std::string> awaited_receivers_;
  TimePoint journal_deadline_ = kLongAgo;
  std::vector<JournalReport> journals_;
};

}  // namespace tfb
