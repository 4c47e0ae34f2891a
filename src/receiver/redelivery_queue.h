#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "receiver/worker_watchdog.h"

namespace tfb {

// After a lost delivery, the frame waits until a worker is present, and then this long. A worker
// that exits again just after its start thus uses none of the frame's max_delivery_count.
inline constexpr Duration kRedeliveryDelay = 500ms;

// The ascending keys of frames that were lost together. They all share one list.
using LostBatch = std::shared_ptr<const std::vector<FrameKey>>;

// Serializes the deliveries of frames with a loss, in FIFO order, so that two frames share at most
// one loss unless a timeout expires. See journal/redelivery.md.
class RedeliveryQueue {
 public:
  struct Entry {
    SlotIndex slot_index = 0;
    FrameKey key;
    bool is_decisive = false;        // An exclusive loss of its next delivery exhausts the frame.
    std::vector<LostBatch> batches;  // One for each of its shared losses.
  };

  // Appends a slot that no worker holds, unless it is waiting already.
  void add_slot(Entry entry);
  // Ends the slot's wait or its delivery.
  void remove_slot(SlotIndex slot_index);
  // Until `stop_deadline`, the worker's process can lose further frames for the same cause. With
  // `is_shared`, kRedeliveryDelay applies to every waiting frame, so that new frames can finish.
  void record_loss(FrameKey key, bool is_shared, TimePoint stop_deadline);
  TimePoint get_stop_deadline() const { return stop_deadline_; }
  void advance_time(const WorkerWatchdog& watchdog, TimePoint now);
  // Returns the slot to offer now, if any.
  std::optional<SlotIndex> take_next_slot(const WorkerWatchdog& watchdog, TimePoint now);

  const std::list<Entry>& get_waiting_entries() const { return entries_; }
  // These two are valid after take_next_slot.
  bool is_empty() const { return entries_.empty() && !delivered_slot_; }
  TimePoint get_next_deadline() const;

 private:
  std::list<Entry> entries_;
  std::map<SlotIndex, std::list<Entry>::iterator> positions_;  // In entries_.
  // The ends of kRedeliveryDelay; kNever until a worker is present. They outlast a requeue.
  // The entry without a key applies to all frames.
  std::map<std::optional<FrameKey>, TimePoint> resume_times_;
  TimePoint stop_deadline_ = kLongAgo;
  std::optional<SlotIndex> delivered_slot_;
  FrameKey delivered_key_;
  TimePoint delivery_deadline_ = kNever;  // Of delivered_slot_; kNever until a worker holds it.
  TimePoint wait_deadline_ = kNever;      // Limits the first entry's wait for stop_deadline_.
};

}  // namespace tfb
