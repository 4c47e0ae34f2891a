#include "scheduler/policy/backup_planner.h"

#include <utility>

namespace tfb {

namespace {

// A check visits every frame and receiver. It is due earlier when a transfer has finished.
constexpr Duration kCheckPeriod = 100ms;
constexpr Duration kMinCheckPeriod = kCheckPeriod / 10;
// A holder reports its progress with its heartbeat, of which one may be lost.
constexpr Duration kStallTimeout = kReceiverHeartbeatPeriod * 5 / 2;
// An attempt shows no progress while its source reads the file, or its holder writes it.
constexpr std::uint64_t kMinDiskBytesPerMillisecond = 100'000;
// Each failure doubles a frame's retry delay, up to this many times.
constexpr int kMaxBackoffExponent = 5;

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
  for (const SlotReport& backup : report.backups) {
    has_finished_transfer_ = has_finished_transfer_ || backup.status != SlotStatus::kBuilding;
    if (backup.status == SlotStatus::kComplete) {
      propose_command_(SaveBackup{backup.key, backup.attempt}, now);
      propose_command_(RestoreBackup{backup.key, backup.attempt, report.receiver_id}, now);
    } else if (backup.status == SlotStatus::kFailed || backup.status == SlotStatus::kMissing) {
      const auto cause = backup.status == SlotStatus::kFailed ? BackupDiscardCause::kWriteFailed
                                                              : BackupDiscardCause::kFileLost;
      discard_failed_backup({backup.key, backup.attempt, cause}, report.receiver_id, now);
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
  if (is_open &&
      std::ranges::binary_search(state_.run_senders.at(unserved.key.run_id), sender_id)) {
    plan->second.is_piece_missing = true;
  }
}

void BackupPlanner::advance_time(TimePoint now, bool is_congested) {
  if (now - check_time_ < (has_finished_transfer_ ? kMinCheckPeriod : kCheckPeriod)) return;
  check_time_ = now;
  has_finished_transfer_ = false;
  selector_.update_candidates(now);
  update_plans(now);
  previous_progress_ = std::exchange(progress_, {});
  for (const auto& [key, plan] : plans_) {
    discard_stalled_backups(key, now);
    release_pieces(key, now);
    replace_stalled_source(key, now);
    discard_surplus_backups(key, now);
  }
  if (!plans_.empty()) assign_backups(is_congested ? 1 : kMaxTransferCount, now);
}

void BackupPlanner::update_plans(TimePoint now) {
  auto previous_plans = std::exchange(plans_, {});
  for (const FrameKey key : trigger_.find_due_frames(now)) plans_[key] = previous_plans[key];
}

// Also records the attempt's progress, from the latest report of its target.
bool BackupPlanner::is_stalled(FrameKey key, AttemptId attempt, ReceiverId target_id,
                               TimePoint now) {
  // A frame's later attempts have a longer timeout, so that slower disks succeed too.
  const int factor = 1 + std::min(plans_.at(key).stall_count / 2, kMaxBackoffExponent);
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
      progress = {slot.received_bytes, is_writing, now, progress.timeout_factor};
    }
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
  plan.stall_count += discard.cause == BackupDiscardCause::kStalled ? 1 : 0;
  plan.retry_time = now + kCheckPeriod * (1 << std::min(plan.failure_count++, kMaxBackoffExponent));
}

void BackupPlanner::discard_stalled_backups(FrameKey key, TimePoint now) {
  for (const BackupRecord& backup : std::vector(state_.frames.at(key).copies.backups)) {
    if (backup.is_saved || !is_stalled(key, backup.attempt, backup.holder_id, now)) continue;
    const auto cause = plans_.at(key).is_piece_missing && !backup.source_id
                           ? BackupDiscardCause::kPieceMissing
                           : BackupDiscardCause::kStalled;
    discard_failed_backup({key, backup.attempt, cause}, backup.holder_id, now);
  }
}

// Without any backup, the attempt asks the senders, whose answer leads to the frame's loss.
void BackupPlanner::replace_stalled_source(FrameKey key, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.attempt == AttemptId{} || !frame.copies.are_pieces_released ||
      !farm_.is_receiver_up(state_, *frame.receiver_id, now) ||
      !is_stalled(key, frame.attempt, *frame.receiver_id, now)) {
    return;
  }
  // Only a report from the stall's end shows that the owner has not completed the attempt.
  const TimePoint report_time = farm_.get_receiver(*frame.receiver_id).report_time;
  if (report_time - progress_.at(frame.attempt).change_time < kStallTimeout) return;
  const std::vector<Source> sources = list_receiver_sources(frame, now);
  if (!sources.empty()) {
    const auto current_index = std::ranges::find(sources, frame.copies.source_id) - sources.begin();
    ++plans_.at(key).stall_count;
    propose_command_(
        ChangeSource{key, frame.attempt, sources[(current_index + 1) % sources.size()]}, now);
  } else if (frame.copies.backups.empty() && frame.copies.source_id) {
    propose_command_(ChangeSource{key, frame.attempt, std::nullopt}, now);
  }
}

// A held piece blocks a readout's ring, so the senders do not wait long for a second backup that
// has not started. They also release a copy that is incomplete, once no attempt can use it.
void BackupPlanner::release_pieces(FrameKey key, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.copies.are_pieces_released) return;
  std::size_t saved_count = 0;
  Plan& plan = plans_.at(key);
  for (const BackupRecord& backup : frame.copies.backups) {
    if (!backup.is_saved || !farm_.is_receiver_up(state_, backup.holder_id, now)) continue;
    ++saved_count;
    // An inherited backup counts from its assignment, or each election would restart the wait.
    const LogPosition position = to_integer(backup.attempt);
    const Duration age =
        position <= inherited_position_ ? farm_.get_position_clock().get_age(position, now) : 0ns;
    plan.first_backup_time = std::min(plan.first_backup_time, now - age);
  }
  if (saved_count == 0) plan.first_backup_time = kNever;
  const bool is_sending = std::ranges::any_of(frame.copies.backups, [](const BackupRecord& backup) {
    return !backup.is_saved && !backup.source_id;
  });
  const bool is_owner_fetching = saved_count == 0 && frame.attempt != AttemptId{} &&
                                 farm_.is_receiver_up(state_, *frame.receiver_id, now);
  const bool is_wait_over =
      plan.first_backup_time <= now - kBackupDelay || (plan.is_piece_missing && !is_owner_fetching);
  if (saved_count >= kBackupCount || (is_wait_over && !is_sending)) {
    propose_command_(ReleasePieces{key}, now);
  }
}

void BackupPlanner::discard_surplus_backups(FrameKey key, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  std::size_t kept_count = 0;
  std::vector<AttemptId> surplus_attempts;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (kept_count < kBackupCount && backup.is_saved && is_in_service(backup.holder_id, now) &&
        farm_.is_receiver_up(state_, backup.holder_id, now)) {
      ++kept_count;
    } else if (frame.attempt == AttemptId{} || frame.copies.source_id != backup.holder_id) {
      surplus_attempts.push_back(backup.attempt);
    }
  }
  if (kept_count < kBackupCount) return;
  for (const AttemptId attempt : surplus_attempts) {
    propose_command_(DiscardBackup{key, attempt, BackupDiscardCause::kReplaced}, now);
  }
}

// Every frame gets its first backup before any gets its second.
void BackupPlanner::assign_backups(std::size_t max_transfer_count, TimePoint now) {
  std::size_t transfer_count = 0;
  std::multimap<std::size_t, FrameKey> queue;  // By the number of backups that count.
  for (const auto& [key, plan] : plans_) {
    std::size_t backup_count = 0;
    for (const BackupRecord& backup : state_.frames.at(key).copies.backups) {
      if (!backup.is_saved && !backup.source_id && plan.is_piece_missing) continue;
      transfer_count += !backup.is_saved && !progress_.at(backup.attempt).is_writing ? 1 : 0;
      backup_count += is_in_service(backup.holder_id, now) ? 1 : 0;
    }
    if (now >= plan.retry_time) queue.emplace(backup_count, key);
  }
  std::map<RunId, bool> are_senders_up;
  for (const auto& [run_id, senders] : state_.run_senders) {
    are_senders_up[run_id] =
        std::ranges::all_of(senders, [&](SenderId id) { return farm_.is_sender_up(id, now); });
  }
  for (const auto& [backup_count, key] : queue) {
    if (backup_count >= kBackupCount || transfer_count >= max_transfer_count) return;
    const FrameRecord& frame = state_.frames.at(key);
    const Plan& plan = plans_.at(key);
    std::vector<Source> sources = list_receiver_sources(frame, now);
    if (!frame.copies.are_pieces_released && !plan.is_piece_missing && are_senders_up[key.run_id]) {
      sources.emplace(sources.begin());
    }
    const auto holder_id = sources.empty() ? std::nullopt : selector_.choose_holder(key, now);
    if (holder_id &&
        propose_command_(
            AssignBackup{key, *holder_id, sources[plan.failure_count % sources.size()]}, now)) {
      ++transfer_count;
      queue.emplace(backup_count + 1, key);
    }
  }
}

bool BackupPlanner::is_in_service(ReceiverId holder_id, TimePoint now) const {
  return state_.get_receiver(holder_id).is_in_service() &&
         now - farm_.get_receiver(holder_id).report_time < kBackupDelay;
}

std::vector<BackupPlanner::Source> BackupPlanner::list_receiver_sources(const FrameRecord& frame,
                                                                        TimePoint now) const {
  std::vector<Source> sources;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (backup.is_saved) sources.emplace_back(backup.holder_id);
  }
  if (frame.receiver_id && frame.attempt == AttemptId{}) sources.push_back(frame.receiver_id);
  std::erase_if(sources, [&](Source id) { return !farm_.is_receiver_up(state_, *id, now); });
  return sources;
}

}  // namespace tfb
