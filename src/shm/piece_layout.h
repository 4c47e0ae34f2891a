// The layout of a piece buffer; see docs/reference/buffer-format.md. Each field has one writer.
#pragma once

#include "base/field_checksum.h"
#include "protocol/ids.h"
#include "protocol/last_frame.h"
#include "shm/buffer_file.h"
#include "tfb/piece_producer.h"

namespace tfb {

inline constexpr BufferFormat kPieceBufferFormat{{'T', 'F', 'B', 'P', 'I', 'E', 'C', 'E'}, 2};
inline constexpr const char* kPieceBufferName = "pieces.buffer";
inline constexpr const char* kProducerNotifierName = "producer.fifo";

inline constexpr std::int64_t kProducerLockOffset = 2;
inline constexpr std::int64_t kSenderLockOffset = 4;

inline constexpr std::uint64_t kSegmentsPerDescriptor = 4;
inline constexpr std::uint64_t kOverflowRingSize = 256;

// What a loan of size_bytes occupies in the region.
constexpr std::uint64_t get_loan_bytes(std::uint64_t size_bytes) {
  return std::max(get_aligned_size(size_bytes), kPieceAlignmentBytes);
}

using SharedWord = Shared<std::uint64_t>;
using SharedIndex = Shared<std::uint32_t>;

// What the sender has reported about a piece that it has read.
struct PieceResult {
  std::optional<Outcome> outcome;
  bool is_released = false;  // Implies an outcome.
};

struct SharedRun {
  std::uint64_t get_expected_checksum(std::uint64_t version) const {
    return compute_field_checksum(version, run_id.load(), first_frame_id.load(),
                                  end_frame_id.load(), has_end_frame_id.load(), is_active.load());
  }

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
  std::array<SharedWord, 2> run_checksums;
  // After a change, and while it is odd, the producer checks whether its files were deleted.
  SharedWord file_generation;

  // While file_generation has these bits, a sender is replacing the file, and no producer may
  // change a descriptor. There are many, so that damage does not set them.
  static constexpr std::uint64_t kReplacementMark = 0xFFFF'FFFF'0000'0001;
  bool is_being_replaced() const {
    return (file_generation.load() & kReplacementMark) == kReplacementMark;
  }
  void begin_generation() {
    file_generation.store(((file_generation.load() & 0xFFFF'FFFF) | 1) + 1);
  }
};

struct SharedOverflowRange {
  std::uint64_t get_expected_checksum(std::uint64_t loaded_frame_count) const {
    return compute_field_checksum(run_id.load(), first_frame_id.load(), loaded_frame_count);
  }

  SharedWord run_id, first_frame_id, frame_count;  // frame_count grows in the last entry.
};

// The LastFrame of PieceProducer::finish_run. It counts only while its checksum is right, so an
// interrupted write withdraws it.
struct SharedLastFrame {
  std::optional<LastFrame> load_declaration() const {
    const LastFrame last{{run_id.load(), frame_id.load()}, later_run_id.load()};
    const bool is_valid = last.key.run_id != 0 && checksum.load() == compute_checksum(last);
    return is_valid ? std::optional(last) : std::nullopt;
  }
  void store_declaration(const LastFrame& last) {
    run_id.store(last.key.run_id);
    frame_id.store(last.key.frame_id);
    later_run_id.store(last.later_run_id);
    checksum.store(compute_checksum(last));
  }
  void withdraw_declaration() { run_id.store(0); }

  // Call it before each publication. Only one later run id has space, so a second one withdraws the
  // declaration: a planned end then waits, and drops no frame.
  void record_piece(FrameKey stamped) {
    if (run_id.load() == 0 || stamped.frame_id <= frame_id.load() ||
        stamped.run_id == later_run_id.load()) {
      return;
    }
    const std::optional<LastFrame> last = load_declaration();
    if (!last || last->later_run_id != 0 || stamped.run_id == last->key.run_id)
      return withdraw_declaration();
    store_declaration({last->key, stamped.run_id});
  }

  // Release 0.4.0 has the same checksum, and leaves later_run_id at 0.
  static std::uint64_t compute_checksum(const LastFrame& last) {
    return compute_field_checksum(last.key.run_id, last.key.frame_id) ^ last.later_run_id;
  }

  SharedWord run_id, frame_id, checksum, later_run_id;
};

struct ProducerState {
  // Entries ever written to publish_ring.
  SharedWord publish_count;
  SharedWord overflow_count;
  // Set from before the producer checks is_being_replaced until after it has changed a descriptor.
  SharedIndex is_updating;
  alignas(32) SharedLastFrame last_frame;  // Release 0.3.0 uses the word before it.
  alignas(64) SharedIndex is_waiting;      // Set by the producer, and cleared by the sender.
  alignas(64) std::array<SharedOverflowRange, kOverflowRingSize> overflow_ranges;
};

static_assert(offsetof(ProducerState, is_waiting) == 64, "the buffer format fixes this offset");

enum class DescriptorKind : std::uint32_t { kSegments, kLoan, kSkipped, kOverflow, kDamaged };

struct alignas(64) PieceDescriptor {
  std::uint32_t get_expected_id_checksum(std::uint64_t piece_sequence) const {
    return static_cast<std::uint32_t>(compute_field_checksum(
        piece_sequence, run_id.load(), frame_id.load(), tag.load(), publish_time_ns.load()));
  }
  bool has_intact_id() const {
    return id_checksum.load() == get_expected_id_checksum(sequence.load());
  }

  // The value of publish_count that published the piece; 0 if the descriptor is free. Storing it is
  // the commit point of a publication.
  SharedWord sequence;
  SharedWord run_id, frame_id, tag;
  Shared<std::int64_t> publish_time_ns;  // By the producer's MachineClock.
  Shared<DescriptorKind> kind;
  SharedIndex segment_count, first_segment_index;
  SharedIndex id_checksum;
  // Of the kind and the segment list, and then of the readout's payload checksum if it gave one.
  SharedWord segments_checksum;
};

// The sender's record of the latest piece that it has read from a descriptor. The records follow
// the region, so a sequential copy of the file has the release of every payload that changed.
struct alignas(64) PieceRecord {
  static constexpr std::uint64_t kNoChecksum = 0;
  static constexpr std::uint64_t kCorruptPayload = UINT64_MAX;

  std::uint64_t get_expected_id_checksum() const {
    return compute_field_checksum(sequence.load(), run_id.load(), frame_id.load(),
                                  publish_time_ns.load()) ^
           quarantine_run_uid.load();
  }
  // Returns 0 if the record is unused or damaged.
  std::uint64_t get_verified_sequence() const {
    const std::uint64_t value = sequence.load();
    return value != 0 && id_checksum.load() == get_expected_id_checksum() ? value : 0;
  }

  SharedWord sequence, run_id, frame_id;
  Shared<std::int64_t> publish_time_ns;  // By the sender's MachineClock.
  SharedWord id_checksum;
  SharedWord payload_checksum;  // Of the first complete read.
  SharedWord result;            // A PieceResult, below a checksum of it and the sequence number.
  // See PieceStore::set_quarantine_run_uid. Release 0.4.0 has the same id_checksum while it is 0.
  SharedWord quarantine_run_uid;
};

// What the sender knows about the producer's clock; see ProducerClock.
struct SharedClock {
  Shared<std::int64_t> poll_time_ns, offset_ns;
};

struct SegmentEntry {
  SharedWord offset_bytes, size_bytes;
  // A piece's last segment has no link. These two then hold the readout's payload checksum, if any.
  SharedIndex next_index, checksum_high_bits;
};

struct VerifiedSegments {
  std::optional<std::uint64_t> supplied_checksum;  // Of the payload, from the readout.
};

struct PieceDimensions {
  std::uint64_t region_bytes = 0;
  std::uint64_t descriptor_count = 0;
};

// Throws std::runtime_error if a dimension is out of range.
BufferHeader make_piece_buffer_header(PieceDimensions dimensions);

struct PieceLayout {
  // Throws std::runtime_error if the header's dimensions do not match the file. A file of
  // version 1 has no sections after the region.
  explicit PieceLayout(const MappedFile& file) : PieceLayout(file, get_buffer_header(file)) {}
  PieceLayout(const MappedFile& file, BufferHeader header);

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

  // Visits a descriptor's segments likewise. Returns what its segments_checksum should be, or
  // nullopt if the list is invalid.
  template <typename Visitor>
  std::optional<std::uint64_t> read_segments(const PieceDescriptor& descriptor, DescriptorKind kind,
                                             Visitor visit) const {
    const std::uint32_t count = descriptor.segment_count.load();
    if (kind >= DescriptorKind::kDamaged || count > PieceProducer::kMaxSegmentCount) {
      return std::nullopt;
    }
    std::uint64_t checksum = compute_field_checksum(kind, count);
    const auto add_segment = [&](std::uint32_t index, std::uint64_t offset, std::uint64_t size) {
      checksum = compute_field_checksum(checksum, index, offset, size);
      visit(index, offset, size);
    };
    if (!visit_segments(descriptor.first_segment_index.load(), count, add_segment)) {
      return std::nullopt;
    }
    return checksum;
  }
  std::optional<std::uint64_t> compute_segments_checksum(const PieceDescriptor& descriptor) const {
    return read_segments(descriptor, descriptor.kind.load(), [](auto, auto, auto) {});
  }

  // Visits a descriptor's segments likewise. Returns nullopt if the list is invalid or damaged, or
  // if it is empty and the readout has given another checksum than that of no bytes.
  template <typename Visitor>
  std::optional<VerifiedSegments> verify_segments(const PieceDescriptor& descriptor,
                                                  DescriptorKind kind, Visitor visit) const {
    const SegmentEntry* last = nullptr;
    const auto checksum =
        read_segments(descriptor, kind, [&](std::uint32_t index, auto offset, auto size) {
          last = &segments[index];
          visit(index, offset, size);
        });
    if (!checksum) return std::nullopt;
    const std::uint64_t stored = descriptor.segments_checksum.load();
    if (stored == *checksum) return VerifiedSegments{};
    const std::uint64_t supplied =
        last == nullptr
            ? compute_checksum({})
            : std::uint64_t{last->checksum_high_bits.load()} << 32 | last->next_index.load();
    if (stored != compute_field_checksum(*checksum, supplied)) return std::nullopt;
    return VerifiedSegments{supplied};
  }
  // For a descriptor that is not yet published, and has the segments_checksum of its segments.
  void store_supplied_checksum(PieceDescriptor& descriptor, std::uint64_t payload_checksum) const;

  // Returns nullopt if the sender has not read the piece with this sequence number.
  std::optional<PieceResult> read_result(std::uint32_t index, std::uint64_t sequence) const;
  void write_result(std::uint32_t index, std::uint64_t sequence, PieceResult result) const;

  // Written by the sender, and read-only in the producer.
  SenderState* sender = nullptr;
  std::span<SharedWord> results;      // A second copy of each PieceRecord::result.
  std::span<SharedIndex> event_ring;  // Descriptors whose result changed.
  SharedClock* clock = nullptr;
  // Set from the creation or adoption of the file until a sender stores its state.
  SharedWord* is_state_outdated = nullptr;
  // The version of the state file that belongs to this buffer; 0 if it is unknown.
  SharedWord* state_version = nullptr;
  // Like SenderState::file_id, but it stays after an orderly exit.
  SharedWord* last_file_id = nullptr;
  std::span<PieceRecord> records;

  // Written by the producer. It may write from `producer` up to `clock`.
  ProducerState* producer = nullptr;
  std::span<PieceDescriptor> descriptors;
  std::span<SharedIndex> publish_ring;  // Descriptors in the order of publication.
  std::span<SegmentEntry> segments;
  std::span<std::uint8_t> region;
  std::span<SharedWord> overflow_checksums;  // Of each entry of overflow_ranges.
};

bool is_from_this_boot(const MappedFile& file);

// False until a sender has adopted it for a file of another boot, and for a copy that was taken
// while a sender ran: a piece that was released during the copy can have a later one's payload.
bool has_valid_payloads(const MappedFile& file);

}  // namespace tfb
