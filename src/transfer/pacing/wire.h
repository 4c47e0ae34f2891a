// The records of a data connection. docs/internals/transfer.md describes the format.
#pragma once

#include <bit>
#include <cstdint>

#include "transfer/pacing/piece_schedule.h"

namespace tfb {

static_assert(std::endian::native == std::endian::little, "records are sent as they are in memory");

// The start of a piece, which the receiver has from an earlier connection.
struct PartialPiece {
  AttemptId attempt{};
  std::uint64_t received_bytes = 0;
};

// The receiver's greeting in the handshake, encoded with base/codec.h.
struct DataGreeting {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  SenderId sender_id{};  // Of the addressed sender. It only sets the phase of its schedule.
  ReceiverLink link{};
  PartialPiece partial_piece{};
};

inline constexpr std::uint32_t kMaxChunkBytes = 1 << 20;

enum class ChunkKind : std::uint16_t {
  kPayload = 1,  // chunk_bytes of the piece follow, starting at offset_bytes.
  kTailProbe,    // Its acknowledgement shows the sender's TCP what was lost before it.
  kEchoRequest,  // The receiver answers with a kEcho of `checksum`.
  kLossReport,   // Answers a kLossQuery. `checksum` counts the connection's lost packets.
  // Whole pieces of consecutive attempts follow, each after kPackedHeaderBytes. `checksum` counts
  // them, and piece_bytes equals chunk_bytes.
  kPackedPieces,
};

// A piece's size in 4 bytes, and its checksum.
inline constexpr std::uint64_t kPackedHeaderBytes = 12;

// From sender to receiver. A connection carries one piece at a time, in order. A piece may be
// abandoned between two chunks. It begins at offset 0, or where the greeting's PartialPiece ends.
struct ChunkHeader {
  AttemptId attempt{};
  std::uint64_t piece_bytes = 0;
  std::uint64_t offset_bytes = 0;
  std::uint64_t checksum = 0;  // XXH3-64 of the whole piece, in its last chunk.
  std::uint32_t chunk_bytes = 0;
  ChunkKind kind{};
  std::uint16_t header_checksum = 0;
};
static_assert(sizeof(ChunkHeader) == 40);

// Returns `header` with header_checksum set.
ChunkHeader seal_header(ChunkHeader header);
// Checks header_checksum, the kind, and that the chunk lies within the piece.
bool is_valid_header(const ChunkHeader& header);

inline constexpr std::uint64_t kWholePiece = UINT64_MAX;

enum class FeedbackKind : std::uint64_t {
  // The attempt's piece is due at once up to the offset `bytes`, and so are all earlier pieces.
  kGrant = 1,
  kProbe,      // A grant for an overdue piece. A sender in retransmission backoff disconnects.
  kGrantMode,  // With `bytes` 1, only grants make bytes due. With 0, the PieceSchedule does too.
  kEcho,       // `bytes` is the `checksum` of a kEchoRequest.
  kLossQuery,  // A piece of the attempt had a gap, which may have been a loss or a reordering.
};

// From receiver to sender.
struct Feedback {
  FeedbackKind kind{};
  AttemptId attempt{};
  std::uint64_t bytes = 0;
  std::uint64_t answer_delay_ms = 0;  // Of a kEcho: how long its request has waited in the socket.
};
static_assert(sizeof(Feedback) == 32);

}  // namespace tfb
