// The message of the simulated piece transport.
#pragma once

#include "protocol/ids.h"

namespace tfb::simulation {

// The bytes from offset_bytes up to end_bytes of one piece.
struct ChunkMessage {
  AttemptId attempt{};
  FrameKey payload_key;  // Stands for the payload: the frame that the readout published it for.
  std::uint64_t offset_bytes = 0;
  std::uint64_t end_bytes = 0;
  std::uint64_t piece_bytes = 0;
};

}  // namespace tfb::simulation
