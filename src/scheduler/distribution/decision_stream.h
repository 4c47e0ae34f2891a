#pragma once

#include <deque>
#include <utility>

#include "scheduler/distribution/batch_pacer.h"
#include "scheduler/distribution/replica_interface.h"
#include "scheduler/distribution/sender_snapshot.h"
#include "scheduler/health/retry_tracker.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// Serves the committed decisions to the senders that subscribe to this replica.
class DecisionStream {
 public:
  DecisionStream(const ClusterState& state, const Timing& timing, ReplicaOutput& output);

  void add_subscriber(ConnectionId connection, const SubscribeSender& subscription);
  void remove_subscriber(ConnectionId connection);
  void record_receipt(ConnectionId connection, const SnapshotReceipt& receipt);
  // Call after each applied entry.
  void append_events(const std::vector<LedgerEvent>& events);
  // Call when a snapshot has replaced the state.
  void clear_backlog();
  // The next batches go out at once.
  void expedite_batches() { batch_time_ = kLongAgo; }
  // A follower sends its rounds with the leader's, so that their effects share wake-ups and
  // entries.
  void record_leader_round(TimePoint now) { leader_round_time_ = now; }
  // Call for each status that a sender has sent to this replica.
  void record_status(const SenderStatus& status, TimePoint now);
  // On a follower: what its own round trip to the leader adds to that of each sender.
  void set_forwarding_delay(Duration delay) { forwarding_delay_ = delay; }
  void set_load_period(Duration period) { pacer_.set_load_period(period); }
  void record_wire_time(Duration wire_time) { pacer_.record_wire_time(wire_time); }

  // The provisional stop at `position` was committed no later than `time`.
  void record_provisional_stop(PartitionIndex index, LogPosition position, TimePoint time,
                               bool is_exact);
  // See DecisionBatch::report_gap_count.
  void set_report_gap_count(std::uint64_t count) { report_gap_count_ = count; }

  // Returns true if a round was due.
  bool send_batches(std::uint64_t term, TimePoint now);
  TimePoint get_next_deadline() const;
  // Until then, the answers to the latest round are arriving, and an entry that is submitted later
  // still reaches the senders with the next round.
  TimePoint get_collection_end_time() const;
  // The earliest time for the log entry that follows one submitted at previous_time.
  // `has_retry` is true if it has a decision that the RetryTracker recognizes.
  TimePoint get_submission_time(TimePoint previous_time, bool has_retry) const;
  // When the senders answer the latest round.
  TimePoint get_status_time() const { return batch_time_ + get_status_delay(); }

 private:
  struct Chunk {
    LogPosition position = 0;
    Bytes decisions;
    TimePoint batch_time;  // Of the latest round before it.
  };
  struct StopTime {
    LogPosition position = 0;
    TimePoint time = kNever;
    bool is_exact = false;  // Otherwise `time` may be too late.
  };

  struct Subscriber {
    SenderId sender_id{};
    LogPosition position = 0;
    LogPoint known_point;
    std::uint64_t process_token = 0;
    bool has_lost_point = false;
    bool is_new = true;
    TimePoint notice_time = kLongAgo;  // Of its first batch or its latest StatusOverdue.
  };

  // Returns false until the log has the known_point, or has merged its summary.
  bool admit_subscriber(Subscriber& subscriber) const;
  void check_round_trip(ConnectionId connection, Subscriber& subscriber, TimePoint now);
  Bytes encode_batch(std::uint64_t term, LogPosition from_position, TimePoint now) const;
  void send_snapshot_part(TimePoint now);
  // Returns nullopt while the snapshot needs earlier parts, which send_snapshot_part then sends.
  std::optional<Bytes> encode_last_part(ConnectionId connection, const Subscriber& subscriber);
  TimePoint get_batch_time() const;
  TimePoint get_retry_time(TimePoint previous_time) const;
  Duration get_status_delay() const { return pacer_.get_status_delay(state_.senders.size()); }

  const ClusterState& state_;
  Timing timing_;
  ReplicaOutput& output_;
  BatchPacer pacer_;
  std::map<ConnectionId, Subscriber> subscribers_;
  std::map<ConnectionId, SnapshotSplitter> splitters_;  // Of the snapshots in progress.
  TimePoint next_part_time_ = kLongAgo;
  // By SenderId: when the batch was sent that its latest status answers.
  std::vector<TimePoint> echo_times_ = std::vector(kMaxSenderCount, kLongAgo);
  Duration forwarding_delay_{};
  std::map<PartitionIndex, StopTime> stop_times_;
  std::deque<Chunk> backlog_;  // Every decision after backlog_position_.
  LogPosition backlog_position_ = 0;
  std::vector<RunId> open_run_ids_;
  EpochId epoch_id_{};
  std::uint64_t loss_command_count_ = 0;
  std::uint64_t report_gap_count_ = 0;
  std::size_t backlog_bytes_ = 0;
  TimePoint batch_time_ = kLongAgo;  // Of the latest round.
  TimePoint leader_round_time_ = kLongAgo;
  RetryTracker retries_;
  TimePoint retry_batch_time_ = kNever;  // When a retry's decisions leave between two rounds.
  TimePoint send_time_ = kLongAgo;       // Of the latest round or such a batch.
  bool has_new_decisions_ = false;
  bool has_new_subscriber_ = false;
};

}  // namespace tfb
