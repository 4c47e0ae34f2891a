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
  // An error can end only its thread, which then never asks for a frame again.
  losses_.back().has_worker_survived = loss.is_repeat;
}

void LossEvidence::record_survival(const WorkerSurvival& survival) {
  if (survival.loss_age >= losses_.size()) return;
  Delivery& loss = losses_.rbegin()[survival.loss_age];
  loss.has_worker_survived = true;
  loss.is_in_batch = survival.is_of_batch;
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
  return static_cast<std::uint32_t>(std::ranges::count_if(losses_, [](const Delivery& loss) {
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

bool LossEvidence::can_be_attributed() const {
  return has_loss() && !losses_.back().has_unknown_result && (!is_shared() || was_isolated());
}

SlotMask LossEvidence::get_awaited_slot_mask() const {
  return can_be_attributed() ? losses_.back().unreleased_slot_mask : 0;
}

bool LossEvidence::is_cause(SlotMask hung_slot_mask) const {
  // A kill also loses several frames that are all released later. So the release of a lost frame
  // is evidence only if the worker has refused to process this one alone.
  if (is_shared()) {
    return was_isolated() && std::ranges::any_of(losses_, &Delivery::has_no_other_cause);
  }
  // A hung frame can make its process exit, but does not cause a loss that the worker survives.
  const SlotMask ignored_slot_mask = has_worker_survived() ? hung_slot_mask : 0;
  return can_be_attributed() && !may_follow_exit() &&
         (get_awaited_slot_mask() & ~ignored_slot_mask) == 0;
}

}  // namespace tfb
