#include "scheduler/copies/backup_trigger.h"

#include <utility>

#include "scheduler/copies/copy_inventory.h"

namespace tfb {

namespace {

// A slice takes about 0.1 ms. A scan of 16,000 frames takes 0.3 s.
constexpr std::size_t kSliceVisitCount = 512;
constexpr Duration kSlicePeriod = 5ms;

Duration find_median(std::vector<Duration>& values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

void BackupTrigger::begin_scan(TimePoint now) {
  if (pass_ != Pass::kNone) return;
  pass_ = Pass::kHoldTimes;
  slice_time_ = now;
  previous_frames_ = std::exchange(held_frames_, {});
  hold_times_.assign(state_.receivers.size(), {});
}

void BackupTrigger::continue_scan(TimePoint now) {
  if (pass_ == Pass::kNone || now < slice_time_) return;
  slice_time_ = now + kSlicePeriod;
  auto entry = state_.frames.lower_bound(next_key_);
  for (std::size_t count = 0; count < kSliceVisitCount && pass_ != Pass::kNone; ++count) {
    if (entry == state_.frames.end()) {
      if (pass_ == Pass::kHoldTimes) update_typical_hold_time(now);
      pass_ = pass_ == Pass::kHoldTimes ? Pass::kDueFrames : Pass::kNone;
      next_key_ = {};
      entry = state_.frames.begin();
      continue;
    }
    const auto& [key, frame] = *entry++;
    next_key_ = {key.run_id, key.frame_id + 1};
    if (pass_ == Pass::kHoldTimes) {
      record_hold_time(key, frame, now);
    } else if (frame.is_saved) {
      check_frame(key, frame, now);
    }
  }
}

std::vector<FrameKey> BackupTrigger::list_due_frames() {
  std::erase_if(watched_frames_, [&](const auto& entry) {
    const FrameRecord* frame = state_.find_frame(entry.first);
    return frame == nullptr || !frame->is_saved;
  });
  std::vector<FrameKey> keys;
  for (const auto& [key, watched] : watched_frames_) {
    if (watched.due_time != kNever) keys.push_back(key);
  }
  return keys;
}

void BackupTrigger::check_frame(FrameKey key, const FrameRecord& frame, TimePoint now) {
  const auto entry = watched_frames_.find(key);
  WatchedFrame watched = entry == watched_frames_.end() ? WatchedFrame{} : entry->second;
  if (CopyInventory(state_, farm_, now).is_in_owner_slot(key, frame)) {
    watched.exposure_time = kNever;
  } else if (watched.exposure_time == kNever) {
    const bool is_owner_down =
        frame.receiver_id && !farm_.is_receiver_up(state_, *frame.receiver_id, now);
    watched.exposure_time =
        is_owner_down ? farm_.get_receiver(*frame.receiver_id).report_time : now;
  }
  const bool is_exposed = watched.exposure_time != kNever;
  const bool is_due = is_held_too_long(frame, watched, now) || !frame.copies.backups.empty() ||
                      frame.copies.are_pieces_released ||
                      watched.exposure_time <= now - kBackupDelay;
  watched.due_time = kNever;
  if (is_due) watched.due_time = is_exposed ? watched.exposure_time + kBackupDelay : now;
  if (is_due || is_exposed || watched.allowance_end_time != kLongAgo) {
    watched_frames_[key] = watched;
  } else if (entry != watched_frames_.end()) {
    watched_frames_.erase(entry);
  }
}

Duration BackupTrigger::get_age(LogPosition position, TimePoint now) const {
  return farm_.get_position_clock().get_age(position, now);
}

bool BackupTrigger::is_typical_receiver(ReceiverId receiver_id, TimePoint now) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  return receiver.is_selected && !receiver.is_draining &&
         farm_.is_receiver_up(state_, receiver_id, now);
}

void BackupTrigger::record_hold_time(FrameKey key, const FrameRecord& frame, TimePoint now) {
  record_finished_frames(key, now);
  if (!previous_frames_.empty() && previous_frames_.front().key == key)
    previous_frames_.pop_front();
  if (!frame.is_saved || frame.attempt != AttemptId{} || !frame.receiver_id ||
      to_integer(*frame.receiver_id) >= hold_times_.size() ||
      !is_typical_receiver(*frame.receiver_id, now)) {
    return;
  }
  held_frames_.push_back({key, frame.copies.slot_position});
  Duration& hold_time = hold_times_[to_integer(*frame.receiver_id)];
  hold_time = std::max(hold_time, get_age(frame.copies.slot_position, now));
}

void BackupTrigger::record_finished_frames(std::optional<FrameKey> end_key, TimePoint now) {
  for (; !previous_frames_.empty() && (!end_key || previous_frames_.front().key < *end_key);
       previous_frames_.pop_front()) {
    finished_ages_.push_back(get_age(previous_frames_.front().slot_position, now));
  }
}

// It grows like every hold time only while most receivers hold frames and none finishes one.
void BackupTrigger::update_typical_hold_time(TimePoint now) {
  finished_age_ += now - std::exchange(update_time_, now);
  record_finished_frames(std::nullopt, now);
  // The other reconstructed frames were saved after the previous pass.
  std::uint64_t count = 0;
  for (const PartitionState& partition : state_.partitions)
    count += partition.counters.release_counts[to_integer(ReleaseResult::kReconstructed)];
  finished_ages_.resize(std::max(
      finished_ages_.size(), count - std::min(count, std::exchange(reconstructed_count_, count))));
  if (!finished_ages_.empty()) finished_age_ = find_median(finished_ages_);
  finished_ages_.clear();
  std::vector<Duration> hold_times;
  for (std::size_t index = 0; index < hold_times_.size(); ++index) {
    if (is_typical_receiver(static_cast<ReceiverId>(index), now))
      hold_times.push_back(hold_times_[index]);
  }
  typical_hold_time_ = hold_times.empty() ? 0ns : std::min(find_median(hold_times), finished_age_);
}

// The typical hold time falls before the last frames of a stall are finished. Their allowance falls
// by only a second per second, and a frame that is saved after the stall has none.
bool BackupTrigger::is_held_too_long(const FrameRecord& frame, WatchedFrame& watched,
                                     TimePoint now) const {
  Duration processing_time{};
  if (frame.receiver_id) {
    const ReceiverRecord& owner = state_.get_receiver(*frame.receiver_id);
    processing_time = get_processing_time(
        std::min(owner.profile.worker_count, owner.profile.slot_count), owner.capacity_hz);
  }
  const Duration age = get_age(frame.copies.save_position, now);
  const Duration allowance =
      std::max(watched.allowance_end_time - now, std::min(typical_hold_time_, age));
  watched.allowance_end_time =
      get_hold_limit(allowance) > get_hold_limit(processing_time) ? now + allowance : kLongAgo;
  return age > get_hold_limit(std::max(processing_time, allowance));
}

}  // namespace tfb
