// The message of the simulated piece transport.
#pragma once

#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace tfb::simulation {

struct PieceContent {
  FrameKey payload_key;
  std::uint64_t size_bytes = 0;
};

// The bytes from offset_bytes up to end_bytes of one piece.
struct ChunkMessage {
  AttemptId attempt{};
  FrameKey payload_key;  // Stands for the payload: the frame that the readout published it for.
  std::uint64_t offset_bytes = 0;
  std::uint64_t end_bytes = 0;
  std::uint64_t piece_bytes = 0;
  std::optional<std::uint64_t> echo_timestamp;  // If set, it is an echo request without bytes.
  // If not empty, the chunk has these whole pieces of consecutive attempts instead.
  std::vector<PieceContent> packed_pieces{};
};

}  // namespace tfb::simulation
