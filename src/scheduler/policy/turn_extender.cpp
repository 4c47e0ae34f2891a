#include "scheduler/policy/turn_extender.h"

#include <algorithm>

namespace tfb {

void TurnExtender::begin_turn(ReceiverId receiver_id, std::size_t max_frame_count) {
  receiver_id_ = receiver_id;
  free_frame_count_ = std::min(count_turn_frames(receiver_id), max_frame_count);
}

std::optional<TurnQueue::Choice> TurnExtender::find_extension(std::uint64_t frame_bytes) const {
  if (!is_turn_open()) return std::nullopt;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id_);
  if (frame_bytes > receiver.profile.slot_bytes) return std::nullopt;
  return TurnQueue::Choice{receiver_id_, receiver.next_turn, state_.virtual_time};
}

std::size_t TurnExtender::count_turn_frames(ReceiverId receiver_id) const {
  if (load_.get_frame_rate_hz() < kMinGroupingRateHz) return 1;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const auto share_count = static_cast<std::size_t>(load_.get_utilisation() * receiver.capacity_hz *
                                                    to_seconds(kMaxTurnDuration));
  const std::size_t credit_count = std::min<std::size_t>(
      farm_.find_report(state_, receiver_id)->credit_limit - receiver.assignment_count,
      receiver.profile.slot_count - receiver.frames.size());
  // One turn alone does not fill the receiver.
  return std::max<std::size_t>(
      1, std::min({share_count, credit_count, std::size_t{receiver.profile.slot_count} - 1}));
}

}  // namespace tfb
