#include "scheduler/copies/backup_planner.h"

#include <utility>

#include "base/overloaded.h"

namespace tfb {

namespace {

// Of the check of every node, and of the visits to a frame that waits.
constexpr Duration kCheckPeriod = 100ms;
// With the next limits, a step takes up to about 1 ms.
constexpr Duration kStepPeriod = 5ms;
// For each of the urgent visits and the trigger's frames.
constexpr std::size_t kMaxVisitCount = 256;
// Periodic visits can last as long as a fault, so they get this rate.
constexpr Duration kTimePerPeriodicVisit = 50us;
// A visit searches the owner's report, of which this many entries cost as much as the rest.
constexpr std::size_t kReportEntriesPerVisit = 512;
constexpr std::size_t kMaxAssignmentCount = 64;
// Of a run's frames in one step, that find no capacity and move to the end of their queue.
constexpr int kMaxSkipCount = 8;
// In the order of a queue, it exceeds every difference between two times.
constexpr Duration kLowPriorityOffset = 24h * 365 * 50;

// A frame that has failed, or has missed its deadline, may be unable to get a backup at all. So it
// follows every frame that can still get one in time.
TimePoint get_order_time(const BackupPlan& plan, TimePoint time, TimePoint now) {
  const bool is_overdue = plan.due_time < now - kBackupCopyTime;
  return plan.failure_count > 0 || is_overdue
             ? std::max(time, now - kBackupCopyTime) + kLowPriorityOffset
             : time;
}

}  // namespace

BackupPlanner::BackupPlanner(const ClusterState& state, const FarmMonitor& farm,
                             const HostLinks& host_links, ProposeCommand propose_command)
    : state_(state),
      farm_(farm),
      propose_command_(std::move(propose_command)),
      selector_(state, farm, host_links) {}

void BackupPlanner::record_event(const LedgerEvent& event, TimePoint now) {
  trigger_.record_event(event);
  const auto add_visit = [&](FrameKey key, bool is_needed = true) {
    if (is_needed) schedule_.add_visit(key, Priority::kUrgent, now);
  };
  const auto handle_drop = [&](const FramesDropped& drop) {
    if (drop.reason != Outcome::kSenderOverflow) return;
    for (const SenderId id : drop.senders) full_senders_.add_sender(id, now);
  };
  // The next check visits its backups if it is out of service, also after a brief return.
  const auto handle_change = [&](const ReceiverChanged& change) {
    if (to_integer(change.receiver_id) < holders_.size())
      holders_[to_integer(change.receiver_id)].is_usable = true;
  };
  std::visit(
      Overloaded{
          [&](const FrameSaved& save) {
            add_visit(save.key, save.is_copy || save.receiver_id == kUnknownReceiverId);
          },
          [&](const FrameAssigned& assignment) { add_visit(assignment.key, assignment.is_saved); },
          [&](const AttemptRevoked& revocation) {
            add_visit(revocation.key, revocation.cause == RevocationCause::kMoveCancelled);
          },
          [&](const FrameReleased& release) {
            add_visit(release.key, plans_.contains(release.key));
          },
          [&](const FrameReturned& return_event) { add_visit(return_event.key); },
          [&](const BackupAssigned& backup) { add_visit(backup.key); },
          [&](const BackupSaved& backup) { add_visit(backup.key); },
          [&](const BackupDiscarded& backup) { add_visit(backup.key); },
          [&](const PiecesReleased& release) { add_visit(release.key); },
          [&](const PiecesRetained& retention) { add_visit(retention.key); }, handle_drop,
          handle_change, [](const auto&) {}},
      event);
}

void BackupPlanner::handle_report(const ReceiverReport& report, TimePoint now) {
  if (!report.changed_copy_address.empty()) {
    propose_command_(
        ChangeCopyAddress{report.receiver_id, report.incarnation, report.changed_copy_address},
        now);
  }
  for (const FrameKey key : report.unplaced_frames) {
    const auto plan = plans_.find(key);
    if (plan == plans_.end() || plan->second.exposure_time == kNever)
      schedule_.add_visit(key, Priority::kUrgent, now);
  }
  for (const SlotReport& backup : report.backups) {
    const FrameRecord* frame = state_.find_frame(backup.key);
    if (frame == nullptr || frame->copies.find_backup(backup.attempt) == nullptr) continue;
    if (backup.status == SlotStatus::kComplete) {
      if (propose_command_(SaveBackup{backup.key, backup.attempt, backup.frame_digest}, now))
        reviewer_.record_save(report.receiver_id, now);
      discard_other_content(backup, report.receiver_id, now);
    } else if (backup.status == SlotStatus::kFailed || backup.status == SlotStatus::kMissing) {
      const auto cause = backup.status == SlotStatus::kFailed ? BackupDiscardCause::kWriteFailed
                                                              : BackupDiscardCause::kFileLost;
      reviewer_.discard_failed_backup({backup.key, backup.attempt, cause}, report.receiver_id,
                                      get_or_add_plan(backup.key, now), now);
    } else if (backup.status == SlotStatus::kNoSpace) {
      reviewer_.handle_full_disk({backup.key, backup.attempt}, report.receiver_id,
                                 get_or_add_plan(backup.key, now), now);
    } else if (backup.status == SlotStatus::kWriting || !plans_.contains(backup.key)) {
      schedule_.add_visit(backup.key, Priority::kUrgent, now);
    }
  }
}

void BackupPlanner::discard_other_content(const SlotReport& backup, ReceiverId holder_id,
                                          TimePoint now) {
  const FrameRecord& frame = state_.frames.at(backup.key);
  if (matches_digest(backup.frame_digest, frame.frame_digest)) return;
  const BackupRecord* record = frame.copies.find_backup(backup.attempt);
  if (record->is_saved || record->holder_id != holder_id) return;
  BackupPlan& plan = get_or_add_plan(backup.key, now);
  if (!record->source_id) plan.is_piece_missing = true;
  reviewer_.discard_failed_backup({backup.key, backup.attempt, BackupDiscardCause::kPieceMissing},
                                  holder_id, plan, now);
}

void BackupPlanner::handle_handover(const HandoverReport& report, TimePoint now) {
  const CopyInventory inventory(state_, farm_, now);
  for (const auto& [key, attempt] : report.backups) {
    const FrameRecord* frame = state_.find_frame(key);
    if (frame == nullptr || !frame->is_saved) continue;
    for (const BackupCopy& backup : inventory.list_copies(key).backups) {
      if (backup.attempt != attempt || backup.state == BackupState::kAvailable) continue;
      get_or_add_plan(key, now).handover_times[attempt] = now;
      schedule_.add_visit(key, Priority::kUrgent, now);
      if (backup.state == BackupState::kSuperseded) continue;
      propose_command_(RelocateBackup{key, attempt, report.copy_address}, now);
    }
  }
}

// The open attempts continue: they may have received the piece before the sender lost it.
void BackupPlanner::record_missing_piece(SenderId sender_id, const AttemptKey& unserved,
                                         TimePoint now) {
  const FrameRecord* frame = state_.find_frame(unserved.key);
  const auto plan = plans_.find(unserved.key);
  if (frame == nullptr || plan == plans_.end() || plan->second.due_time == kNever) return;
  const bool is_open =
      unserved.attempt == frame->attempt || frame->copies.find_backup(unserved.attempt) != nullptr;
  if (is_open && std::ranges::binary_search(state_.get_senders(unserved.key), sender_id) &&
      !std::exchange(plan->second.is_piece_missing, true)) {
    schedule_.add_visit(unserved.key, Priority::kUrgent, now);
  }
}

BackupPlan& BackupPlanner::get_or_add_plan(FrameKey key, TimePoint now) {
  const auto [entry, is_new] = plans_.try_emplace(key);
  if (is_new) {
    entry->second.start_time = now;
    ++runs_.try_emplace(key.run_id, Run{{key.run_id, state_, farm_}}).first->second.plan_count;
    schedule_.add_visit(key, Priority::kUrgent, now);
  }
  return entry->second;
}

void BackupPlanner::remove_plan(FrameKey key) {
  schedule_.remove_visit(key);
  const auto entry = plans_.find(key);
  if (entry == plans_.end()) return;
  Run& run = runs_.at(key.run_id);
  run.queue.replace_demand(key, entry->second.demand, {});
  --run.plan_count;
  plans_.erase(entry);
}

void BackupPlanner::advance_time(TimePoint now, PartitionSet congested_partitions) {
  if (now - step_time_ < kStepPeriod) return;
  if (now - check_time_ >= kCheckPeriod && check_pacer_.is_due(now))
    check_nodes(congested_partitions, now);
  const CopyInventory inventory(state_, farm_, now);
  visit_frames(inventory, now);
  std::erase_if(runs_, [](const auto& entry) { return entry.second.plan_count == 0; });
  for (auto& [run_id, run] : runs_) run.queue.advance_time(congested_partitions, now);
  assign_backups(inventory, now);
  step_time_ = now;
}

void BackupPlanner::check_nodes(PartitionSet congested_partitions, TimePoint now) {
  check_time_ = now;
  check_pacer_.record_scan(state_.receivers.size(), now);
  selector_.update_candidates(congested_partitions, now);
  full_senders_.remove_expired_senders(now);
  for (std::size_t index = 0; index < state_.senders.size(); ++index) {
    const auto id = static_cast<SenderId>(index);
    if (farm_.get_sender(id).is_ring_nearly_full && farm_.is_sender_up(id, now))
      full_senders_.add_sender(id, now);
  }
  trigger_.check_receivers(now);
  holders_.resize(state_.receivers.size());
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    const auto id = static_cast<ReceiverId>(index);
    Holder& holder = holders_[index];
    const std::size_t backup_count = state_.receivers[index].backups.size();
    const bool is_usable = backup_count == 0 || is_holder_in_service(state_, farm_, id, now);
    const std::vector<BackupRange>& faults = farm_.get_receiver(id).report.faulty_backups;
    bool has_new_fault = std::exchange(holder.is_usable, is_usable) && !is_usable;
    if (holder.faulty_backups != faults) {
      holder.faulty_backups = faults;
      has_new_fault = has_new_fault || !faults.empty();
    }
    if (has_new_fault && backup_count > 0 &&
        std::exchange(holder.unvisited_count, backup_count) == 0) {
      changed_holder_ids_.push_back(id);
    }
  }
}

void BackupPlanner::visit_frames(const CopyInventory& inventory, TimePoint now) {
  const auto visit_due_frames = [&](Priority priority, std::size_t max_count) {
    std::optional<FrameKey> key;
    for (std::size_t count = 0;
         count < max_count && (key = schedule_.find_due_frame(priority, now));)
      count += visit_frame(*key, inventory, now);
  };
  for (const FrameKey key : trigger_.take_frames(kMaxVisitCount, now))
    visit_frame(key, inventory, now);
  for (std::size_t count = 0; count < kMaxVisitCount && !changed_holder_ids_.empty(); ++count) {
    const ReceiverId id = changed_holder_ids_.front();
    changed_holder_ids_.pop_front();
    const std::vector<FrameKey>& keys = state_.get_receiver(id).backups;
    std::size_t& unvisited_count = holders_[to_integer(id)].unvisited_count;
    unvisited_count = std::min(unvisited_count, keys.size());
    if (unvisited_count > 0) schedule_.add_visit(keys[--unvisited_count], Priority::kPeriodic, now);
    if (unvisited_count > 0) changed_holder_ids_.push_back(id);
  }
  visit_due_frames(Priority::kUrgent, kMaxVisitCount);
  const auto periodic_count = static_cast<std::size_t>((now - step_time_) / kTimePerPeriodicVisit);
  visit_due_frames(Priority::kPeriodic, std::min(periodic_count, kMaxVisitCount));
}

std::size_t BackupPlanner::visit_frame(FrameKey key, const CopyInventory& inventory,
                                       TimePoint now) {
  ++visit_count_;
  const FrameRecord* frame = state_.find_frame(key);
  if (frame == nullptr || !frame->is_saved) {
    remove_plan(key);
    return 1;
  }
  std::size_t cost = 1;
  if (frame->receiver_id) {
    const ReceiverReport& report = farm_.get_receiver(*frame->receiver_id).report;
    cost += (report.slots.size() + report.unplaced_frames.size()) / kReportEntriesPerVisit;
  }
  BackupPlan& plan = get_or_add_plan(key, now);
  const BackupTrigger::Verdict verdict =
      trigger_.check_frame(key, inventory, plan.exposure_time, now);
  if (verdict.due_time == kNever) {
    const TimePoint exposure_time = plan.exposure_time;
    remove_plan(key);
    if (verdict.check_time == kNever) return cost;
    get_or_add_plan(key, now).exposure_time = exposure_time;
    schedule_.remove_visit(key);
    schedule_.add_visit(key, exposure_time == kNever ? Priority::kPeriodic : Priority::kUrgent,
                        std::max(verdict.check_time, now + kCheckPeriod));
    return cost;
  }
  plan.due_time = std::min(plan.due_time, verdict.due_time);
  reviewer_.review_frame(key, plan, inventory, now);
  update_demand(key, plan, inventory, now);
  return cost;
}

// Also schedules the next visit.
void BackupPlanner::update_demand(FrameKey key, BackupPlan& plan, const CopyInventory& inventory,
                                  TimePoint now) {
  const CopyList copies = inventory.list_copies(key);
  if (reviewer_.is_settled(key, copies, now)) return remove_plan(key);
  BackupQueue& queue = runs_.at(key.run_id).queue;
  BackupQueue::Demand demand{.transfers = reviewer_.list_transfers(key, plan)};
  const std::size_t backup_count =
      reviewer_.count_expected_backups(key, plan, queue.has_spare_capacity(), now);
  if (backup_count < BackupReviewer::kBackupCount &&
      (now >= plan.retry_time || !plan.has_stalled)) {
    if (backup_count == 0) demand.due_time = plan.due_time;
    if (!BackupReviewer::list_sources(plan, copies).empty() &&
        selector_.has_eligible_candidate(key, reviewer_.get_eligibility(key, plan, copies, now))) {
      // A queued frame keeps its position, unless it has just lost its priority.
      const TimePoint order_time = get_order_time(
          plan, backup_count == 0 ? std::max(plan.due_time, plan.retry_time) : now, now);
      const bool keeps_position = plan.demand.order_time != kNever &&
                                  plan.demand.due_time == demand.due_time &&
                                  order_time - plan.demand.order_time < kLowPriorityOffset / 2;
      demand.order_time = keeps_position ? plan.demand.order_time : order_time;
    }
  }
  queue.replace_demand(key, plan.demand, std::move(demand));
  const FrameRecord& frame = state_.frames.at(key);
  schedule_.remove_visit(key);
  if (frame.copies.backups.size() > copies.backups.size()) {
    schedule_.add_visit(key, Priority::kUrgent, now + kCheckPeriod);
  } else if (plan.demand.order_time == kNever || !copies.backups.empty() ||
             frame.attempt != AttemptId{}) {
    schedule_.add_visit(key, Priority::kPeriodic, now + kCheckPeriod);
  }
}

// Every frame gets its first backup before any of its run gets its second, and the first backups of
// all runs have the first choice of the holders.
void BackupPlanner::assign_backups(const CopyInventory& inventory, TimePoint now) {
  std::size_t count = 0;
  for (const bool is_first_backup : {true, false}) {
    auto entry = runs_.upper_bound(first_run_id_);
    std::deque<std::pair<BackupQueue*, int>> queues;  // With the count of skipped frames.
    for (; queues.size() < runs_.size(); ++entry) {
      if (entry == runs_.end()) entry = runs_.begin();
      if (queues.empty() && !is_first_backup) first_run_id_ = entry->first;
      queues.emplace_back(&entry->second.queue, 0);
    }
    for (; !queues.empty() && count < kMaxAssignmentCount; queues.pop_front()) {
      BackupQueue& queue = *queues.front().first;
      int skip_count = queues.front().second;
      const std::optional<FrameKey> key = queue.find_next_frame(is_first_backup);
      if (!key || (!is_first_backup && queue.has_first_backup_to_assign())) continue;
      ++count;
      // The frame may have changed since its latest visit.
      visit_frame(*key, inventory, now);
      if (queue.find_next_frame(is_first_backup) == key &&
          !assign_backup(*key, queue, inventory, now)) {
        ++skip_count;
      }
      if (skip_count < kMaxSkipCount) queues.emplace_back(&queue, skip_count);
    }
  }
}

bool BackupPlanner::assign_backup(FrameKey key, BackupQueue& queue, const CopyInventory& inventory,
                                  TimePoint now) {
  BackupPlan& plan = plans_.at(key);
  const bool is_first_backup = plan.demand.due_time != kNever;
  const CopyList copies = inventory.list_copies(key);
  const auto holder_id =
      selector_.choose_holder(key, reviewer_.get_eligibility(key, plan, copies, now), queue, now);
  const std::vector<BackupReviewer::Source> sources = BackupReviewer::list_sources(plan, copies);
  const BackupReviewer::Source source = sources[plan.failure_count % sources.size()];
  // The next frames may have other holders or sources.
  if (!holder_id || (source && !queue.can_use_source(*source))) {
    queue.replace_demand(
        key, plan.demand,
        {plan.demand.due_time, get_order_time(plan, now, now), plan.demand.transfers});
    return false;
  }
  // One holder's write error says nothing about the disk of a holder that has had none. However
  // many frames fail, a failing holder gets their retries only every kCheckPeriod.
  const bool is_retry_early =
      (now < plan.retry_time && selector_.has_failed_since(*holder_id, plan.start_time)) ||
      (plan.failure_count > 0 && selector_.has_failed_since(*holder_id, now - kCheckPeriod));
  // Attempts that are likely to stall again leave half of a holder to the others.
  const bool exceeds_stall_share =
      plan.has_stalled &&
      state_.get_receiver(*holder_id).open_backups.size() >= kMaxOpenBackupCountPerHolder / 2;
  if (is_retry_early || exceeds_stall_share ||
      !propose_command_(AssignBackup{key, *holder_id, source}, now)) {
    // It leaves the queue until its next visit, and does not block the others.
    queue.replace_demand(key, plan.demand, {plan.demand.due_time, kNever, plan.demand.transfers});
    schedule_.add_visit(key, Priority::kPeriodic, now + kCheckPeriod);
    return true;
  }
  if (is_first_backup) queue.record_first_backup();
  visit_frame(key, inventory, now);
  return true;
}

}  // namespace tfb
