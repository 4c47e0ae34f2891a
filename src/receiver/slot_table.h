#pragma once

#include <utility>

#include "protocol/messages.h"
#include "receiver/delivery_counter.h"
#include "receiver/receiver.h"
#include "receiver/redelivery_queue.h"

namespace tfb {

enum class SlotState : std::uint8_t {
  kEmpty,
  kMissing,  // Reserved for a saved frame whose data is gone.
  kBuilding,
  kComplete,   // Acknowledged, and waiting for the commit.
  kSealed,     // Not offered: it waits for a view, a HandoverReply or its redelivery.
  kDelivered,  // Offered to a worker, or held by one.
  kQuarantining,
  kReleased,  // Waiting for the release to be committed, like kFailed.
  kFailed,
};

// Each of the next four structs is written only by the class that its comment names.

// Of FrameBuilder.
struct SlotBuildState {
  std::optional<Extent> extent;  // Empty with slot_bytes; nullopt until it is reserved.
  bool is_blocked = false;       // The frame is missing, and no extent is free for it.
  bool is_incomplete = false;    // As in ListedFrame.
};

// Of ClaimTracker.
struct SlotClaim {
  std::optional<RunUid> run_uid;            // From a view or the journal.
  std::optional<FrameDigest> saved_digest;  // The log's, once it has saved the frame.
  bool is_digest_unlisted = false;          // The view lists the frame as saved, without a digest.
  bool leaves_spare_slot = false;           // As in ListedFrame.
  bool is_unconfirmed = false;
  std::optional<CopyAction> verdict;  // It is executed once no worker holds the slot.
};

// Of FrameDeliverer.
struct SlotDelivery {
  AttemptId fence{};  // As in ListedFrame, like the next.
  bool is_quarantine_allowed = false;
  bool is_possible_redelivery = false;
  bool has_local_loss = false;  // A frame that arrives with a loss keeps its slot until its offer.
  AttemptId requeue_backup{};   // See WorkerReport::requeue_requests.
};

// Of LossCounter.
struct SlotLosses {
  struct UncountedLoss {
    bool is_abandoned = false;
    bool has_other_redelivery = false;  // As in LossContext.
    TimePoint time = kNever;  // Like the next, kNever until count_losses has seen the loss.
    TimePoint deadline = kNever;
  };

  DeliveryCounter counter;
  std::optional<UncountedLoss> uncounted_loss;
  bool is_delivery_shared = false;  // Another frame's loss overlaps the latest delivery.
  std::vector<LostBatch> batches;   // As in RedeliveryQueue::Entry.
};

struct Slot {
  // Empty for the states in which the slot has a saved frame that awaits its release.
  std::optional<SlotStatus> get_status() const;
  bool is_finished() const { return state == SlotState::kReleased || state == SlotState::kFailed; }

  SlotState state = SlotState::kEmpty;
  FrameKey key;
  AttemptId attempt{};
  // The view has an open `attempt` to fetch the frame, which this slot already has.
  bool has_redundant_attempt = false;
  bool is_listed = false;      // In the latest view or HandoverReply.
  FrameDigest frame_digest{};  // Of the copy; 0 until it has every piece.
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  SlotBuildState assembly;
  SlotClaim claim;
  SlotDelivery delivery;
  SlotLosses losses;
};

// Stores a receiver's slots for the classes that act on them. It makes no decision.
class SlotTable {
 public:
  explicit SlotTable(const ReceiverOptions& options);

  Slot& get_slot(SlotIndex slot_index) { return slots_.at(slot_index); }
  const Slot& get_slot(SlotIndex slot_index) const { return slots_.at(slot_index); }
  std::size_t get_slot_count() const { return slots_.size(); }
  // The slots from here on are empty. The lowest are used first, so loops visit few empty ones.
  SlotIndex get_used_end() const { return used_end_; }
  std::span<Slot> get_used_slots() { return {slots_.data(), used_end_}; }
  std::span<const Slot> get_used_slots() const { return {slots_.data(), used_end_}; }
  // Gives an empty slot to the listed frame `key`, as missing.
  void occupy_slot(SlotIndex slot_index, FrameKey key);
  void trim_used_slots();
  bool has_delivered_frame() const;

  // Call after each change that the scheduler should learn at once.
  void mark_changed() { is_changed_ = true; }
  // Assigns `value` to `field`, and calls mark_changed if they differ.
  template <typename Value>
  void set_reported_field(Value& field, Value value) {
    if (field != value) mark_changed();
    field = std::move(value);
  }
  bool take_change() { return std::exchange(is_changed_, false); }
  // Without free_slot_count and used_bytes, which SlotAllocator::get_counters adds.
  ReceiverCounters& get_event_counters() { return counters_; }

 private:
  std::vector<Slot> slots_;
  SlotIndex used_end_ = 0;
  bool is_changed_ = false;
  ReceiverCounters counters_;
};

}  // namespace tfb
