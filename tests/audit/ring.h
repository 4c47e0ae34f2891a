// Uses a producer's region in order, as a DMA ring does.
#pragma once

#include <algorithm>
#include <map>

#include "tfb/piece_producer.h"

namespace audit {

class Ring {
 public:
  // Continues at the largest gap between the inherited pieces.
  explicit Ring(const tfb::PieceProducer& producer) : region_(producer.get_region()) {
    for (const tfb::HeldPiece& piece : producer.get_held_pieces()) {
      hold_segments(piece.id.tag, piece.segments);
    }
    for (const auto& [offset, end] : held_ends_) {
      const std::uint64_t start = end % region_.size();
      if (count_free_bytes(start) > count_free_bytes(write_offset_)) write_offset_ = start;
    }
  }

  // Returns nullopt if a held piece is in the way.
  std::optional<std::vector<tfb::Segment>> write_piece(std::uint64_t tag,
                                                       std::span<const std::uint8_t> payload) {
    if (payload.size() > count_free_bytes(write_offset_)) return std::nullopt;
    std::vector<tfb::Segment> segments;
    while (!payload.empty()) {
      const std::size_t size = std::min(payload.size(), region_.size() - write_offset_);
      std::ranges::copy(payload.first(size), &region_[write_offset_]);
      segments.push_back({write_offset_, size});
      payload = payload.subspan(size);
      write_offset_ = (write_offset_ + size) % region_.size();
    }
    hold_segments(tag, segments);
    return segments;
  }

  void free_piece(std::uint64_t tag) {
    while (const auto entry = offsets_by_tag_.extract(tag)) held_ends_.erase(entry.mapped());
  }

 private:
  void hold_segments(std::uint64_t tag, const std::vector<tfb::Segment>& segments) {
    for (const tfb::Segment& segment : segments) {
      held_ends_[segment.offset_bytes] = segment.offset_bytes + segment.size_bytes;
      offsets_by_tag_.emplace(tag, segment.offset_bytes);
    }
  }

  std::uint64_t count_free_bytes(std::uint64_t offset) const {
    if (held_ends_.empty()) return region_.size();
    const auto next = held_ends_.lower_bound(offset);
    return (next == held_ends_.end() ? held_ends_.begin()->first + region_.size() : next->first) -
           offset;
  }

  std::span<std::uint8_t> region_;
  std::map<std::uint64_t, std::uint64_t> held_ends_;  // By the segment's offset.
  std::multimap<std::uint64_t, std::uint64_t> offsets_by_tag_;
  std::uint64_t write_offset_ = 0;
};

}  // namespace audit
