#include "scheduler/policy/backup_trigger.h"

#include <utility>

namespace tfb {

std::vector<FrameKey> BackupTrigger::find_due_frames(TimePoint now) {
  update_typical_hold_time(now);
  const auto previous_times = std::exchange(exposure_times_, {});
  std::vector<FrameKey> keys;
  for (const auto& [key, frame] : state_.frames) {
    if (!frame.is_saved) continue;
    const bool is_owner_up =
        frame.receiver_id && farm_.is_receiver_up(state_, *frame.receiver_id, now);
    TimePoint exposure_time = now;
    if (!is_owner_up || frame.attempt != AttemptId{}) {
      if (const auto previous = previous_times.find(key); previous != previous_times.end()) {
        exposure_time = previous->second;
      } else if (frame.receiver_id && !is_owner_up) {
        exposure_time = farm_.get_receiver(*frame.receiver_id).report_time;
      }
      exposure_times_[key] = exposure_time;
    }
    if (!frame.copies.backups.empty() || frame.copies.are_pieces_released ||
        now - exposure_time >= kBackupDelay || is_held_too_long(frame, now)) {
      keys.push_back(key);
    }
  }
  return keys;
}

Duration BackupTrigger::get_hold_time(const FrameRecord& frame, TimePoint now) const {
  return farm_.get_position_clock().get_age(frame.copies.save_position, now);
}

// The median of the receivers' oldest frames, which grows like every hold time while the whole farm
// stalls. It falls by at most a second per second, so the stall's last frames stay within the
// limit.
void BackupTrigger::update_typical_hold_time(TimePoint now) {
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
      if (frame.is_saved && frame.attempt == AttemptId{}) {
        hold_time = std::max(hold_time, get_hold_time(frame, now));
      }
    }
  }
  typical_hold_time_ -= std::min(typical_hold_time_, now - std::exchange(update_time_, now));
  if (hold_times.empty()) return;
  const auto median = hold_times.begin() + (std::ssize(hold_times) - 1) / 2;
  std::ranges::nth_element(hold_times, median);
  typical_hold_time_ = std::max(typical_hold_time_, *median);
}

bool BackupTrigger::is_held_too_long(const FrameRecord& frame, TimePoint now) const {
  const Duration processing_time(
      frame.receiver_id ? state_.get_receiver(*frame.receiver_id).get_stride() : 0);
  return get_hold_time(frame, now) > get_hold_limit(std::max(processing_time, typical_hold_time_));
}

}  // namespace tfb
