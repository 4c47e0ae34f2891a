#include "sender/buffer_monitor.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace tfb {

void BufferMonitor::add_piece(const PublishedPiece& piece) {
  ++piece_count_;
  latest_publish_time_ = std::max(latest_publish_time_, piece.publish_time);
  const std::uint32_t index = get_index(piece.handle);
  if (index >= payloads_.size()) payloads_.resize(index + 1);
  const Payload& payload = payloads_[index] = {piece.publish_time, piece.loan_bytes,
                                               piece.segment_count, payloads_[0].previous_index};
  if (payload.is_empty()) return;
  payloads_[payload.previous_index].next_index = payloads_[0].previous_index = index;
  segment_count_ += piece.segment_count;
  loan_bytes_ += piece.loan_bytes;
}

void BufferMonitor::remove_piece(PieceHandle handle) {
  check_invariant(piece_count_ > 0 && get_index(handle) < payloads_.size(),
                  "a released piece was added");
  --piece_count_;
  const Payload& payload = payloads_[get_index(handle)];
  if (payload.is_empty()) return;
  payloads_[payload.previous_index].next_index = payload.next_index;
  payloads_[payload.next_index].previous_index = payload.previous_index;
  segment_count_ -= payload.segment_count;
  loan_bytes_ -= payload.loan_bytes;
}

void BufferMonitor::prefetch_piece(PieceHandle handle) const {
  prefetch_object(payloads_[get_index(handle)]);
}

bool BufferMonitor::is_nearly_full() const {
  const auto is_near_limit = [](auto value, auto limit) { return value >= limit - limit / 4; };
  const std::uint32_t oldest_index = payloads_[0].next_index;
  const bool is_ring_nearly_full =
      limits_.ring_duration > 0s && oldest_index != 0 &&
      is_near_limit(latest_publish_time_ - payloads_[oldest_index].publish_time,
                    limits_.ring_duration);
  return is_ring_nearly_full || is_near_limit(loan_bytes_, limits_.region_bytes) ||
         is_near_limit(piece_count_, limits_.piece_count) ||
         is_near_limit(segment_count_, limits_.segment_count);
}

}  // namespace tfb
