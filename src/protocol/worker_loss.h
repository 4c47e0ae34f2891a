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
  // It had lost a frame before it acquired this one, so it may have been exiting already.
  bool follows_loss = false;
  // It has abandoned this delivery and the frame's previous one, neither as part of a batch.
  bool is_repeat = false;
};

// A consumer that has abandoned a frame has asked for another, so its process was not exiting.
struct WorkerSurvival {
  bool operator==(const WorkerSurvival&) const = default;

  std::uint32_t loss_age = 0;  // The number of the frame's later losses.
  bool is_of_batch = false;    // The consumer had abandoned other frames with it.
};

}  // namespace tfb
