#include "shm/loss_observer.h"

#include <algorithm>
#include <utility>

namespace tfb {

bool LossObserver::Abandonment::precedes_delivery(const SlotHeader& slot) const {
  return slot.worker_process_id.load() == process_id && slot.consumer_epoch.load() < epoch &&
         epoch <= slot.acquisition_epoch.load();
}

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
  const bool was_inherited = std::exchange(record.is_inherited, false);
  loss.follows_loss |= was_inherited;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if ((acquired_slot_mask & get_slot_bit(index)) == 0 ||
        slots_[index].worker_process_id.load() != process_id) {
      continue;
    }
    // The receiver can see a loss only after the process has acquired, or lost, its next frame.
    if (slot.was_abandoned_before(slots_[index])) {
      records_[index].follows_loss = true;
      continue;
    }
    records_[index].follows_loss = records_[index].follows_loss.value_or(has_earlier_loss);
    if (slots_[index].was_abandoned_before(slot)) {
      loss.follows_loss = true;
    } else {
      loss.held_slot_mask |= get_slot_bit(index);
    }
  }
  record.lost_delivery_count = slot.load_delivery_count();
  if (const std::uint32_t epoch = slot.abandonment_epoch.load()) {
    const auto previous = std::find_if(
        record.abandonments.rbegin(), record.abandonments.rend(),
        [&](const Abandonment& abandonment) { return abandonment.process_id == process_id; });
    if (previous != record.abandonments.rend()) {
      const std::uint32_t count = slot.generation_abandonment_count.load();
      loss.is_repeat = previous == record.abandonments.rbegin() &&
                       slot.acquisition_epoch.load() - count < previous->epoch;
      // A process that has replaced all its consumers since it abandoned this frame is not
      // stopping. One new consumer is no evidence: a supervisor may not have noticed the error yet.
      if (count == 0 && !was_inherited) loss.follows_loss = false;
    }
    record.abandonments.push_back(
        {process_id, epoch, record.lost_delivery_count, slot.other_frame_count.load() != 0});
  }
  const std::uint8_t lost_count = slot.load_field(SlotField::kLostWorkerCount);
  if (has_overlapped_loss || loss != WorkerLoss{}) {
    slot.ambiguous_loss_count.store(std::min(slot.ambiguous_loss_count.load() + 1, 255));
  } else if (lost_count < record.lost_delivery_count) {
    slot.store_field(SlotField::kLostWorkerCount, lost_count + 1);
  }
  record.awaits_stop = loss.is_repeat;
  record.was_absent = false;
  loss.is_prefetching =
      !other_frame_counts_.empty() &&
      std::ranges::all_of(other_frame_counts_, [](auto count) { return count == 1; });
  return loss;
}

void LossObserver::record_release(SlotIndex slot_index) {
  other_frame_counts_.push_back(slots_[slot_index].other_frame_count.load());
  if (other_frame_counts_.size() > kReleaseHistorySize) other_frame_counts_.pop_front();
  for (SlotRecord& record : records_) {
    for (Abandonment& abandonment : record.abandonments) {
      abandonment.has_other_consumer_continued |=
          !abandonment.is_reported && abandonment.precedes_delivery(slots_[slot_index]);
    }
  }
}

bool LossObserver::take_stop(SlotIndex slot_index,
                             const std::function<bool(std::uint32_t)>& has_consumer) {
  SlotRecord& record = records_[slot_index];
  if (!record.awaits_stop) return false;
  // A poll can fall between two consumers of one thread, whose next one causes a further poll.
  const bool is_absent = !has_consumer(record.abandonments.back().process_id);
  if (!std::exchange(record.was_absent, is_absent) || !is_absent) return false;
  record.awaits_stop = false;
  return true;
}

std::optional<WorkerSurvival> LossObserver::take_survival(SlotIndex slot_index) {
  SlotRecord& record = records_[slot_index];
  const DeliveryToken token{slots_[slot_index].survived_delivery.load()};
  // An error can end its thread, which then never asks for a frame again. Once is no evidence: a
  // process that stops its consumers one by one can finish a short frame meanwhile.
  const bool ends_threads =
      std::ranges::count(record.abandonments, true, &Abandonment::has_other_consumer_continued) > 1;
  for (Abandonment& abandonment : record.abandonments) {
    if (abandonment.is_reported) continue;
    WorkerSurvival survival{
        static_cast<std::uint32_t>(record.lost_delivery_count - abandonment.delivery_count)};
    if (token.is_of_frame(slots_[slot_index].table_checksum.load()) &&
        token.get_delivery_count() == abandonment.delivery_count) {
      abandonment.has_other_consumer_continued = false;
      survival.is_own_error = (token.word & DeliveryToken::kOwnErrorFlag) != 0;
      survival.is_of_batch = (token.word & DeliveryToken::kBatchFlag) != 0;
    } else if (ends_threads && abandonment.has_other_consumer_continued) {
      survival.is_own_error = !abandonment.is_in_batch;
      survival.is_of_batch = abandonment.is_in_batch;
    } else {
      continue;
    }
    abandonment.is_reported = true;
    return survival;
  }
  return std::nullopt;
}

}  // namespace tfb
