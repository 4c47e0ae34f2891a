// Notices that nodes have acted on decisions which the log lacks, and collects what they know.
#pragma once

#include <deque>
#include <future>
#include <set>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/recovery/summary_merger.h"
#include "scheduler/state/state_slices.h"

namespace tfb {

// Every replica records the nodes' points. The leader restores after a forced recovery, and when
// a node that missed a recovery returns. It decides nothing else until all of it is committed.
class DecisionRestorer {
 public:
  DecisionRestorer(const ClusterState& committed_state, const ReplicaOptions& options,
                   ReplicaOutput& output)
      : state_(committed_state), options_(options), output_(output) {}

  // `receiver_name` is empty for a sender.
  void add_node(ConnectionId connection, std::string receiver_name, LogPoint point);
  void remove_node(ConnectionId connection) { nodes_.erase(connection); }
  void record_point(ConnectionId connection, LogPoint point);
  // A sender ends its subscription only while another replica serves it.
  void record_unsubscription(ConnectionId connection);
  // A backup of this cluster shows lost decisions also if its receiver has no journal.
  void record_claims(ConnectionId connection, std::span<const CopyClaim> claims);
  // Returns false if `part` is malformed.
  [[nodiscard]] bool receive_summary_part(ConnectionId connection, SummaryPart part, TimePoint now);
  // Returns false if `reply` is malformed.
  [[nodiscard]] bool receive_sent_pieces(ConnectionId connection, SentPieceReply reply);

  // True from a forced recovery, or a restoration's first entry, until its last entry is applied. A
  // node that is served before would discard the saved frames that the log lacks.
  bool is_state_incomplete(const Consensus& consensus) const;
  // Begins or ends a restoration. Returns true while one is in progress.
  bool update_restoration(const Consensus& consensus, TimePoint now);
  bool is_active() const { return phase_ != Phase::kIdle; }
  // True if advance_time has a slice of work.
  bool is_copying_state() const { return copier_.has_value(); }
  void advance_time(Consensus& consensus, TimePoint now, std::chrono::microseconds unix_time);

 private:
  struct Node {
    std::string receiver_name;
    LogPoint point;  // Empty once the log has it, or has recorded its loss.
    bool is_served_by_other_replica = false;
    TimePoint probe_time = kNever;  // Of a PositionRequest that it has not answered.
    bool is_summary_requested = false;
    SummaryAssembler summary_parts;
    std::uint64_t requested_collection_id = 0;  // Of its latest SentPieceRequest.
    std::uint64_t answered_collection_id = 0;
    std::vector<SentPiece> sent_pieces;  // Of its replies so far.
  };

  void begin_collection(bool is_forced, TimePoint now);
  bool is_awaiting_nodes(TimePoint now) const;
  bool check_other_history_serving(TimePoint now);
  bool is_lost(LogPoint point) const;
  bool needs_restoration(const Node& node) const;
  void clear_handled_points();
  // Returns false if the summaries contain every sender's point.
  bool request_next_summary(TimePoint now);
  void request_summary_part(ConnectionId connection, TimePoint now);
  // Returns false once every sender has answered or timed out, or if no frame needs the answers.
  bool request_sent_pieces(bool is_forced, TimePoint now);
  void begin_plan(ClusterState state_copy, LossEvidence evidence);
  LossEvidence take_evidence(const Consensus& consensus, std::chrono::microseconds unix_time);
  void submit_commands(Consensus& consensus, TimePoint now, std::chrono::microseconds unix_time);

  const ClusterState& state_;
  const ReplicaOptions& options_;
  ReplicaOutput& output_;
  std::map<ConnectionId, Node> nodes_;
  EpochId cleared_epoch_id_{};
  bool is_check_due_ = false;
  std::uint64_t leader_term_ = 0;  // 0 unless this replica leads.

  enum class Phase : std::uint8_t { kIdle, kCollecting, kPlanning, kCommitting };
  Phase phase_ = Phase::kIdle;
  TimePoint connect_deadline_;
  TimePoint absence_deadline_;
  TimePoint next_probe_time_ = kLongAgo;
  std::set<std::string> awaited_receivers_;
  TimePoint summary_deadline_ = kLongAgo;
  std::vector<HistorySummary> summaries_;
  std::uint64_t collection_id_ = 0;
  TimePoint sent_piece_deadline_ = kNever;
  SentPiecesByName sent_pieces_;
  std::optional<StateCopier> copier_;
  std::future<std::vector<Command>> plan_;
  std::deque<Command> unsubmitted_commands_;
};

}  // namespace tfb
