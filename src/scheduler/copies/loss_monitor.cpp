#include "scheduler/copies/loss_monitor.h"

#include <algorithm>

#include "scheduler/copies/copy_inventory.h"

namespace tfb {

namespace {

// Covers one lost report. A longer gap may be a pause or a partition of the leader itself.
constexpr Duration kMaxCountedGap = kHandoverReportPeriod * 5 / 2;

// In one reply. Each has a list of senders, and the others follow when these are loaded.
constexpr std::size_t kMaxUnlistedBackupCount = 64;

// True if every other copy is known to be unavailable, so that no sender may ever answer.
bool lacks_source(FrameKey key, const CopyList& copies, const ClusterState& state,
                  const FarmMonitor& farm, TimePoint now) {
  const auto is_sender_down = [&](SenderId id) {
    return farm.get_sender_liveness(id, now) == Liveness::kDown;
  };
  const auto may_serve = [&](const BackupCopy& backup) {
    return backup.can_be_fetched() ||
           (backup.state == BackupState::kHolderDown &&
            farm.get_receiver_liveness(state, backup.holder_id, now) != Liveness::kDown);
  };
  return state.frames.at(key).attempt != AttemptId{} &&
         std::ranges::none_of(copies.backups, may_serve) &&
         (copies.pieces == PieceState::kReleased ||
          std::ranges::any_of(state.get_senders(key), is_sender_down));
}

// Returns nullptr unless `slot` is a copy of a saved frame.
const FrameRecord* find_copied_frame(const SlotReport& slot, const ClusterState& state) {
  const FrameRecord* frame = state.find_frame(slot.key);
  const bool is_copy =
      frame != nullptr && frame->is_saved && matches_digest(slot.frame_digest, frame->frame_digest);
  return is_copy ? frame : nullptr;
}

bool may_be_lost(FrameKey key, const ClusterState& state) {
  const std::optional<Outcome> outcome = state.history.find_outcome(key);
  const std::optional<ReleaseResult> result = state.releases.find_outcome(key);
  return !state.frames.contains(key) &&
         (outcome == Outcome::kSaved || outcome == Outcome::kUnknown) &&
         result != ReleaseResult::kReconstructed && result != ReleaseResult::kFailed;
}

void add_unlisted_backup(const AttemptKey& backup, const ClusterState& state,
                         HandoverReply& reply) {
  const auto [key, attempt] = backup;
  reply.backups.push_back(attempt);
  if (reply.unlisted_backups.size() == kMaxUnlistedBackupCount) return;
  const FrameRecord& frame = state.frames.at(key);
  reply.unlisted_backups.push_back({.key = key,
                                    .attempt = attempt,
                                    .is_saved = true,
                                    .frame_bytes = frame.frame_bytes,
                                    .senders = state.get_senders(key),
                                    .piece_ids = state.get_piece_ids(key),
                                    .run_uid = state.run_history.get_run_uid(key.run_id),
                                    .frame_digest = frame.frame_digest,
                                    .payload_bytes = frame.payload_bytes});
  // The reply may arrive after the backup has been loaded.
  if (std::ranges::count(reply.frames, key, &RequiredFrame::key) == 0)
    reply.frames.push_back({.key = key, .frame_digest = frame.frame_digest});
}

}  // namespace

bool LossMonitor::record_missing_piece(FrameKey key, TimePoint now) {
  Frame& frame = frames_[key];
  frame.unclaimed_time += std::min(now - std::min(frame.report_time, now), kMaxCountedGap);
  frame.report_time = now;
  frame.first_report_time = std::min(frame.first_report_time, now);
  return frame.unclaimed_time >= kHandoverTimeout;
}

bool LossMonitor::is_confirmed_by_owner(const AttemptKey& unserved, SenderId sender_id,
                                        const ReceiverHealth& owner) const {
  const auto lacks_piece = [&](const SlotReport& slot) {
    return slot.attempt == unserved.attempt &&
           std::ranges::count(slot.missing_senders, sender_id) > 0;
  };
  return owner.report_time - frames_.at(unserved.key).first_report_time >= kMaxCountedGap &&
         std::ranges::any_of(owner.report.slots, lacks_piece);
}

std::vector<ReleaseFrame> LossMonitor::record_handover(const HandoverReport& report,
                                                       const ClusterState& state) {
  std::vector<ReleaseFrame> releases;
  for (const SlotReport& slot : report.slots) {
    const FrameRecord* frame = find_copied_frame(slot, state);
    if (frame == nullptr) continue;
    if (const auto entry = frames_.find(slot.key); entry != frames_.end()) {
      entry->second.unclaimed_time = {};
    }
    // Without an open attempt, the owner may be delivering a copy of its own.
    if (frame->attempt == AttemptId{}) continue;
    const Incarnation owner = state.get_receiver(*frame->receiver_id).incarnation;
    if (slot.status == SlotStatus::kReleased) {
      releases.push_back({slot.key, owner, ReleaseResult::kReconstructed});
    } else if (slot.status == SlotStatus::kFailed) {
      releases.push_back({slot.key, owner, ReleaseResult::kFailed});
    }
  }
  return releases;
}

void LossMonitor::record_claims(const HandoverReport& report, TimePoint now) {
  std::erase_if(claim_times_, [&](const auto& entry) { return !is_claimed(entry.first, now); });
  for (const SlotReport& slot : report.slots) claim_times_[slot.key] = now;
}

bool LossMonitor::is_claimed(FrameKey key, TimePoint now) const {
  const auto entry = claim_times_.find(key);
  return entry != claim_times_.end() && now - entry->second < kHandoverTimeout;
}

void LossMonitor::record_event(const LedgerEvent& event) {
  const auto* assignment = std::get_if<FrameAssigned>(&event);
  const bool is_moved = assignment != nullptr && assignment->is_saved && assignment->number != 0;
  if (is_moved) frames_.try_emplace(assignment->key, Frame{kNever, kHandoverTimeout});
  const auto* revocation = std::get_if<AttemptRevoked>(&event);
  if (revocation != nullptr && revocation->cause == RevocationCause::kMoveCancelled) {
    frames_.erase(revocation->key);
  }
  if (const auto* save = std::get_if<FrameSaved>(&event)) frames_.erase(save->key);
  if (const auto* release = std::get_if<FrameReleased>(&event)) frames_.erase(release->key);
}

bool LossMonitor::is_piece_missing(FrameKey key) const {
  const auto entry = frames_.find(key);
  return entry != frames_.end() && entry->second.report_time != kNever;
}

HandoverReply create_handover_reply(const HandoverReport& report, const ClusterState& state,
                                    const FarmMonitor& farm, const LossMonitor* losses,
                                    TimePoint now) {
  const CopyInventory inventory(state, farm, now);
  HandoverReply reply{.position = state.position,
                      .loss_position = state.decision_loss.command_position};
  if (report.backups.size() >= HandoverReport::kMaxBackupCount)
    reply.last_backup = report.backups.back().attempt;
  for (const SlotReport& slot : report.slots) {
    if (slot.status == SlotStatus::kComplete && may_be_lost(slot.key, state))
      reply.lost_frames.push_back(slot.key);
    const FrameRecord* frame = find_copied_frame(slot, state);
    if (frame == nullptr || inventory.is_in_owner_slot(slot.key, *frame)) {
      continue;
    }
    reply.frames.push_back(
        {slot.key,
         losses != nullptr &&
             (losses->is_piece_missing(slot.key) ||
              lacks_source(slot.key, inventory.list_copies(slot.key), state, farm, now)),
         frame->frame_digest});
  }
  for (const auto& [key, attempt] : report.backups) {
    const FrameRecord* frame = state.find_frame(key);
    if (frame == nullptr || !frame->is_saved) continue;
    const CopyList copies = inventory.list_copies(key);
    const auto listed = std::ranges::find(copies.backups, attempt, &BackupCopy::attempt);
    if (listed != copies.backups.end()) {
      if (listed->state != BackupState::kAvailable) reply.backups.push_back(attempt);
    } else if (!frame->copies.unlisted_holder_names.empty() && !copies.has_copy_outside({})) {
      add_unlisted_backup({key, attempt}, state, reply);
    }
  }
  return reply;
}

}  // namespace tfb
