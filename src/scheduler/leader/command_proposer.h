#pragma once

#include "scheduler/copies/saved_frame_queue.h"
#include "scheduler/health/retry_tracker.h"
#include "scheduler/leader/command_queue.h"
#include "scheduler/leader/report_handler.h"

namespace tfb {

// Every command of a term passes through here. It is applied at once to a copy of the state, which
// is what the committed state will be if the term lasts, and then queued. The frame policies are
// members, because they must see a command's effects before the next command.
class CommandProposer {
 public:
  // `outage_start_time` is when this replica last had a lasting leader.
  CommandProposer(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
                  const Timing& timing, TimePoint outage_start_time, TimePoint now,
                  std::uint64_t random_seed = 0);

  // Returns false, and proposes nothing, if the state does not allow `command`. A run that it
  // starts gets its run_uid here.
  bool propose_command(const Command& command, TimePoint now);
  RunUid draw_run_uid(TimePoint now) const;
  // The commands share one entry, so all of them are committed or none.
  void propose_commands(const std::vector<Command>& commands, TimePoint now);
  // Like propose_commands, for an operator's request. It stops at a command that the request needs
  // and that the state refuses, and returns the description of that.
  [[nodiscard]] std::optional<std::string> propose_request(const std::vector<Command>& commands,
                                                           TimePoint now);
  void handle_sender_status(const SenderStatus& status, TimePoint now) {
    reports_.handle_sender_status(status, now);
  }
  // Acts on the FarmMonitor's latest knowledge of the receiver.
  void handle_receiver_change(ReceiverId receiver_id, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now) {
    reports_.handle_handover(report, now);
  }
  // Proposes a PathTest, unless a request that its client is still repeating has one that covers
  // it.
  void request_path_test(const TestPaths& test, TimePoint now);
  // The next request needs a new test.
  void end_path_test() { path_request_time_ = kLongAgo; }
  void reserve_extents(const std::vector<ExtentRequest>& requests, TimePoint now);
  void record_commit(LogPosition position, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // When the proposed commands should be submitted.
  TimePoint get_submit_time() const { return queue_.get_submit_time(); }
  bool has_retry_command() const { return queue_.has_retry_command(); }
  // Exceeds `max_count` only to complete the commands of one propose_commands.
  std::vector<Command> take_commands(std::size_t max_count) {
    return queue_.take_commands(max_count);
  }

  const ClusterState& get_state() const { return state_; }
  std::uint64_t get_term() const { return term_; }
  const FrameTracker& get_tracker(PartitionIndex index = 0) const {
    return dispatchers_.at(index).get_tracker();
  }
  const UplinkAccounts& get_uplinks(PartitionIndex index) const {
    return dispatchers_.at(index).get_uplinks();
  }
  const LossMonitor& get_loss_monitor() const { return losses_; }
  ClaimArbiter& get_claim_arbiter() { return claims_; }
  LeaderEstimates get_estimates(TimePoint now, PartitionIndex index = 0) const {
    return dispatchers_.at(index).get_estimates(now);
  }
  bool is_congested() const {
    return std::ranges::any_of(dispatchers_, &FrameDispatcher::is_congested);
  }

 private:
  bool apply_and_queue(const Command& command, TimePoint now);
  void handle_event(const LedgerEvent& event, TimePoint now);
  // Returns the first.
  FrameDispatcher& add_dispatchers(TimePoint now);
  void update_receiver(ReceiverId receiver_id, TimePoint now);
  bool can_continue_releases() const;
  void continue_releases(TimePoint now);

  ClusterState state_;
  std::uint64_t random_seed_;
  std::uint64_t term_;
  const FarmMonitor& farm_;
  Timing timing_;
  TimePoint outage_start_time_;
  TimePoint step_time_;  // Of the latest advance_time.
  LoadLimiter limiter_;
  std::deque<FrameDispatcher> dispatchers_;          // One for each partition.
  std::vector<PartitionIndex> receiver_partitions_;  // At each receiver's last update.
  LossMonitor losses_;
  BackupPlanner backups_;
  ClaimArbiter claims_;
  SavedFrameQueue saved_frames_;
  ReleaseBacklog releases_;
  ReportHandler reports_;
  CommandQueue queue_{timing_.batch_period};
  RetryTracker retries_;
  std::optional<ReceiverId> reporting_receiver_id_;  // While its report is handled.
  TimePoint path_request_time_ = kLongAgo;
  std::size_t first_partition_index_ = 0;
};

}  // namespace tfb
