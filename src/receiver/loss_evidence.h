#pragma once

#include <vector>

#include "protocol/worker_loss.h"

namespace tfb {

// Decides whether a frame causes its lost deliveries. It has caused one if nothing else in the
// worker's process explains it: the process's other frames were all released, and the process was
// not stopping because of an earlier frame. See journal/loss-attribution.md.
class LossEvidence {
 public:
  // `earlier_loss_count` ambiguous losses precede this process, and are taken as explained.
  explicit LossEvidence(std::uint32_t earlier_loss_count)
      : earlier_loss_count_(earlier_loss_count) {}
  LossEvidence() = default;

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

  bool may_follow_exit() const;  // Of the latest loss.
  // The latest loss was that of a whole process or batch, whose frames may fail only together.
  bool needs_isolation() const;
  bool is_worker_prefetching() const { return has_loss() && losses_.back().is_prefetching; }
  // Consumers that have not continued abandon this frame in turn: it ends their threads, or their
  // process is stopping. Another delivery would only end a further thread.
  bool awaits_survival() const;
  // The process has outlived the wait for that survival. That counts as one.
  void record_survival_timeout();
  void record_stop();
  // The slots whose release can still show that this frame is the cause.
  SlotMask get_awaited_slot_mask() const;
  bool is_cause(SlotMask hung_slot_mask) const;

 private:
  struct Delivery {
    bool is_isolated = false;
    bool is_prefetching = false;
    bool is_in_batch = false;
    bool follows_loss = false;
    bool is_repeat = false;
    SlotMask unreleased_slot_mask = 0;  // The frames that the process held at the same time.
    bool is_shared = false;             // One of them was lost too.
    bool is_explained = false;          // One of them is exhausted.
    bool has_unknown_result = false;    // One of them left its slot without a release.
    bool has_worker_survived = false;

    bool has_no_other_cause() const {
      return unreleased_slot_mask == 0 && !has_unknown_result &&
             (!follows_loss || has_worker_survived);
    }
    bool is_own_loss() const { return !is_shared && has_no_other_cause(); }
  };

  bool has_worker_survived() const;
  template <typename Function>
  void update_deliveries_with(SlotIndex slot_index, const Function& update_delivery);

  std::uint32_t earlier_loss_count_ = 0;
  Delivery delivery_;
  std::vector<Delivery> losses_;  // The total delivery limit bounds them.
};

}  // namespace tfb
