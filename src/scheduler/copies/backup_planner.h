#pragma once

#include "scheduler/copies/backup_reviewer.h"
#include "scheduler/copies/backup_trigger.h"
#include "scheduler/copies/visit_schedule.h"
#include "scheduler/health/scan_pacer.h"

namespace tfb {

// The leader's policy for the copies of saved frames. It keeps two backups of each frame that is
// due, and lets the senders release that frame. It never changes a frame's owner.
//
// A step visits a bounded number of frames: those that an event, a report or a timer concerns. A
// frame that is not due, or that has its backups, costs nothing.
class BackupPlanner {
 public:
  static constexpr std::size_t kMaxTransferCount = BackupQueue::kMaxTransferCount;

  using ProposeCommand = BackupReviewer::ProposeCommand;

  BackupPlanner(const ClusterState& state, const FarmMonitor& farm, const HostLinks& host_links,
                ProposeCommand propose_command);

  // Call for each event of the term, after its command has been applied.
  void record_event(const LedgerEvent& event, TimePoint now);
  void handle_report(const ReceiverReport& report, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now);
  // `sender_id` lacks the piece that `unserved` asks for.
  void record_missing_piece(SenderId sender_id, const AttemptKey& unserved, TimePoint now);
  // While a partition's new frames wait for bandwidth, its senders have one backup in transfer.
  void advance_time(TimePoint now, PartitionSet congested_partitions);
  // Since its construction.
  std::uint64_t get_visit_count() const { return visit_count_; }

 private:
  using Priority = VisitSchedule::Priority;

  struct Run {
    BackupQueue queue;
    std::size_t plan_count = 0;
  };
  struct Holder {
    bool is_usable = true;
    std::vector<BackupRange> faulty_backups;
    // Those of ReceiverRecord::backups below this index need a visit. Erasures cannot hide one.
    std::size_t unvisited_count = 0;
  };

  BackupPlan& get_or_add_plan(FrameKey key, TimePoint now);
  void remove_plan(FrameKey key);
  void discard_other_content(const SlotReport& backup, ReceiverId holder_id, TimePoint now);
  void check_nodes(PartitionSet congested_partitions, TimePoint now);
  void visit_frames(const CopyInventory& inventory, TimePoint now);
  // Returns the cost, in visits.
  std::size_t visit_frame(FrameKey key, const CopyInventory& inventory, TimePoint now);
  void update_demand(FrameKey key, BackupPlan& plan, const CopyInventory& inventory, TimePoint now);
  void assign_backups(const CopyInventory& inventory, TimePoint now);
  // Returns false if the frame waits for a holder's or a source's capacity.
  bool assign_backup(FrameKey key, BackupQueue& queue, const CopyInventory& inventory,
                     TimePoint now);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  ProposeCommand propose_command_;
  FullSenders full_senders_;
  BackupTrigger trigger_{state_, farm_, full_senders_};
  HolderSelector selector_;
  BackupReviewer reviewer_{state_, farm_, full_senders_, selector_, propose_command_};
  std::map<FrameKey, BackupPlan> plans_;
  std::map<RunId, Run> runs_;  // Those of plans_.
  VisitSchedule schedule_;
  std::vector<Holder> holders_;                // By ReceiverId.
  std::deque<ReceiverId> changed_holder_ids_;  // Those with an unvisited_count.
  RunId first_run_id_ = 0;                     // The runs take turns at being served first.
  TimePoint step_time_ = kLongAgo;             // Of the latest step.
  TimePoint check_time_ = kLongAgo;            // Of the latest check_nodes.
  ScanPacer check_pacer_;
  std::uint64_t visit_count_ = 0;
};

}  // namespace tfb
