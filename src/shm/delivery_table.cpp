#include "shm/delivery_table.h"

#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <map>
#include <set>

#include "base/check.h"

namespace tfb {

namespace {

// The test of a lock is a system call, whose cost grows with the number of locks.
constexpr std::size_t kMaxTestCount = 16;

// Returns how many locks and offers a call may test.
std::size_t take_test_count(TimePoint& scan_time) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < scan_time + FrameStore::kWorkerCheckPeriod / 2) return kMaxTestCount;
  scan_time = now;
  return SIZE_MAX;
}

bool has_end_flag(const SlotHeader& slot) {
  return slot.is_released() || slot.is_abandoned.load() != 0;
}

// A zombie has exited too, but only a pidfd shows that.
bool has_process_exited(pid_t process_id) {
  const FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!descriptor.is_open()) return kill(process_id, 0) != 0 && errno == ESRCH;
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

DeliveryTable::DeliveryTable(const MappedFile& file, const FrameLayout& layout)
    : file_(file),
      layout_(layout),
      private_entries_(layout.offers ? 0 : OfferQueue::get_capacity(layout.slots.size())),
      queue_(layout.offers.value_or(OfferQueue{&private_bounds_, private_entries_})),
      deliveries_(layout.slots.size()) {
  // Workers and monitors outlive the receiver, so the sequences continue.
  tail_ = std::max(tail_, queue_.bounds->tail.load());
  for (const SlotHeader& slot : layout.slots) {
    tail_ = std::max(tail_, slot.offer_sequence.load() + 1);
  }
  queue_.bounds->head.store(head_ = tail_);
  queue_.bounds->tail.store(tail_);
}

void DeliveryTable::set_waiting(SlotIndex slot_index, bool is_waiting) {
  check_invariant(deliveries_[slot_index].state <= State::kWaiting,
                  "the slot is neither offered nor held");
  set_state(slot_index, is_waiting ? State::kWaiting : State::kIdle);
}

void DeliveryTable::add_held_slot(SlotIndex slot_index) {
  set_state(slot_index, State::kHeld);
  deliveries_[slot_index].awaited_count = 0;
}

void DeliveryTable::set_state(SlotIndex slot_index, State state) {
  const State previous = std::exchange(deliveries_[slot_index].state, state);
  if (previous == state) return;
  deliveries_[slot_index].process_id = 0;
  waiting_count_ += state == State::kWaiting;
  waiting_count_ -= previous == State::kWaiting;
  const auto position = std::ranges::lower_bound(held_slots_, slot_index);
  if (previous == State::kHeld) held_slots_.erase(position);
  if (state == State::kHeld) held_slots_.insert(position, slot_index);
}

void DeliveryTable::offer_slot(SlotIndex slot_index, bool is_possible_redelivery,
                               std::int64_t token) {
  set_waiting(slot_index, false);
  // An offer that stays open while later ones end can fill the ring.
  if (tail_ - head_ == queue_.entries.size()) {
    const std::vector<SlotIndex> open_offers = collect_acquisitions(SIZE_MAX);
    head_ = tail_;
    for (const SlotIndex index : open_offers) append_offer(index);
    queue_.bounds->head.store(head_);
  }
  SlotHeader& slot = layout_.slots[slot_index];
  const std::uint8_t delivery_count = std::min<std::uint8_t>(slot.load_delivery_count(), 254);
  slot.store_field(SlotField::kDeliveryCount, delivery_count);
  slot.offered_delivery_count.store(delivery_count + 1);
  slot.is_possible_redelivery.store(is_possible_redelivery || delivery_count > 0 ? 1 : 0);
  slot.worker_identity.store(0);
  slot.is_abandoned.store(0);
  slot.release_time.store(0);
  slot.processing_time_us.store(0);
  append_offer(slot_index);
  slot.offer_token.store(token);
  queue_.bounds->tail.store(tail_);
  set_state(slot_index, State::kOffered);
  deliveries_[slot_index].awaited_count = delivery_count + 1;
}

// Workers see the entry once the tail is stored.
void DeliveryTable::append_offer(SlotIndex slot_index) {
  layout_.slots[slot_index].offer_sequence.store(tail_);
  queue_.get_entry(tail_++).store(slot_index);
}

std::vector<SlotIndex> DeliveryTable::collect_acquisitions(std::size_t max_count) {
  std::vector<SlotIndex> open_offers;
  for (auto sequence = head_; sequence < tail_ && open_offers.size() < max_count; ++sequence) {
    SlotIndex index = queue_.get_entry(sequence).load();
    // A worker can write to the file. If no slot has this offer any longer, any index will do.
    if (index >= deliveries_.size()) {
      index = deliveries_.size() - 1;
      while (index > 0 && layout_.slots[index].offer_sequence.load() != sequence) --index;
      queue_.get_entry(sequence).store(index);
    }
    const SlotHeader& slot = layout_.slots[index];
    if (deliveries_[index].state == State::kOffered && slot.offer_sequence.load() == sequence) {
      slot.has_open_offer() ? open_offers.push_back(index) : set_state(index, State::kHeld);
    }
    if (open_offers.empty()) head_ = sequence + 1;
  }
  queue_.bounds->head.store(head_);
  return open_offers;
}

bool DeliveryTable::has_open_offer() { return !collect_acquisitions(1).empty(); }

bool DeliveryTable::withdraw_slot(SlotIndex slot_index) {
  const bool is_locked = close_offer(slot_index);
  const Delivery& delivery = deliveries_[slot_index];
  if (delivery.state <= State::kWaiting) return true;
  if (!is_locked && layout_.slots[slot_index].load_delivery_count() < delivery.awaited_count) {
    set_state(slot_index, State::kWaiting);
    return true;
  }
  add_held_slot(slot_index);
  return false;
}

bool DeliveryTable::close_offer(SlotIndex slot_index) {
  layout_.slots[slot_index].offer_token.exchange(0);
  return is_locked_by_worker(slot_index);
}

std::vector<SlotEvent> DeliveryTable::poll_events() {
  const std::size_t test_count = take_test_count(event_scan_time_);
  collect_acquisitions(test_count);
  const bool tests_every_lock = held_slots_.size() <= test_count;
  scan_count_ += test_count == SIZE_MAX ? 1 : 0;
  // An exit or an exec drops all locks of a process, and any other end of a delivery sets a flag.
  // The next program can have the same worker_identity, but its deliveries are newer.
  const auto oldest_slots = tests_every_lock ? find_oldest_slots() : SlotsByWorker();
  std::set<std::uint64_t> lost_workers;
  std::vector<SlotIndex> ended_slots;
  std::vector<SlotIndex> untested_slots;
  for (std::size_t position = 0; position < held_slots_.size(); ++position) {
    const SlotIndex index = held_slots_[position];
    const SlotHeader& slot = layout_.slots[index];
    if (slot.is_released()) {
      ended_slots.push_back(index);
      continue;
    }
    if (!tests_every_lock && slot.is_abandoned.load() == 0) continue;
    if (slot.load_delivery_count() < deliveries_[index].awaited_count) continue;
    const std::uint64_t identity = slot.worker_identity.load();
    const auto oldest = oldest_slots.find(identity);
    if (slot.is_abandoned.load() == 0 && oldest != oldest_slots.end() && oldest->second != index &&
        !is_rotated_in(position)) {
      untested_slots.push_back(index);
    } else if (!is_locked_by_worker(index)) {
      ended_slots.push_back(index);
      if (!has_end_flag(slot)) lost_workers.insert(identity);
    }
  }
  for (const SlotIndex index : untested_slots) {
    if (lost_workers.contains(layout_.slots[index].worker_identity.load()) &&
        !is_locked_by_worker(index)) {
      ended_slots.push_back(index);
    }
  }
  std::ranges::sort(ended_slots);
  std::vector<SlotEvent> events;
  events.reserve(ended_slots.size());
  for (const SlotIndex index : ended_slots) events.push_back(end_delivery(index));
  return events;
}

DeliveryTable::SlotsByWorker DeliveryTable::find_oldest_slots() const {
  SlotsByWorker oldest_slots;
  for (const SlotIndex index : held_slots_) {
    const SlotHeader& slot = layout_.slots[index];
    const std::uint64_t identity = slot.worker_identity.load();
    if (identity == 0 || has_end_flag(slot) ||
        slot.load_delivery_count() < deliveries_[index].awaited_count) {
      continue;
    }
    SlotIndex& oldest = oldest_slots.try_emplace(identity, index).first->second;
    if (slot.offer_sequence.load() < layout_.slots[oldest].offer_sequence.load()) oldest = index;
  }
  return oldest_slots;
}

SlotEvent DeliveryTable::end_delivery(SlotIndex slot_index) {
  SlotHeader& slot = layout_.slots[slot_index];
  slot.offer_token.store(0);
  const bool is_released = slot.is_released();
  set_state(slot_index, is_released ? State::kIdle : State::kWaiting);
  if (is_released) return {SlotEvent::Kind::kReleased, slot_index};
  const std::uint8_t lost_count = slot.load_field(SlotField::kLostWorkerCount);
  if (lost_count < slot.load_delivery_count()) {
    slot.store_field(SlotField::kLostWorkerCount, lost_count + 1);
  }
  return {SlotEvent::Kind::kWorkerLost, slot_index, slot.is_abandoned.load() != 0};
}

WorkerStatus DeliveryTable::get_worker_status() {
  const std::size_t test_count = take_test_count(status_scan_time_);
  WorkerStatus status;
  // A worker that is paused within an acquisition keeps others from the offer.
  for (const SlotIndex index : collect_acquisitions(test_count)) {
    status.has_open_offer = !is_locked_by_worker(index);
    if (status.has_open_offer) break;
    status.held_slots.push_back({index, find_worker_process(index)});
  }
  if (held_slots_.size() <= test_count) update_process_ids();
  for (const SlotIndex index : held_slots_)
    status.held_slots.push_back({index, deliveries_[index].process_id});
  status.is_absent = (status.has_open_offer || waiting_count_ > 0) &&
                     !file_.is_locked_elsewhere(kClientLockOffset);
  return status;
}

// A worker with many slots holds the lock of its process only for some of them.
void DeliveryTable::update_process_ids() {
  std::map<std::uint64_t, std::uint32_t> process_ids;  // By worker_identity.
  const auto load_identity = [&](SlotIndex index) {
    return layout_.slots[index].worker_identity.load();
  };
  for (const SlotIndex index : held_slots_) {
    if (process_ids.contains(load_identity(index))) continue;
    const std::uint32_t process_id = deliveries_[index].process_id = find_worker_process(index);
    // The look-up resets the identity of a process that has exited.
    if (process_id != 0 && load_identity(index) != 0)
      process_ids[load_identity(index)] = process_id;
  }
  for (const SlotIndex index : held_slots_) {
    if (const auto known = process_ids.find(load_identity(index)); known != process_ids.end())
      deliveries_[index].process_id = known->second;
  }
}

// Forked children can keep some of a process's locks.
bool DeliveryTable::is_rotated_in(std::size_t position) const {
  const std::size_t turn_count = (held_slots_.size() + kMaxRotatedCount - 1) / kMaxRotatedCount;
  return position % turn_count == scan_count_ % turn_count;
}

bool DeliveryTable::is_locked_by_worker(SlotIndex slot_index) const {
  return file_.is_locked_elsewhere(get_slot_lock_offset(slot_index));
}

std::uint32_t DeliveryTable::find_worker_process(SlotIndex slot_index) const {
  const std::uint32_t locking_id = file_.find_locking_process(get_process_lock_offset(slot_index));
  const std::uint64_t identity = layout_.slots[slot_index].worker_identity.load();
  if (identity == 0 || identity >> 32 != process_identity_ >> 32) return locking_id;
  const auto stored_id = static_cast<std::uint32_t>(identity);
  if (stored_id == locking_id || !has_process_exited(static_cast<pid_t>(stored_id))) {
    return stored_id;
  }
  // Forked children keep the slot's lock, and the kernel may give stored_id to another process.
  layout_.slots[slot_index].worker_identity.store(0);
  return locking_id;
}

}  // namespace tfb
