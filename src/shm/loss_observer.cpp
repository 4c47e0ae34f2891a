#include "shm/loss_observer.h"

#include <algorithm>
#include <utility>

namespace tfb {

// The workers of an earlier receiver process may have lost frames. Their epochs show that.
LossObserver::LossObserver(std::span<SlotHeader> slots) : slots_(slots), records_(slots.size()) {
  for (const SlotHeader& slot : slots) {
    const std::uint32_t id = slot.worker_process_id.load();
    if (std::ranges::count(process_ids_, id) == 0) process_ids_.push_back(id);
  }
}

WorkerLoss LossObserver::record_loss(SlotIndex slot_index, SlotMask acquired_slot_mask) {
  SlotHeader& slot = slots_[slot_index];
  const std::uint32_t process_id = slot.worker_process_id.load();
  SlotRecord& record = records_[slot_index];
  const bool has_earlier_loss = std::erase(process_ids_, process_id) > 0;
  process_ids_.push_back(process_id);
  if (process_ids_.size() > kMaxProcessCount) process_ids_.pop_front();

  const bool has_overlapped_loss = record.follows_loss.has_value();
  // A new process can have the id of an earlier one, but has abandoned nothing.
  WorkerLoss loss{.follows_loss =
                      std::exchange(record.follows_loss, {}).value_or(has_earlier_loss) &&
                      slot.acquisition_epoch.load() != 0};
  loss.follows_loss |= std::exchange(record.is_inherited, false);
  const bool is_single = slot.abandonment_epoch.load() != 0 && slot.is_in_batch.load() == 0;
  loss.is_repeat = is_single && record.abandoning_process_id == process_id;
  record.abandoning_process_id = is_single ? std::optional(process_id) : std::nullopt;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if ((acquired_slot_mask & get_slot_bit(index)) == 0 ||
        slots_[index].worker_process_id.load() != process_id) {
      continue;
    }
    // The receiver can see a loss only after the process has acquired, or lost, its next frame.
    if (slot.was_abandoned_before(slots_[index])) continue;
    records_[index].follows_loss = records_[index].follows_loss.value_or(has_earlier_loss);
    if (slots_[index].was_abandoned_before(slot)) {
      loss.follows_loss = true;
    } else {
      loss.held_slot_mask |= get_slot_bit(index);
    }
  }
  record.lost_delivery_count = slot.load_delivery_count();
  const std::uint8_t lost_count = slot.load_field(SlotField::kLostWorkerCount);
  if (!has_overlapped_loss && loss == WorkerLoss{} && lost_count < record.lost_delivery_count) {
    slot.store_field(SlotField::kLostWorkerCount, lost_count + 1);
  }
  return loss;
}

std::optional<WorkerSurvival> LossObserver::take_survival(SlotIndex slot_index) {
  SlotRecord& record = records_[slot_index];
  const DeliveryToken token{slots_[slot_index].survived_delivery.load()};
  const std::uint8_t delivery_count = token.get_delivery_count();
  if (!token.is_of_frame(slots_[slot_index].table_checksum.load()) ||
      delivery_count == record.survived_delivery_count ||
      delivery_count > record.lost_delivery_count) {
    return std::nullopt;
  }
  record.survived_delivery_count = delivery_count;
  return WorkerSurvival{static_cast<std::uint32_t>(record.lost_delivery_count - delivery_count),
                        (token.word & DeliveryToken::kBatchFlag) != 0};
}

}  // namespace tfb
