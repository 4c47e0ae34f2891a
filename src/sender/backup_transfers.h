#pragma once

#include <map>

#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {

// The open backup attempts whose source is the senders. A piece can be in several at once.
class BackupTransfers {
 public:
  explicit BackupTransfers(SenderOutput& output) : output_(output) {}

  // `piece` is null if the sender lacks it. An attempt that is already open stays as it is.
  void start_attempt(const BackupAssigned& backup, const PublishedPiece* piece, TimePoint now) {
    const bool is_served = piece != nullptr && piece->kind == PieceKind::kData;
    if (!attempts_.try_emplace(backup.attempt, Attempt{backup.key, is_served}).second) return;
    if (!is_served) return;
    // With its own publish time, the piece would overtake those of frames that have a deadline.
    output_.start_transfer({backup.attempt, backup.key, backup.receiver_id, backup.incarnation,
                            piece->handle, backup.frame_bytes, now});
  }

  // `is_ended` takes an AttemptKey.
  template <typename Predicate>
  void end_attempts(Predicate is_ended) {
    std::erase_if(attempts_, [&](const auto& entry) {
      if (!is_ended(AttemptKey{entry.second.key, entry.first})) return false;
      if (entry.second.is_served) output_.end_transfer(entry.first);
      return true;
    });
  }
  void end_frame(FrameKey key) {
    end_attempts([&](const AttemptKey& open) { return open.key == key; });
  }

  void add_unserved_attempts(SenderStatus& status) const {
    for (const auto& [id, attempt] : attempts_) {
      if (!attempt.is_served) status.unserved_attempts.push_back({attempt.key, id});
    }
  }

 private:
  struct Attempt {
    FrameKey key;
    bool is_served = false;
  };

  SenderOutput& output_;
  std::map<AttemptId, Attempt> attempts_;
};

}  // namespace tfb
