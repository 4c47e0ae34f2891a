#include "transfer/pacing/piece_schedule.h"

#include <cmath>

#include "base/transport_tuning.h"
#include "transfer/pacing/wire.h"

namespace tfb {

namespace {

// Keeps sums of wire times within the range of Duration.
constexpr double kMaxWireSeconds = 1e6;

}  // namespace

double compute_phase(SenderId sender_id, FrameId frame_id) {
  constexpr std::uint32_t kGoldenRatioFraction = 0x9E3779B9;
  constexpr std::uint32_t kRootTwoFraction = 0x6A09E667;
  return std::ldexp(to_integer(sender_id) * kGoldenRatioFraction +
                        static_cast<std::uint32_t>(frame_id) * kRootTwoFraction,
                    -32);
}

Duration compute_link_time(std::uint64_t payload_bytes, std::uint64_t bytes_per_s) {
  if (bytes_per_s == 0) return {};
  const double wire_bytes = static_cast<double>(payload_bytes) / kPayloadFraction;
  return convert_seconds(std::min(wire_bytes / static_cast<double>(bytes_per_s), kMaxWireSeconds));
}

double ReceiverLink::get_queue_bytes() const {
  const double usable_bytes = static_cast<double>(bytes_per_s) * to_seconds(kMaxQueueTime);
  return queue_bytes > 0 ? std::min(usable_bytes, static_cast<double>(queue_bytes)) : usable_bytes;
}

Duration ReceiverLink::get_slack() const {
  const auto share_bytes = static_cast<std::uint64_t>(get_queue_bytes() / kQueueMargin);
  return std::min(kQueueDelay, get_wire_time(share_bytes) / kQueueMargin);
}

// With the slack, that spans the 10 ms between a decision batch and the sender's status.
Duration ReceiverLink::get_max_lateness() const {
  const Duration lateness = get_slack() / kPollDivisor;
  return lateness >= kWakeupRoundTrip ? lateness : Duration();
}

// N sources whose periods differ drift through all phases, and then queue up to twice the square
// root of N chunks.
double ReceiverLink::get_chunk_bytes() const {
  return get_queue_bytes() / kQueueMargin / (2 * std::sqrt(std::max(sender_count, 1U)));
}

std::uint64_t ReceiverLink::get_max_packed_bytes() const {
  if (bytes_per_s == 0) return kInitialWindowBytes;
  return std::clamp(static_cast<std::uint64_t>(get_chunk_bytes()), kPacketPayloadBytes,
                    kInitialWindowBytes);
}

PieceSchedule::PieceSchedule(const ReceiverLink& link, SenderId sender_id, FrameId frame_id,
                             std::uint64_t frame_bytes, std::uint64_t piece_bytes)
    : piece_bytes_(piece_bytes), chunk_bytes_(std::max<std::uint64_t>(piece_bytes, 1)) {
  if (link.bytes_per_s == 0) return;
  // Phases stay apart during the first chunks, so those may be larger.
  const double target_bytes = link.get_chunk_bytes();
  // A chunk below one packet would only add headers. One that just exceeds a packet would draw the
  // kernel's tail loss probe, which a single packet in flight does not.
  constexpr std::uint64_t kPacketBytes = kPacketPayloadBytes - sizeof(ChunkHeader);
  const std::uint64_t chunk_count =
      target_bytes < kPacketBytes ? (chunk_bytes_ + kPacketBytes - 1) / kPacketBytes
                                  : static_cast<std::uint64_t>(std::max(
                                        1.0, static_cast<double>(piece_bytes) / target_bytes - 1));
  chunk_bytes_ = (chunk_bytes_ + chunk_count - 1) / chunk_count;
  // The last chunk must also end within the interval.
  chunk_period_ = link.get_wire_time(frame_bytes - std::min(frame_bytes, chunk_bytes_)) /
                  static_cast<Duration::rep>(chunk_count);
  first_delay_ = std::chrono::floor<Duration>(chunk_period_ * compute_phase(sender_id, frame_id));
}

Duration PieceSchedule::get_due_delay(std::uint64_t offset_bytes) const {
  return first_delay_ + chunk_period_ * static_cast<Duration::rep>(offset_bytes / chunk_bytes_);
}

std::uint64_t PieceSchedule::get_due_bytes(std::uint64_t offset_bytes, Duration elapsed) const {
  if (elapsed >= get_due_delay(piece_bytes_) || chunk_period_ == Duration()) return piece_bytes_;
  const auto due_index =
      static_cast<std::uint64_t>(std::max(elapsed - first_delay_, Duration()) / chunk_period_);
  const std::uint64_t chunk_index = std::max(due_index, offset_bytes / chunk_bytes_);
  return std::min(piece_bytes_, (chunk_index + 1) * chunk_bytes_);
}

}  // namespace tfb
