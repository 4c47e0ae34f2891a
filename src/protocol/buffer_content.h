// What the sender and receiver state machines exchange with their shared-memory buffers.
#pragma once

#include "protocol/attempt.h"

namespace tfb {

// Limit on the state that a sender stores beside its piece buffer.
inline constexpr std::size_t kMaxSenderStateBytes = 4000;
// Each half holds OutcomeHistory::kMaxSpanCount ranges of any ids.
inline constexpr std::size_t kOutcomeJournalBytes = 1280 << 10;

// A piece buffer's handle is a serial number above the index of the piece's descriptor.
inline constexpr int kDescriptorIndexBits = 24;
constexpr std::uint32_t get_descriptor_index(PieceHandle handle) {
  return static_cast<std::uint32_t>(to_integer(handle) % (1U << kDescriptorIndexBits));
}

enum class PieceKind : std::uint8_t { kData, kSkipped, kOverflow };

struct PublishedPiece {
  PieceHandle handle{};
  FrameKey key;
  PieceKind kind = PieceKind::kData;
  std::uint64_t size_bytes = 0;
  TimePoint publish_time;  // For a piece from before a reboot: older than the frame deadline.
  // An earlier sender process may have seen this piece.
  bool is_recovered = false;
  bool is_corrupt = false;           // Its payload is unusable, and `kind` is kSkipped.
  bool is_checksum_missing = false;  // The buffer has no record of a complete read.
  std::uint64_t sequence = 0;        // Of the publication, in its buffer. It starts at 1.
  std::uint64_t loan_bytes = 0;  // What the client library has allocated for it, if it is a loan.
  std::uint32_t segment_count = 0;  // Without empty segments.
};

enum class StoredSlotState : std::uint8_t {
  kSealed,    // Complete and verified against its checksums; no live worker holds it.
  kHeld,      // A live worker holds it. Receiver::release_slot or record_worker_loss follows.
  kReleased,  // A worker released it.
};

// A slot that an earlier receiver process left. Other slots are empty.
struct StoredSlot {
  SlotIndex slot_index = 0;
  FrameKey key;
  StoredSlotState state{};
  std::uint32_t delivery_count = 0;     // It saturates at 255.
  std::uint32_t lost_worker_count = 0;  // Worker exits that a running receiver process has seen.
  // Further losses, which release 0.3.0 has counted apart because another frame shared them.
  std::uint32_t ambiguous_loss_count = 0;
  FrameDigest frame_digest{};  // Of its piece table, like the sizes. A slot stores no RunUid.
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  Extent extent;  // With buffer_bytes, unless it is released: no other frame may be built there.
};

// A backup file. Its name has the first three fields, and its piece table gives the others, which
// are 0 if that is corrupt.
struct StoredBackup {
  FrameKey key;
  AttemptId attempt{};
  RunUid run_uid{};
  FrameDigest frame_digest{};
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  bool is_version2 = false;  // Its name has no run_uid or token, so it may be any cluster's.
  BackupOrigin origin;       // From the file header.
  bool is_corrupt = false;   // A read has shown it, and the file still exists.
};

}  // namespace tfb
