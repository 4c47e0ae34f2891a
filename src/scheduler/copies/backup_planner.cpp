#include "scheduler/copies/backup_planner.h"

#include <set>
#include <utility>

#include "protocol/handover_timing.h"

namespace tfb {

namespace {

// A check visits every receiver and every frame that is due. It is due earlier when a transfer has
// finished.
constexpr Duration kCheckPeriod = 100ms;
constexpr Duration kMinCheckPeriod = kCheckPeriod / 10;
// The check of a frame costs as much as that of this many receivers.
constexpr std::size_t kVisitsPerPlan = 4;
// A holder reports its progress with its heartbeat, of which one may be lost.
constexpr Duration kStallTimeout = kReceiverHeartbeatPeriod * 5 / 2;
// An attempt shows no progress while its source reads the file, or its holder writes it.
constexpr std::uint64_t kMinDiskBytesPerMillisecond = 100'000;
// Each failure doubles a frame's retry delay, up to this many times.
constexpr int kMaxBackoffExponent = 5;
// A later holder of a frame without a backup could not save it within kBackupCopyTime.
constexpr std::size_t kMaxOpenBackupCount =
    BackupPlanner::kBackupCount + kBackupCopyTime / kBackupDelay;

}  // namespace

BackupPlanner::BackupPlanner(const ClusterState& state, const FarmMonitor& farm,
                             const HostLinks& host_links, ProposeCommand propose_command)
    : state_(state),
      farm_(farm),
      inherited_position_(state.position),
      propose_command_(std::move(propose_command)),
      trigger_(state, farm),
      selector_(state, farm, host_links) {}

void BackupPlanner::handle_report(const ReceiverReport& report, TimePoint now) {
  if (!report.changed_copy_address.empty()) {
    propose_command_(
        ChangeCopyAddress{report.receiver_id, report.incarnation, report.changed_copy_address},
        now);
  }
  for (const SlotReport& backup : report.backups) {
    has_finished_transfer_ = has_finished_transfer_ || (backup.status != SlotStatus::kBuilding &&
                                                        backup.status < SlotStatus::kUnreadable);
    if (backup.status == SlotStatus::kComplete) {
      if (propose_command_(SaveBackup{backup.key, backup.attempt, backup.frame_digest}, now)) {
        selector_.record_success(report.receiver_id);
        save_times_[report.receiver_id] = now;
      }
      discard_other_content(backup, report.receiver_id, now);
    } else if (backup.status == SlotStatus::kFailed || backup.status == SlotStatus::kMissing) {
      const auto cause = backup.status == SlotStatus::kFailed ? BackupDiscardCause::kWriteFailed
                                                              : BackupDiscardCause::kFileLost;
      discard_failed_backup({backup.key, backup.attempt, cause}, report.receiver_id, now);
    }
  }
}

void BackupPlanner::discard_other_content(const SlotReport& backup, ReceiverId holder_id,
                                          TimePoint now) {
  const FrameRecord* frame = state_.find_frame(backup.key);
  if (frame == nullptr || matches_digest(backup.frame_digest, frame->frame_digest)) return;
  const BackupRecord* record = frame->copies.find_backup(backup.attempt);
  if (record == nullptr || record->is_saved || record->holder_id != holder_id) return;
  if (!record->source_id) plans_[backup.key].is_piece_missing = true;
  discard_failed_backup({backup.key, backup.attempt, BackupDiscardCause::kPieceMissing}, holder_id,
                        now);
}

void BackupPlanner::handle_handover(const HandoverReport& report, TimePoint now) {
  const CopyInventory inventory(state_, farm_, now);
  for (const auto& [key, attempt] : report.backups) {
    const FrameRecord* frame = state_.find_frame(key);
    if (frame == nullptr || !frame->is_saved) continue;
    for (const BackupCopy& backup : inventory.list_copies(key).backups) {
      if (backup.attempt != attempt || backup.state == BackupState::kAvailable) continue;
      plans_[key].handover_times[attempt] = now;
      if (backup.state == BackupState::kSuperseded) continue;
      propose_command_(RelocateBackup{key, attempt, report.copy_address}, now);
    }
  }
}

// The open attempts continue: they may have received the piece before the sender lost it.
void BackupPlanner::record_missing_piece(SenderId sender_id, const AttemptKey& unserved) {
  const FrameRecord* frame = state_.find_frame(unserved.key);
  const auto plan = plans_.find(unserved.key);
  if (frame == nullptr || plan == plans_.end()) return;
  const bool is_open =
      unserved.attempt == frame->attempt || frame->copies.find_backup(unserved.attempt) != nullptr;
  if (is_open && std::ranges::binary_search(state_.get_senders(unserved.key), sender_id)) {
    plan->second.is_piece_missing = true;
  }
}

void BackupPlanner::advance_time(TimePoint now, bool is_congested) {
  const bool is_check_due =
      now - check_time_ >= (has_finished_transfer_ ? kMinCheckPeriod : kCheckPeriod) &&
      check_pacer_.is_due(now);
  if (is_check_due) trigger_.begin_scan(now);
  trigger_.continue_scan(now);
  if (!is_check_due) return;
  check_time_ = now;
  has_finished_transfer_ = false;
  selector_.update_candidates(now);
  update_plans();
  check_pacer_.record_scan(state_.receivers.size() + kVisitsPerPlan * plans_.size(), now);
  previous_progress_ = std::exchange(progress_, {});
  std::uint64_t overflow_count = 0;
  for (const PartitionState& partition : state_.partitions)
    overflow_count += partition.counters.outcome_counts.at(to_integer(Outcome::kSenderOverflow));
  is_ring_blocked_ = overflow_count > std::exchange(overflow_count_, overflow_count);
  for (const SenderId id : state_.list_run_senders()) {
    if (!farm_.is_sender_up(id, now)) continue;
    is_ring_blocked_ |= farm_.get_sender(id).is_ring_nearly_full;
  }
  const CopyInventory inventory(state_, farm_, now);
  for (const auto& [key, plan] : plans_) {
    discard_stalled_backups(key, now);
    const CopyList copies = inventory.list_copies(key);
    update_saved_backups(key, copies, now);
    release_pieces(key, copies, now);
    replace_stalled_source(key, copies, now);
    discard_surplus_backups(key, copies, now);
    discard_absent_backup(key, copies, now);
  }
  assign_backups(inventory, is_congested, now);
}

void BackupPlanner::update_plans() {
  auto previous_plans = std::exchange(plans_, {});
  for (const FrameKey key : trigger_.list_due_frames()) {
    Plan& plan = plans_[key] = std::move(previous_plans[key]);
    plan.due_time = std::min(plan.due_time, trigger_.get_due_time(key));
  }
}

// Also records the attempt's progress, from the latest report of its target.
bool BackupPlanner::is_stalled(FrameKey key, AttemptId attempt, ReceiverId target_id,
                               TimePoint now) {
  // A frame's later attempts have a longer timeout, so that slower disks succeed too. No other
  // receiver can replace the owner's attempt, so its timeout doubles.
  const int stall_count = plans_.at(key).stall_count;
  const int factor = attempt == state_.frames.at(key).attempt
                         ? 1 << std::min(stall_count, kMaxBackoffExponent)
                         : 1 + std::min(stall_count / 2, kMaxBackoffExponent);
  Progress& progress = progress_[attempt] =
      previous_progress_
          .try_emplace(attempt, Progress{.change_time = now, .timeout_factor = factor})
          .first->second;
  const ReceiverReport& report = farm_.get_receiver(target_id).report;
  const FrameRecord& frame = state_.frames.at(key);
  for (const SlotReport& slot : attempt == frame.attempt ? report.slots : report.backups) {
    const bool is_writing = slot.status == SlotStatus::kWriting;
    if (slot.attempt == attempt &&
        (slot.received_bytes > progress.received_bytes || is_writing != progress.is_writing)) {
      progress.received_bytes = slot.received_bytes;
      progress.is_writing = is_writing;
      progress.change_time = now;
      progress.is_write_overdue = false;
    }
  }
  // A holder writes its backups in turn.
  if (const auto save = save_times_.find(target_id);
      progress.is_writing && save != save_times_.end()) {
    progress.change_time = std::max(progress.change_time, save->second);
  }
  const bool is_reading =
      progress.received_bytes == 0 &&
      (attempt == frame.attempt || frame.copies.find_backup(attempt)->source_id);
  const std::chrono::milliseconds disk_time(
      is_reading || progress.is_writing ? frame.frame_bytes / kMinDiskBytesPerMillisecond : 0);
  return now - progress.change_time > (kStallTimeout + disk_time) * progress.timeout_factor;
}

void BackupPlanner::discard_failed_backup(const DiscardBackup& discard, ReceiverId holder_id,
                                          TimePoint now) {
  if (!propose_command_(discard, now)) return;
  Plan& plan = plans_[discard.key];
  // This frees a healthy holder, and no later attempt asks the senders.
  if (discard.cause == BackupDiscardCause::kPieceMissing) {
    plan.retry_time = now;
    return;
  }
  selector_.record_failure(holder_id, now);
  plan.has_stalled = discard.cause == BackupDiscardCause::kStalled;
  plan.stall_count += discard.cause == BackupDiscardCause::kStalled ? 1 : 0;
  plan.retry_time = now + kCheckPeriod * (1 << std::min(plan.failure_count++, kMaxBackoffExponent));
}

void BackupPlanner::discard_stalled_backups(FrameKey key, TimePoint now) {
  for (const BackupRecord& backup : std::vector(state_.frames.at(key).copies.backups)) {
    if (backup.is_saved || !is_stalled(key, backup.attempt, backup.holder_id, now)) continue;
    // A retry would only queue behind this write, and discarding it would starve a slow disk.
    Progress& progress = progress_.at(backup.attempt);
    if (progress.is_writing && farm_.is_receiver_up(state_, backup.holder_id, now)) {
      progress.is_write_overdue = true;
      selector_.record_failure(backup.holder_id, now);
      selector_.remove_candidate(backup.holder_id);
      continue;
    }
    const auto cause = plans_.at(key).is_piece_missing && !backup.source_id
                           ? BackupDiscardCause::kPieceMissing
                           : BackupDiscardCause::kStalled;
    discard_failed_backup({key, backup.attempt, cause}, backup.holder_id, now);
  }
}

void BackupPlanner::update_saved_backups(FrameKey key, const CopyList& copies, TimePoint now) {
  Plan& plan = plans_.at(key);
  auto failure_times = std::exchange(plan.read_failure_times, {});
  auto handover_times = std::exchange(plan.handover_times, {});
  for (const BackupCopy& backup : copies.backups) {
    const AttemptId attempt = backup.attempt;
    if (backup.state != BackupState::kAvailable && backup.state != BackupState::kHolderDown) {
      plan.read_failure_times.insert(*failure_times.try_emplace(attempt, now).first);
    }
    if (state_.frames.at(key).copies.find_backup(attempt)->handover_address.empty()) continue;
    const auto handover = *handover_times.try_emplace(attempt, now).first;
    if (backup.state == BackupState::kAvailable || now - handover.second >= kHandoverTimeout) {
      propose_command_(RelocateBackup{key, attempt}, now);
    } else {
      plan.handover_times.insert(handover);
    }
  }
}

// Without any backup, the attempt asks the senders, whose answer leads to the frame's loss.
void BackupPlanner::replace_stalled_source(FrameKey key, const CopyList& copies, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  const bool are_senders_source = !frame.copies.are_pieces_released && !frame.copies.source_id;
  if (frame.attempt == AttemptId{} ||
      (are_senders_source &&
       (copies.pieces == PieceState::kAvailable || !copies.can_fetch_backup())) ||
      !farm_.is_receiver_up(state_, *frame.receiver_id, now) ||
      !is_stalled(key, frame.attempt, *frame.receiver_id, now)) {
    return;
  }
  // Only a report from the stall's end shows that the owner has not completed the attempt.
  const TimePoint report_time = farm_.get_receiver(*frame.receiver_id).report_time;
  if (report_time - progress_.at(frame.attempt).change_time < kStallTimeout) return;
  const std::vector<ReceiverId> sources = copies.list_sources();
  if (!sources.empty() && copies.pieces != PieceState::kAvailable) {
    const auto current_index = std::ranges::find(sources, frame.copies.source_id) - sources.begin();
    ++plans_.at(key).stall_count;
    propose_command_(
        ChangeSource{key, frame.attempt, sources[(current_index + 1) % sources.size()]}, now);
  } else if (frame.copies.source_id &&
             (frame.copies.backups.empty() || !frame.copies.are_pieces_released)) {
    propose_command_(ChangeSource{key, frame.attempt, std::nullopt}, now);
  }
}

// A held piece blocks a readout's ring, so the senders wait only kBackupDelay for a second backup.
// They also release a copy that is incomplete, once no attempt can use it.
void BackupPlanner::release_pieces(FrameKey key, const CopyList& copies, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.copies.are_pieces_released) return;
  std::set<ReceiverId> holder_ids;
  bool has_remote_backup = false;  // It survives the loss of the owner's host.
  Plan& plan = plans_.at(key);
  for (const BackupCopy& backup : copies.backups) {
    if (backup.state != BackupState::kAvailable || backup.holder_id == frame.get_primary_id())
      continue;
    holder_ids.insert(backup.holder_id);
    if (backup.is_on_owner_host) continue;
    has_remote_backup = true;
    // An inherited backup counts from its assignment, or each election would restart the wait.
    const LogPosition position = to_integer(backup.attempt);
    const Duration age =
        position <= inherited_position_ ? farm_.get_position_clock().get_age(position, now) : 0ns;
    plan.first_backup_time = std::min(plan.first_backup_time, now - age);
  }
  if (!has_remote_backup) plan.first_backup_time = kNever;
  plan.is_piece_missing = plan.is_piece_missing || copies.pieces == PieceState::kReleased;
  const auto is_from_senders = [](const BackupRecord& backup) {
    return !backup.is_saved && !backup.source_id;
  };
  const bool is_owner_fetching = !copies.can_fetch_backup() && frame.attempt != AttemptId{} &&
                                 farm_.is_receiver_up(state_, *frame.receiver_id, now);
  const bool is_wait_over = plan.first_backup_time <= now - kBackupDelay ||
                            (plan.is_piece_missing && !is_owner_fetching &&
                             std::ranges::none_of(frame.copies.backups, is_from_senders));
  // If no other host can write it, waiting for a remote backup would stop all building for good.
  const auto is_expected_to_succeed = [&](const BackupRecord& backup) {
    return is_from_senders(backup) && !selector_.has_failed(backup.holder_id);
  };
  const bool is_blocking = is_ring_blocked_ && !holder_ids.empty() &&
                           std::ranges::none_of(frame.copies.backups, is_expected_to_succeed) &&
                           !selector_.has_healthy_remote_candidate(frame);
  if ((holder_ids.size() >= kBackupCount && has_remote_backup) || is_wait_over || is_blocking) {
    // The release ends these attempts. The replacement of a slow one must prefer another holder.
    for (const BackupRecord& backup : frame.copies.backups) {
      if (is_from_senders(backup) && is_transfer_overdue(backup, now))
        selector_.record_failure(backup.holder_id, now);
    }
    propose_command_(ReleasePieces{key}, now);
  }
}

void BackupPlanner::discard_surplus_backups(FrameKey key, const CopyList& copies, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.copies.backups.size() <= kBackupCount) return;
  const auto is_available = [&](const BackupRecord& backup) {
    const auto copy = std::ranges::find(copies.backups, backup.attempt, &BackupCopy::attempt);
    return copy != copies.backups.end() && copy->state == BackupState::kAvailable;
  };
  std::vector<AttemptId> kept_attempts = get_protection(key, is_available, now).attempts;
  if (kept_attempts.size() < kBackupCount) return;
  kept_attempts.resize(kBackupCount);
  // The copies that remain must not all be on one host, while a file on another may exist.
  const ReceiverId first_id = frame.copies.find_backup(kept_attempts[0])->holder_id;
  const auto is_elsewhere = [&](ReceiverId id) { return !are_on_one_host(state_, id, first_id); };
  // Every record there stays: a silent holder does not show which of them have a file.
  const bool needs_other_host =
      !is_elsewhere(frame.copies.find_backup(kept_attempts[1])->holder_id) &&
      !(copies.slot_receiver_id && is_elsewhere(*copies.slot_receiver_id));
  for (const BackupCopy& backup : copies.backups) {
    // The replacements of a file that is not found may be under a mount point, and be hidden later.
    if ((backup.state == BackupState::kNotFound && is_in_service(backup.holder_id, now)) ||
        (needs_other_host && is_elsewhere(backup.holder_id))) {
      kept_attempts.push_back(backup.attempt);
    }
  }
  for (const BackupRecord& backup : std::vector(frame.copies.backups)) {
    const bool is_source =
        frame.attempt != AttemptId{} && frame.copies.source_id == backup.holder_id;
    const bool is_for_requeue =
        backup.holder_id == frame.get_primary_id() && state_.failures.contains(key);
    if (is_source || is_for_requeue || std::ranges::count(kept_attempts, backup.attempt) > 0)
      continue;
    propose_command_(DiscardBackup{key, backup.attempt, BackupDiscardCause::kReplaced}, now);
  }
}

// If no other receiver can take the replacement, this makes a holder eligible again. That deletes
// no file, but the log forgets one, so another receiver must have the frame.
void BackupPlanner::discard_absent_backup(FrameKey key, const CopyList& copies, TimePoint now) {
  const FrameCopies& records = state_.frames.at(key).copies;
  for (const BackupCopy& backup : copies.backups) {
    // Of a holder's files, the oldest and the newest are the likeliest to appear again.
    const auto oldest = std::ranges::find(copies.backups, backup.holder_id, &BackupCopy::holder_id);
    const bool is_beyond_limit = backup.state == BackupState::kNotFound &&
                                 backup.attempt != oldest->attempt &&
                                 !records.can_add_backup(backup.holder_id);
    if (!(is_beyond_limit || backup.state == BackupState::kSuperseded) ||
        !is_read_overdue(key, backup.attempt, now) ||
        !farm_.is_receiver_up(state_, backup.holder_id, now) ||
        !copies.has_copy_outside({backup.holder_id}) ||
        (is_beyond_limit && !is_empty_holder(key, backup.holder_id, copies, now))) {
      continue;
    }
    const bool has_open_backup = records.backups.size() != copies.backups.size();
    if (has_open_backup || get_expected_protection(key, now).attempts.size() >= kBackupCount ||
        selector_.has_eligible_candidate(key, get_eligibility(key, copies, now))) {
      return;
    }
    propose_command_(DiscardBackup{key, backup.attempt, BackupDiscardCause::kFileLost}, now);
    return;
  }
}

bool BackupPlanner::is_empty_holder(FrameKey key, ReceiverId holder_id, const CopyList& copies,
                                    TimePoint now) const {
  return std::ranges::all_of(copies.backups, [&](const BackupCopy& backup) {
    return backup.holder_id != holder_id ||
           (backup.state == BackupState::kNotFound && is_read_overdue(key, backup.attempt, now));
  });
}

HolderSelector::Eligibility BackupPlanner::get_eligibility(FrameKey key, const CopyList& copies,
                                                           TimePoint now) const {
  HolderSelector::Eligibility eligibility{get_expected_protection(key, now).allows_owner_host};
  for (const BackupCopy& backup : copies.backups) {
    if (state_.frames.at(key).copies.can_add_backup(backup.holder_id) &&
        is_empty_holder(key, backup.holder_id, copies, now)) {
      eligibility.empty_holder_ids.push_back(backup.holder_id);
    }
  }
  return eligibility;
}

bool BackupPlanner::is_transfer_overdue(const BackupRecord& backup, TimePoint now) const {
  return !backup.is_saved && !progress_.at(backup.attempt).is_writing &&
         farm_.get_position_clock().get_age(to_integer(backup.attempt), now) >= kBackupDelay;
}

// If the senders have spare capacity, the holders' links are the cause of the delay.
bool BackupPlanner::needs_further_holder(FrameKey key, TimePoint now) const {
  const std::vector<BackupRecord>& backups = state_.frames.at(key).copies.backups;
  return pacer_.has_spare_capacity() && backups.size() < kMaxOpenBackupCount &&
         std::ranges::all_of(
             backups, [&](const BackupRecord& backup) { return is_transfer_overdue(backup, now); });
}

// Every frame gets its first backup before any gets its second.
void BackupPlanner::assign_backups(const CopyInventory& inventory, bool is_congested,
                                   TimePoint now) {
  pacer_.update_capacity(is_congested, now);
  std::vector<TimePoint> due_times;  // Of the frames that wait for a first backup.
  std::size_t transfer_count = 0;
  std::multimap<std::size_t, FrameKey> queue;  // By the number of backups that count.
  for (const auto& [key, plan] : plans_) {
    for (const BackupRecord& backup : state_.frames.at(key).copies.backups) {
      if (backup.is_saved || (!backup.source_id && plan.is_piece_missing)) continue;
      transfer_count += progress_.at(backup.attempt).is_writing ? 0 : 1;
    }
    if (now >= plan.retry_time || !plan.has_stalled) {
      const std::size_t backup_count =
          needs_further_holder(key, now) ? 0 : get_expected_protection(key, now).attempts.size();
      queue.emplace(backup_count, key);
      if (backup_count == 0) due_times.push_back(plan.due_time);
    }
  }
  std::size_t start_count = pacer_.update_start_count(std::move(due_times), now);
  const std::size_t max_count = is_congested ? 1 : kMaxTransferCount;
  // Most receivers' links stay free for new frames.
  const std::size_t max_paced_count = max_count + state_.receivers.size() / 4;
  for (const auto& [backup_count, key] : queue) {
    const bool is_paced = backup_count == 0 && start_count > 0;
    if (backup_count >= kBackupCount || transfer_count >= (is_paced ? max_paced_count : max_count))
      return;
    const Plan& plan = plans_.at(key);
    const CopyList copies = inventory.list_copies(key);
    std::vector<Source> sources;
    for (const ReceiverId id : copies.list_sources()) sources.emplace_back(id);
    if (!plan.is_piece_missing && copies.pieces <= PieceState::kUnverified) {
      sources.emplace(copies.pieces == PieceState::kAvailable ? sources.begin() : sources.end());
    }
    if (sources.empty()) continue;
    const auto holder_id = selector_.choose_holder(key, get_eligibility(key, copies, now), now);
    // One holder's write error says nothing about the disk of a holder that has had none.
    if (!holder_id || (now < plan.retry_time && selector_.has_failed(*holder_id))) continue;
    if (propose_command_(
            AssignBackup{key, *holder_id, sources[plan.failure_count % sources.size()]}, now)) {
      ++transfer_count;
      if (is_paced) {
        --start_count;
        pacer_.record_start();
      }
      queue.emplace(std::max(backup_count + 1, get_expected_protection(key, now).attempts.size()),
                    key);
    }
  }
}

// The owner's own backup is lost with its slot, and at least one must be on another host if the
// farm has one.
BackupPlanner::Protection BackupPlanner::get_protection(
    FrameKey key, const std::function<bool(const BackupRecord&)>& is_counted, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  Protection protection;
  std::vector<AttemptId> local_attempts;
  std::set<ReceiverId> holder_ids;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (backup.holder_id == frame.get_primary_id() || !is_in_service(backup.holder_id, now) ||
        !is_counted(backup) || !holder_ids.insert(backup.holder_id).second) {
      continue;
    }
    const bool is_local = frame.get_primary_id() &&
                          are_on_one_host(state_, backup.holder_id, *frame.get_primary_id());
    (is_local ? local_attempts : protection.attempts).push_back(backup.attempt);
  }
  protection.allows_owner_host = local_attempts.empty() || !selector_.has_remote_candidate(frame);
  if (!protection.allows_owner_host) local_attempts.resize(1);
  protection.attempts.insert(protection.attempts.end(), local_attempts.begin(),
                             local_attempts.end());
  return protection;
}

// Includes the attempts that can succeed, and the backups whose holders may soon read them again.
BackupPlanner::Protection BackupPlanner::get_expected_protection(FrameKey key,
                                                                 TimePoint now) const {
  const auto is_expected = [&](const BackupRecord& backup) {
    if (backup.is_saved) return !is_read_overdue(key, backup.attempt, now);
    const auto progress = progress_.find(backup.attempt);
    return (backup.source_id || !plans_.at(key).is_piece_missing) &&
           (progress == progress_.end() || !progress->second.is_write_overdue);
  };
  return get_protection(key, is_expected, now);
}

bool BackupPlanner::is_read_overdue(FrameKey key, AttemptId attempt, TimePoint now) const {
  const auto& failure_times = plans_.at(key).read_failure_times;
  const auto entry = failure_times.find(attempt);
  return entry != failure_times.end() && now - entry->second >= kBackupDelay;
}

bool BackupPlanner::is_in_service(ReceiverId holder_id, TimePoint now) const {
  return state_.get_receiver(holder_id).is_in_service() &&
         now - farm_.get_receiver(holder_id).report_time < kBackupDelay;
}

}  // namespace tfb
