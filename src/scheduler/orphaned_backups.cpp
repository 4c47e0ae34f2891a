#include "scheduler/orphaned_backups.h"

namespace tfb {
namespace {

// The log will never list the frame that was saved at `position`, and has no record of its
// reconstruction. An operator who stops a run after the recovery does not know its last frame.
bool is_unrecorded(FrameKey key, LogPosition position, const ClusterState& state) {
  const DecisionLoss& loss = state.decision_loss;
  if (std::ranges::count(loss.lost_run_ids, key.run_id) > 0) return true;
  // Only a saved frame gets a backup, so its drop was decided after the loss of that save.
  const std::optional<Outcome> outcome = state.history.find_outcome(key);
  if (loss.unrecorded_frames.find_outcome(key) || (outcome && is_drop_reason(*outcome))) {
    return !loss.has_started_after(key.run_id, position);
  }
  return state.run_catalog.has_started(key.run_id) && !state.is_frame_key_used(key);
}

}  // namespace

OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state) {
  OrphanedBackups orphans;
  for (const SlotReport& backup : report.backups) {
    const LogPosition position = to_integer(backup.attempt);
    if (backup.status == SlotStatus::kComplete && position < state.decision_loss.command_position &&
        is_unrecorded(backup.key, position, state)) {
      orphans.attempts.push_back(backup.attempt);
    }
  }
  return orphans;
}

std::vector<RecordLostRun> list_lost_runs(const NodeKnowledge& knowledge,
                                          const ClusterState& state) {
  const DecisionLoss& loss = state.decision_loss;
  std::vector<RecordLostRun> commands;
  // A follower's view may already have replaced a lost knowledge.position. These frames raise no
  // end, because the position at which each was saved is unknown.
  for (const FrameKey key : knowledge.orphaned_frames) {
    if (!state.run_catalog.has_started(key.run_id))
      commands.push_back({key.run_id, /*is_lost=*/true});
  }
  if (loss.find_gap(knowledge.position) == nullptr) return commands;
  for (const KnownFrame& frame : knowledge.frames) {
    if (!frame.is_saved || loss.has_started_after(frame.key.run_id, knowledge.position)) continue;
    commands.push_back({frame.key.run_id, /*is_lost=*/true, frame.key.frame_id + 1});
  }
  return commands;
}

bool have_senders_returned(const ClusterState& state, const FarmMonitor& farm, TimePoint now) {
  for (std::size_t index = 0; index < state.senders.size(); ++index) {
    if (farm.is_sender_up(static_cast<SenderId>(index), now)) return true;
  }
  return false;
}

}  // namespace tfb
