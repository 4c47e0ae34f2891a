#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/worker_loss.h"
#include "shm/frame_layout.h"

namespace tfb {

// Reads from the slot headers what the workers' processes did before and after a lost delivery.
class LossObserver {
 public:
  explicit LossObserver(std::span<SlotHeader> slots);

  // A worker has held the slot since before the constructor, so its process's losses are unknown.
  void record_inherited_delivery(SlotIndex slot_index) { records_[slot_index].is_inherited = true; }

  // `acquired_slot_mask` has the other unreleased deliveries whose end is not reported yet. Raises
  // SlotField::kLostWorkerCount if the process has had no other frame that could be the cause,
  // and otherwise SlotHeader::ambiguous_loss_count.
  WorkerLoss record_loss(SlotIndex slot_index, SlotMask acquired_slot_mask);
  void record_release(SlotIndex slot_index);
  // Returns a value, once, for each recorded loss that a worker has survived.
  std::optional<WorkerSurvival> take_survival(SlotIndex slot_index);
  // Returns true, once, if the latest loss was a repeat, and its process has no consumer any
  // longer.
  bool take_stop(SlotIndex slot_index, const std::function<bool(std::uint32_t)>& has_consumer);
  void clear_slot(SlotIndex slot_index) { records_[slot_index] = {}; }

 private:
  // Far more than the processes that can lose a frame while one other process exits.
  static constexpr std::size_t kMaxProcessCount = 1024;

  // So many equal values of SlotHeader::other_frame_count in a row are rare in a pool of tasks.
  static constexpr std::size_t kReleaseHistorySize = 8;

  struct Abandonment {
    std::uint32_t process_id = 0;
    std::uint32_t epoch = 0;
    std::uint8_t delivery_count = 0;
    bool is_in_batch = false;
    bool has_other_consumer_continued = false;
    bool is_reported = false;

    // The consumer of the delivery in `slot` existed at this abandonment, and acquired it later.
    bool precedes_delivery(const SlotHeader& slot) const;
  };
  struct SlotRecord {
    // WorkerLoss::follows_loss of the current delivery, from its process's first loss during it.
    std::optional<bool> follows_loss;
    bool is_inherited = false;
    bool awaits_stop = false;
    bool was_absent = false;               // Its process had no consumer at the previous take_stop.
    std::uint8_t lost_delivery_count = 0;  // The slot's delivery count at the latest loss.
    std::vector<Abandonment> abandonments;  // The total delivery limit bounds them.
  };

  std::span<SlotHeader> slots_;
  std::vector<SlotRecord> records_;
  std::deque<std::uint8_t> other_frame_counts_;  // Of the latest releases.
  std::deque<std::uint32_t> process_ids_;        // Those that may have had a loss, the latest last.
};

}  // namespace tfb
