#include "scheduler/policy/turn_extender.h"

#include <algorithm>

namespace tfb {

namespace {

// Below this rate, the packets cost a sender too little to matter.
constexpr double kMinFrameRateHz = 1000;
// A turn is at most this much of a receiver's work: 4% of the window of the balance promise.
constexpr double kMaxTurnDurationS = 2.4;
// For larger pieces, the packets are full anyway, and each frame would wait for the ones before it.
constexpr std::uint64_t kMaxTurnBytes = 8 << 20;

}  // namespace

void TurnExtender::begin_turn(ReceiverId receiver_id) {
  receiver_id_ = receiver_id;
  turn_bytes_ = 0;
  free_frame_count_ = count_turn_frames(receiver_id);
}

void TurnExtender::record_frame(std::uint64_t frame_bytes) {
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

std::size_t TurnExtender::count_turn_frames(ReceiverId receiver_id) const {
  if (load_.get_frame_rate_hz() < kMinFrameRateHz) return 1;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const auto share_count =
      static_cast<std::size_t>(load_.get_utilisation() * receiver.capacity_hz * kMaxTurnDurationS);
  const std::size_t credit_count = std::min<std::size_t>(
      farm_.find_report(state_, receiver_id)->credit_limit - receiver.assignment_count,
      receiver.profile.slot_count - receiver.frames.size());
  // One turn alone does not fill the receiver.
  return std::max<std::size_t>(
      1, std::min({share_count, credit_count, std::size_t{receiver.profile.slot_count} - 1}));
}

}  // namespace tfb
