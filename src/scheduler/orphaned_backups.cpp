#include "scheduler/orphaned_backups.h"

namespace tfb {
namespace {

// The log will never list the frame, and has no record of its reconstruction.
bool is_unrecorded(FrameKey key, const ClusterState& state) {
  const DecisionLoss& loss = state.decision_loss;
  if (loss.unrecorded_frames.find_outcome(key) ||
      std::ranges::count(loss.lost_run_ids, key.run_id) > 0) {
    return true;
  }
  // An operator who stops the run after the recovery does not know its last frame either.
  const RunInfo& run = state.get_run(key.frame_id);
  return key.run_id == loss.uncertain_end.run_id && key < loss.uncertain_end &&
         !state.history.find_outcome(key) && !(run.is_active() && run.contains_frame(key));
}

}  // namespace

// A file from before an earlier recovery, or before its run's start, may be of another frame with
// the same ids.
OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state) {
  OrphanedBackups orphans;
  for (const SlotReport& backup : report.backups) {
    const LogPosition position = to_integer(backup.attempt);
    if (backup.status == SlotStatus::kComplete && position < state.decision_loss.command_position &&
        !state.decision_loss.has_later_loss(position) &&
        !state.decision_loss.has_started_after(backup.key.run_id, position) &&
        is_unrecorded(backup.key, state)) {
      orphans.attempts.push_back(backup.attempt);
    }
  }
  return orphans;
}

bool have_senders_returned(const ClusterState& state, const FarmMonitor& farm, TimePoint now) {
  for (std::size_t index = 0; index < state.senders.size(); ++index) {
    if (farm.is_sender_up(static_cast<SenderId>(index), now)) return true;
  }
  return false;
}

}  // namespace tfb
