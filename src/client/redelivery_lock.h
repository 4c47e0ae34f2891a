#pragma once

#include <array>

#include "protocol/worker_loss.h"
#include "shm/frame_layout.h"

namespace tfb {

// One consumer's part of a process-wide lock, which the redeliveries of one buffer share. A
// receiver sees only its own slots, so it would attribute another receiver's crash to its own
// frame.
class RedeliveryLock {
 public:
  // Returns false while the process holds a redelivery of a buffer other than `file`, for at most
  // `timeout` from the first such result for `delivery`: the worker may need both frames at once.
  bool try_begin_delivery(const MappedFile& file, DeliveryToken delivery, Duration timeout);
  // Has no effect unless the delivery in `slot_index` has the lock.
  void end_delivery(SlotIndex slot_index) noexcept;

 private:
  struct Deferral {
    DeliveryToken delivery;
    TimePoint start_time;
  };

  SlotMask locked_slot_mask_ = 0;
  std::array<Deferral, kMaxSlotCount> deferrals_{};
};

}  // namespace tfb
