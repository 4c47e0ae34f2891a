#include "client/descriptor_table.h"

#include <algorithm>

namespace tfb {

namespace {

std::uint32_t pop_index(std::vector<std::uint32_t>& stack) {
  const std::uint32_t index = stack.back();
  stack.pop_back();
  return index;
}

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
      publish_count_(layout.producer->publish_count.load()),
      read_event_count_(layout.sender->event_count.load()) {
  descriptors_.reserve(layout.descriptors.size());
  segments_.reserve(layout.segments.size());
  inherit_descriptors();
  layout_.producer->first_sequence.store(publish_count_ + 1);
}

void DescriptorTable::inherit_descriptors() {
  std::vector<std::uint32_t> held_indexes;
  for (auto index = static_cast<std::uint32_t>(stages_.size()); index-- > 0;) {
    const PieceDescriptor& descriptor = layout_.descriptors[index];
    const std::uint64_t sequence = descriptor.sequence.load();
    // A restored or damaged publish_count must not repeat a sequence number that has a result.
    publish_count_ = std::max(publish_count_, layout_.records[index].get_verified_sequence());
    if (sequence == 0) {
      free_descriptors_.push_back(index);
      continue;
    }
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
  std::vector<bool> is_segment_used(layout_.segments.size());
  for (const std::uint32_t index : held_indexes) {
    const PieceDescriptor& descriptor = layout_.descriptors[index];
    PrivateDescriptor& copy = descriptors_[index];
    bool has_used_segment = false;
    std::vector<std::pair<std::uint32_t, Segment>> segments;
    const auto add_segment = [&](std::uint32_t segment_index, auto offset_bytes, auto size_bytes) {
      has_used_segment = has_used_segment || is_segment_used[segment_index];
      segments.emplace_back(segment_index, Segment{offset_bytes, size_bytes});
    };
    if (layout_.read_segments(descriptor, copy.kind, add_segment) !=
            descriptor.segments_checksum.load() ||
        has_used_segment) {
      discard_payload(index);
      continue;
    }
    std::uint32_t* link = &copy.first_segment_index;
    for (const auto& [segment_index, range] : segments) {
      is_segment_used[segment_index] = true;
      link = append_segment(copy, link, segment_index, range);
    }
  }
  free_segments_.reserve(is_segment_used.size());
  for (auto index = static_cast<std::uint32_t>(is_segment_used.size()); index-- > 0;) {
    if (!is_segment_used[index]) free_segments_.push_back(index);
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
                                                  std::span<const Segment> segments) {
  if (free_descriptors_.empty() || free_segments_.size() < segments.size()) {
    record_overflow(id);
    return PublishResult::kOverflow;
  }
  const std::uint32_t index = pop_index(free_descriptors_);
  PieceDescriptor& descriptor = layout_.descriptors[index];
  PrivateDescriptor& copy = extend_to_index(descriptors_, index);
  copy = {id, publish_count_ + 1, kind};
  std::uint32_t* private_link = &copy.first_segment_index;
  SharedIndex* link = &descriptor.first_segment_index;
  for (const Segment& segment : segments) {
    const std::uint32_t segment_index = pop_index(free_segments_);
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
  if (!has_pending_event() || !candidate_index_) return std::nullopt;
  const std::uint32_t index = *candidate_index_;
  const PrivateDescriptor& descriptor = descriptors_[index];
  const Outcome outcome = find_new_result(index).value().outcome.value();
  Event event{{PieceEvent::Kind::kOutcome, descriptor.id, outcome}, descriptor.kind};
  if (stages_[index] == Stage::kAwaitingOutcome) {
    stages_[index] = Stage::kAwaitingRelease;
    return event;
  }
  event.event.kind = PieceEvent::Kind::kReleased;
  visit_segments(index, [&](std::uint32_t segment_index, Segment range) {
    free_segments_.push_back(segment_index);
    if (descriptor.needs_memory) event.freed_offset_bytes = range.offset_bytes;
  });
  layout_.descriptors[index].sequence.store(0);
  stages_[index] = Stage::kFree;
  free_descriptors_.push_back(index);
  return event;
}

bool DescriptorTable::has_pending_event() {
  while (!candidate_index_ || !find_new_result(*candidate_index_)) {
    candidate_index_ = pop_candidate_index();
    if (!candidate_index_) return false;
  }
  return true;
}

std::optional<PieceResult> DescriptorTable::find_new_result(std::uint32_t index) const {
  if (index >= stages_.size() || stages_[index] == Stage::kFree) return std::nullopt;
  const auto result = layout_.read_result(index, descriptors_[index].sequence);
  const bool is_new = result && result->outcome &&
                      (stages_[index] == Stage::kAwaitingOutcome || result->is_released);
  return is_new ? result : std::nullopt;
}

std::optional<std::uint32_t> DescriptorTable::pop_candidate_index() {
  if (scan_index_ < stages_.size()) return scan_index_++;
  if (layout_.sender->event_count.load() == read_event_count_) return std::nullopt;
  const std::uint64_t ring_size = layout_.event_ring.size();
  const std::uint32_t index = layout_.event_ring[read_event_count_ % ring_size].load();
  const std::uint64_t event_count = layout_.sender->event_count.load();
  if (event_count - read_event_count_ < ring_size) {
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
