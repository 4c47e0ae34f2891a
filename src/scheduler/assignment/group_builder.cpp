#include "scheduler/assignment/group_builder.h"

#include <algorithm>

#include "base/transport_tuning.h"
#include "protocol/frame_group.h"

namespace tfb {

void GroupBuilder::begin_group(const TurnQueue::Choice& choice, RunId run_id, Duration spare_time) {
  receiver_id_ = choice.receiver_id;
  virtual_time_ = choice.virtual_time;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id_);
  run_id_ = run_id;
  max_frame_count_ = get_max_group_size(load_.get_min_frame_rate_hz(),
                                        load_.get_min_utilisation() * receiver.capacity_hz,
                                        receiver.profile.slot_count);
  free_frame_count_ = std::min<std::size_t>(
      {max_frame_count_,
       farm_.find_report(state_, receiver_id_)->credit_limit - receiver.assignment_count,
       receiver.profile.slot_count - receiver.frames.size()});
  // The other half is left for a retry.
  free_wire_time_ = std::min(kMaxGroupWireTime, spare_time / 2);
}

void GroupBuilder::shorten_group() {
  free_wire_time_ = std::min(free_wire_time_, kMaxRetryGroupWireTime);
}

void GroupBuilder::record_frame(std::uint64_t frame_bytes) {
  if (!is_group_open()) return;
  --free_frame_count_;
  free_wire_time_ -= farm_.get_wire_time(receiver_id_, frame_bytes);
  if (frame_bytes <= state_.senders.size() * kInitialWindowBytes) return;
  // Such pieces share no packets, and each frame waits for the wire time of those before it. So the
  // group is only as large as the leader needs it.
  const auto needed_count =
      static_cast<std::size_t>(load_.get_min_frame_rate_hz() / kMinGroupingRateHz);
  max_frame_count_ = std::clamp<std::size_t>(needed_count, 1, max_frame_count_);
  free_frame_count_ = std::min(free_frame_count_, max_frame_count_ - 1);
}

std::optional<TurnQueue::Choice> GroupBuilder::extend_group(RunId run_id,
                                                            std::uint64_t frame_bytes) {
  if (!is_group_open()) return std::nullopt;
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id_);
  if (run_id == run_id_ && frame_bytes <= receiver.profile.slot_bytes &&
      farm_.get_wire_time(receiver_id_, frame_bytes) <= free_wire_time_) {
    return TurnQueue::Choice{receiver_id_, receiver.next_turn, virtual_time_};
  }
  end_group();
  return std::nullopt;
}

// The statuses of one round complete its frames in several steps.
bool GroupBuilder::must_await_frames(std::size_t frame_count, Duration wait_duration) const {
  const Duration max_wait = farm_.get_timing().batch_period;
  const auto arriving_count =
      static_cast<std::size_t>(load_.get_frame_rate_hz() * to_seconds(max_wait) / 2);
  return !is_group_open() && frame_count < std::min(max_frame_count_, arriving_count) &&
         wait_duration < max_wait;
}

}  // namespace tfb
