#include "receiver/loss_evidence.h"

#include <algorithm>
#include <utility>

namespace tfb {

template <typename Function>
void LossEvidence::update_deliveries_with(SlotIndex slot_index, const Function& update_delivery) {
  const auto update_if_affected = [&](Delivery& delivery) {
    if ((delivery.unreleased_slot_mask & get_slot_bit(slot_index)) != 0) update_delivery(delivery);
  };
  update_if_affected(delivery_);
  std::ranges::for_each(losses_, update_if_affected);
}

void LossEvidence::record_loss(const WorkerLoss& loss) {
  losses_.push_back(std::exchange(delivery_, {}));
  losses_.back().unreleased_slot_mask |= loss.held_slot_mask;
  losses_.back().follows_loss = loss.follows_loss;
  losses_.back().is_repeat = loss.is_repeat;
  losses_.back().has_worker_survived = loss.is_repeat && has_survival_timed_out_;
  has_survival_timed_out_ &= loss.is_repeat;
}

void LossEvidence::record_survival(const WorkerSurvival& survival) {
  if (survival.loss_age >= losses_.size()) return;
  Delivery& loss = losses_.rbegin()[survival.loss_age];
  loss.has_worker_survived = true;
  if (!survival.is_own_error) return;
  loss.unreleased_slot_mask = 0;
  loss.is_shared = loss.has_unknown_result = false;
}

void LossEvidence::record_other_loss(SlotIndex slot_index, bool is_same_process) {
  if (is_same_process) delivery_.unreleased_slot_mask |= get_slot_bit(slot_index);
  update_deliveries_with(slot_index, [](Delivery& delivery) { delivery.is_shared = true; });
}

void LossEvidence::record_other_release(SlotIndex slot_index) {
  update_deliveries_with(slot_index, [&](Delivery& delivery) {
    delivery.unreleased_slot_mask &= ~get_slot_bit(slot_index);
  });
}

void LossEvidence::record_other_exhaustion(SlotIndex slot_index) {
  update_deliveries_with(slot_index, [](Delivery& delivery) { delivery.is_explained = true; });
}

void LossEvidence::record_other_removal(SlotIndex slot_index) {
  update_deliveries_with(slot_index,
                         [](Delivery& delivery) { delivery.has_unknown_result = true; });
  record_other_release(slot_index);
}

std::size_t LossEvidence::count_losses_with(SlotMask slot_mask) const {
  return std::ranges::count_if(
      losses_, [&](const Delivery& loss) { return (slot_mask & ~loss.unreleased_slot_mask) == 0; });
}

std::uint32_t LossEvidence::count_explained_losses() const {
  return earlier_loss_count_ +
         static_cast<std::uint32_t>(std::ranges::count_if(losses_, [](const Delivery& loss) {
           return loss.is_explained || (loss.follows_loss && !loss.has_worker_survived);
         }));
}

// A worker may pause after an error. The survival of an earlier loss then stands for the latest
// one, unless another frame can have caused that earlier loss.
bool LossEvidence::has_worker_survived() const {
  const auto is_own_error = [](const Delivery& loss) {
    return loss.has_worker_survived && !loss.is_shared && loss.has_no_other_cause();
  };
  return has_loss() &&
         (losses_.back().has_worker_survived || std::ranges::any_of(losses_, is_own_error));
}

bool LossEvidence::may_follow_exit() const {
  return has_loss() && losses_.back().follows_loss && !has_worker_survived();
}

bool LossEvidence::awaits_survival() const {
  return has_loss() && losses_.back().is_repeat && !has_worker_survived();
}

SlotMask LossEvidence::get_awaited_slot_mask() const {
  const bool can_be_attributed =
      has_loss() && !losses_.back().has_unknown_result && !may_follow_exit();
  return can_be_attributed ? losses_.back().unreleased_slot_mask : 0;
}

bool LossEvidence::is_cause(SlotMask hung_slot_mask) const {
  // One kill also loses several frames that are all released later.
  if (!has_loss() || (losses_.size() == 1 && losses_.back().is_shared) || awaits_survival()) {
    return false;
  }
  // A hung frame can make its process exit, but does not cause a loss that the worker survives.
  const bool awaits_only_hung_frames = has_worker_survived() &&
                                       !losses_.back().has_unknown_result &&
                                       (losses_.back().unreleased_slot_mask & ~hung_slot_mask) == 0;
  return awaits_only_hung_frames || std::ranges::any_of(losses_, &Delivery::has_no_other_cause);
}

}  // namespace tfb
