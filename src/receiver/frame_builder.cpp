#include "receiver/frame_builder.h"

#include "base/check.h"

namespace tfb {

FrameBuilder::FrameBuilder(const ReceiverOptions& options, SlotTable& table, ReceiverOutput& output)
    : options_(options), table_(table), output_(output) {
  for (const StoredSlot& stored : options.stored_slots)
    extents_.add_stored_extent(stored.slot_index, stored.key, stored.extent);
}

void FrameBuilder::apply_view(const std::vector<ListedFrame>& frames) {
  blocked_frames_.clear();
  extents_.apply_view(frames);
}

void FrameBuilder::apply_listing(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = table_.get_slot(slot_index);
  // A retired receiver that returns can be assigned its own frame. An open attempt blocks its
  // moves.
  slot.has_redundant_attempt = frame.attempt != AttemptId{} && !slot.get_status();
  if (slot.has_redundant_attempt) table_.set_reported_field(slot.attempt, frame.attempt);
  const bool was_incomplete = std::exchange(slot.assembly.is_incomplete, frame.is_incomplete);
  if (slot.state == SlotState::kBuilding && was_incomplete && !frame.is_incomplete) {
    output_.resume_assembly(slot.attempt);
  }
  if (slot.state == SlotState::kMissing) advance_missing_frame(slot_index, frame);
}

void FrameBuilder::retry_blocked_frames() {
  for (const auto& [index, frame] : std::exchange(blocked_frames_, {}))
    advance_missing_frame(index, frame);
}

// Senders push an attempt's pieces only once, so a refetch is requested only with an extent.
void FrameBuilder::advance_missing_frame(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = table_.get_slot(slot_index);
  check_invariant(slot.state == SlotState::kMissing && slot.key == frame.key,
                  "an assembly writes only to the slot that is reserved for its frame");
  std::optional<Extent>& extent = slot.assembly.extent;
  const bool has_open_attempt = frame.attempt != AttemptId{};
  if (!can_build(frame) || (!has_open_attempt && frame.frame_bytes == 0)) return;
  if (!extent || extent->size_bytes < frame.frame_bytes) {
    extents_.free_extent(slot_index);
    extent = extents_.reserve_extent(slot_index, frame);
  }
  table_.set_reported_field(slot.assembly.is_blocked, !extent);
  if (!extent) blocked_frames_[slot_index] = frame;
  if (!extent || !has_open_attempt) return;
  slot.state = SlotState::kBuilding;
  slot.attempt = frame.attempt;
  table_.get_event_counters().refetched_count += frame.is_saved ? 1 : 0;
  output_.begin_assembly({frame.attempt,
                          frame.key,
                          slot_index,
                          frame.frame_bytes,
                          frame.senders,
                          frame.is_incomplete,
                          frame.piece_ids,
                          frame.source,
                          frame.is_saved,
                          frame.run_uid,
                          frame.frame_digest,
                          {},
                          frame.payload_bytes,
                          *extent});
  output_.reach_fault_point(FaultPoint::kBuilding);
}

// A saved frame may predate this process's configuration. It then stays missing, and the leader
// moves it to another receiver.
bool FrameBuilder::can_build(const ListedFrame& frame) const {
  return frame.frame_bytes <= options_.profile.slot_bytes &&
         frame.senders.size() <= options_.max_piece_count &&
         can_reach_source(frame, options_.sender_count);
}

void FrameBuilder::complete_assembly(AttemptId attempt, FrameDigest frame_digest) {
  for (Slot& slot : table_.get_used_slots()) {
    if (slot.state != SlotState::kBuilding || slot.attempt != attempt) continue;
    output_.reach_fault_point(FaultPoint::kBeforeAck);
    slot.state = SlotState::kComplete;
    slot.frame_digest = frame_digest;
    table_.mark_changed();
  }
}

void FrameBuilder::cancel_assembly(const Slot& slot) {
  if (slot.state == SlotState::kBuilding) output_.cancel_assembly(slot.attempt);
}

void FrameBuilder::clear_slot(SlotIndex slot_index) {
  output_.clear_slot(slot_index);
  extents_.free_extent(slot_index);
}

std::vector<FrameKey> FrameBuilder::list_blocked_frames() const {
  std::vector<FrameKey> keys;
  keys.reserve(blocked_frames_.size());
  for (const auto& [slot_index, frame] : blocked_frames_) keys.push_back(frame.key);
  return keys;
}

// New frames must not take the space that a blocked frame waits for.
std::vector<Extent> FrameBuilder::list_unlisted_extents() const {
  if (!blocked_frames_.empty()) return {{0, options_.profile.buffer_bytes}};
  return extents_.list_unlisted_extents();
}

}  // namespace tfb
