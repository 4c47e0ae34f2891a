#include "emulator/piece_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "base/bytes.h"
#include "base/index_allocator.h"
#include "base/mapped_file.h"

namespace tfb {

namespace {

constexpr std::uint64_t kUniqueWordBytes = sizeof(PieceContent::unique_word);

// Writes only a piece's unique word. The region starts with one cell for each such word. The
// pattern follows, and all pieces share it.
class SharedPatternWriter final : public PieceWriter {
 public:
  static constexpr std::uint32_t kCellCount = (1 << 17) - 8;
  static constexpr std::uint64_t kPatternOffset = kCellCount * kUniqueWordBytes;

  explicit SharedPatternWriter(std::span<std::uint8_t> region) : region_(region) {}

  std::optional<WrittenPiece> write_piece(const PieceContent& content) override {
    if (cells_.get_free_count() == 0) return std::nullopt;
    const std::uint32_t cell_index = cells_.allocate_index();
    write_cell(cell_index, content.unique_word);
    const std::uint64_t cell_bytes = std::min(content.size_bytes, kUniqueWordBytes);
    const Segment pattern{kPatternOffset + content.pattern_word_index * kUniqueWordBytes,
                          content.size_bytes - cell_bytes};
    return WrittenPiece{cell_index, {Segment{cell_index * kUniqueWordBytes, cell_bytes}, pattern}};
  }

  void inherit_piece(std::uint32_t cell_index, std::span<const Segment> /*segments*/) override {
    if (cell_index >= kCellCount) {
      throw std::runtime_error("the piece buffer holds pieces of a plan with ring_bytes");
    }
    // In a copy of the buffer that was not atomic, two pieces can have one cell.
    if (!cells_.is_used(cell_index)) cells_.reserve_index(cell_index);
  }

  void free_piece(std::uint32_t cell_index) override {
    write_cell(cell_index, 0);
    if (cells_.is_used(cell_index)) cells_.free_index(cell_index);
  }

 private:
  void write_cell(std::uint32_t cell_index, std::uint64_t word) {
    std::memcpy(&region_[cell_index * kUniqueWordBytes], &word, kUniqueWordBytes);
  }

  std::span<std::uint8_t> region_;
  IndexAllocator cells_{kCellCount};
};

// Writes every byte of each piece after the previous piece, wrapping at the end of the ring. It
// cannot pass the oldest held piece, however much memory is free beyond that.
class RingWriter final : public PieceWriter {
 public:
  RingWriter(std::span<std::uint8_t> ring, Bytes pattern)
      : ring_(ring), pattern_(std::move(pattern)) {}

  std::optional<WrittenPiece> write_piece(const PieceContent& content) override {
    if (content.size_bytes > get_free_bytes()) return std::nullopt;
    const WrittenPiece piece{next_allocation_id_++, get_next_segments(content.size_bytes)};
    if (content.size_bytes > 0) held_offsets_[piece.allocation_id] = write_offset_;
    const std::uint64_t word_bytes = std::min(content.size_bytes, kUniqueWordBytes);
    append_bytes(get_object_bytes(content.unique_word).first(word_bytes));
    append_bytes(ByteView(pattern_).subspan(content.pattern_word_index * kUniqueWordBytes,
                                            content.size_bytes - word_bytes));
    return piece;
  }

  void inherit_piece(std::uint32_t allocation_id, std::span<const Segment> segments) override {
    next_allocation_id_ = std::max(next_allocation_id_, allocation_id + 1);
    if (segments.empty() || segments.front().size_bytes == 0) return;
    held_offsets_[allocation_id] = segments.front().offset_bytes;
    if (allocation_id != held_offsets_.rbegin()->first) return;
    write_offset_ = segments.front().offset_bytes;
    for (const Segment& segment : segments) advance_write_offset(segment.size_bytes);
  }

  void free_piece(std::uint32_t allocation_id) override {
    if (const auto held = held_offsets_.extract(allocation_id)) ++ring_[held.mapped()];
  }

 private:
  std::uint64_t get_free_bytes() const {
    if (held_offsets_.empty()) return ring_.size();
    return (held_offsets_.begin()->second + ring_.size() - write_offset_) % ring_.size();
  }

  std::array<Segment, 2> get_next_segments(std::uint64_t size_bytes) const {
    const std::uint64_t first_bytes = std::min(size_bytes, ring_.size() - write_offset_);
    return {{{write_offset_, first_bytes}, {0, size_bytes - first_bytes}}};
  }

  void append_bytes(ByteView bytes) {
    const Segment first = get_next_segments(bytes.size())[0];
    std::copy_n(bytes.data(), first.size_bytes, &ring_[first.offset_bytes]);
    std::copy_n(bytes.data() + first.size_bytes, bytes.size() - first.size_bytes, ring_.data());
    advance_write_offset(bytes.size());
  }

  void advance_write_offset(std::uint64_t size_bytes) {
    write_offset_ = (write_offset_ + size_bytes) % ring_.size();
  }

  std::span<std::uint8_t> ring_;
  Bytes pattern_;
  std::map<std::uint32_t, std::uint64_t> held_offsets_;  // By allocation id, so oldest first.
  std::uint32_t next_allocation_id_ = 0;
  std::uint64_t write_offset_ = 0;
};

}  // namespace

std::unique_ptr<PieceWriter> make_piece_writer(const Plan& plan, std::uint32_t sender_index,
                                               PieceProducer& producer) {
  const std::uint64_t ring_bytes = plan.get_sender_group(sender_index).ring_bytes;
  const std::uint64_t pattern_bytes = get_pattern_bytes(plan, sender_index);
  const std::uint64_t required_bytes =
      ring_bytes > 0 ? ring_bytes : SharedPatternWriter::kPatternOffset + pattern_bytes;
  if (producer.get_region().size() < required_bytes) {
    throw std::runtime_error(fmt::format("the plan needs a piece buffer of {} bytes, and it has {}",
                                         required_bytes, producer.get_region().size()));
  }
  const std::span region = producer.get_region().first(required_bytes);
  if (ring_bytes == 0) {
    // After a restart this writes the same bytes again, so held pieces do not change.
    fill_pattern(plan, sender_index, region.last(pattern_bytes));
    return std::make_unique<SharedPatternWriter>(region);
  }
  producer.prefault_region();  // DMA memory is pinned.
  Bytes pattern(pattern_bytes);
  fill_pattern(plan, sender_index, pattern);
  return std::make_unique<RingWriter>(region, std::move(pattern));
}

}  // namespace tfb
