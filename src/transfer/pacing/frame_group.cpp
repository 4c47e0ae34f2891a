#include "transfer/pacing/frame_group.h"

#include "base/transport_tuning.h"
#include "transfer/pacing/wire.h"

namespace tfb {

bool FrameGroup::add_frame(const ReceiverLink& link, AttemptId attempt, std::uint64_t frame_bytes,
                           std::uint64_t payload_bytes, TimePoint now) {
  if (is_sealed_ || now != start_time_ || find_index(attempt) != frame_count_ ||
      frame_count_ == kMaxPackedPieceCount) {
    return false;
  }
  const std::uint64_t max_frame_bytes = link.sender_count * link.get_max_packed_bytes();
  if (std::max(frame_bytes, is_packed() ? 0 : wire_bytes_) > max_frame_bytes) return false;
  // The last packet of a write is half full on average, but has all its headers.
  constexpr auto kWriteOverheadBytes = static_cast<std::uint64_t>(
      sizeof(ChunkHeader) + kPacketPayloadBytes * (1 - kPayloadFraction) / 2);
  const std::uint64_t header_bytes =
      kPackedHeaderBytes + (is_packed() ? 0 : kPackedHeaderBytes + kWriteOverheadBytes);
  const std::uint64_t wire_bytes =
      wire_bytes_ + link.sender_count * header_bytes +
      (payload_bytes > 0 ? std::min(payload_bytes, frame_bytes) : frame_bytes);
  // A grant releases a sender's whole part of a group, so that must not exceed the least grant.
  if (wire_bytes > link.sender_count * kInitialWindowBytes) return false;
  wire_bytes_ = wire_bytes;
  ++frame_count_;
  return true;
}

}  // namespace tfb
