// Which copies a saved frame has, and on which hosts. A copy counts only while it is shown to
// exist, and is given up only when it is shown to be gone. See docs/operations/backups.md.
#pragma once

#include "scheduler/health/farm_monitor.h"
#include "scheduler/state/copy_rules.h"

namespace tfb {

enum class PieceState : std::uint8_t {
  kAvailable,   // Every sender has reported that it has its piece.
  kUnverified,  // The senders are up, but one is unheard or may lack its piece.
  kSenderDown,
  kReleased,  // By the log, or with release_on = "saved".
};

enum class BackupState : std::uint8_t {
  kAvailable,
  kSuperseded,  // A superseded process of the holder serves it until it is replaced.
  kHolderDown,
  kUnreadable,
  kNotFound,
};

struct BackupCopy {
  bool can_be_fetched() const { return state <= BackupState::kSuperseded; }

  ReceiverId holder_id{};
  AttemptId attempt{};
  BackupState state{};
  bool is_on_owner_host = false;
};

struct CopyList {
  bool can_fetch_backup() const {
    return std::ranges::any_of(backups, &BackupCopy::can_be_fetched);
  }
  // Only a holder that is down, or that cannot read its file, may still provide the frame.
  bool awaits_holders() const {
    return !backups.empty() && !can_fetch_backup() && pieces > PieceState::kUnverified;
  }
  // The receivers that can send the frame now: the holders, and then the owner.
  std::vector<ReceiverId> list_sources() const;
  // True if a copy is shown to exist on the senders, or on a receiver that is not in
  // `receiver_ids`.
  bool has_copy_outside(const std::vector<ReceiverId>& receiver_ids) const;

  PieceState pieces{};
  std::optional<ReceiverId> slot_receiver_id;  // The owner, if it is up and has the frame.
  std::vector<BackupCopy> backups;             // The saved ones, oldest first.
};

// Answers for one moment. `state` may change meanwhile, except for its runs and senders.
class CopyInventory {
 public:
  CopyInventory(const ClusterState& state, const FarmMonitor& farm, TimePoint now)
      : state_(state), farm_(farm), now_(now) {}

  // `key` is a saved frame.
  CopyList list_copies(FrameKey key) const;
  bool is_in_owner_slot(FrameKey key, const FrameRecord& frame) const;

 private:
  struct SetState {
    bool are_up = true;
    bool are_heard = true;
    LogPosition missing_piece_position = 0;  // The highest.
  };

  PieceState get_piece_state(FrameKey key, const FrameRecord& frame) const;
  BackupState get_backup_state(const BackupRecord& backup) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  TimePoint now_;
  mutable std::map<const std::vector<SenderId>*, SetState> set_states_;
};

}  // namespace tfb
