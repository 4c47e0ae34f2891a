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
  losses_.back().is_prefetching = loss.is_prefetching;
  losses_.back().is_repeat = loss.is_repeat;
}

void LossEvidence::record_survival(const WorkerSurvival& survival) {
  if (survival.loss_age >= losses_.size()) return;
  Delivery& loss = losses_.rbegin()[survival.loss_age];
  loss.has_worker_survived = true;
  loss.is_in_batch = survival.is_of_batch;
  if (!survival.is_own_error) return;
  loss.unreleased_slot_mask = 0;
  loss.is_shared = loss.has_unknown_result = false;
}

void LossEvidence::record_survival_timeout() {
  if (awaits_survival()) record_survival({});
}

void LossEvidence::record_stop() {
  if (has_loss()) losses_.back().is_repeat = false;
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
    return loss.has_worker_survived && loss.is_own_loss();
  };
  return has_loss() &&
         (losses_.back().has_worker_survived || std::ranges::any_of(losses_, is_own_error));
}

bool LossEvidence::may_follow_exit() const {
  return has_loss() && losses_.back().follows_loss && !has_worker_survived();
}

// Consumers that each abandon one frame and continue, or end in turn, usually have corrupt frames.
bool LossEvidence::needs_isolation() const {
  if (!has_loss() || !losses_.back().is_shared || is_worker_prefetching()) return false;
  return losses_.back().is_in_batch || !(has_worker_survived() || losses_.back().is_repeat);
}

bool LossEvidence::awaits_survival() const {
  return has_loss() && losses_.back().is_repeat && !has_worker_survived();
}

SlotMask LossEvidence::get_awaited_slot_mask() const {
  const bool can_be_attributed =
      has_loss() && !losses_.back().has_unknown_result && !may_follow_exit() &&
      (!losses_.back().is_shared || losses_.back().is_isolated || is_worker_prefetching());
  return can_be_attributed ? losses_.back().unreleased_slot_mask : 0;
}

bool LossEvidence::is_cause(SlotMask hung_slot_mask) const {
  if (!has_loss() || awaits_survival()) return false;
  // A single own loss can be a kill or a cancellation.
  if (std::ranges::count_if(losses_, &Delivery::is_own_loss) > 1) return true;
  const Delivery& latest = losses_.back();
  // A kill, or frames that exhaust the memory together, also lose several frames that are all
  // released later. So that is evidence only if the worker does not process this one alone.
  if (latest.is_shared) {
    return (latest.is_isolated || latest.is_prefetching) && losses_.size() > 1 &&
           std::ranges::any_of(losses_, &Delivery::has_no_other_cause);
  }
  // A hung frame can make its process exit, but does not cause a loss that the worker survives.
  const SlotMask ignored_slot_mask = has_worker_survived() ? hung_slot_mask : 0;
  return !latest.has_unknown_result && !may_follow_exit() &&
         (latest.unreleased_slot_mask & ~ignored_slot_mask) == 0;
}

}  // namespace tfb
