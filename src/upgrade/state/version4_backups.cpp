#include "scheduler/state/cluster_state.h"

namespace tfb {

void index_open_backups(ClusterState& state) {
  for (ReceiverRecord& receiver : state.receivers) receiver.open_backups.clear();
  for (const auto& [key, frame] : state.frames) {
    for (const BackupRecord& backup : frame.copies.backups) {
      if (backup.is_saved) continue;
      state.receivers.at(to_integer(backup.holder_id))
          .open_backups.push_back({backup.attempt, frame.frame_bytes});
    }
  }
}

}  // namespace tfb
