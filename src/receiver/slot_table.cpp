#include "receiver/slot_table.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {

std::optional<SlotStatus> Slot::get_status() const {
  switch (state) {
    case SlotState::kMissing:
      return SlotStatus::kMissing;
    case SlotState::kBuilding:
      return SlotStatus::kBuilding;
    case SlotState::kComplete:
      return SlotStatus::kComplete;
    case SlotState::kReleased:
      return SlotStatus::kReleased;
    case SlotState::kFailed:
      return SlotStatus::kFailed;
    default:
      return std::nullopt;
  }
}

SlotTable::SlotTable(const ReceiverOptions& options) : slots_(options.profile.slot_count) {
  for (const StoredSlot& stored : options.stored_slots) {
    const SlotState state = stored.state == StoredSlotState::kSealed ? SlotState::kSealed
                            : stored.state == StoredSlotState::kHeld ? SlotState::kDelivered
                                                                     : SlotState::kReleased;
    slots_.at(stored.slot_index) = {.state = state,
                                    .key = stored.key,
                                    .frame_digest = stored.frame_digest,
                                    .frame_bytes = stored.frame_bytes,
                                    .payload_bytes = stored.payload_bytes};
    used_end_ = std::max(used_end_, stored.slot_index + 1);
  }
}

void SlotTable::occupy_slot(SlotIndex slot_index, FrameKey key) {
  Slot& slot = get_slot(slot_index);
  check_invariant(slot.state == SlotState::kEmpty, "a frame gets only an empty slot");
  slot = {.state = SlotState::kMissing, .key = key, .is_listed = true};
  used_end_ = std::max(used_end_, slot_index + 1);
}

void SlotTable::trim_used_slots() {
  while (used_end_ > 0 && slots_[used_end_ - 1].state == SlotState::kEmpty) --used_end_;
}

bool SlotTable::has_delivered_frame() const {
  return std::ranges::any_of(get_used_slots(),
                             [](const Slot& slot) { return slot.state == SlotState::kDelivered; });
}

}  // namespace tfb
