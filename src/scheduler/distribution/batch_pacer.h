#pragma once

#include <cstdint>

#include "base/time.h"

namespace tfb {

// Chooses the period of the decision stream. Batches and their answers are most of a replica's
// packets, so the period follows the senders' round-trip time: a queue on the replica's path lowers
// the packet rate that feeds it. See journal/scale.md.
class BatchPacer {
 public:
  explicit BatchPacer(Duration batch_period) : batch_period_(batch_period) {}

  static std::uint16_t create_timestamp(TimePoint now);
  // `timestamp` is from create_timestamp, and a sender has just echoed it.
  void record_echo(std::uint16_t timestamp, TimePoint now);
  Duration get_period(std::size_t sender_count) const;

 private:
  Duration batch_period_;
  Duration round_trip_time_{};  // Smoothed over all senders.
};

}  // namespace tfb
