#include "receiver/worker_watchdog.h"

#include <algorithm>
#include <utility>

namespace tfb {

using std::chrono::duration_cast;
using std::chrono::milliseconds;

void WorkerWatchdog::set_status(WorkerStatus status) {
  status_ = std::move(status);
  std::vector<HeldSlot>& held_slots = status_.held_slots;
  if (!std::ranges::is_sorted(held_slots, {}, &HeldSlot::slot_index))
    std::ranges::sort(held_slots, {}, &HeldSlot::slot_index);
  // A worker's lock on an offered slot can end without a delivery.
  std::vector<TimePoint> times(held_slots.empty() ? 0 : held_slots.back().slot_index + 1, kNever);
  for (const HeldSlot& held : held_slots) {
    if (is_held(held.slot_index)) times[held.slot_index] = acquisition_times_[held.slot_index];
  }
  acquisition_times_ = std::move(times);
}

void WorkerWatchdog::record_delivery_end(SlotIndex slot_index, bool is_released) {
  std::erase_if(status_.held_slots,
                [&](const HeldSlot& held) { return held.slot_index == slot_index; });
  if (is_held(slot_index)) acquisition_times_[slot_index] = kNever;
  stall_start_time_ = offer_time_ = std::nullopt;
  consecutive_loss_count_ = is_released ? 0 : consecutive_loss_count_ + 1;
}

bool WorkerWatchdog::advance_time(TimePoint now) {
  for (const HeldSlot& held : status_.held_slots) {
    if (is_held(held.slot_index)) continue;
    acquisition_times_[held.slot_index] = now;
    stall_start_time_ = offer_time_ = std::nullopt;
  }
  const std::size_t held_count = status_.held_slots.size();
  concurrency_ = held_count == 0 ? 1 : std::max(concurrency_, held_count);
  // Workers stay blocked after their queue is given back, until one of them asks for a frame.
  if (status_.has_open_offer || status_.is_absent) {
    offer_time_ = offer_time_.value_or(now);
  } else if (!is_blocked_ || !status_.has_unread_signal) {
    offer_time_.reset();
  }
  if (offer_time_ || held_count > 0) {
    stall_start_time_ = stall_start_time_.value_or(now);
  } else {
    stall_start_time_.reset();
  }
  const bool is_blocked = offer_time_ && now - *offer_time_ >= get_timeout();
  return std::exchange(is_blocked_, is_blocked) != is_blocked;
}

bool WorkerWatchdog::has_slot_held_since(TimePoint time) const {
  return std::ranges::any_of(acquisition_times_, [&](TimePoint start_time) {
    return start_time != kNever && start_time <= time;
  });
}

WorkerReport WorkerWatchdog::create_report(TimePoint now) const {
  return {.timeout = duration_cast<milliseconds>(get_timeout()),
          .stall_duration = duration_cast<milliseconds>(now - stall_start_time_.value_or(now)),
          .is_blocked = is_blocked_,
          .has_last_delivery_failed = consecutive_loss_count_ > 0};
}

std::optional<HungWorker> WorkerWatchdog::find_hung_worker(SlotIndex slot_index, FrameKey key,
                                                           TimePoint now) const {
  if (!is_held(slot_index)) return std::nullopt;
  const Duration hold_duration = now - acquisition_times_[slot_index];
  if (hold_duration < get_timeout()) return std::nullopt;
  const auto held =
      std::ranges::lower_bound(status_.held_slots, slot_index, {}, &HeldSlot::slot_index);
  return HungWorker{held->process_id, key, duration_cast<milliseconds>(hold_duration)};
}

// By Little's law, a frame's processing time is the concurrency over the capacity.
Duration WorkerWatchdog::get_timeout() const {
  const auto concurrency = static_cast<double>(std::max(concurrency_, worker_count_));
  const std::chrono::duration<double> timeout(kTimeoutFactor * concurrency / capacity_hz_);
  return duration_cast<Duration>(std::clamp<decltype(timeout)>(timeout, kMinTimeout, 24h));
}

}  // namespace tfb
