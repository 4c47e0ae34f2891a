// Measures the queues of a sender's data paths and CPU while its frames are late. No I/O or clock.
#pragma once

#include <functional>
#include <vector>

#include "transfer/pacing/echo_comparator.h"

namespace tfb {

struct EchoRequest {
  ReceiverId receiver_id{};
  std::uint64_t timestamp = 0;  // The receiver returns it.
};

// It requests echoes from the receivers that have no attempt. Their links are idle, and they are
// the same for all senders, so a delay of every echo is a queue on this sender's side of the
// network, or one that all senders see. The timer of the requests gives the lateness of the event
// loop. It also requests the echoes of its EchoComparators.
class EchoProber {
 public:
  using Filter = std::function<bool(ReceiverId)>;

  static constexpr std::size_t kSampleCount = 16;
  static constexpr Duration kPeriod = kQueueWindow / kSampleCount;

  // `round_trip` is that of the connection's handshake. Another incarnation may be on another host.
  void record_connection(ReceiverId receiver_id, Incarnation incarnation, Duration round_trip);
  // The least of an incarnation's handshakes and echoes. A later handshake may have waited in a
  // queue.
  Duration get_min_round_trip(ReceiverId receiver_id) const {
    return paths_.at(to_integer(receiver_id)).min_round_trip;
  }
  // Call it when a transfer begins or ends, with the time since its piece was published. Only
  // a late beginning may start comparisons: on a slow link, every transfer ends late.
  void record_piece_age(Duration age, bool starts_comparisons, TimePoint now);
  // `is_drained` accepts the connections without a write or an unacknowledged byte, and `is_idle`
  // those of the receivers without an attempt.
  std::vector<EchoRequest> take_requests(const Filter& is_idle, const Filter& is_drained,
                                         TimePoint now);
  // The request has waited in the receiver's socket for `answer_delay`. Returns false if no request
  // can have had `timestamp`.
  bool record_echo(ReceiverId receiver_id, std::uint64_t timestamp, Duration answer_delay,
                   TimePoint now);
  TimePoint get_next_deadline() const { return request_time_; }
  // It has only timer_lateness, data_path_delay and queued_receiver_id.
  QueueReport create_report(TimePoint now) const;

 private:
  struct Path {
    Incarnation incarnation{};
    Duration min_round_trip = Duration::max();
    TimePoint busy_request_time = kLongAgo;     // Of the latest request while it had an attempt.
    TimePoint drained_request_time = kLongAgo;  // Of the latest for drained_delays_.
  };

  std::optional<ReceiverId> select_receiver(const Filter& filter);
  EchoComparator* select_comparator(const Filter& is_drained, TimePoint now);
  void add_comparison(const Filter& is_idle, const Filter& is_drained, TimePoint now,
                      std::vector<EchoRequest>& requests);

  std::vector<Path> paths_;  // Indexed by ReceiverId.
  // Losses can block a candidate, so several are followed.
  std::array<EchoComparator, kProbeBudget> comparators_;
  TimePoint request_time_ = kNever;
  TimePoint end_time_ = kLongAgo;  // Of the requests.
  TimePoint comparison_end_time_ = kLongAgo;
  double rotation_phase_ = 0;  // From 0 to 1, over the receivers.
  DelayWindow echo_delays_{kQueueWindow, kSampleCount};
  // While no receiver is idle. They may have met a receiver's queue, so they can only show none.
  DelayWindow drained_delays_{kQueueWindow, kSampleCount};
  DelayWindow timer_lateness_{kQueueWindow, kMinDelaySampleCount};
};

}  // namespace tfb
