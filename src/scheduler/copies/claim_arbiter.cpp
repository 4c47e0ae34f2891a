#include "scheduler/copies/claim_arbiter.h"

#include <utility>

#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/owner_ranking.h"
#include "scheduler/state/claim_rules.h"
#include "scheduler/state/copy_rules.h"

namespace tfb {

namespace {

// A later claim is as valid, but its frame may by then be late, or be rebuilt elsewhere.
constexpr Duration kClaimTimeout = kReceiverHeartbeatPeriod;
constexpr std::size_t kMaxVerdictCount = 1024;

bool is_expected(const ClusterState& state, const AttachCopy& copy) {
  return std::ranges::count(state.frames.at(copy.claim.key).copies.unlisted_holder_names,
                            state.get_receiver(copy.receiver_id).profile.name) > 0;
}

// For a copy that the log will not list.
CopyAction reject_claim(const ClusterState& state, const CopyClaim& claim) {
  if (claim.is_released) return CopyAction::kDelete;
  const bool has_known_run = claim.run_uid && state.run_catalog.has_started(claim.key.run_id);
  return claim.is_slot() || has_known_run ? CopyAction::kQuarantine : CopyAction::kLeave;
}

// True if `claim` can only be of the frame that this log has under its key. Without a run_uid, that
// needs a receiver that was listed before the run, in a log that has lost nothing.
bool is_of_logged_frame(const ClusterState& state, ReceiverId receiver_id, const CopyClaim& claim) {
  const DecisionLoss& loss = state.decision_loss;
  const auto start = loss.run_start_positions.find(claim.key.run_id);
  if (start == loss.run_start_positions.end() || start->second <= loss.command_position)
    return false;
  if (claim.run_uid) {
    return claim.run_uid != RunUid{} &&
           claim.run_uid == state.run_history.get_run_uid(claim.key.run_id);
  }
  return loss.command_position == 0 && claim.is_slot() &&
         state.get_receiver(receiver_id).retirement_position < start->second;
}

bool is_of_decided_frame(const ClusterState& state, ReceiverId receiver_id,
                         const CopyClaim& claim) {
  return !state.frames.contains(claim.key) && is_of_logged_frame(state, receiver_id, claim);
}

bool is_of_dropped_frame(const ClusterState& state, ReceiverId receiver_id,
                         const CopyClaim& claim) {
  const std::optional<Outcome> outcome = state.history.find_outcome(claim.key);
  return !claim.is_saved && outcome && is_drop_reason(*outcome) &&
         is_of_decided_frame(state, receiver_id, claim);
}

// The state has no digest of a release, so this replaces only records that are archived.
bool is_of_finished_frame(const ClusterState& state, ReceiverId receiver_id,
                          const CopyClaim& claim) {
  const std::optional<ReleaseResult> result = state.releases.find_outcome(claim.key);
  return claim.run_uid && is_of_decided_frame(state, receiver_id, claim) &&
         (result == ReleaseResult::kReconstructed || result == ReleaseResult::kFailed);
}

// The run's end may have been announced, and only lost decisions justify a delivery after that.
bool was_lost_in_absence(const ClusterState& state, ReceiverId receiver_id,
                         const CopyClaim& claim) {
  const ReceiverRecord& receiver = state.get_receiver(receiver_id);
  return is_of_decided_frame(state, receiver_id, claim) &&
         state.releases.find_outcome(claim.key) == ReleaseResult::kLost &&
         std::max(receiver.retirement_position, receiver.replacement_position) >
             state.decision_loss.run_start_positions.at(claim.key.run_id);
}

}  // namespace

ClaimArbiter::ClaimArbiter(const ClusterState& state, const FarmMonitor& farm,
                           ProposeCommand propose_command, TimePoint now)
    : state_(state), farm_(farm), propose_command_(std::move(propose_command)) {
  if (state.position != 0 && state.position == state.decision_loss.command_position) {
    restoration_time_ = now;
  }
}

void ClaimArbiter::handle_report(const ReceiverReport& report, TimePoint now) {
  if (report.claims.empty() && get_verdicts(state_, report.receiver_id).empty()) return;
  decide_claims(report, {}, now);
}

void ClaimArbiter::decide_claims(const ReceiverReport& report, const ReleaseLookup& lookup,
                                 TimePoint now) {
  // A new leader reads stored reports, whose receivers may have failed since.
  if (!farm_.is_receiver_up(state_, report.receiver_id, now)) return;
  std::vector<CopyVerdict> verdicts;
  for (const CopyClaim& claim : report.claims) {
    const std::span<const CopyVerdict> previous = get_verdicts(state_, report.receiver_id);
    const auto verdict = std::ranges::find(previous, claim, &CopyVerdict::claim);
    const std::optional<CopyAction> action =
        verdict != previous.end() ? verdict->action : decide_claim(report, claim, lookup, now);
    // A log entry is bounded. The further claims get their verdicts after these have ended.
    if (action && verdicts.size() < kMaxVerdictCount) verdicts.push_back({claim, *action});
  }
  propose_command_(SetVerdicts{report.receiver_id, report.incarnation, std::move(verdicts)}, now);
}

std::optional<CopyAction> ClaimArbiter::decide_claim(const ReceiverReport& report,
                                                     const CopyClaim& claim,
                                                     const ReleaseLookup& lookup, TimePoint now) {
  if (!claim.is_slot() &&
      report.view_position < state_.get_receiver(report.receiver_id).discard_position) {
    return std::nullopt;
  }
  const AttachCopy copy{report.receiver_id, report.incarnation, claim};
  if (is_copy_of_listed_frame(state_, claim)) {
    if (claim.is_slot() && must_keep_owner(copy, now))
      return blocks_move(copy, now) ? std::optional(CopyAction::kDelete) : std::nullopt;
    if (claim.is_slot() && awaits_untried_receiver(copy, now)) return std::nullopt;
    if (claim.is_slot()) disown_unplaced_frames(report, now);
    propose_command_(copy, now);
    return std::nullopt;
  }
  if (is_of_dropped_frame(state_, report.receiver_id, claim)) return CopyAction::kDelete;
  if (was_lost_in_absence(state_, report.receiver_id, claim)) return reject_claim(state_, claim);
  if (may_be_released(claim)) {
    if (!lookup.frames.contains(claim.key)) {
      waiting_claimants_[claim.key].insert(report.receiver_id);
      return std::nullopt;
    }
    if (lookup.coverage == ReleaseLookup::Coverage::kArchived &&
        !lookup.frames.at(claim.key).has_outcome &&
        is_of_finished_frame(state_, report.receiver_id, claim)) {
      return CopyAction::kDelete;
    }
    if (const auto action = decide_by_ledger(claim, lookup)) return action;
  }
  // The senders have sent pieces with this key, and would report them as saved after an adoption.
  // Only the save of those pieces shows whether they are this copy's content.
  const FrameRecord* frame = state_.find_frame(claim.key);
  const bool is_adoptable = can_adopt_frame(state_, claim);
  if (frame != nullptr && !frame->is_saved &&
      (is_adoptable || frame->receiver_id != copy.receiver_id)) {
    return std::nullopt;
  }
  if (is_adoptable) {
    if (claim.is_slot()) disown_unplaced_frames(report, now);
    propose_command_(AdoptFrame{copy}, now);
    return std::nullopt;
  }
  // An unsaved attempt has left it, and it blocks the claimant's next one.
  if (frame != nullptr && !frame->is_saved && !claim.is_saved &&
      is_of_logged_frame(state_, copy.receiver_id, claim)) {
    return CopyAction::kDelete;
  }
  return reject_claim(state_, claim);
}

bool ClaimArbiter::may_be_released(const CopyClaim& claim) const {
  const FrameKey key = claim.key;
  const RunUid run_uid = state_.run_history.get_run_uid(key.run_id);
  const bool is_of_other_run = run_uid != RunUid{} && claim.run_uid.value_or(run_uid) != run_uid;
  const bool awaits_outcome = state_.is_frame_key_used(key) && !state_.history.find_outcome(key);
  return state_.run_catalog.has_started(key.run_id) && !is_of_other_run && !awaits_outcome;
}

std::optional<CopyAction> ClaimArbiter::decide_by_ledger(const CopyClaim& claim,
                                                         const ReleaseLookup& lookup) const {
  const ReleaseEvidence& evidence = lookup.frames.at(claim.key);
  const auto has_release = [&](FrameDigest frame_digest) {
    return std::ranges::count(evidence.released_digests, frame_digest) > 0;
  };
  if (claim.frame_digest != FrameDigest{} && has_release(claim.frame_digest)) {
    return CopyAction::kDelete;
  }
  // Before format version 4, only its attempt identifies a backup.
  const bool is_recorded_earlier_backup =
      state_.run_history.get_run_uid(claim.key.run_id) == RunUid{} &&
      claim.run_uid.value_or(RunUid{}) == RunUid{} &&
      std::ranges::count(evidence.backup_attempts, claim.backup_attempt) > 0;
  if (has_release(FrameDigest{}) && is_recorded_earlier_backup) return CopyAction::kDelete;
  // A worker would replace the output of the released frame by that of this copy.
  if (!evidence.released_digests.empty()) return reject_claim(state_, claim);
  const bool may_lack_release =
      lookup.coverage == ReleaseLookup::Coverage::kDamaged ||
      (lookup.coverage == ReleaseLookup::Coverage::kArchived && !evidence.has_outcome);
  if (may_lack_release && state_.history.find_outcome(claim.key))
    return reject_claim(state_, claim);
  return std::nullopt;
}

bool ClaimArbiter::must_keep_owner(const AttachCopy& copy, TimePoint now) const {
  const CopyClaim& claim = copy.claim;
  const FrameKey key = claim.key;
  const FrameRecord& frame = state_.frames.at(key);
  if (!frame.receiver_id || frame.attempt != AttemptId{}) return false;
  const Liveness liveness = farm_.get_receiver_liveness(state_, *frame.receiver_id, now);
  // The claim shows no lost move if the log expects it, or if it may be of a revoked attempt.
  if (liveness != Liveness::kUp)
    return liveness != Liveness::kDown || !claim.is_saved || is_expected(state_, copy);
  return farm_.get_receiver(*frame.receiver_id).report.view_position < frame.copies.slot_position ||
         CopyInventory(state_, farm_, now).is_in_owner_slot(key, frame);
}

// The spare slot of a receiver that the frame has exhausted would undo the move at each requeue, so
// the frame would never fail.
bool ClaimArbiter::awaits_untried_receiver(const AttachCopy& copy, TimePoint now) const {
  const FrameKey key = copy.claim.key;
  const auto failures = state_.failures.find(key);
  if (failures == state_.failures.end()) return false;
  const std::vector<ReceiverId>& exhausted_ids = failures->second.receivers;
  if (std::ranges::count(exhausted_ids, copy.receiver_id) == 0 ||
      !CopyInventory(state_, farm_, now).list_copies(key).can_fetch_backup()) {
    return false;
  }
  const FrameRecord& frame = state_.frames.at(key);
  if (frame.receiver_id) return farm_.is_receiver_up(state_, *frame.receiver_id, now);
  const OwnerRanking ranking(state_, farm_, key.run_id, now);
  const OwnerRank rank = ranking.find_best_rank(frame.frame_bytes, exhausted_ids);
  return frame.copies.requeue_position != 0 && rank != OwnerRank::kNone &&
         rank == ranking.find_best_rank(frame.frame_bytes);
}

// A spare copy normally stays until the frame's release. That of an exhausted frame may need a move
// into this very slot, so the copy yields if the owner's slot and a backup elsewhere remain.
bool ClaimArbiter::blocks_move(const AttachCopy& copy, TimePoint now) const {
  const FrameKey key = copy.claim.key;
  const FrameRecord& frame = state_.frames.at(key);
  const ReceiverId owner_id = frame.receiver_id.value();
  if (std::ranges::count(farm_.get_receiver(owner_id).report.workers.exhausted_frames, key) == 0)
    return false;
  const CopyList copies = CopyInventory(state_, farm_, now).list_copies(key);
  const bool needs_other_host =
      frame.copies.may_lack_pieces() && !are_on_one_host(state_, copy.receiver_id, owner_id);
  return copies.slot_receiver_id == owner_id &&
         std::ranges::any_of(copies.backups, [&](const BackupCopy& backup) {
           return backup.state == BackupState::kAvailable && backup.holder_id != owner_id &&
                  !(needs_other_host && are_on_one_host(state_, backup.holder_id, owner_id));
         });
}

void ClaimArbiter::disown_unplaced_frames(const ReceiverReport& report, TimePoint now) {
  for (const FrameKey key : report.unplaced_frames) {
    propose_command_(DisownFrame{key, report.incarnation, report.view_position}, now);
  }
}

std::optional<ReleaseLookup> ClaimArbiter::take_lookup(LogPosition committed_position) {
  if (lookup_position_ == 0 && !waiting_claimants_.empty()) {
    requested_claimants_ = std::exchange(waiting_claimants_, {});
    lookup_position_ = state_.position;
    unsent_lookup_ = ReleaseLookup{state_.position, state_.record_count};
    for (const auto& entry : requested_claimants_) unsent_lookup_->frames.try_emplace(entry.first);
  }
  if (committed_position < lookup_position_) return std::nullopt;
  return std::exchange(unsent_lookup_, std::nullopt);
}

void ClaimArbiter::complete_lookup(const ReleaseLookup& lookup, TimePoint now) {
  if (lookup.position != lookup_position_) return;
  lookup_position_ = 0;
  const Claimants claimants = std::exchange(requested_claimants_, {});
  // The next report repeats the claims.
  if (lookup.coverage == ReleaseLookup::Coverage::kUnavailable) return;
  ReleaseLookup current{.coverage = lookup.coverage};
  std::set<ReceiverId> receiver_ids;
  for (const auto& [key, ids] : claimants) {
    current.frames[key] = lookup.frames.at(key);
    receiver_ids.insert(ids.begin(), ids.end());
  }
  for (const ReceiverId id : receiver_ids) {
    if (const ReceiverReport* report = farm_.find_report(state_, id))
      decide_claims(*report, current, now);
  }
}

bool ClaimArbiter::awaits_claims(TimePoint now) const {
  if (!restoration_time_ || now - *restoration_time_ >= kClaimTimeout) return false;
  // A receiver whose name is lost registers first.
  if (now - *restoration_time_ < farm_.get_timing().replica_timeout) return true;
  return std::ranges::any_of(state_.receiver_ids, [&](const auto& entry) {
    const ReceiverReport* report = farm_.find_report(state_, entry.second);
    return !state_.get_receiver(entry.second).is_retired &&
           farm_.get_receiver_liveness(state_, entry.second, now) != Liveness::kDown &&
           (report == nullptr || report->view_position < state_.decision_loss.command_position);
  });
}

}  // namespace tfb
