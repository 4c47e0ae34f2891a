// What the sender and receiver state machines exchange with their shared-memory buffers.
#pragma once

#include "protocol/attempt.h"

namespace tfb {

// Limit on the state that a sender stores beside its piece buffer.
inline constexpr std::size_t kMaxSenderStateBytes = 4000;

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
  std::uint64_t offset_bytes = 0;    // Of its first segment that is not shared.
  bool is_loan = false;              // The client library has chosen that offset.
  bool is_first_of_producer = false;
  // Of segments at the same offset as in the previous piece, such as a constant header. It is 0 if
  // that applies to all segments.
  std::uint64_t shared_bytes = 0;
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
  // Losses that it has seen too, but that another frame may have caused.
  std::uint32_t ambiguous_loss_count = 0;
};

}  // namespace tfb
