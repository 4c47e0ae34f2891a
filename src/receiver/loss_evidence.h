#pragma once

#include <vector>

#include "protocol/worker_loss.h"

namespace tfb {

// Decides whether one frame has caused the loss of its latest delivery. It has if nothing else in
// the worker's process explains the loss: the process's other frames were all released, and the
// process was not exiting because of an earlier frame. See journal/loss-attribution.md.
class LossEvidence {
 public:
  // With is_isolated, the worker gets other frames only if it does not finish this one alone.
  void begin_delivery(bool is_isolated) { delivery_ = {.is_isolated = is_isolated}; }
  void record_loss(const WorkerLoss& loss);
  void record_survival(const WorkerSurvival& survival);

  // The events of another slot. With is_same_process, its worker's process holds this frame.
  void record_other_loss(SlotIndex slot_index, bool is_same_process);
  void record_other_release(SlotIndex slot_index);
  void record_other_exhaustion(SlotIndex slot_index);
  void record_other_removal(SlotIndex slot_index);

  // Counts the losses at which the process held all frames of `slot_mask` too.
  std::size_t count_losses_with(SlotMask slot_mask) const;
  // Counts the losses that were shared with a frame that is now exhausted, or may follow an exit.
  std::uint32_t count_explained_losses() const;
  bool has_loss() const { return !losses_.empty(); }

  // These describe the latest loss.
  bool is_shared() const { return has_loss() && losses_.back().is_shared; }
  bool was_isolated() const { return has_loss() && losses_.back().is_isolated; }
  bool was_in_batch() const { return has_loss() && losses_.back().is_in_batch; }
  bool has_worker_survived() const;
  bool may_follow_exit() const;
  // The slots whose release can still show that this frame is the cause.
  SlotMask get_awaited_slot_mask() const;
  bool is_cause(SlotMask hung_slot_mask) const;

 private:
  struct Delivery {
    bool is_isolated = false;
    bool follows_loss = false;
    SlotMask unreleased_slot_mask = 0;  // The frames that the process held at the same time.
    bool is_shared = false;             // One of them was lost too.
    bool is_explained = false;          // One of them is exhausted.
    bool has_unknown_result = false;    // One of them left its slot without a release.
    bool has_worker_survived = false;
    bool is_in_batch = false;  // Its consumer abandoned several frames at once.

    bool has_no_other_cause() const {
      return unreleased_slot_mask == 0 && !has_unknown_result &&
             (!follows_loss || has_worker_survived);
    }
  };

  bool can_be_attributed() const;
  template <typename Function>
  void update_deliveries_with(SlotIndex slot_index, const Function& update_delivery);

  Delivery delivery_;
  std::vector<Delivery> losses_;  // The total delivery limit bounds them.
};

}  // namespace tfb
