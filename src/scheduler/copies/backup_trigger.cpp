#include "scheduler/copies/backup_trigger.h"

#include <utility>

namespace tfb {

namespace {

// Of the frames that one step loads, and of those that it scans. Each takes about 0.1 us.
constexpr std::size_t kSliceVisitCount = kMaxSlotCount;
// Of an owner's frames, before the next owner's turn.
constexpr std::size_t kTurnFrameCount = 64;
// A sender may become full at any time.
constexpr Duration kMaxCheckDelay = 1s;

template <typename T>
T find_median(std::vector<T>& values, auto order) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median, order);
  return *median;
}

bool is_in_slot(const FrameRecord& frame) {
  return frame.is_saved && frame.receiver_id && frame.attempt == AttemptId{};
}

}  // namespace

void BackupTrigger::record_event(const LedgerEvent& event) {
  if (const auto* save = std::get_if<FrameSaved>(&event)) {
    Owner* owner = find_loaded_owner(save->receiver_id);
    if (owner != nullptr) owner->frames.push_back({save->key, state_.position});
  } else if (const auto* release = std::get_if<FrameReleased>(&event)) {
    if (const auto position = remove_frame(release->receiver_id, release->key)) {
      hold_times_[state_.get_receiver(release->receiver_id).partition_index]
          .finished_positions.push_back(*position);
    }
  } else if (const auto* assignment = std::get_if<FrameAssigned>(&event)) {
    if (assignment->is_saved) remove_frame(assignment->receiver_id, assignment->key);
  } else if (const auto* return_event = std::get_if<FrameReturned>(&event)) {
    remove_frame(return_event->receiver_id, return_event->key);
  } else if (const auto* revocation = std::get_if<AttemptRevoked>(&event)) {
    if (revocation->cause == RevocationCause::kMoveCancelled) restore_frame(revocation->key);
  } else if (const auto* change = std::get_if<ReceiverChanged>(&event)) {
    if (!change->is_retired) return;
    Owner* owner = find_loaded_owner(change->receiver_id);
    if (owner == nullptr) {
      scan_key_ = FrameKey{};
      return;
    }
    for (const HeldFrame& frame : owner->frames) retired_keys_.push_back(frame.key);
    *owner = {.is_queued = owner->is_queued};
  }
}

BackupTrigger::Owner* BackupTrigger::find_loaded_owner(ReceiverId receiver_id) {
  return to_integer(receiver_id) < loaded_count_ ? &owners_[to_integer(receiver_id)] : nullptr;
}

std::optional<LogPosition> BackupTrigger::remove_frame(ReceiverId owner_id, FrameKey key) {
  Owner* owner = find_loaded_owner(owner_id);
  if (owner == nullptr) return std::nullopt;
  const auto frame = std::ranges::find(owner->frames, key, &HeldFrame::key);
  if (frame == owner->frames.end()) return std::nullopt;
  const auto index = static_cast<std::size_t>(frame - owner->frames.begin());
  owner->old_count -= index < owner->old_count ? 1 : 0;
  owner->exposed_count -= index < owner->exposed_count ? 1 : 0;
  const LogPosition position = frame->slot_position;
  owner->frames.erase(frame);
  return position;
}

void BackupTrigger::restore_frame(FrameKey key) {
  const FrameRecord* frame = state_.find_frame(key);
  Owner* owner =
      frame != nullptr && is_in_slot(*frame) ? find_loaded_owner(*frame->receiver_id) : nullptr;
  if (owner == nullptr) return;
  const auto next = std::ranges::lower_bound(owner->frames, frame->copies.slot_position, {},
                                             &HeldFrame::slot_position);
  const auto index = static_cast<std::size_t>(next - owner->frames.begin());
  owner->old_count += index < owner->old_count ? 1 : 0;
  owner->exposed_count += index < owner->exposed_count ? 1 : 0;
  owner->frames.insert(next, {key, frame->copies.slot_position});
}

void BackupTrigger::load_owners() {
  owners_.resize(state_.receivers.size());
  for (std::size_t count = 0; loaded_count_ < owners_.size() && count < kSliceVisitCount;
       ++loaded_count_) {
    const ReceiverRecord& receiver = state_.receivers[loaded_count_];
    std::deque<HeldFrame>& frames = owners_[loaded_count_].frames;
    for (const FrameKey key : receiver.frames) {
      const FrameRecord& frame = state_.frames.at(key);
      if (is_in_slot(frame) && !state_.moves.contains(key))
        frames.push_back({key, frame.copies.slot_position});
    }
    std::ranges::stable_sort(frames, {}, &HeldFrame::slot_position);
    count += receiver.frames.size();
  }
}

void BackupTrigger::check_receivers(TimePoint now) {
  load_owners();
  // The oldest frames of some receivers would show too short a typical hold time.
  const bool are_all_loaded = loaded_count_ == owners_.size();
  std::vector<std::vector<Duration>> oldest_ages(state_.partitions.size());
  has_free_slot_ = {};
  for (std::size_t index = 0; index < loaded_count_; ++index) {
    const ReceiverRecord& receiver = state_.receivers[index];
    Owner& owner = owners_[index];
    owner.is_down = !farm_.is_receiver_up(state_, static_cast<ReceiverId>(index), now);
    if (owner.is_down) continue;
    owner.exposed_count = 0;
    if (!receiver.is_selected || receiver.is_draining) continue;
    has_free_slot_[receiver.partition_index] |=
        receiver.accepts_frames() && receiver.frames.size() < receiver.profile.slot_count;
    oldest_ages[receiver.partition_index].push_back(
        owner.frames.empty() ? 0ns : get_age(owner.frames.front().slot_position, now));
  }
  for (std::size_t index = 0; are_all_loaded && index < oldest_ages.size(); ++index)
    update_hold_times(hold_times_[index], oldest_ages[index], now);
  for (std::size_t index = 0; index < loaded_count_; ++index) {
    const auto id = static_cast<ReceiverId>(index);
    Owner& owner = owners_[index];
    const bool has_exposed_frame = owner.is_down && owner.exposed_count < owner.frames.size();
    if ((has_exposed_frame || has_old_frame(id, now)) && !std::exchange(owner.is_queued, true))
      queued_owner_ids_.push_back(id);
  }
}

// The typical hold time grows like every hold time only while most receivers hold frames and none
// finishes one.
void BackupTrigger::update_hold_times(HoldTimes& times, std::vector<Duration>& oldest_ages,
                                      TimePoint now) const {
  if (!times.finished_positions.empty()) {
    times.finished_save_time =
        now - get_age(find_median(times.finished_positions, std::greater()), now);
    times.finished_positions.clear();
  }
  const Duration typical_hold_time =
      oldest_ages.empty()
          ? 0ns
          : std::min(find_median(oldest_ages, std::less()), now - times.finished_save_time);
  while (!times.samples.empty() &&
         times.samples.back().time + times.samples.back().typical_hold_time <=
             now + typical_hold_time) {
    times.samples.pop_back();
  }
  times.samples.push_back({now, typical_hold_time});
}

bool BackupTrigger::has_old_frame(ReceiverId owner_id, TimePoint now) const {
  const Owner& owner = owners_[to_integer(owner_id)];
  const auto& samples = hold_times_[state_.get_receiver(owner_id).partition_index].samples;
  if (owner.old_count == owner.frames.size() || samples.empty()) return false;
  const auto [key, slot_position] = owner.frames[owner.old_count];
  const Duration age = get_age(slot_position, now);
  return age > get_hold_limit(get_owner_processing_time(owner_id)) &&
         (age > get_hold_limit(samples.back().typical_hold_time) || blocks_new_frames(key));
}

bool BackupTrigger::blocks_new_frames(FrameKey key) const {
  if (full_senders_.is_empty() || state_.find_frame(key) == nullptr) return false;
  const std::optional<SenderId> sender_id = full_senders_.find_sender(state_.get_senders(key));
  return sender_id && has_free_slot_[state_.get_partition(*sender_id).get_index()];
}

std::optional<FrameKey> BackupTrigger::take_owner_frame(ReceiverId owner_id, TimePoint now) {
  Owner& owner = owners_[to_integer(owner_id)];
  if (owner.is_down && owner.exposed_count < owner.frames.size())
    return owner.frames[owner.exposed_count++].key;
  if (!has_old_frame(owner_id, now)) return std::nullopt;
  owner.old_position = owner.frames[owner.old_count].slot_position;
  return owner.frames[owner.old_count++].key;
}

std::vector<FrameKey> BackupTrigger::take_frames(std::size_t max_count, TimePoint now) {
  load_owners();
  std::vector<FrameKey> keys;
  for (; !retired_keys_.empty() && keys.size() < kTurnFrameCount; retired_keys_.pop_front())
    keys.push_back(retired_keys_.front());
  scan_frames(keys.size() + kTurnFrameCount, keys);
  while (!queued_owner_ids_.empty() && keys.size() < max_count) {
    const ReceiverId id = queued_owner_ids_.front();
    queued_owner_ids_.pop_front();
    std::optional<FrameKey> key;
    for (std::size_t count = 0; count < kTurnFrameCount && (key = take_owner_frame(id, now));
         ++count) {
      keys.push_back(*key);
    }
    owners_[to_integer(id)].is_queued = key.has_value();
    if (key) queued_owner_ids_.push_back(id);
  }
  scan_frames(max_count, keys);
  return keys;
}

void BackupTrigger::scan_frames(std::size_t max_count, std::vector<FrameKey>& keys) {
  if (!scan_key_) return;
  auto entry = state_.frames.lower_bound(*scan_key_);
  for (std::size_t count = 0;
       entry != state_.frames.end() && count < kSliceVisitCount && keys.size() < max_count;
       ++count, ++entry) {
    const auto& [key, frame] = *entry;
    if (frame.is_saved && (!is_in_first_slot(key, frame) || !frame.copies.backups.empty() ||
                           frame.copies.may_lack_pieces())) {
      keys.push_back(key);
    }
  }
  scan_key_ = entry == state_.frames.end() ? std::nullopt : std::optional(entry->first);
}

// The typical hold time falls before the last frames of a stall are finished. Their allowance falls
// by only a second per second, and a frame that is saved after the stall has none.
BackupTrigger::Verdict BackupTrigger::check_frame(FrameKey key, const CopyInventory& inventory,
                                                  TimePoint& exposure_time, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  const bool is_owner_down =
      frame.receiver_id && !farm_.is_receiver_up(state_, *frame.receiver_id, now);
  if (inventory.is_in_owner_slot(key, frame)) {
    exposure_time = kNever;
  } else if (is_owner_down && (exposure_time == kNever || is_in_slot(frame))) {
    exposure_time = farm_.get_receiver(*frame.receiver_id).report_time;
  } else {
    exposure_time = std::min(exposure_time, now);
  }
  const TimePoint exposed_due_time =
      exposure_time == kNever ? kNever : exposure_time + kBackupDelay;
  const Verdict due{exposure_time == kNever ? now : exposed_due_time};
  if (!frame.copies.backups.empty() || frame.copies.may_lack_pieces() || exposed_due_time <= now)
    return due;

  const auto& samples = hold_times_[(frame.receiver_id ? state_.get_partition(*frame.receiver_id)
                                                       : state_.get_serving_partition(key.run_id))
                                        .get_index()]
                            .samples;
  const Duration age = get_age(frame.copies.save_position, now);
  Duration allowance = frame.receiver_id ? get_owner_processing_time(*frame.receiver_id) : 0ns;
  if (age > get_hold_limit(allowance) && blocks_new_frames(key)) return due;
  if (samples.empty()) allowance = age;
  for (const auto& [time, typical_hold_time] : samples) {
    const Duration elapsed = now - time;
    allowance = std::max(allowance, std::min(typical_hold_time, age - elapsed) - elapsed);
  }
  const Duration remaining = get_hold_limit(allowance) - age;
  if (remaining < 0ns) return due;
  const bool is_listed_later =
      exposure_time == kNever && is_in_first_slot(key, frame) &&
      (to_integer(*frame.receiver_id) >= loaded_count_ ||
       frame.copies.slot_position > owners_[to_integer(*frame.receiver_id)].old_position);
  // In a second, the age grows by 1 s and the limit falls by at most 2.5 s.
  const Duration delay = std::min(remaining / 4, kMaxCheckDelay);
  return {.check_time = is_listed_later ? kNever : std::min(exposed_due_time, now + delay)};
}

bool BackupTrigger::is_in_first_slot(FrameKey key, const FrameRecord& frame) const {
  return is_in_slot(frame) && frame.copies.slot_position == frame.copies.save_position &&
         !state_.moves.contains(key);
}

Duration BackupTrigger::get_age(LogPosition position, TimePoint now) const {
  return farm_.get_position_clock().get_age(position, now);
}

Duration BackupTrigger::get_owner_processing_time(ReceiverId receiver_id) const {
  const ReceiverRecord& owner = state_.get_receiver(receiver_id);
  return get_processing_time(std::min(owner.profile.worker_count, owner.profile.slot_count),
                             owner.capacity_hz);
}

}  // namespace tfb
