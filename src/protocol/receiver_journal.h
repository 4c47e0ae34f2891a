// What a receiver remembers of its copies across restarts. Stored format: see base/codec.h.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/lineage.h"

namespace tfb {

struct JournaledSlot {
  bool operator==(const JournaledSlot&) const = default;

  FrameKey key;
  RunUid run_uid{};
  FrameDigest frame_digest{};
  bool is_saved = false;
  bool is_confirmed = false;  // See CopyClaim.
};

struct JournaledRun {
  bool operator==(const JournaledRun&) const = default;

  RunId run_id = 0;
  RunUid run_uid{};
};

// A copy that it lacks is unconfirmed after a restart, so an outdated record causes no deletion.
struct ReceiverJournalRecord {
  bool operator==(const ReceiverJournalRecord&) const = default;
  bool has_run(JournaledRun run) const { return std::ranges::count(backup_runs, run) > 0; }
  void add_run(JournaledRun run) {
    if (backup_runs.size() < kMaxBackupCount && !has_run(run)) backup_runs.push_back(run);
  }

  LogPoint point;                            // Of the latest view that the receiver has applied.
  std::uint64_t copy_token = 0;              // See CopySource.
  std::vector<JournaledSlot> slots;          // The complete ones.
  std::vector<AttemptId> confirmed_backups;  // At most kMaxBackupCount, like the next.
  std::vector<JournaledRun> backup_runs;     // The runs of which a view has listed a backup.
};

// Each half of the journal holds a record in which every field has its longest encoding.
constexpr std::size_t get_receiver_journal_bytes(std::size_t slot_count) {
  constexpr std::size_t kFixedBytes = 128;
  constexpr std::size_t kBytesPerSlot = 48;
  constexpr std::size_t kBytesPerBackup = 36;
  return 2 * (kFixedBytes + slot_count * kBytesPerSlot + kMaxBackupCount * kBytesPerBackup);
}

}  // namespace tfb
