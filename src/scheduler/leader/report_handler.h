#pragma once

#include "scheduler/assignment/frame_dispatcher.h"
#include "scheduler/copies/backup_planner.h"
#include "scheduler/copies/claim_arbiter.h"
#include "scheduler/copies/loss_monitor.h"
#include "scheduler/leader/release_backlog.h"

namespace tfb {

// Proposes the commands that follow from one node's report, such as a save or a release, and passes
// the report on to the policies. It has no state of its own.
class ReportHandler {
 public:
  using ProposeCommand = FrameDispatcher::ProposeCommand;
  struct Policies {
    std::deque<FrameDispatcher>& dispatchers;  // One for each partition.
    LossMonitor& losses;
    BackupPlanner& backups;
    ClaimArbiter& claims;
    ReleaseBacklog& releases;
  };

  ReportHandler(const ClusterState& state, const FarmMonitor& farm, Policies policies,
                ProposeCommand propose_command)
      : state_(state),
        farm_(farm),
        dispatchers_(policies.dispatchers),
        losses_(policies.losses),
        backups_(policies.backups),
        claims_(policies.claims),
        releases_(policies.releases),
        propose_command_(std::move(propose_command)) {}

  void handle_sender_status(const SenderStatus& status, TimePoint now);
  // `report` is of the receiver's registered incarnation.
  void handle_receiver_report(const ReceiverReport& report, TimePoint now);
  // Call in the turn of a receiver in the ReleaseBacklog. Returns the number of releases.
  std::size_t continue_releases(const ReceiverReport& report, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now);

 private:
  void handle_slot_report(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  bool is_pending_release(const SlotReport& slot) const;
  bool propose_release(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_other_content(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved, TimePoint now);
  FrameDispatcher& get_dispatcher(RunId run_id) {
    return dispatchers_[state_.get_serving_partition(run_id).get_index()];
  }

  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::deque<FrameDispatcher>& dispatchers_;
  LossMonitor& losses_;
  BackupPlanner& backups_;
  ClaimArbiter& claims_;
  ReleaseBacklog& releases_;
  ProposeCommand propose_command_;
};

}  // namespace tfb
