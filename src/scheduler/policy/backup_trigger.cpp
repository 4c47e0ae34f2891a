#include "scheduler/policy/backup_trigger.h"

#include <utility>

#include "scheduler/policy/copy_inventory.h"

namespace tfb {

namespace {

Duration find_median(std::vector<Duration>& values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

std::vector<FrameKey> BackupTrigger::find_due_frames(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  update_typical_hold_time(elapsed, now);
  const CopyInventory inventory(state_, farm_, now);
  const auto previous_allowances = std::exchange(stall_allowances_, {});
  const auto previous_times = std::exchange(exposure_times_, {});
  std::vector<FrameKey> keys;
  for (const auto& [key, frame] : state_.frames) {
    if (!frame.is_saved) continue;
    const bool is_owner_up =
        frame.receiver_id && farm_.is_receiver_up(state_, *frame.receiver_id, now);
    TimePoint exposure_time = now;
    if (!inventory.is_in_owner_slot(key, frame)) {
      if (const auto previous = previous_times.find(key); previous != previous_times.end()) {
        exposure_time = previous->second;
      } else if (frame.receiver_id && !is_owner_up) {
        exposure_time = farm_.get_receiver(*frame.receiver_id).report_time;
      }
      exposure_times_[key] = exposure_time;
    }
    const auto allowance = previous_allowances.find(key);
    const bool is_overdue = is_held_too_long(
        key, frame, allowance == previous_allowances.end() ? 0ns : allowance->second - elapsed,
        now);
    if (!frame.copies.backups.empty() || frame.copies.are_pieces_released ||
        now - exposure_time >= kBackupDelay || is_overdue) {
      keys.push_back(key);
    }
  }
  return keys;
}

Duration BackupTrigger::get_age(LogPosition position, TimePoint now) const {
  return farm_.get_position_clock().get_age(position, now);
}

void BackupTrigger::update_finished_age(const std::vector<HeldFrame>& previous_frames,
                                        TimePoint now) {
  std::vector<Duration> ages;
  for (const HeldFrame& frame : previous_frames) {
    if (!state_.frames.contains(frame.key)) ages.push_back(get_age(frame.slot_position, now));
  }
  // The other reconstructed frames were saved after the previous update.
  const std::uint64_t count =
      state_.counters.release_counts[to_integer(ReleaseResult::kReconstructed)];
  ages.resize(
      std::max(ages.size(), count - std::min(count, std::exchange(reconstructed_count_, count))));
  if (!ages.empty()) finished_age_ = find_median(ages);
}

// It grows like every hold time only while most receivers hold frames and none finishes one.
void BackupTrigger::update_typical_hold_time(Duration elapsed, TimePoint now) {
  finished_age_ += elapsed;
  update_finished_age(std::exchange(held_frames_, {}), now);
  std::vector<Duration> hold_times;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const ReceiverRecord& receiver = state_.receivers[index];
    if (!receiver.is_selected || receiver.is_draining ||
        !farm_.is_receiver_up(state_, static_cast<ReceiverId>(index), now)) {
      continue;
    }
    Duration& hold_time = hold_times.emplace_back();
    for (const FrameKey key : receiver.frames) {
      const FrameRecord& frame = state_.frames.at(key);
      if (!frame.is_saved || frame.attempt != AttemptId{}) continue;
      held_frames_.push_back({key, frame.copies.slot_position});
      hold_time = std::max(hold_time, get_age(frame.copies.slot_position, now));
    }
  }
  typical_hold_time_ = hold_times.empty() ? 0ns : std::min(find_median(hold_times), finished_age_);
}

// The typical hold time falls before the last frames of a stall are finished. Their allowance falls
// by only a second per second, and a frame that is saved after the stall has none.
bool BackupTrigger::is_held_too_long(FrameKey key, const FrameRecord& frame,
                                     Duration previous_allowance, TimePoint now) {
  const Duration processing_time(
      frame.receiver_id ? state_.get_receiver(*frame.receiver_id).get_stride() : 0);
  const Duration age = get_age(frame.copies.save_position, now);
  const Duration allowance = std::max(previous_allowance, std::min(typical_hold_time_, age));
  if (get_hold_limit(allowance) > get_hold_limit(processing_time)) {
    stall_allowances_[key] = allowance;
  }
  return age > get_hold_limit(std::max(processing_time, allowance));
}

}  // namespace tfb
