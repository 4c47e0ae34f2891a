// One scheduler replica, without I/O or clock.
#pragma once

#include <map>
#include <optional>

#include "scheduler/copies/waiting_frames.h"
#include "scheduler/distribution/committed_state.h"
#include "scheduler/distribution/leader_link.h"
#include "scheduler/distribution/state_comparator.h"
#include "scheduler/leader/leader.h"
#include "scheduler/recovery/decision_restorer.h"
#include "scheduler/recovery/recovery_survey.h"
#include "scheduler/recovery/served_senders.h"

namespace tfb {

// Routes messages between the consensus layer, the committed state, the leader and the nodes.
// The caller passes in a batch of inputs, then calls advance_time, which produces most output.
class Replica final : ConsensusOutput, ReplicatedApplication {
 public:
  Replica(ReplicaOptions options, StoredConsensusState stored, ReplicaOutput& output,
          TimePoint now);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // The receive methods return false if the message is malformed: close that connection.
  [[nodiscard]] bool receive_node_message(ConnectionId connection, ByteView message, TimePoint now);
  void handle_node_disconnect(ConnectionId connection, TimePoint now);
  [[nodiscard]] bool receive_replica_message(ReplicaIndex peer, ByteView message, TimePoint now);
  // The peer is in a long step, and therefore sends no heartbeat.
  void receive_busy_notice(ReplicaIndex peer, TimePoint now);
  void handle_replica_disconnect(ReplicaIndex peer, TimePoint now);
  void complete_writes(std::uint64_t sequence, TimePoint now);
  void complete_release_lookup(const ReleaseLookup& lookup, TimePoint now);
  // The caller's thread has worked for `duration` since the previous call, instead of waiting for
  // input. Without these calls, admission does not depend on the leader's load.
  void add_busy_time(Duration duration) { farm_.add_busy_time(duration); }
  // Call before advance_time: whether messages of nodes have been left for a later step.
  void set_input_backlog(bool has_backlog) { farm_.set_input_backlog(has_backlog); }
  // The ledger has synced every record below `record_count`.
  void set_durable_record_count(std::uint64_t record_count) {
    durable_record_count_ = record_count;
  }

  // Leads to exactly one complete_command(request_id), possibly within this call.
  void submit_command(std::uint64_t request_id, const OperatorCommand& command, TimePoint now);
  void transfer_leadership(TimePoint now);

  // `unix_time` labels ledger records and selects a term's first position; only SaveHistory uses
  // its intervals.
  void advance_time(TimePoint now, std::chrono::microseconds unix_time);
  TimePoint get_next_deadline() const;
  // Call between the inputs of a batch. Returns true if messages to the replicas need a flush.
  bool send_overdue_heartbeat(TimePoint now) { return consensus_.send_overdue_heartbeat(now); }
  TimePoint get_heartbeat_time() const { return consensus_.get_heartbeat_time(); }
  // For how long after a heartbeat the caller may send busy notices. A longer step is a defect.
  Duration get_max_step_time() const;

  bool is_leader() const { return consensus_.is_leader(); }
  bool is_caught_up() const {
    return consensus_.is_caught_up() && !comparator_.is_disputed() &&
           !restorer_.is_state_incomplete(consensus_);
  }
  std::optional<ReplicaIndex> get_leader_index() const { return consensus_.get_leader_index(); }
  RecoveryWaitReason get_recovery_wait_reason() const {
    const bool is_restoring = get_leader_index() && restorer_.is_state_incomplete(consensus_);
    return is_restoring ? RecoveryWaitReason::kSurveying : survey_.get_wait_reason(now_);
  }
  TimePoint get_sender_status_time() const { return committed_.get_stream().get_status_time(); }
  std::uint64_t get_term() const { return consensus_.get_term(); }
  const ReplicaAddresses& get_replica_addresses() const { return get_state().replica_addresses; }
  StateCheckCounters get_state_check_counters() const { return comparator_.get_counters(); }
  ClusterStatus get_status(TimePoint now) const;
  // As WaitScan::visit_frames, in the committed state.
  bool advance_scan(WaitScan& scan, std::size_t max_frame_count, TimePoint now) const {
    return scan.visit_frames(get_state(), farm_, max_frame_count, now);
  }
  ReplicaIndex get_index() const { return options_.consensus.replica_index; }
  std::uint64_t get_record_count() const { return get_state().record_count; }

 private:
  // Call before each input. A long gap between inputs means that this process did not run.
  void set_time(TimePoint now);
  // Begins or ends leader_, to follow the consensus layer. Returns whether this replica leads.
  bool update_term();
  // Copies one slice, and creates leader_ after the last.
  void copy_leader_state();
  // `connection` is empty for a forwarded report.
  bool receive_report(NodeReport report, std::optional<ConnectionId> connection);
  template <typename Message, typename Registration>
  void handle_registration(const Registration& registration,
                           std::optional<ConnectionId> connection);
  void answer_handover(ConnectionId connection, const HandoverReport& report);
  void time_echoes(NodeReport& report, ConnectionId connection);
  void serve_nodes();
  // Nodes take position 0 for the absence of an answer.
  bool has_current_state() const {
    return consensus_.has_current_state() && !comparator_.is_disputed() &&
           get_state().position != 0 && !restorer_.is_state_incomplete(consensus_);
  }
  // Evidence for a recovery. A replica that has joined the cluster has every record in its log.
  std::uint64_t get_known_record_count() const {
    return has_current_state() ? 0 : options_.initial_record_count;
  }
  const ClusterState& get_state() const { return committed_.get_state(); }
  const Timing& get_timing() const { return options_.consensus.timing; }

  // ConsensusOutput and ReplicatedApplication.
  void send_consensus_message(ReplicaIndex peer, ByteView message) override;
  void write_storage(std::uint64_t sequence, StorageWrite write) override;
  void store_restart_record(const RestartRecord& record) override {
    output_.store_restart_record(record);
  }
  void apply_entry(ByteView entry) override;
  void record_applied_entry(EntryId entry) override { comparator_.record_entry(entry); }
  Bytes create_snapshot() override { return committed_.create_snapshot(); }
  bool extend_snapshot(Bytes& snapshot) override { return committed_.extend_snapshot(snapshot); }
  void restore_snapshot(ByteView snapshot) override {
    comparator_.cancel_checksum();
    committed_.restore_snapshot(snapshot);
  }
  Duration get_busy_time(bool is_copy_imminent) const override;
  std::uint64_t get_applied_record_count() const override { return get_state().record_count; }
  std::uint64_t get_durable_record_count() const override { return durable_record_count_; }
  void begin_recovery_check(std::uint64_t check_id, std::span<const ByteView> entries,
                            std::optional<std::size_t> quorum_entry_count) override;
  bool advance_recovery_check() override { return survey_.advance_survey(now_); }

  const ReplicaOptions options_;
  ReplicaOutput& output_;
  FarmMonitor farm_;
  CommittedState committed_;
  LeaderLink link_;
  StateComparator comparator_{get_state(), options_.consensus, output_};
  RecoverySurvey survey_{options_, output_};
  DecisionRestorer restorer_{get_state(), options_, output_};
  std::map<ConnectionId, SenderId> sender_ids_;
  std::map<ConnectionId, std::uint64_t> process_tokens_;
  std::chrono::microseconds unix_time_{};     // At the latest advance_time.
  std::uint64_t leader_term_ = 0;             // 0 unless this replica may have leader_.
  std::optional<StateCopier> leader_copier_;  // From the start of that term until it has.
  std::unique_ptr<Leader> leader_;
  ServedSenders served_senders_;  // By leader_.
  bool is_serving_ = false;
  bool is_starting_ = true;  // The nodes may still be connecting to this process.
  TimePoint service_start_time_ = kLongAgo;
  TimePoint node_message_time_ = kLongAgo;
  TimePoint service_time_ = kLongAgo;  // When is_serving_ had last been true for kMinServiceTime.
  TimePoint now_;
  std::uint64_t durable_record_count_ = 0;
  Consensus consensus_;  // Last: its constructor restores the snapshot.
};

}  // namespace tfb
