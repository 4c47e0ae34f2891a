// The two ways in which a readout uses its region; see docs/development/emulators.md.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "emulator/workload.h"
#include "tfb/piece_producer.h"

namespace tfb {

struct WrittenPiece {
  std::uint32_t allocation_id = 0;  // Unique among the held pieces, and below 2^30.
  std::array<Segment, 2> segments{};
};

class PieceWriter {
 public:
  virtual ~PieceWriter() = default;

  // Returns nullopt if the region has no space for the piece.
  virtual std::optional<WrittenPiece> write_piece(const PieceContent& content) = 0;
  // Marks the memory of a piece that an earlier process wrote as held. Precedes all other calls.
  virtual void inherit_piece(std::uint32_t allocation_id, std::span<const Segment> segments) = 0;
  // Also changes the piece's bytes, so that reconstruction detects a sender that still reads them.
  virtual void free_piece(std::uint32_t allocation_id) = 0;
};

// Writes as a DMA ring if the sender's group has ring_bytes. `producer` must outlive the result.
// Throws std::runtime_error if its region is too small for the plan.
std::unique_ptr<PieceWriter> make_piece_writer(const Plan& plan, std::uint32_t sender_index,
                                               PieceProducer& producer);

}  // namespace tfb
