#include "scheduler/copies/backup_reviewer.h"

#include <set>
#include <utility>

#include "protocol/backup_timing.h"
#include "protocol/handover_timing.h"

namespace tfb {

namespace {

// A holder reports its progress with its heartbeat, of which one may be lost.
constexpr Duration kStallTimeout = kReceiverHeartbeatPeriod * 5 / 2;
// An attempt shows no progress while its source reads the file, or its holder writes it.
constexpr std::uint64_t kMinDiskBytesPerMillisecond = 100'000;
// Each failure doubles a frame's retry delay, up to this many times.
constexpr Duration kMinRetryDelay = 100ms;
constexpr int kMaxBackoffExponent = 5;
// A later holder of a frame without a backup could not save it within kBackupCopyTime.
constexpr std::size_t kMaxOpenBackupCount =
    BackupReviewer::kBackupCount + kBackupCopyTime / kBackupDelay;
// Of a holder's backups, for each write that has found its disk full.
constexpr std::size_t kMaxDisplacementVisitCount = 64;

bool is_from_senders(const BackupRecord& backup) { return !backup.is_saved && !backup.source_id; }

BackupState get_backup_state(const CopyList& copies, const BackupRecord& backup) {
  const auto copy = std::ranges::find(copies.backups, backup.attempt, &BackupCopy::attempt);
  return copy == copies.backups.end() ? BackupState::kNotFound : copy->state;
}

BackupPlan::Progress get_progress(const BackupPlan& plan, AttemptId attempt) {
  const auto entry = plan.progress.find(attempt);
  return entry == plan.progress.end() ? BackupPlan::Progress{} : entry->second;
}

bool is_read_overdue(const BackupPlan& plan, AttemptId attempt, TimePoint now) {
  const auto entry = plan.read_failure_times.find(attempt);
  return entry != plan.read_failure_times.end() && now - entry->second >= kBackupDelay;
}

// True if the holder has been unable to find any file of the frame for kBackupDelay.
bool is_empty_holder(const BackupPlan& plan, ReceiverId holder_id, const CopyList& copies,
                     TimePoint now) {
  return std::ranges::all_of(copies.backups, [&](const BackupCopy& backup) {
    return backup.holder_id != holder_id ||
           (backup.state == BackupState::kNotFound && is_read_overdue(plan, backup.attempt, now));
  });
}

}  // namespace

bool is_holder_in_service(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                          TimePoint now) {
  return state.get_receiver(holder_id).is_in_service() &&
         now - farm.get_receiver(holder_id).report_time <= kBackupDelay;
}

void BackupReviewer::record_save(ReceiverId holder_id, TimePoint now) {
  selector_.record_success(holder_id);
  save_times_[holder_id] = now;
}

void BackupReviewer::review_frame(FrameKey key, BackupPlan& plan, const CopyInventory& inventory,
                                  TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  std::erase_if(plan.progress, [&](const auto& entry) {
    const BackupRecord* backup = frame.copies.find_backup(entry.first);
    return entry.first != frame.attempt && (backup == nullptr || backup->is_saved);
  });
  discard_stalled_backups(key, plan, now);
  const CopyList copies = inventory.list_copies(key);
  update_saved_backups(key, plan, copies, now);
  release_pieces(key, plan, copies, now);
  replace_stalled_source(key, plan, copies, now);
  discard_surplus_backups(key, copies, now);
  discard_absent_backup(key, plan, copies, now);
}

// Also records the attempt's progress, from the latest report of its target.
bool BackupReviewer::is_stalled(FrameKey key, BackupPlan& plan, AttemptId attempt,
                                ReceiverId target_id, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  // A frame's later attempts have a longer timeout, so that slower disks succeed too. No other
  // receiver can replace the owner's attempt, so its timeout doubles.
  const int factor = attempt == frame.attempt
                         ? 1 << std::min(plan.stall_count, kMaxBackoffExponent)
                         : 1 + std::min(plan.stall_count / 2, kMaxBackoffExponent);
  BackupPlan::Progress& progress =
      plan.progress
          .try_emplace(attempt, BackupPlan::Progress{.change_time = now, .timeout_factor = factor})
          .first->second;
  const ReceiverReport& report = farm_.get_receiver(target_id).report;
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
  const Source source = attempt == frame.attempt ? frame.copies.source_id
                                                 : frame.copies.find_backup(attempt)->source_id;
  const bool is_reading =
      progress.received_bytes == 0 &&
      (source ? farm_.is_receiver_up(state_, *source, now) : attempt == frame.attempt);
  const std::chrono::milliseconds disk_time(
      is_reading || progress.is_writing ? frame.frame_bytes / kMinDiskBytesPerMillisecond : 0);
  return now - progress.change_time > (kStallTimeout + disk_time) * progress.timeout_factor;
}

void BackupReviewer::discard_failed_backup(const DiscardBackup& discard, ReceiverId holder_id,
                                           BackupPlan& plan, TimePoint now) {
  if (!propose_command_(discard, now)) return;
  // This frees a healthy holder, and no later attempt asks the senders.
  if (discard.cause == BackupDiscardCause::kPieceMissing) {
    plan.retry_time = now;
    return;
  }
  selector_.record_failure(holder_id, now);
  plan.has_stalled = discard.cause == BackupDiscardCause::kStalled;
  plan.stall_count += discard.cause == BackupDiscardCause::kStalled ? 1 : 0;
  plan.retry_time =
      now + kMinRetryDelay * (1 << std::min(plan.failure_count++, kMaxBackoffExponent));
}

// A frame's first failure displaces nothing, because another holder may have space. The slot of an
// owner that is down may be destroyed, so it replaces no backup.
void BackupReviewer::handle_full_disk(const AttemptKey& backup, ReceiverId holder_id,
                                      BackupPlan& plan, TimePoint now) {
  const bool has_failed_before = plan.failure_count > 0;
  discard_failed_backup({backup.key, backup.attempt, BackupDiscardCause::kWriteFailed}, holder_id,
                        plan, now);
  const FrameRecord& failed_frame = state_.frames.at(backup.key);
  if (!has_failed_before ||
      std::ranges::any_of(failed_frame.copies.backups, &BackupRecord::is_saved)) {
    return;
  }
  selector_.reserve_for_first_backups(holder_id, now);
  const CopyInventory inventory(state_, farm_, now);
  const std::vector<FrameKey>& keys = state_.get_receiver(holder_id).backups;
  std::uint64_t freed_bytes = 0;
  for (std::size_t count = std::min(keys.size(), kMaxDisplacementVisitCount);
       count > 0 && !keys.empty() && freed_bytes <= failed_frame.frame_bytes; --count) {
    const FrameKey key = keys[displacement_index_++ % keys.size()];
    const FrameRecord& frame = state_.frames.at(key);
    const BackupRecord& record = *frame.copies.find_backup(holder_id);
    if (frame.copies.backups.size() < kBackupCount || holder_id == frame.get_primary_id()) continue;
    const CopyList copies = inventory.list_copies(key);
    const auto remains = [&](const BackupRecord& other) {
      return other.holder_id != holder_id && other.holder_id != frame.get_primary_id() &&
             get_backup_state(copies, other) == BackupState::kAvailable &&
             is_holder_in_service(state_, farm_, other.holder_id, now);
    };
    if (get_backup_state(copies, record) == BackupState::kAvailable &&
        has_copies_on_two_hosts(state_, frame, remains, copies.slot_receiver_id.has_value()) &&
        propose_command_(DiscardBackup{key, record.attempt, BackupDiscardCause::kDisplaced}, now)) {
      freed_bytes += frame.frame_bytes;
    }
  }
}

// The host of an owner that is down is the one whose loss the others must survive.
bool BackupReviewer::counts_slot(const FrameRecord& frame, const CopyList& copies,
                                 TimePoint now) const {
  return copies.slot_receiver_id ||
         (frame.receiver_id && !farm_.is_receiver_up(state_, *frame.receiver_id, now));
}

void BackupReviewer::discard_stalled_backups(FrameKey key, BackupPlan& plan, TimePoint now) {
  for (const BackupRecord& backup : std::vector(state_.frames.at(key).copies.backups)) {
    if (backup.is_saved || !is_stalled(key, plan, backup.attempt, backup.holder_id, now)) continue;
    // A retry would only queue behind this write, and discarding it would starve a slow disk.
    BackupPlan::Progress& progress = plan.progress.at(backup.attempt);
    if (progress.is_writing && farm_.is_receiver_up(state_, backup.holder_id, now)) {
      progress.is_write_overdue = true;
      selector_.record_blocked_write(backup.holder_id, now);
      continue;
    }
    const auto cause = plan.is_piece_missing && !backup.source_id
                           ? BackupDiscardCause::kPieceMissing
                           : BackupDiscardCause::kStalled;
    discard_failed_backup({key, backup.attempt, cause}, backup.holder_id, plan, now);
  }
}

void BackupReviewer::update_saved_backups(FrameKey key, BackupPlan& plan, const CopyList& copies,
                                          TimePoint now) {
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
void BackupReviewer::replace_stalled_source(FrameKey key, BackupPlan& plan, const CopyList& copies,
                                            TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  const bool are_senders_source = !frame.copies.are_pieces_released && !frame.copies.source_id;
  if (frame.attempt == AttemptId{} ||
      (are_senders_source &&
       (copies.pieces == PieceState::kAvailable || !copies.can_fetch_backup())) ||
      !farm_.is_receiver_up(state_, *frame.receiver_id, now)) {
    plan.progress.erase(frame.attempt);
    return;
  }
  if (!is_stalled(key, plan, frame.attempt, *frame.receiver_id, now)) return;
  // Only a report from the stall's end shows that the owner has not completed the attempt.
  const TimePoint report_time = farm_.get_receiver(*frame.receiver_id).report_time;
  if (report_time - plan.progress.at(frame.attempt).change_time < kStallTimeout) return;
  const std::vector<ReceiverId> sources = copies.list_sources();
  if (!sources.empty() && copies.pieces != PieceState::kAvailable) {
    const auto current_index = std::ranges::find(sources, frame.copies.source_id) - sources.begin();
    ++plan.stall_count;
    propose_command_(
        ChangeSource{key, frame.attempt, sources[(current_index + 1) % sources.size()]}, now);
  } else if (frame.copies.source_id &&
             (frame.copies.backups.empty() || !frame.copies.are_pieces_released)) {
    propose_command_(ChangeSource{key, frame.attempt, std::nullopt}, now);
  }
}

// A held piece blocks a readout's ring, so the senders wait only kBackupDelay for a second backup.
// They also release a copy that is incomplete, once no attempt can use it.
void BackupReviewer::release_pieces(FrameKey key, BackupPlan& plan, const CopyList& copies,
                                    TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.copies.are_pieces_released) return;
  const auto is_counted = [&](const BackupRecord& backup) {
    const BackupState state = get_backup_state(copies, backup);
    return state == BackupState::kAvailable ||
           (state == BackupState::kHolderDown && backup.holder_id == frame.get_primary_id());
  };
  const bool is_owner_up =
      frame.receiver_id && farm_.is_receiver_up(state_, *frame.receiver_id, now);
  const bool is_on_two_hosts =
      has_copies_on_two_hosts(state_, frame, is_counted, counts_slot(frame, copies, now));
  std::set<ReceiverId> holder_ids;
  for (const BackupCopy& backup : copies.backups) {
    if (backup.state != BackupState::kAvailable || backup.holder_id == frame.get_primary_id())
      continue;
    holder_ids.insert(backup.holder_id);
    // An inherited backup counts from its assignment, or each election would restart the wait.
    const LogPosition position = to_integer(backup.attempt);
    const Duration age = position <= inherited_position_ && !backup.is_on_owner_host
                             ? farm_.get_position_clock().get_age(position, now)
                             : 0ns;
    plan.first_backup_time = std::min(plan.first_backup_time, now - age);
  }
  if (!is_on_two_hosts) plan.first_backup_time = kNever;
  plan.is_piece_missing = plan.is_piece_missing || copies.pieces == PieceState::kReleased;
  // Its attempt may have received the missing piece, unless an earlier release has removed that.
  const bool is_owner_fetching = !copies.can_fetch_backup() && frame.attempt != AttemptId{} &&
                                 is_owner_up && !frame.copies.may_lack_pieces();
  ReleasePieces release{key};
  if (plan.is_piece_missing && !is_owner_fetching &&
      std::ranges::none_of(frame.copies.backups, is_from_senders)) {
    release.cause = PieceReleaseCause::kPieceMissing;
  } else if (is_on_two_hosts) {
    if (holder_ids.size() < kBackupCount && plan.first_backup_time > now - kBackupDelay) return;
  } else {
    // If no other host can write it, waiting for a remote backup would stop all building for good.
    const auto sender_id =
        holder_ids.empty() ? std::nullopt : full_senders_.find_sender(state_.get_senders(key));
    if (!sender_id || awaits_other_host(key, plan, copies, *holder_ids.begin(), now)) return;
    release = {key, PieceReleaseCause::kSenderFull, *sender_id};
    for (const BackupRecord& backup : std::vector(frame.copies.backups)) {
      if (!backup.is_saved && !are_on_one_host(state_, backup.holder_id, *holder_ids.begin()))
        propose_command_(DiscardBackup{key, backup.attempt, BackupDiscardCause::kStalled}, now);
    }
  }
  // The release ends these attempts. The replacement of a slow one must prefer another holder.
  for (const BackupRecord& backup : frame.copies.backups) {
    if (is_from_senders(backup) && is_transfer_overdue(backup, plan, now))
      selector_.record_failure(backup.holder_id, now);
  }
  propose_command_(release, now);
}

// A failure from before the frame needed a backup shows nothing, and neither does a silence that an
// election may explain.
bool BackupReviewer::awaits_other_host(FrameKey key, BackupPlan& plan, const CopyList& copies,
                                       ReceiverId holder_id, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  const HolderSelector::Eligibility eligibility = get_eligibility(key, plan, copies, now);
  return std::ranges::any_of(state_.receiver_ids, [&](const auto& entry) {
    const ReceiverId id = entry.second;
    if (are_on_one_host(state_, id, holder_id) ||
        farm_.get_receiver_liveness(state_, id, now) == Liveness::kDown) {
      return false;
    }
    if (id == frame.receiver_id) {
      return frame.attempt != AttemptId{} &&
             farm_.get_position_clock().get_age(to_integer(frame.attempt), now) < kBackupCopyTime;
    }
    const bool has_failed = selector_.has_failed_since(id, plan.start_time);
    const BackupRecord* backup = frame.copies.find_backup(id);
    if (backup != nullptr && !backup->is_saved) {
      const BackupPlan::Progress progress = get_progress(plan, backup->attempt);
      const bool repeats_stall =
          has_failed && plan.has_stalled && progress.received_bytes == 0 && !progress.is_writing;
      return !progress.is_write_overdue && !repeats_stall;
    }
    if (backup != nullptr && !is_read_overdue(plan, backup->attempt, now)) return true;
    return !has_failed && state_.get_receiver(id).is_in_service() &&
           selector_.is_eligible(id, key, eligibility);
  });
}

void BackupReviewer::discard_surplus_backups(FrameKey key, const CopyList& copies, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.copies.backups.size() <= kBackupCount) return;
  const auto is_available = [&](const BackupRecord& backup) {
    return get_backup_state(copies, backup) == BackupState::kAvailable;
  };
  std::vector<AttemptId> kept_attempts = get_protection(key, is_available, now).attempts;
  if (kept_attempts.size() < kBackupCount) return;
  kept_attempts.resize(kBackupCount);
  const auto is_kept = [&](const BackupRecord& backup) {
    return std::ranges::count(kept_attempts, backup.attempt) > 0;
  };
  // Every record on another host stays: a silent holder does not show which of them have a file.
  const bool needs_other_host =
      !has_copies_on_two_hosts(state_, frame, is_kept, copies.slot_receiver_id.has_value());
  const ReceiverId first_id = frame.copies.find_backup(kept_attempts[0])->holder_id;
  for (const BackupCopy& backup : copies.backups) {
    // The replacements of a file that is not found may be under a mount point, and be hidden later.
    if ((backup.state == BackupState::kNotFound &&
         is_holder_in_service(state_, farm_, backup.holder_id, now)) ||
        (needs_other_host && !are_on_one_host(state_, backup.holder_id, first_id))) {
      kept_attempts.push_back(backup.attempt);
    }
  }
  for (const BackupRecord& backup : std::vector(frame.copies.backups)) {
    const bool is_source =
        frame.attempt != AttemptId{} && frame.copies.source_id == backup.holder_id;
    const bool is_for_requeue =
        backup.holder_id == frame.get_primary_id() && state_.failures.contains(key);
    if (is_source || is_for_requeue || is_kept(backup)) continue;
    const bool is_holder_down =
        farm_.get_receiver_liveness(state_, backup.holder_id, now) != Liveness::kUp;
    propose_command_(
        DiscardBackup{key, backup.attempt, BackupDiscardCause::kReplaced, is_holder_down}, now);
  }
}

// If no other receiver can take the replacement, this makes a holder eligible again. That deletes
// no file, but the log forgets one, so another receiver must have the frame.
void BackupReviewer::discard_absent_backup(FrameKey key, const BackupPlan& plan,
                                           const CopyList& copies, TimePoint now) {
  const FrameCopies& records = state_.frames.at(key).copies;
  for (const BackupCopy& backup : copies.backups) {
    // Of a holder's files, the oldest and the newest are the likeliest to appear again.
    const auto oldest = std::ranges::find(copies.backups, backup.holder_id, &BackupCopy::holder_id);
    const bool is_beyond_limit = backup.state == BackupState::kNotFound &&
                                 backup.attempt != oldest->attempt &&
                                 !records.can_add_backup(backup.holder_id);
    if (!(is_beyond_limit || backup.state == BackupState::kSuperseded) ||
        !is_read_overdue(plan, backup.attempt, now) ||
        !farm_.is_receiver_up(state_, backup.holder_id, now) ||
        !copies.has_copy_outside({backup.holder_id}) ||
        (is_beyond_limit && !is_empty_holder(plan, backup.holder_id, copies, now))) {
      continue;
    }
    const bool has_open_backup = records.backups.size() != copies.backups.size();
    if (has_open_backup ||
        get_expected_protection(key, plan, now).attempts.size() >= kBackupCount ||
        selector_.has_eligible_candidate(key, get_eligibility(key, plan, copies, now))) {
      return;
    }
    propose_command_(DiscardBackup{key, backup.attempt, BackupDiscardCause::kFileLost}, now);
    return;
  }
}

bool BackupReviewer::is_settled(FrameKey key, const CopyList& copies, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  const auto is_available = [&](const BackupRecord& backup) {
    return get_backup_state(copies, backup) == BackupState::kAvailable &&
           backup.handover_address.empty();
  };
  const auto is_remote = [](const BackupCopy& backup) { return !backup.is_on_owner_host; };
  return frame.copies.are_pieces_released && frame.attempt == AttemptId{} &&
         frame.copies.backups.size() == kBackupCount &&
         get_protection(key, is_available, now).attempts.size() == kBackupCount &&
         std::ranges::any_of(copies.backups, is_remote) &&
         has_copies_on_two_hosts(state_, frame, is_available);
}

// If the senders have spare capacity, the holders' links or disks are the cause of a delay.
std::size_t BackupReviewer::count_expected_backups(FrameKey key, const BackupPlan& plan,
                                                   bool has_spare_capacity, TimePoint now) const {
  const std::vector<BackupRecord>& backups = state_.frames.at(key).copies.backups;
  const bool needs_further_holder =
      has_spare_capacity && backups.size() < kMaxOpenBackupCount &&
      std::ranges::all_of(backups, [&](const BackupRecord& backup) {
        return !backup.is_saved &&
               farm_.get_position_clock().get_age(to_integer(backup.attempt), now) >= kBackupDelay;
      });
  return needs_further_holder ? 0 : get_expected_protection(key, plan, now).attempts.size();
}

HolderSelector::Eligibility BackupReviewer::get_eligibility(FrameKey key, const BackupPlan& plan,
                                                            const CopyList& copies,
                                                            TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  const Protection protection = get_expected_protection(key, plan, now);
  const std::optional<ReceiverId> primary_id = frame.get_primary_id();
  HolderSelector::Eligibility eligibility{
      .excluded_host_id = protection.excluded_host_id,
      .partition_index = primary_id ? state_.get_receiver(*primary_id).partition_index
                                    : state_.get_serving_partition(key.run_id).get_index()};
  eligibility.is_first_backup = protection.attempts.empty();
  eligibility.is_late = plan.due_time <= now - kBackupDelay;
  eligibility.start_time = plan.start_time;
  for (const BackupCopy& backup : copies.backups) {
    if (frame.copies.can_add_backup(backup.holder_id) &&
        is_empty_holder(plan, backup.holder_id, copies, now)) {
      eligibility.empty_holder_ids.push_back(backup.holder_id);
    }
  }
  std::vector<ReceiverId> receiver_ids;
  if (copies.slot_receiver_id && has_slot_on_owner_host(state_, frame))
    receiver_ids.push_back(*copies.slot_receiver_id);
  for (const AttemptId attempt : protection.attempts) {
    const BackupRecord& backup = *frame.copies.find_backup(attempt);
    if (is_transfer_overdue(backup, plan, now)) continue;
    receiver_ids.push_back(backup.holder_id);
    eligibility.is_on_two_hosts |= !are_on_one_host(state_, receiver_ids.front(), backup.holder_id);
  }
  return eligibility;
}

std::vector<BackupReviewer::Source> BackupReviewer::list_sources(const BackupPlan& plan,
                                                                 const CopyList& copies) {
  std::vector<Source> sources;
  for (const ReceiverId id : copies.list_sources()) sources.emplace_back(id);
  if (!plan.is_piece_missing && copies.pieces <= PieceState::kUnverified) {
    sources.emplace(copies.pieces == PieceState::kAvailable ? sources.begin() : sources.end());
  }
  return sources;
}

std::vector<BackupQueue::Transfer> BackupReviewer::list_transfers(FrameKey key,
                                                                  const BackupPlan& plan) const {
  std::vector<BackupQueue::Transfer> transfers;
  for (const BackupRecord& backup : state_.frames.at(key).copies.backups) {
    if (!backup.is_saved && (backup.source_id || !plan.is_piece_missing) &&
        !get_progress(plan, backup.attempt).is_writing) {
      transfers.push_back({backup.holder_id, backup.source_id});
    }
  }
  return transfers;
}

bool BackupReviewer::is_transfer_overdue(const BackupRecord& backup, const BackupPlan& plan,
                                         TimePoint now) const {
  return !backup.is_saved && !get_progress(plan, backup.attempt).is_writing &&
         farm_.get_position_clock().get_age(to_integer(backup.attempt), now) >= kBackupDelay;
}

// The owner's own backup is lost with its slot, and at least one must be on another host if the
// farm has one. Without an owner, or while it is down, they must be on two hosts.
BackupReviewer::Protection BackupReviewer::get_protection(FrameKey key,
                                                          const BackupFilter& is_counted,
                                                          TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  std::optional<ReceiverId> local_id = frame.get_primary_id();
  if (local_id && farm_.get_receiver_liveness(state_, *local_id, now) == Liveness::kDown)
    local_id.reset();
  const bool has_owner = local_id.has_value();
  Protection protection;
  std::vector<AttemptId> local_attempts;
  std::set<ReceiverId> holder_ids;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (backup.holder_id == frame.get_primary_id() ||
        !is_holder_in_service(state_, farm_, backup.holder_id, now) || !is_counted(backup) ||
        !holder_ids.insert(backup.holder_id).second) {
      continue;
    }
    local_id = local_id.value_or(backup.holder_id);
    (are_on_one_host(state_, backup.holder_id, *local_id) ? local_attempts : protection.attempts)
        .push_back(backup.attempt);
  }
  if (!local_attempts.empty() && selector_.has_remote_candidate(*local_id)) {
    protection.excluded_host_id = local_id;
    local_attempts.resize(1);
  }
  // Without an owner, the first holder's copy is the one that makes the others remote.
  const auto index = has_owner ? std::ssize(protection.attempts)
                               : std::min<std::ptrdiff_t>(std::ssize(protection.attempts), 1);
  protection.attempts.insert(protection.attempts.begin() + index, local_attempts.begin(),
                             local_attempts.end());
  return protection;
}

BackupReviewer::Protection BackupReviewer::get_expected_protection(FrameKey key,
                                                                   const BackupPlan& plan,
                                                                   TimePoint now) const {
  const auto is_expected = [&](const BackupRecord& backup) {
    if (backup.is_saved) return !is_read_overdue(plan, backup.attempt, now);
    return (backup.source_id || !plan.is_piece_missing) &&
           !get_progress(plan, backup.attempt).is_write_overdue;
  };
  return get_protection(key, is_expected, now);
}

}  // namespace tfb
