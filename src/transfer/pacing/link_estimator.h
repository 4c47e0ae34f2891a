// Whether a receiver's link behaves as declared, and how many bytes it holds if not.
// No I/O or clock.
#pragma once

#include <optional>

#include "transfer/pacing/piece_schedule.h"

namespace tfb {

class LinkEstimator {
 public:
  explicit LinkEstimator(const ReceiverLink& link) : link_(link) {}

  void record_frame(Duration declared_wire_time, bool is_link_idle = false);
  // The payload that has arrived since the link was last idle, and the time since then.
  void record_delivery(std::uint64_t payload_bytes, Duration duration);
  // A grant was answered after `delay`, in which payload_bytes arrived. Only the second answer
  // since the link was idle can raise the round trip: the first may have waited for the sender's
  // assignment.
  void record_answer(std::uint64_t payload_bytes, Duration delay);
  // Many pieces of one frame have lost packets.
  void record_congestion();
  // The last frame under construction is complete.
  void record_idle();

  // True from congestion until several frames have arrived about as fast as by the schedule, and
  // while the declared rate is being verified or is known to be too low.
  bool requires_grants() const {
    return remaining_hold_count_ > 0 || declaration_ == Declaration::kInVerification ||
           exceeds_declared_rate();
  }
  bool exceeds_declared_rate() const { return declaration_ == Declaration::kTooLow; }
  // Of the grants to a sender whose connection's handshake had `handshake_round_trip`.
  Duration get_round_trip(Duration handshake_round_trip) const {
    return std::max(round_trip_, handshake_round_trip);
  }
  // The limit of granted bytes in flight, if all paths have `round_trip`; at least 1.
  std::uint64_t get_window_bytes(Duration round_trip = {}) const;
  // Packet headers included. It is the declared rate, which is 0 if there is none, until a whole
  // frame has arrived under grants; then the highest rate since the latest congestion.
  std::uint64_t get_bytes_per_s() const;

 private:
  enum class Declaration : std::uint8_t { kUnverified, kInVerification, kTooLow, kVerified };

  const ReceiverLink link_;
  Declaration declaration_ = Declaration::kUnverified;
  std::uint64_t latest_bytes_per_s_ = 0;
  Duration latest_excess_{};  // Over the wire time at the declared rate.
  std::uint64_t peak_bytes_per_s_ = 0;
  Duration round_trip_{};                     // Of the shortest path.
  double round_bytes_per_s_ = 0;              // During the latest answer's delay.
  std::optional<Duration> min_answer_delay_;  // Since the link was last idle.
  bool is_congested_ = false;                 // Since the link was last idle.
  bool is_peak_measured_ = false;
  // Frames that follow a congestion under grants.
  std::uint32_t hold_count_ = 1;
  std::uint32_t remaining_hold_count_ = 0;
};

}  // namespace tfb
