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
  // It had abandoned a frame before it acquired this one, so it may have been stopping already.
  bool follows_loss = false;
  // It has also abandoned the frame last time, and has not replaced all its consumers since.
  bool is_repeat = false;
  // The workers' consumers hold two frames at each release, so they may never process one alone.
  bool is_prefetching = false;
};

// The process was not stopping its consumers when one of them abandoned a frame: that consumer has
// asked for another frame, or others have continued after two abandonments of this frame.
struct WorkerSurvival {
  bool operator==(const WorkerSurvival&) const = default;

  std::uint32_t loss_age = 0;  // The number of the frame's later losses.
  bool is_own_error = false;   // The process has not abandoned it together with other frames.
  bool is_of_batch = false;    // The consumer had abandoned other frames with it.
};

}  // namespace tfb
