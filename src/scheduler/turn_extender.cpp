#include "scheduler/turn_extender.h"

#include <algorithm>

namespace tfb {

namespace {

// Below this rate, the packets cost a sender too little to matter.
constexpr double kMinFrameRateHz = 1000;
// A turn is at most this much of a receiver's work: 4% of the window of the balance promise.
constexpr double kMaxTurnDurationS = 2.4;
// For larger pieces, the packets are full anyway, and each frame would wait for the ones before it.
constexpr std::uint64_t kMaxTurnBytes = 8 << 20;
constexpr std::size_t kSampleFrameCount = 128;
constexpr double kAttemptWindowS = 0.12;
// On a slow path, the window only delays frames. Older ones ignore it, and still have time.
constexpr Duration kMaxWindowedAge = 700ms;

}  // namespace

void TurnExtender::begin_turn(ReceiverId receiver_id) {
  receiver_id_ = receiver_id;
  turn_bytes_ = 0;
  free_frame_count_ = count_turn_frames(receiver_id);
}

void TurnExtender::record_frame(std::uint64_t frame_bytes) {
  frame_bytes_ = frame_bytes;
  turn_bytes_ += frame_bytes;
  const bool is_full = free_frame_count_ == 0 || turn_bytes_ + frame_bytes > kMaxTurnBytes;
  free_frame_count_ = is_full ? 0 : free_frame_count_ - 1;
}

std::optional<TurnQueue::Choice> TurnExtender::find_extension(std::uint64_t frame_bytes) const {
  if (!is_turn_open() || turn_bytes_ + frame_bytes > kMaxTurnBytes) return std::nullopt;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id_);
  if (frame_bytes > receiver.profile.slot_bytes) return std::nullopt;
  return TurnQueue::Choice{receiver_id_, receiver.next_turn, state_.virtual_time};
}

// The rate comes from the frames' own times, so the backlog of an outage does not raise it.
void TurnExtender::record_arrival(TimePoint first_piece_time) {
  newest_frame_time_ = std::max(newest_frame_time_, first_piece_time);
  if (sample_start_time_ == kLongAgo) sample_start_time_ = newest_frame_time_;
  const std::chrono::duration<double> duration = newest_frame_time_ - sample_start_time_;
  if (++sample_frame_count_ < kSampleFrameCount || duration.count() == 0) return;
  double capacity_hz = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (receiver.is_selected && !receiver.is_retired) capacity_hz += receiver.capacity_hz;
  }
  frame_rate_hz_ =
      std::min(static_cast<double>(sample_frame_count_) / duration.count(), capacity_hz);
  utilisation_ = capacity_hz > 0 ? frame_rate_hz_ / capacity_hz : 0;
  sample_frame_count_ = 0;
  sample_start_time_ = newest_frame_time_;
}

std::optional<std::size_t> TurnExtender::find_attempt_limit(Duration frame_age) const {
  if (frame_rate_hz_ < kMinFrameRateHz || 2 * frame_bytes_ > kMaxTurnBytes ||
      frame_age > kMaxWindowedAge) {
    return std::nullopt;
  }
  return static_cast<std::size_t>(frame_rate_hz_ * kAttemptWindowS);
}

std::size_t TurnExtender::count_turn_frames(ReceiverId receiver_id) const {
  if (frame_rate_hz_ < kMinFrameRateHz) return 1;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const auto share_count =
      static_cast<std::size_t>(utilisation_ * receiver.capacity_hz * kMaxTurnDurationS);
  const std::size_t credit_count = std::min<std::size_t>(
      farm_.find_report(state_, receiver_id)->credit_limit - receiver.assignment_count,
      receiver.profile.slot_count - receiver.frames.size());
  // One turn alone does not fill the receiver.
  return std::max<std::size_t>(
      1, std::min({share_count, credit_count, std::size_t{receiver.profile.slot_count} - 1}));
}

}  // namespace tfb
