#pragma once

#include "scheduler/copies/backup_planner.h"
#include "scheduler/copies/claim_arbiter.h"
#include "scheduler/copies/loss_monitor.h"
#include "scheduler/health/retry_tracker.h"
#include "scheduler/leader/partition_leader.h"

namespace tfb {

// Turns reports and time into commands, for one term. It applies each command at once to its own
// copy of the state, which is what the committed state will be if the term lasts.
class Leader {
 public:
  // `outage_start_time` is when this replica last had a lasting leader.
  Leader(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
         const Timing& timing, TimePoint outage_start_time, TimePoint now,
         std::uint64_t random_seed = 0);

  // Returns false, and proposes nothing, if the state does not allow `command`. A run that it
  // starts gets its run_uid here.
  bool propose_command(Command command, TimePoint now);
  RunUid draw_run_uid(TimePoint now) const;
  // The commands share one entry, so all of them are committed or none.
  void propose_commands(const std::vector<Command>& commands, TimePoint now);
  void handle_sender_status(const SenderStatus& status, TimePoint now);
  // Acts on the FarmMonitor's latest knowledge of the receiver.
  void handle_receiver_change(ReceiverId receiver_id, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now);
  // Proposes a PathTest, unless a request that its client is still repeating has one that covers
  // it.
  void request_path_test(const TestPaths& test, TimePoint now);
  // The next request needs a new test.
  void end_path_test() { path_request_time_ = kLongAgo; }
  void record_commit(LogPosition position, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // When the proposed commands should be submitted.
  TimePoint get_submit_time() const { return submit_time_; }
  bool has_retry_command() const { return has_retry_command_; }
  // Exceeds `max_count` only to complete the commands of one propose_commands.
  std::vector<Command> take_commands(std::size_t max_count);

  const ClusterState& get_state() const { return state_; }
  std::uint64_t get_term() const { return term_; }
  const FrameTracker& get_tracker(PartitionIndex index = 0) const {
    return partitions_.at(index).get_tracker();
  }
  const UplinkAccounts& get_uplinks(PartitionIndex index) const {
    return partitions_.at(index).get_uplinks();
  }
  const LossMonitor& get_loss_monitor() const { return losses_; }
  ClaimArbiter& get_claim_arbiter() { return claims_; }
  LeaderEstimates get_estimates(TimePoint now, PartitionIndex index = 0) const {
    return partitions_.at(index).get_estimates(now);
  }
  bool is_congested() const {
    return std::ranges::any_of(partitions_, &PartitionLeader::is_congested);
  }

 private:
  void handle_event(const LedgerEvent& event, TimePoint now);
  void handle_slot_report(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_other_content(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved, TimePoint now);
  // Returns the first.
  PartitionLeader& add_partitions(TimePoint now);
  PartitionLeader& get_serving_partition(RunId run_id) {
    return partitions_[state_.get_serving_partition(run_id).get_index()];
  }
  void update_receiver(ReceiverId receiver_id, TimePoint now);

  ClusterState state_;

  std::uint64_t random_seed_;
  std::uint64_t term_;
  const FarmMonitor& farm_;
  Timing timing_;
  TimePoint outage_start_time_;
  LoadLimiter limiter_;
  std::deque<PartitionLeader> partitions_;           // One for each of state_.
  std::vector<PartitionIndex> receiver_partitions_;  // At each receiver's last update.
  LossMonitor losses_;
  BackupPlanner backups_;
  ClaimArbiter claims_;
  std::deque<Command> commands_;
  std::size_t taken_command_count_ = 0;
  // The first and the end index of each propose_commands, among all commands of the term.
  std::deque<std::pair<std::size_t, std::size_t>> command_groups_;
  RetryTracker retries_;
  bool has_retry_command_ = false;  // In commands_.
  TimePoint submit_time_ = kNever;
  TimePoint path_request_time_ = kLongAgo;
  std::size_t first_partition_index_ = 0;
};

}  // namespace tfb
