// Tracks which of a sender's writes are acknowledged, and limits the others. No I/O or clock.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/sliding_windows.h"
#include "base/transport_tuning.h"
#include "protocol/queue_report.h"

namespace tfb {

struct SocketBacklog {
  std::uint64_t byte_count = 0;  // Unsent or unacknowledged, headers included.
  // Set if unsent bytes wait for the receiver or a remote link, and none for this host's own link.
  std::optional<Duration> remote_round_trip;
  bool is_in_host_queue = false;  // Some of its packets wait for this host's own link.
};

using SocketBacklogReader = std::function<SocketBacklog(ReceiverId receiver_id)>;

// The window is kQueueMargin times what is acknowledged in one period: kOverdueDelay plus the
// path's delay. That bounds the queue outside this process behind a slow link of any rate, and on a
// fast one the window triples per round trip.
//
// A write without progress is *overtaken* once a later one is acknowledged, or after a period
// without any acknowledgement. It then waits for its own receiver or path, and does not count.
// Neither does a write that TCP holds back without a long queue: it would block the other
// receivers.
//
// path_delay_ is that of the shortest path. A path is longer by its handshake's round trip, or if a
// write to an idle receiver is overtaken, which no queue that the paths share can cause. Its writes
// are due that much later, and count for correspondingly fewer bytes.
class SendWindow {
 public:
  explicit SendWindow(SocketBacklogReader read_backlog);

  // Call it for each connection before its first write, and again after a loss, which suggests that
  // a measured delay was that of a full queue.
  void set_round_trip(ReceiverId receiver_id, Duration round_trip);
  // `is_receiver_idle`: it is the first write of the receiver's only frame.
  void begin_write(ReceiverId receiver_id, AttemptId attempt, std::uint64_t payload_bytes,
                   bool is_receiver_idle, TimePoint now);
  void end_write(ReceiverId receiver_id, TimePoint now);
  // The attempt has ended, normally with the save. Its complete writes count as delivered.
  void settle_writes(AttemptId attempt, TimePoint now);
  // The connection has closed.
  void discard_writes(ReceiverId receiver_id);

  // Reads the sockets with unacknowledged writes, if that is due or nearly so.
  void poll_acknowledgements(TimePoint now);
  TimePoint get_next_poll_time() const;
  bool is_full() const;
  // flow_count connections have bytes that are due, this receiver's included.
  std::uint64_t get_write_limit(ReceiverId receiver_id, std::size_t flow_count) const;
  // What the receiver's link can take beyond its unacknowledged bytes before the next poll. A
  // larger write would wait in that link's queue, which looks like congestion of the sender's own
  // link.
  std::uint64_t get_link_limit(ReceiverId receiver_id, std::uint64_t link_bytes_per_s) const;
  // The receivers whose overtaken writes have probably lost a packet, within a budget.
  std::vector<ReceiverId> take_probe_targets();

  // As of the latest poll: those with a write that has had no progress for a period, although a
  // later write to another receiver has ended. Behind a full window, that shows nothing.
  std::vector<ReceiverId> list_unacknowledging_receivers() const;
  bool has_unacknowledged_write(ReceiverId id) const { return !find_writes(id).empty(); }

  std::uint64_t get_delivered_bytes() const { return delivered_bytes_; }
  TimePoint get_acknowledgement_time() const { return acknowledgement_time_; }
  // The part of the recent time in which packets waited for this host's own link.
  std::uint8_t get_link_busy_percent(TimePoint now) const { return link_use_.get_percent(now); }
  // What was delivered per second of such waiting, or 0.
  std::uint64_t estimate_link_bytes_per_s(TimePoint now) const;

 private:
  struct Write {
    ReceiverId receiver_id{};
    AttemptId attempt{};
    std::uint64_t pending_bytes = 0;  // Payload that is not yet counted as delivered.
    TimePoint begin_time;
    TimePoint progress_time;
    bool is_receiver_idle = false;
    TimePoint probe_time = kNever;  // kNever until end_write.
    bool is_probed = false;
    bool is_held_back = false;
    bool is_in_host_queue = false;

    bool is_complete() const { return probe_time != kNever; }
  };

  // The acknowledgements since min_write_count_ was last updated.
  struct Round {
    TimePoint start_time = kLongAgo;
    std::size_t progress_count = 0;
    std::uint64_t byte_count = 0;
    bool is_count_limited = false;
  };

  std::span<const Write> find_writes(ReceiverId receiver_id) const;
  Duration get_period() const;
  // What the receiver's path adds to path_delay_.
  Duration get_extra_delay(ReceiverId receiver_id) const;
  // `byte_count` as it counts against the window.
  std::uint64_t scale_bytes(ReceiverId receiver_id, std::uint64_t byte_count) const;
  void update_round_trip(const Write& write, TimePoint now);
  Duration get_stall_time() const;
  bool is_congested() const;
  std::uint64_t get_window_bytes() const;
  void read_sockets(TimePoint now);
  void record_acknowledgement(TimePoint write_time, TimePoint now);
  void update_rate(TimePoint now);
  void update_min_write_count(TimePoint now);
  // Returns the begin_time of the latest write with progress, or kLongAgo.
  TimePoint collect_acknowledgements(TimePoint now);
  void select_probe_targets(TimePoint now);
  bool has_own_queue(const Write& oldest_write) const;
  void count_pending_writes();

  const SocketBacklogReader read_backlog_;
  std::vector<Write> writes_;  // Unacknowledged; by receiver, then newest first.
  std::uint64_t delivered_bytes_ = 0;
  TimePoint acknowledgement_time_ = kLongAgo;
  TimePoint overtaking_time_ = kLongAgo;  // Writes that began earlier are overtaken.
  // The latest begin_time of a write that has met no queue.
  TimePoint empty_queue_time_ = kLongAgo;
  // Of the writes that are not overtaken.
  std::size_t pending_count_ = 0;
  std::uint64_t pending_bytes_ = 0;
  TimePoint oldest_time_ = kNever;

  TimePoint acknowledged_write_time_ = kLongAgo;  // The latest begin_time of such a write.
  TimePoint settled_write_time_ = kLongAgo;  // The same of those that were settled before a poll.
  Duration queue_delay_{};                   // At most what that write has waited in queues.
  std::uint64_t polled_bytes_ = 0;           // delivered_bytes_ at the latest poll.
  RateWindow delivery_rate_{kRateWindow};
  BusyWindow long_link_use_{kRateWindow};
  BusyWindow link_use_{2 * kQueueWindow};  // The open attempts alone can fill one window.
  TimePoint poll_time_ = kLongAgo;
  bool was_full_at_poll_ = false;
  bool was_link_busy_at_poll_ = false;
  TimePoint silence_time_;  // Since when an acknowledgement has been awaited in vain.
  // When a stall last ended. Earlier writes measure the path: no larger window has delayed them.
  TimePoint path_change_time_ = kLongAgo;
  Duration path_delay_{};
  // What that stall can explain. A longer delay includes a queue or a retransmission.
  Duration max_path_delay_{};
  std::vector<Duration> round_trips_;  // Indexed by ReceiverId.
  // Paths change together, and each is measured only once per turn. For kMaxBackoff after one has
  // become longer, all are therefore presumed to be as long.
  Duration presumed_round_trip_{};
  TimePoint presumption_time_ = kLongAgo;
  TimePoint congestion_time_ = kLongAgo;  // When the window was last full of delayed writes.
  TimePoint period_time_ = kLongAgo;
  std::uint64_t period_start_bytes_ = 0;  // delivered_bytes_ at period_time_.
  double bytes_per_s_ = 0;
  std::uint64_t latest_write_bytes_ = 0;  // Of its first packet.

  std::size_t min_write_count_ = kQueueMargin;
  Round round_;
  // Before min_write_count_ was increased: its value, or 0, and the total rate.
  std::size_t earlier_write_count_ = 0;
  double earlier_bytes_per_s_ = 0;

  // A delivered write adds 1. A probe costs kPiecesPerLoss, which its success refunds.
  std::size_t probe_credit_;
  std::vector<ReceiverId> probe_targets_;
};

}  // namespace tfb
