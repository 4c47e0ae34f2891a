#pragma once

#include <vector>

#include "protocol/buffer_content.h"

namespace tfb {

struct BufferLimits {
  std::uint64_t region_bytes = 0;
  std::uint64_t piece_count = 0;
  std::uint64_t segment_count = 0;
  Duration ring_duration{};  // 0: the readout has declared no ring.
};

// Compares a sender's held pieces with the limits that are declared or exact. Offsets are not
// evaluated: a ring and a pool can publish the same ones.
class BufferMonitor {
 public:
  explicit BufferMonitor(BufferLimits limits) : limits_(limits) {}

  // Call in the order of publication. No two held pieces have the same descriptor index.
  void add_piece(const PublishedPiece& piece);
  void remove_piece(PieceHandle handle);
  // Starts to load what remove_piece needs.
  void prefetch_piece(PieceHandle handle) const;
  // True from three quarters of any limit. A ring advances only while its readout publishes.
  bool is_nearly_full() const;

 private:
  // The pieces that occupy the region form a circular list, in the order of publication.
  struct Payload {
    bool is_empty() const { return loan_bytes == 0 && segment_count == 0; }

    TimePoint publish_time;
    std::uint64_t loan_bytes = 0;
    std::uint32_t segment_count = 0;
    std::uint32_t previous_index = 0;
    std::uint32_t next_index = 0;
  };

  static std::uint32_t get_index(PieceHandle handle) { return get_descriptor_index(handle) + 1; }

  BufferLimits limits_;
  std::vector<Payload> payloads_{1};  // By get_index. The first is the list's sentinel.
  TimePoint latest_publish_time_ = kLongAgo;
  std::uint64_t piece_count_ = 0;
  std::uint64_t segment_count_ = 0;
  std::uint64_t loan_bytes_ = 0;
};

}  // namespace tfb
