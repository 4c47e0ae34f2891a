#pragma once

#include <deque>

#include "base/sliding_windows.h"
#include "protocol/messages.h"

namespace tfb {

// When a node had each queue, by its statements. One covers the kQueueWindow before it.
struct StatedQueues {
  SampleHistory link;
  SampleHistory cpu;
  // Of a receiver: its declared link is busy, and pacing keeps the queue at the senders.
  // Of a sender: packets wait in its host, below the declared rate. That may be a queue per
  // receiver.
  SampleHistory busy_link;
  SampleHistory stalls;  // Its process did not run.
};

// Collects the queues that the nodes state, and times their control connections to this replica.
// It compares no durations of transfers. See journal/drop-attribution.md.
class QueueMonitor {
 public:
  explicit QueueMonitor(const Timing& timing) : timing_(timing) {}

  // Call it once in each iteration of the replica's loop, after its input.
  void advance_time(TimePoint now);

  // These take a message that came straight from the node. It echoes one that this replica sent at
  // `send_time`, and that the node held for `answer_delay`. The first returns true if the sender's
  // control connection has a queue; a follower tells the leader with the status.
  bool time_batch_echo(const SenderStatus& status, TimePoint send_time, TimePoint now);
  void time_view_echo(const ReceiverReport& report, TimePoint send_time, Duration answer_delay,
                      TimePoint now);
  void record_status(const SenderStatus& status, TimePoint now);
  void record_report(const ReceiverReport& report, TimePoint now);

  // These have only the nodes with a recent statement.
  const std::map<SenderId, StatedQueues>& get_senders() const { return senders_; }
  const std::map<ReceiverId, StatedQueues>& get_receivers() const { return receivers_; }
  // As of the sender's latest status.
  bool has_data_contact(SenderId sender_id) const {
    return to_integer(sender_id) < sender_paths_.size() &&
           sender_paths_[to_integer(sender_id)].has_data_contact;
  }
  std::uint64_t get_published_bytes_per_s(SenderId sender_id) const {
    return to_integer(sender_id) < sender_paths_.size()
               ? sender_paths_[to_integer(sender_id)].published_bytes_per_s
               : 0;
  }
  // True if the senders' latest echoes have shown no queue at the receivers or in the core.
  bool are_shared_paths_clear(TimePoint now) const { return now - clear_data_time_ < kQueueWindow; }

 private:
  struct ControlPath {
    Incarnation incarnation{};
    Duration min_round_trip = Duration::max();
    DelayWindow delays{kQueueWindow, kMinDelaySampleCount};
    bool has_data_contact = false;
    std::uint64_t published_bytes_per_s = 0;
    // The most that a receiver has recently declared, and when.
    Duration stall_duration{};
    TimePoint stall_time = kLongAgo;
  };

  struct Echo {
    Incarnation incarnation;
    TimePoint send_time;
    Duration answer_delay;
  };

  // Returns true if this echo and the given quantile of the recent ones have met a queue.
  bool time_echo(ControlPath& path, const Echo& echo, double quantile, TimePoint now);
  void record_statement(SampleHistory& history, TimePoint now) const {
    history.add_interval(now - kQueueWindow, {timing_, now});
  }
  void check_data_paths(TimePoint now);

  Timing timing_;
  std::map<SenderId, StatedQueues> senders_;
  std::map<ReceiverId, StatedQueues> receivers_;
  std::vector<ControlPath> sender_paths_;               // Indexed by SenderId.
  std::vector<ControlPath> receiver_paths_;             // Indexed by ReceiverId.
  std::map<SenderId, DataPathDelay> data_path_delays_;  // Reported since check_time_.
  std::deque<TimePoint> iteration_times_;               // Of this replica's loop; ascending.
  TimePoint clear_path_time_ = kLongAgo;  // When a control connection last showed no queue.
  TimePoint clear_data_time_ = kLongAgo;
  TimePoint check_time_ = kLongAgo;
};

}  // namespace tfb
