#pragma once

#include <cstdint>

#include "base/time.h"

namespace tfb {

// Chooses the period of the decision stream. Batches and their answers are most of a replica's
// packets, so the period follows the senders' round-trip time: a queue on the replica's path lowers
// the packet rate that feeds it. It also follows the frames' wire time, beside which a longer
// period costs little latency. See journal/scale.md and journal/paced-path-cpu.md.
class BatchPacer {
 public:
  explicit BatchPacer(Duration batch_period) : batch_period_(batch_period) {}

  static std::uint16_t create_timestamp(TimePoint now);
  static Duration get_timestamp_age(std::uint16_t timestamp, TimePoint now);
  // `timestamp` is from create_timestamp, and a sender has just echoed it.
  void record_echo(std::uint16_t timestamp, TimePoint now);
  // Call for each assignment, with the frame's time on its receiver's declared link, or 0.
  // See LoadLimiter::get_min_batch_period.
  void set_load_period(Duration period) { load_period_ = period; }
  void record_wire_time(Duration wire_time);
  Duration get_period(std::size_t sender_count) const;
  // The part of the period that the wire time adds, in whole milliseconds. Senders wait this long
  // before they answer a batch, so that their status has the latest pieces.
  Duration get_status_delay(std::size_t sender_count) const;
  // From a round until its statuses have arrived. The rest of the period is for the commit.
  Duration get_collection_duration(std::size_t sender_count) const;

 private:
  Duration batch_period_;
  Duration round_trip_time_{};  // Smoothed over all senders.
  Duration load_period_{};
  Duration wire_period_{};  // What the wire times allow, smoothed over the assignments.
};

}  // namespace tfb
