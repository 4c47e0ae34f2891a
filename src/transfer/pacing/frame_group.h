// Which frames travel together. Both ends apply this rule to their assignments. No I/O or clock.
#pragma once

#include "transfer/pacing/piece_schedule.h"

namespace tfb {

inline constexpr std::size_t kMaxPackedPieceCount = 64;

// The small frames of consecutive attempts that one receiver gets at one moment. They share one
// wire interval, and each sender packs its pieces into one write. Any other frame is a group of
// one. If the two ends group differently, only their schedules differ. See
// journal/group-transfer.md.
class FrameGroup {
 public:
  FrameGroup(AttemptId attempt, std::uint64_t frame_bytes, TimePoint now)
      : first_attempt_(attempt), wire_bytes_(frame_bytes), start_time_(now) {}

  // Returns false, and changes nothing, if the frame must begin another group. frame_bytes
  // stands for a payload_bytes that is 0 or exceeds it.
  bool add_frame(const ReceiverLink& link, AttemptId attempt, std::uint64_t frame_bytes,
                 std::uint64_t payload_bytes, TimePoint now);
  // No frame is added afterwards.
  void seal_group() { is_sealed_ = true; }

  AttemptId get_attempt(std::size_t index) const {
    return AttemptId{to_integer(first_attempt_) + index};
  }
  AttemptId get_last_attempt() const { return get_attempt(frame_count_ - 1); }
  // At least the number of frames if the attempt does not belong to the group.
  std::size_t find_index(AttemptId attempt) const {
    return to_integer(attempt) - to_integer(first_attempt_);
  }
  bool contains_attempt(AttemptId attempt) const { return find_index(attempt) < frame_count_; }
  bool is_packed() const { return frame_count_ > 1; }
  // What all senders write for the group.
  std::uint64_t get_wire_bytes() const { return wire_bytes_; }
  TimePoint get_start_time() const { return start_time_; }

 private:
  AttemptId first_attempt_;
  std::uint64_t wire_bytes_;
  TimePoint start_time_;
  std::uint32_t frame_count_ = 1;
  bool is_sealed_ = false;
};

}  // namespace tfb
