// How a receiver asks about a copy that the log may have lost. See docs/internals/consensus.md.
#pragma once

#include <optional>

#include "protocol/backup_origin.h"
#include "protocol/ids.h"

namespace tfb {

// In one report. Further backups are claimed after the verdicts on these.
inline constexpr std::size_t kMaxClaimCount = kMaxSlotCount + kMaxBackupCount;

// A complete copy that its receiver neither deletes nor offers until a view lists it or has its
// verdict. Stored format.
struct CopyClaim {
  bool operator==(const CopyClaim&) const = default;
  bool is_slot() const { return backup_attempt == AttemptId{}; }

  FrameKey key;
  AttemptId backup_attempt{};  // 0 for a slot.
  // Unknown for a slot that the journal lacks, and for a file of format version 2.
  std::optional<RunUid> run_uid;
  FrameDigest frame_digest{};
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  bool is_saved = false;          // The receiver knows of a save.
  bool is_released = false;       // Reconstructed, or failed and written to a file.
  bool is_run_journaled = false;  // It shows that the copy is this cluster's, as `origin` can.
  BackupOrigin origin;            // Empty for a slot.
};

enum class CopyAction : std::uint8_t {
  kDelete,
  kQuarantine,  // The log cannot list it: a slot is written to a file, and a backup stays one.
  kLeave,       // The file may be another cluster's. It is claimed again when the log gains a run.
  kCount
};

struct CopyVerdict {
  bool operator==(const CopyVerdict&) const = default;

  CopyClaim claim;
  CopyAction action{};
};

}  // namespace tfb
