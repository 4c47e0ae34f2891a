#pragma once

#include <map>

#include "protocol/worker_report.h"
#include "shm/frame_layout.h"
#include "shm/frame_store.h"

namespace tfb {

// Follows a frame buffer's slots from their offer to the end of their delivery. A call reads the
// headers of the held slots and of the oldest offers, and tests a bounded number of locks. Twice in
// FrameStore::kWorkerCheckPeriod, it covers every offer, the oldest lock of every worker process,
// and the next kMaxRotatedCount other locks. One lost lock has all locks of its process tested.
class DeliveryTable {
 public:
  static constexpr std::size_t kMaxRotatedCount = 64;

  DeliveryTable(const MappedFile& file, const FrameLayout& layout);

  // The slot is sealed, and neither offered nor held; or it is empty.
  void set_waiting(SlotIndex slot_index, bool is_waiting);
  void add_held_slot(SlotIndex slot_index);
  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery, std::int64_t token);
  // See FrameStore for these three.
  bool withdraw_slot(SlotIndex slot_index);
  std::vector<SlotEvent> poll_events();
  WorkerStatus get_worker_status();
  bool has_open_offer();
  // A worker locks the slot and then reads the offer. So if this returns false, no worker holds the
  // slot, and none can acquire it.
  bool close_offer(SlotIndex slot_index);

 private:
  enum class State : std::uint8_t { kIdle, kWaiting, kOffered, kHeld };
  struct Delivery {
    State state = State::kIdle;
    std::uint8_t awaited_count = 0;  // The delivery count from which the slot counts as acquired.
    std::uint32_t process_id = 0;    // Of its worker, at the latest look-up.
  };

  using SlotsByWorker = std::map<std::uint64_t, SlotIndex>;  // By worker_identity.

  void set_state(SlotIndex slot_index, State state);
  void append_offer(SlotIndex slot_index);
  // Marks the acquired slots as held, until it has passed `max_count` open offers, and lists those.
  std::vector<SlotIndex> collect_acquisitions(std::size_t max_count);
  // Whether the slot at `position` in held_slots_ has its turn in the current full scan.
  bool is_rotated_in(std::size_t position) const;
  // The held slot with the oldest offer of each worker process, among those without an end flag.
  SlotsByWorker find_oldest_slots() const;
  void update_process_ids();
  bool is_locked_by_worker(SlotIndex slot_index) const;
  std::uint32_t find_worker_process(SlotIndex slot_index) const;
  SlotEvent end_delivery(SlotIndex slot_index);

  const MappedFile& file_;
  const FrameLayout& layout_;
  const std::uint64_t process_identity_ = read_process_identity();
  // A file of version 2 has no queue.
  OfferQueue::Bounds private_bounds_{};
  std::vector<Shared<SlotIndex>> private_entries_;
  OfferQueue queue_;
  std::uint64_t head_ = 1;
  std::uint64_t tail_ = 1;
  std::vector<Delivery> deliveries_;   // Indexed by SlotIndex.
  std::vector<SlotIndex> held_slots_;  // Ascending.
  std::size_t waiting_count_ = 0;
  std::size_t scan_count_ = 0;            // Of the full scans of poll_events.
  TimePoint event_scan_time_ = kLongAgo;  // Of the latest call without a bound, like the next.
  TimePoint status_scan_time_ = kLongAgo;
};

}  // namespace tfb
