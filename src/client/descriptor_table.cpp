#include "client/descriptor_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tfb {

namespace {

template <typename T>
T& extend_to_index(std::vector<T>& entries, std::uint32_t index) {
  if (index >= entries.size()) entries.resize(index + 1);
  return entries[index];
}

}  // namespace

template <typename Visitor>
void DescriptorTable::visit_segments(std::uint32_t index, Visitor visit) const {
  std::uint32_t segment_index = descriptors_[index].first_segment_index;
  for (std::uint32_t count = descriptors_[index].segment_count; count > 0; --count) {
    visit(segment_index, segments_[segment_index].range);
    segment_index = segments_[segment_index].next_index;
  }
}

DescriptorTable::DescriptorTable(const PieceLayout& layout)
    : layout_(layout),
      stages_(layout.descriptors.size(), Stage::kFree),
      descriptor_allocator_(layout.descriptors.size()),
      segment_allocator_(layout.segments.size()),
      publish_count_(layout.producer->publish_count.load()),
      read_event_count_(layout.sender->event_count.load()) {
  descriptors_.reserve(layout.descriptors.size());
  segments_.reserve(layout.segments.size());
  inherit_descriptors();
}

void DescriptorTable::inherit_descriptors() {
  std::vector<std::uint32_t> held_indexes;
  for (auto index = static_cast<std::uint32_t>(stages_.size()); index-- > 0;) {
    const PieceDescriptor& descriptor = layout_.descriptors[index];
    const std::uint64_t sequence = descriptor.sequence.load();
    // A restored or damaged publish_count must not repeat a sequence number that has a result.
    publish_count_ = std::max(publish_count_, layout_.records[index].get_verified_sequence());
    if (sequence == 0) continue;
    descriptor_allocator_.reserve_index(index);
    if (!descriptor.has_intact_id()) {
      clear_segments(index);
      continue;
    }
    // The last producer may have ended right after the commit point of this publication.
    if (sequence > layout_.producer->publish_count.load()) {
      layout_.publish_ring[(sequence - 1) % layout_.publish_ring.size()].store(index);
      publish_count_ = std::max(publish_count_, sequence);
    }
    PrivateDescriptor& copy = extend_to_index(descriptors_, index);
    copy = {{descriptor.run_id.load(), descriptor.frame_id.load(), descriptor.tag.load()},
            sequence,
            descriptor.kind.load()};
    const auto result = layout_.read_result(index, sequence);
    copy.needs_memory = !result || !result->is_released;
    stages_[index] = Stage::kAwaitingOutcome;
    held_indexes.push_back(index);
  }
  layout_.producer->publish_count.store(publish_count_);
  inherit_segments(std::move(held_indexes));
}

void DescriptorTable::inherit_segments(std::vector<std::uint32_t> held_indexes) {
  // In a copy that was not atomic, a released piece can have the segment of a later one.
  std::ranges::sort(held_indexes, std::greater(),
                    [&](std::uint32_t index) { return descriptors_[index].sequence; });
  for (const std::uint32_t index : held_indexes) {
    const PieceDescriptor& descriptor = layout_.descriptors[index];
    PrivateDescriptor& copy = descriptors_[index];
    bool has_used_segment = false;
    std::vector<std::pair<std::uint32_t, Segment>> segments;
    const auto add_segment = [&](std::uint32_t segment_index, auto offset_bytes, auto size_bytes) {
      has_used_segment = has_used_segment || segment_allocator_.is_used(segment_index);
      if (has_used_segment) return;
      segment_allocator_.reserve_index(segment_index);
      segments.emplace_back(segment_index, Segment{offset_bytes, size_bytes});
    };
    if (!layout_.verify_segments(descriptor, copy.kind, add_segment) || has_used_segment) {
      for (const auto& segment : segments) segment_allocator_.free_index(segment.first);
      discard_payload(index);
      continue;
    }
    std::uint32_t* link = &copy.first_segment_index;
    for (const auto& [segment_index, range] : segments) {
      link = append_segment(copy, link, segment_index, range);
    }
  }
}

std::uint32_t* DescriptorTable::append_segment(PrivateDescriptor& descriptor, std::uint32_t* link,
                                               std::uint32_t segment_index, Segment range) {
  PrivateSegment& segment = extend_to_index(segments_, segment_index);
  segment.range = range;
  *link = segment_index;
  ++descriptor.segment_count;
  return &segment.next_index;
}

PublishResult DescriptorTable::publish_descriptor(PieceId id, DescriptorKind kind,
                                                  std::span<const Segment> segments,
                                                  std::optional<std::uint64_t> checksum) {
  if (descriptor_allocator_.get_free_count() == 0 ||
      segment_allocator_.get_free_count() < segments.size()) {
    record_overflow(id);
    return PublishResult::kOverflow;
  }
  const std::uint32_t index = descriptor_allocator_.allocate_index();
  PieceDescriptor& descriptor = layout_.descriptors[index];
  PrivateDescriptor& copy = extend_to_index(descriptors_, index);
  copy = {id, publish_count_ + 1, kind};
  std::uint32_t* private_link = &copy.first_segment_index;
  SharedIndex* link = &descriptor.first_segment_index;
  for (const Segment& segment : segments) {
    const std::uint32_t segment_index = segment_allocator_.allocate_index();
    SegmentEntry& entry = layout_.segments[segment_index];
    entry.offset_bytes.store(segment.offset_bytes);
    entry.size_bytes.store(segment.size_bytes);
    link->store(segment_index);
    link = &entry.next_index;
    private_link = append_segment(copy, private_link, segment_index, segment);
  }
  descriptor.segment_count.store(static_cast<std::uint32_t>(segments.size()));
  descriptor.run_id.store(id.run_id);
  descriptor.frame_id.store(id.frame_id);
  descriptor.tag.store(id.tag);
  descriptor.kind.store(kind);
  descriptor.publish_time_ns.store(clock_.get_machine_time().time_since_epoch() / 1ns);
  descriptor.id_checksum.store(descriptor.get_expected_id_checksum(publish_count_ + 1));
  descriptor.segments_checksum.store(layout_.compute_segments_checksum(descriptor).value());
  if (checksum) layout_.store_supplied_checksum(descriptor, *checksum);
  descriptor.sequence.store(publish_count_ + 1);
  // The ring cannot be full: an entry is read before its descriptor is released.
  layout_.publish_ring[publish_count_ % layout_.publish_ring.size()].store(index);
  layout_.producer->publish_count.store(++publish_count_);
  stages_[index] = Stage::kAwaitingOutcome;
  return PublishResult::kQueued;
}

void DescriptorTable::discard_payload(std::uint32_t index) {
  descriptors_[index].kind = DescriptorKind::kDamaged;
  descriptors_[index].segment_count = 0;
  clear_segments(index);
}

void DescriptorTable::clear_segments(std::uint32_t index) const {
  PieceDescriptor& descriptor = layout_.descriptors[index];
  descriptor.kind.store(DescriptorKind::kDamaged);
  descriptor.segment_count.store(0);
}

void DescriptorTable::record_overflow(PieceId id) const {
  ProducerState& state = *layout_.producer;
  const std::uint64_t count = state.overflow_count.load();
  const auto store_frame_count = [&](std::uint64_t position, std::uint64_t frame_count) {
    auto& range = state.overflow_ranges[position % kOverflowRingSize];
    range.frame_count.store(frame_count);
    layout_.overflow_checksums[position % kOverflowRingSize].store(
        range.get_expected_checksum(frame_count));
  };
  const std::uint64_t last_index = (count - 1) % kOverflowRingSize;
  const auto& last = state.overflow_ranges[last_index];
  const std::uint64_t frame_count = last.frame_count.load();
  if (last.run_id.load() == id.run_id && last.first_frame_id.load() + frame_count == id.frame_id &&
      layout_.overflow_checksums[last_index].load() == last.get_expected_checksum(frame_count)) {
    store_frame_count(count - 1, frame_count + 1);
    return;
  }
  auto& next = state.overflow_ranges[count % kOverflowRingSize];
  next.run_id.store(id.run_id);
  next.first_frame_id.store(id.frame_id);
  store_frame_count(count, 1);
  state.overflow_count.store(count + 1);
}

std::optional<DescriptorTable::Event> DescriptorTable::poll_event() {
  if (!has_pending_event() || !pending_) return std::nullopt;
  const auto [index, outcome, is_released] = *pending_;
  const PrivateDescriptor& descriptor = descriptors_[index];
  Event event{{PieceEvent::Kind::kOutcome, descriptor.id, outcome}, descriptor.kind};
  if (stages_[index] == Stage::kAwaitingOutcome) {
    stages_[index] = Stage::kAwaitingRelease;
    if (!is_released) pending_.reset();  // The release will have its own entry in the event ring.
    return event;
  }
  pending_.reset();
  event.event.kind = PieceEvent::Kind::kReleased;
  visit_segments(index, [&](std::uint32_t segment_index, Segment range) {
    segment_allocator_.free_index(segment_index);
    if (descriptor.needs_memory) event.freed_offset_bytes = range.offset_bytes;
  });
  layout_.descriptors[index].sequence.store(0);
  stages_[index] = Stage::kFree;
  descriptor_allocator_.free_index(index);
  return event;
}

bool DescriptorTable::has_pending_event() {
  while (!pending_) {
    const std::optional<std::uint32_t> index = pop_candidate_index();
    if (!index) return false;
    read_new_result(*index);
  }
  return true;
}

void DescriptorTable::read_new_result(std::uint32_t index) {
  if (index >= stages_.size() || stages_[index] == Stage::kFree) return;
  const auto result = layout_.read_result(index, descriptors_[index].sequence);
  if (!result || !result->outcome) return;
  if (stages_[index] == Stage::kAwaitingOutcome || result->is_released) {
    pending_ = {index, *result->outcome, result->is_released};
  }
}

// A piece's entries have left the cache since its publication. Its segments are prefetched later
// than its descriptor, which has their index.
void DescriptorTable::prefetch_events(std::uint64_t event_count) {
  constexpr std::uint64_t kDescriptorDistance = 24;
  constexpr std::uint64_t kSegmentDistance = 10;
  const auto get_index = [&](std::uint64_t position) {
    return layout_.event_ring[position % layout_.event_ring.size()].load();
  };
  const std::uint64_t end_position = std::min(event_count, read_event_count_ + kDescriptorDistance);
  for (auto position = std::max(prefetched_event_count_, read_event_count_);
       position < end_position; ++position) {
    const std::uint32_t index = get_index(position);
    if (index >= descriptors_.size() || index >= layout_.records.size()) continue;
    prefetch_object(stages_[index]);
    prefetch_object(descriptors_[index]);
    prefetch_object(layout_.records[index].result);
    prefetch_object(layout_.descriptors[index].sequence);
  }
  prefetched_event_count_ = end_position;
  if (read_event_count_ + kSegmentDistance >= event_count) return;
  const std::uint32_t index = get_index(read_event_count_ + kSegmentDistance);
  if (index < descriptors_.size() && descriptors_[index].segment_count > 0) {
    prefetch_object(segments_[descriptors_[index].first_segment_index]);
  }
}

std::optional<std::uint32_t> DescriptorTable::pop_candidate_index() {
  if (scan_index_ < stages_.size()) return scan_index_++;
  if (layout_.sender->event_count.load() == read_event_count_) return std::nullopt;
  const std::uint64_t ring_size = layout_.event_ring.size();
  const std::uint32_t index = layout_.event_ring[read_event_count_ % ring_size].load();
  const std::uint64_t event_count = layout_.sender->event_count.load();
  if (event_count - read_event_count_ < ring_size) {
    prefetch_events(event_count);
    ++read_event_count_;
    return index;
  }
  // The sender may have overwritten the entry.
  read_event_count_ = event_count;
  scan_index_ = 1;
  return 0;
}

std::vector<DescriptorTable::Entry> DescriptorTable::get_entries() const {
  std::vector<Entry> entries;
  for (std::uint32_t index = 0; index < stages_.size(); ++index) {
    if (stages_[index] == Stage::kFree) continue;
    const PrivateDescriptor& descriptor = descriptors_[index];
    entries.push_back({{descriptor.id}, descriptor.kind, index, descriptor.needs_memory});
    visit_segments(index,
                   [&](auto, Segment range) { entries.back().piece.segments.push_back(range); });
  }
  return entries;
}

}  // namespace tfb
