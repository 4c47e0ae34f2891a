#pragma once

#include <map>
#include <set>

#include "base/check.h"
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
    attempts_by_key_.emplace(backup.key, backup.attempt);
    if (!is_served) return;
    // With its own publish time, the piece would overtake those of frames that have a deadline.
    output_.start_transfer({backup.attempt, backup.key, backup.receiver_id, backup.incarnation,
                            piece->handle, backup.frame_bytes, now});
  }

  // Ignores an attempt that is not open.
  void end_attempt(AttemptId id) {
    const auto attempt = attempts_.extract(id);
    if (!attempt) return;
    attempts_by_key_.erase({attempt.mapped().key, id});
    check_invariant(attempts_by_key_.size() == attempts_.size(),
                    "every backup attempt is indexed by its key");
    if (attempt.mapped().is_served) output_.end_transfer(id);
  }
  // `is_ended` takes an AttemptKey.
  template <typename Predicate>
  void end_attempts(Predicate is_ended) {
    for (auto entry = attempts_.begin(); entry != attempts_.end();) {
      const auto [id, attempt] = *entry++;
      if (is_ended(AttemptKey{attempt.key, id})) end_attempt(id);
    }
  }
  void end_frame(FrameKey key) {
    auto entry = attempts_by_key_.lower_bound({key, AttemptId{}});
    while (entry != attempts_by_key_.end() && entry->first == key) end_attempt((entry++)->second);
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
  std::set<std::pair<FrameKey, AttemptId>> attempts_by_key_;
};

}  // namespace tfb
