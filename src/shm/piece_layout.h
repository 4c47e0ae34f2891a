// The layout of a piece buffer; see docs/buffer-format.md. Each field has one writer.
#pragma once

#include "shm/buffer_file.h"
#include "tfb/outcome.h"

namespace tfb {

inline constexpr BufferFormat kPieceBufferFormat{{'T', 'F', 'B', 'P', 'I', 'E', 'C', 'E'}, 1};
inline constexpr const char* kPieceBufferName = "pieces.buffer";
inline constexpr const char* kProducerNotifierName = "producer.fifo";

inline constexpr std::int64_t kProducerLockOffset = 2;
inline constexpr std::int64_t kSenderLockOffset = 4;

inline constexpr std::uint64_t kSegmentsPerDescriptor = 4;
inline constexpr std::uint64_t kOverflowRingSize = 256;

using SharedWord = Shared<std::uint64_t>;
using SharedIndex = Shared<std::uint32_t>;

// What the sender has reported about the piece with this sequence number.
struct PieceResult {
  std::uint64_t sequence = 0;
  bool is_released = false;
  Outcome outcome{};

  std::uint64_t encode_word() const {
    return sequence << 8 | (is_released ? 0x80U : 0U) | static_cast<std::uint64_t>(outcome);
  }
  // Returns nullopt unless `word` is a valid result for `sequence`.
  static std::optional<PieceResult> decode_word(std::uint64_t word, std::uint64_t sequence) {
    const auto outcome = static_cast<Outcome>(word & 0x7F);
    if (word >> 8 != sequence || outcome >= Outcome::kCount) return std::nullopt;
    return PieceResult{sequence, (word & 0x80) != 0, outcome};
  }
};

struct SharedRun {
  SharedWord run_id, first_frame_id, end_frame_id;
  SharedIndex has_end_frame_id, is_active;
};

struct SenderState {
  // Entries ever written to event_ring. A producer that is a whole ring behind scans all results.
  SharedWord event_count;
  // Progress through overflow_ranges: the entry, and the frames of it that were read.
  SharedWord overflow_position, overflow_frame_count;
  SharedWord run_version;  // runs[run_version % 2] is current.
  std::array<SharedRun, 2> runs;
  SharedWord file_id;  // Of the file that a sender has opened; 0 after an orderly exit.
};

struct SharedOverflowRange {
  SharedWord run_id, first_frame_id, frame_count;  // frame_count grows in the last entry.
};

struct ProducerState {
  // Entries ever written to publish_ring. Storing it is the commit point of a publication.
  SharedWord publish_count;
  SharedWord overflow_count;
  alignas(64) SharedIndex is_waiting;  // Set by the producer, and cleared by the sender.
  alignas(64) std::array<SharedOverflowRange, kOverflowRingSize> overflow_ranges;
};

enum class DescriptorKind : std::uint32_t { kSegments, kLoan, kSkipped, kOverflow };

struct alignas(64) PieceDescriptor {
  // The value of publish_count that published the piece; 0 if the descriptor is free.
  SharedWord sequence;
  SharedWord run_id, frame_id, tag;
  Shared<std::int64_t> publish_time_ns;  // CLOCK_MONOTONIC.
  Shared<DescriptorKind> kind;
  SharedIndex segment_count, first_segment_index;
};

struct SegmentEntry {
  SharedWord offset_bytes, size_bytes;
  SharedIndex next_index;
};

struct PieceDimensions {
  std::uint64_t region_bytes = 0;
  std::uint64_t descriptor_count = 0;
};

// Throws std::runtime_error if a dimension is out of range.
BufferHeader make_piece_buffer_header(PieceDimensions dimensions);

struct PieceLayout {
  // Throws std::runtime_error if the header's dimensions do not match the file.
  explicit PieceLayout(const MappedFile& file);

  // Follows a descriptor's segment list and calls visit(index, offset_bytes, size_bytes). Returns
  // false at the first segment that is outside the table or the region.
  template <typename Visitor>
  bool visit_segments(std::uint32_t index, std::uint32_t count, Visitor visit) const {
    for (; count > 0; --count) {
      if (index >= segments.size()) return false;
      const std::uint64_t offset_bytes = segments[index].offset_bytes.load();
      const std::uint64_t size_bytes = segments[index].size_bytes.load();
      if (!contains_range(offset_bytes, size_bytes)) return false;
      visit(index, offset_bytes, size_bytes);
      index = segments[index].next_index.load();
    }
    return true;
  }

  bool contains_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
    return offset_bytes <= region.size() && size_bytes <= region.size() - offset_bytes;
  }

  // Written by the sender, and read-only in the producer.
  SenderState* sender = nullptr;
  std::span<SharedWord> results;      // An encoded PieceResult for each descriptor.
  std::span<SharedIndex> event_ring;  // Descriptors whose result changed.

  // Written by the producer. `producer` is the first byte that it may write.
  ProducerState* producer = nullptr;
  std::span<PieceDescriptor> descriptors;
  std::span<SharedIndex> publish_ring;  // Descriptors in the order of publication.
  std::span<SegmentEntry> segments;
  std::span<std::uint8_t> region;
};

// False after a reboot, since payloads are not synced. Also false for a copy that was taken while a
// sender ran: a piece that was released during the copy can have the payload of a later one.
bool has_valid_payloads(const MappedFile& file);

}  // namespace tfb
