// The order of a frame buffer's offers; see docs/reference/buffer-format.md.
#pragma once

#include <span>

#include "protocol/ids.h"
#include "shm/buffer_file.h"

namespace tfb {

// A ring in which the entry at an offer's sequence names its slot. Only the receiver writes it. An
// entry is a hint: the slot's header decides whether the offer is open.
struct OfferQueue {
  // No offer below `head` is open, and `tail` is the sequence of the next.
  struct Bounds {
    Shared<std::uint64_t> head, tail;
  };

  // After the closed entries are removed, at least half of the ring is free.
  static constexpr std::uint64_t get_capacity(std::uint64_t slot_count) { return 2 * slot_count; }
  Shared<SlotIndex>& get_entry(std::uint64_t sequence) const {
    return entries[sequence % entries.size()];
  }

  Bounds* bounds = nullptr;
  std::span<Shared<SlotIndex>> entries;
};

}  // namespace tfb
