// When each byte of a piece is due at its receiver. Both ends compute this from what they know
// anyway, so pacing needs no message. No I/O or clock.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The time for which this much payload occupies a link; 0 if bytes_per_s is 0.
Duration compute_link_time(std::uint64_t payload_bytes, std::uint64_t bytes_per_s);

// In [0, 1). Multiples of the golden ratio and of the square root of 2 are spread evenly modulo 1.
// So are therefore any consecutive senders in one frame, and one sender in consecutive frames.
double compute_phase(SenderId sender_id, FrameId frame_id);

// A receiver's ingress link, as declared.
struct ReceiverLink {
  Duration get_wire_time(std::uint64_t payload_bytes) const {
    return compute_link_time(payload_bytes, bytes_per_s);
  }
  // queue_bytes, but at most kMaxQueueTime at the link's rate.
  double get_queue_bytes() const;
  // How long before its due time a chunk may be sent, so that several share one wake-up.
  Duration get_slack() const;
  // How long after its due time a chunk may wait for a wake-up that happens anyway. If that
  // would be too short to save one, it is 0, and chunks go early only together with one that is
  // due.
  Duration get_max_lateness() const;
  // The size of chunk whose coincidences fit in the queue.
  double get_chunk_bytes() const;
  // The largest piece that may share a chunk with others, and is then never cut.
  std::uint64_t get_max_packed_bytes() const;

  std::uint64_t bytes_per_s = 0;  // Packet headers included. 0: not declared.
  std::uint64_t queue_bytes = 0;  // Of the switch port. 0: not declared.
  std::uint32_t sender_count = 1;
};

// The time that a receiver's link reserves for one frame. Its frames follow each other in the order
// of their assignment.
struct WireInterval {
  TimePoint start;
  TimePoint end;
};

// `frames` is a sequence of objects with a member `interval`.
template <typename Frames>
WireInterval reserve_interval(const Frames& frames, Duration wire_time, TimePoint now) {
  const TimePoint start = frames.empty() ? now : std::max(now, frames.back().interval.end);
  return {start, start + wire_time};
}

// Erases `frame`, and gives the rest of its interval to the frames behind it.
template <typename Frames>
void release_interval(Frames& frames, typename Frames::iterator frame, TimePoint now) {
  const Duration rest = std::max(frame->interval.end, now) - std::max(frame->interval.start, now);
  for (auto next = frames.erase(frame); next != frames.end(); ++next) {
    next->interval = {next->interval.start - rest, next->interval.end - rest};
  }
}

// A piece is cut into equal chunks that are spread evenly over its frame's interval. The senders'
// rates then add up to the link's, whatever the sizes of their pieces. Each sender has another
// phase, which matters most when a piece is a single chunk.
class PieceSchedule {
 public:
  PieceSchedule(const ReceiverLink& link, SenderId sender_id, FrameId frame_id,
                std::uint64_t frame_bytes, std::uint64_t piece_bytes);

  // The time from the interval's start until the chunk with the byte at offset_bytes is due.
  Duration get_due_delay(std::uint64_t offset_bytes) const;
  // The end of the last chunk that is due `elapsed` after the interval's start, and at least that
  // of the chunk with the byte at offset_bytes.
  std::uint64_t get_due_bytes(std::uint64_t offset_bytes, Duration elapsed) const;

 private:
  std::uint64_t piece_bytes_;
  std::uint64_t chunk_bytes_;
  Duration chunk_period_{};
  Duration first_delay_{};
};

}  // namespace tfb
