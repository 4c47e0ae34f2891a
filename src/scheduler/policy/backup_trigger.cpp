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

BackupTrigger::ReceiverSample BackupTrigger::sample_receiver(const ReceiverRecord& receiver,
                                                             TimePoint now) const {
  ReceiverSample sample{.finished_count = static_cast<std::int64_t>(receiver.assignment_count) -
                                          std::ssize(receiver.frames)};
  for (const FrameKey key : receiver.frames) {
    const FrameRecord& frame = state_.frames.at(key);
    if (frame.is_saved && frame.attempt == AttemptId{}) {
      sample.hold_time = std::max(sample.hold_time, get_hold_time(frame, now));
    }
  }
  return sample;
}

// It grows like every hold time only while most receivers hold frames and none finishes one. It
// falls by at most a second per second, so the last frames of such a stall stay within the limit.
void BackupTrigger::update_typical_hold_time(TimePoint now) {
  const auto find_median = [](std::vector<Duration>& values) {
    const auto median = values.begin() + (std::ssize(values) - 1) / 2;
    std::ranges::nth_element(values, median);
    return *median;
  };
  std::vector<Duration> hold_times;
  std::vector<Duration> finished_hold_times;
  const auto previous = std::exchange(samples_, {});
  for (const ReceiverRecord& receiver : state_.receivers) {
    const std::size_t index = samples_.size();
    const ReceiverSample& sample = samples_.emplace_back(sample_receiver(receiver, now));
    if (!receiver.is_selected || receiver.is_draining ||
        !farm_.is_receiver_up(state_, static_cast<ReceiverId>(index), now)) {
      continue;
    }
    hold_times.push_back(sample.hold_time);
    if (index < previous.size() && sample.finished_count > previous[index].finished_count) {
      finished_hold_times.push_back(previous[index].hold_time);
    }
  }
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (!finished_hold_times.empty()) finished_age_ = find_median(finished_hold_times);
  finished_age_ += elapsed;
  typical_hold_time_ -= std::min(typical_hold_time_, elapsed);
  if (hold_times.empty()) return;
  typical_hold_time_ =
      std::max(typical_hold_time_, std::min(find_median(hold_times), finished_age_));
}

bool BackupTrigger::is_held_too_long(const FrameRecord& frame, TimePoint now) const {
  const Duration processing_time(
      frame.receiver_id ? state_.get_receiver(*frame.receiver_id).get_stride() : 0);
  return get_hold_time(frame, now) > get_hold_limit(std::max(processing_time, typical_hold_time_));
}

}  // namespace tfb
