// Finds a receiver with a queue on its side of the data network. No I/O or clock.
#pragma once

#include <array>

#include "base/sliding_windows.h"
#include "protocol/queue_report.h"

namespace tfb {

// Two echoes that a sender requests at once pass its own link, and the network that all receivers
// share, together. What one of them needs longer is a queue before its receiver. The comparisons
// stay with one candidate for as long as it is the slower. See journal/drop-attribution.md.
class EchoComparator {
 public:
  // The next comparison waits for both echoes, so a retransmission delays only one sample.
  bool is_due(TimePoint now) const;
  // The receiver of the next comparison, or nullopt if any may be chosen.
  std::optional<ReceiverId> get_candidate(TimePoint now) const;
  void begin_comparison(ReceiverId candidate_id, ReceiverId reference_id, TimePoint now);
  // `delay` is above the path's least round trip. It ignores an echo of no comparison.
  void record_echo(ReceiverId receiver_id, TimePoint request_time, Duration delay, TimePoint now);
  // The candidate, if most of its echoes in the last kQueueWindow were later by kMaxQueueTime.
  std::optional<ReceiverId> find_queued_receiver(TimePoint now) const;

 private:
  static constexpr Duration kPeriod = kQueueWindow / (kMinDelaySampleCount - 1);

  struct Echo {
    ReceiverId receiver_id{};
    std::optional<Duration> delay = 0ns;  // Empty until the answer.
  };

  std::array<Echo, 2> echoes_;  // The candidate's and the reference's.
  TimePoint request_time_ = kLongAgo;
  std::optional<DelayWindow> differences_;  // Empty without a candidate.
  // The candidate's first request, and in how many comparisons it has been the slower since.
  TimePoint first_request_time_ = kLongAgo;
  std::size_t slow_count_ = 0;
};

}  // namespace tfb
