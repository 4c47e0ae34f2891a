#include "scheduler/leader/report_handler.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tfb {

void ReportHandler::handle_sender_status(const SenderStatus& status, TimePoint now) {
  for (const auto& [first, span] : status.unavailable.spans) {
    const PartitionState* partition = state_.find_partition(first.run_id);
    if (partition == nullptr) continue;
    dispatchers_[partition->get_index()].drop_unavailable_frames(
        status.sender_id, {first.run_id, {first.frame_id, span.last}}, span.outcome, now);
  }
  if (const PartitionState* partition = state_.find_partition(status.run_id))
    dispatchers_[partition->get_index()].record_pieces(status, now);
  for (const FrameKey key : status.retained_frames)
    propose_command_(RetainPieces{key, status.sender_id, status.position}, now);
  // These come last: an unavailable piece has a more exact reason than missing_piece.
  for (const AttemptKey& unserved : status.unserved_attempts) {
    backups_.record_missing_piece(status.sender_id, unserved, now);
    handle_unserved_attempt(status.sender_id, unserved, now);
  }
}

void ReportHandler::handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved,
                                            TimePoint now) {
  const FrameKey key = unserved.key;
  const FrameRecord* frame = state_.find_frame(key);
  if (frame == nullptr || frame->attempt != unserved.attempt || frame->attempt == AttemptId{})
    return;
  const std::vector<SenderId>& senders = state_.get_senders(key);
  if (!std::binary_search(senders.begin(), senders.end(), sender_id)) return;
  if (frame->is_saved) {
    if (frame->copies.source_id ||
        std::ranges::any_of(frame->copies.backups, &BackupRecord::is_saved) ||
        !losses_.record_missing_piece(key, now)) {
      return;
    }
    const ReceiverRecord& owner = state_.get_receiver(*frame->receiver_id);
    const ReceiverHealth& health = farm_.get_receiver(*frame->receiver_id);
    if (losses_.is_confirmed_by_owner(unserved, sender_id, health)) {
      propose_command_(ReleaseFrame{key, owner.incarnation, ReleaseResult::kLost}, now);
    } else if (now - health.report_time >= kHandoverReportPeriod &&
               health.report.view_position >= owner.probe_position) {
      // The frame would occupy its slot until an idle owner's next heartbeat.
      propose_command_(ProbeReceiver{*frame->receiver_id}, now);
    }
  } else if (!get_dispatcher(key.run_id)
                  .get_tracker()
                  .get_frame(key.frame_id)
                  .has_piece_of(sender_id)) {
    // Its readout may have stalled with it.
    if (get_dispatcher(key.run_id).has_just_stalled(sender_id, now)) return;
    // The piece may still be published. Until then, the slot is free for complete frames.
    propose_command_(
        RevokeAttempt{key, frame->attempt, RevocationCause::kAssignedEarly, {sender_id}}, now);
  } else {
    propose_command_(
        DropFrames{key.run_id, {key.frame_id, key.frame_id}, Outcome::kMissingPiece, {sender_id}},
        now);
  }
}

void ReportHandler::handle_handover(const HandoverReport& report, TimePoint now) {
  backups_.handle_handover(report, now);
  losses_.record_claims(report, now);
  for (const ReleaseFrame& release : losses_.record_handover(report, state_)) {
    propose_command_(release, now);
  }
}

void ReportHandler::handle_receiver_report(const ReceiverReport& report, TimePoint now) {
  for (const auto& [key, frame_digest] : report.unlisted_digests) {
    propose_command_(RecordDigest{key, report.incarnation, frame_digest}, now);
  }
  for (const SlotReport& slot : report.slots) {
    const bool is_building = slot.status == SlotStatus::kBuilding;
    if (const FrameRecord* frame = is_building ? nullptr : state_.find_frame(slot.key))
      prefetch_object(*frame);
  }
  for (const SlotReport& slot : report.slots) handle_slot_report(report, slot, now);
  backups_.handle_report(report, now);
  claims_.handle_report(report, now);
  if (report.is_shutting_down) {
    propose_command_(ShutDownReceiver{report.receiver_id, report.incarnation}, now);
  }
}

void ReportHandler::handle_slot_report(const ReceiverReport& report, const SlotReport& slot,
                                       TimePoint now) {
  switch (slot.status) {
    case SlotStatus::kBuilding:
      get_dispatcher(slot.key.run_id)
          .record_progress(slot, farm_.get_receiver(report.receiver_id).report_time);
      break;
    case SlotStatus::kComplete:
      // Reports repeat a slot until a view shows its decision.
      if (const FrameRecord* frame = state_.find_frame(slot.key);
          frame == nullptr || frame->attempt != slot.attempt) {
        break;
      }
      // A new leader reads stored reports, whose receivers may have failed since.
      if (!farm_.is_receiver_up(state_, report.receiver_id, now)) break;
      handle_other_content(report, slot, now);
      propose_command_(
          SaveFrame{slot.key, slot.attempt,
                    get_dispatcher(slot.key.run_id).get_tracker().get_age(slot.key, now),
                    slot.frame_digest},
          now);
      break;
    case SlotStatus::kMissing:
      propose_command_(RefetchFrame{slot.key, report.incarnation, report.view_position}, now);
      break;
    case SlotStatus::kReleased:
      if (is_pending_release(slot) && releases_.admit_release(report.receiver_id))
        propose_release(report, slot, now);
      break;
    case SlotStatus::kFailed:
      propose_command_(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kFailed}, now);
      break;
    case SlotStatus::kWriting:  // Only a backup has these.
    case SlotStatus::kNoSpace:
    case SlotStatus::kUnreadable:
    case SlotStatus::kNotFound:
    case SlotStatus::kCount:
      break;
  }
}

// Reports repeat a released slot until a view shows its release.
bool ReportHandler::is_pending_release(const SlotReport& slot) const {
  return slot.status == SlotStatus::kReleased && state_.frames.contains(slot.key);
}

bool ReportHandler::propose_release(const ReceiverReport& report, const SlotReport& slot,
                                    TimePoint now) {
  return propose_command_(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kReconstructed},
                          now);
}

std::size_t ReportHandler::continue_releases(const ReceiverReport& report, TimePoint now) {
  std::size_t release_count = 0;
  for (const SlotReport& slot : report.slots) {
    if (!is_pending_release(slot)) continue;
    if (release_count == ReleaseBacklog::kMaxTurnReleaseCount) {
      releases_.add_receiver(report.receiver_id);
      break;
    }
    // Releases that the state refuses must not use up each turn.
    if (propose_release(report, slot, now)) ++release_count;
  }
  return release_count;
}

// A fetch from a receiver verifies the digest itself, so this content is from the senders. One of
// them has another piece, which counts as a missing one.
void ReportHandler::handle_other_content(const ReceiverReport& report, const SlotReport& slot,
                                         TimePoint now) {
  const FrameRecord* frame = state_.find_frame(slot.key);
  if (frame == nullptr || frame->attempt != slot.attempt || frame->attempt == AttemptId{} ||
      matches_digest(slot.frame_digest, frame->frame_digest) ||
      !std::ranges::all_of(frame->copies.backups, &BackupRecord::is_saved)) {
    return;
  }
  if (!frame->copies.backups.empty()) {
    propose_command_(ReleasePieces{slot.key, PieceReleaseCause::kPieceMissing}, now);
  } else if (losses_.record_missing_piece(slot.key, now)) {
    propose_command_(ReleaseFrame{slot.key, report.incarnation, ReleaseResult::kLost}, now);
  }
}

}  // namespace tfb
