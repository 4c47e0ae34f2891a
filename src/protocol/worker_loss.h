#pragma once

#include <cstdint>

#include "protocol/ids.h"

namespace tfb {

using SlotMask = std::uint64_t;
static_assert(kMaxSlotCount <= 64);

constexpr SlotMask get_slot_bit(SlotIndex slot_index) { return SlotMask{1} << slot_index; }

// What a receiver observes of the worker's process when a delivery ends without a release.
struct WorkerLoss {
  bool operator==(const WorkerLoss&) const = default;

  SlotMask held_slot_mask = 0;  // Its other deliveries whose end is not reported yet.
  // It had abandoned a frame before it acquired this one, so it may have been stopping already. A
  // consumer that abandons its frame follows only the abandonments since its own creation.
  bool follows_loss = false;
  // The consumer that has abandoned it existed when the process last abandoned the same frame.
  bool is_repeat = false;
};

// The process was not stopping its consumers when one of them abandoned a frame: that consumer has
// asked for another frame, or others have continued after two abandonments of this frame.
struct WorkerSurvival {
  bool operator==(const WorkerSurvival&) const = default;

  std::uint32_t loss_age = 0;  // The number of the frame's later losses.
  bool is_own_error = false;   // The process has not abandoned it together with other frames.
};

}  // namespace tfb
