#pragma once

#include <map>

#include "protocol/timing.h"
#include "scheduler/health/flow_estimate.h"
#include "scheduler/health/position_clock.h"
#include "scheduler/health/queue_monitor.h"
#include "scheduler/health/save_history.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

struct ReceiverHealth {
  ReceiverReport report;
  TimePoint report_time = kLongAgo;
  TimePoint direct_report_time = kLongAgo;   // Without a follower in between.
  TimePoint disconnect_time = kLongAgo;      // When report.disconnected_senders last gained one.
  TimePoint probe_time = kNever;             // Of the oldest unanswered probe.
  TimePoint late_answer_time = kLongAgo;     // Of the latest probe, if that answer was overdue.
  TimePoint unacknowledged_time = kLongAgo;  // When a sender last listed it as unacknowledging.
  bool is_disconnected = false;              // The connection closed after the latest report.
  Duration report_service_duration{};        // FarmMonitor::service_duration_ at report_time.
  LogPosition removal_position = 0;          // As in ReceiverRecord.
};

struct SenderHealth {
  TimePoint status_time = kLongAgo;
  std::pair<Incarnation, std::uint64_t> status_sequence{};  // Of the latest status.
  TimePoint up_time = kLongAgo;  // When it last registered or ended a silence.
  TimePoint registration_time = kLongAgo;
  bool is_disconnected = false;
  bool has_exited = false;  // It closed its connection at once; that of a cut path times out later.
  Duration queue_delay{};   // The highest that it has reported, less the time since then.
  std::uint64_t held_piece_count = 0;
  std::uint64_t held_bytes = 0;
  LogPosition position = 0;                // As in SenderStatus.
  LogPosition missing_piece_position = 0;  // As in SenderStatus, like the next.
  bool is_ring_nearly_full = false;
  // Receivers that have reported a lost connection to it, in the burst that ended at
  // path_loss_time.
  std::size_t path_loss_count = 0;
  TimePoint path_loss_time = kLongAgo;
  bool is_readout_absent = false;
  bool is_link_busy = false;
};

// See UplinkAccounts.
struct UplinkLimit {
  std::string name;
  double max_open_count = 0;
  Duration base_delay{};
};

// What the leader has measured. Its successor starts from the latest copy.
struct LeaderEstimates {
  FlowEstimate flow;
  double frame_rate_hz = 0;
  Duration recent_lag{};
  bool is_shedding = false;
  Duration time_since_save{};
  double max_frame_rate_hz = 0;  // See LoadLimiter. 0 without a limit, like the next.
  Duration min_batch_period{};
  std::vector<UplinkLimit> uplink_limits;
};

// What one replica has heard from the nodes. Followers keep it too, so that a new leader knows
// every receiver's credit at once. It only guides choices; no promise depends on its accuracy.
class FarmMonitor {
 public:
  explicit FarmMonitor(const Timing& timing) : timing_(timing) {}

  // Returns false for a report that is not newer than the stored one. With `state`, a report of an
  // incarnation whose registration is lost is older than any other.
  bool record_report(const ReceiverReport& report, bool is_direct, TimePoint now,
                     const ClusterState* state = nullptr);
  // Returns false for a status that a later one has overtaken.
  bool record_status(const SenderStatus& status, TimePoint now);
  void record_receiver_disconnect(ReceiverId receiver_id);
  // Discards what is known of the job that has left the id at `removal_position`.
  void forget_receiver(ReceiverId receiver_id, LogPosition removal_position);
  std::uint64_t get_receiver_disconnect_count() const { return receiver_disconnect_count_; }
  void record_sender_disconnect(SenderId sender_id, TimePoint now);
  void record_sender_registration(SenderId sender_id, TimePoint now);
  void record_probe(ReceiverId receiver_id, TimePoint now);
  // After an election or a stall of this replica, silence since stall_start_time proves nothing.
  void restart_timers(TimePoint stall_start_time, TimePoint now);
  // Call it for every stall of this replica, also for those that restart no timer.
  void record_own_stall(TimePoint start_time, TimePoint now) {
    own_stalls_.add_interval(start_time, {timing_, now});
  }
  const SampleHistory& get_own_stalls() const { return own_stalls_; }
  // The nodes may have to find this leader first, so it cannot yet prove any of them to be down.
  void begin_term(TimePoint now) { delay_evidence(kMaxSilence, now); }
  // `has_served` is true if this replica has had a working leader since the previous call.
  void record_service(bool has_served, TimePoint now);
  // The time since the receiver's latest report, less this replica's stalls and outages.
  Duration get_silence_in_service(ReceiverId receiver_id) const {
    return service_duration_ - get_receiver(receiver_id).report_service_duration;
  }
  // The time in which this replica's thread has not waited for input.
  void add_busy_time(Duration duration) { busy_duration_ += duration; }
  Duration get_busy_duration() const { return busy_duration_; }
  // See Replica::set_input_backlog.
  void set_input_backlog(bool has_backlog) { has_input_backlog_ = has_backlog; }
  bool has_input_backlog() const { return has_input_backlog_; }
  TimePoint get_stall_start_time() const { return stall_start_time_; }
  TimePoint get_restart_time() const { return restart_time_; }
  // How much of the time since `start_time` the recent stalls have taken together.
  Duration get_stall_overlap(TimePoint start_time) const;
  // True if, since `start_time`, no stall has exceeded `max_stall`, and the leader has run for the
  // sender timeout after the sender's latest status.
  bool is_sender_silent_between_stalls(SenderId sender_id, TimePoint start_time, Duration max_stall,
                                       TimePoint now) const;

  void record_position(LogPosition position, TimePoint now) {
    position_clock_.record_position(position, now);
  }
  void merge_position_ages(std::span<const PositionAge> ages, TimePoint now) {
    position_clock_.merge_ages(ages, now);
  }
  const PositionClock& get_position_clock() const { return position_clock_; }
  QueueMonitor& get_queues() { return queues_; }
  const QueueMonitor& get_queues() const { return queues_; }
  SaveHistory& get_save_history() { return save_history_; }
  const SaveHistory& get_save_history() const { return save_history_; }

  void set_estimates(const LeaderEstimates& estimates, PartitionIndex index = 0) {
    estimates_.at(index) = estimates;
  }
  const LeaderEstimates& get_estimates(PartitionIndex index = 0) const {
    return estimates_.at(index);
  }

  const Timing& get_timing() const { return timing_; }
  Duration get_sender_timeout() const { return timing_.get_sender_timeout(); }
  // On the receiver's declared link, or 0 without one.
  Duration get_declared_wire_time(ReceiverId receiver_id, std::uint64_t frame_bytes) const {
    return compute_wire_time(frame_bytes, get_receiver(receiver_id).report.link_bytes_per_s);
  }
  // At the receiver's measured rate, or else the mean of those that declare the same rate.
  Duration get_wire_time(ReceiverId receiver_id, std::uint64_t frame_bytes) const;
  bool is_wire_time_measured(ReceiverId receiver_id) const {
    return link_classes_.contains(get_receiver(receiver_id).report.link_bytes_per_s);
  }
  const ReceiverHealth& get_receiver(ReceiverId receiver_id) const;
  const SenderHealth& get_sender(SenderId sender_id) const;
  // Returns the latest report of the receiver's current incarnation, or nullptr.
  const ReceiverReport* find_report(const ClusterState& state, ReceiverId receiver_id) const;

  // Every decision that cannot be undone rests on these three. kUp needs a recent message, and
  // kDown a silence that no election, stall or reconnection explains. kUnknown lasts a few seconds.
  Liveness get_receiver_liveness(const ClusterState& state, ReceiverId receiver_id,
                                 TimePoint now) const;
  Liveness get_sender_liveness(SenderId sender_id, TimePoint now) const;
  // kUp unless the sender is up, and every receiver that is up lacks a connection to it. It is then
  // kUnknown until they have had the time to dial it again.
  Liveness get_reachability(const ClusterState& state, SenderId sender_id, TimePoint now) const;
  // Of the receiver's connections to all of `senders`, which is ascending.
  Liveness get_path_liveness(const ClusterState& state, ReceiverId receiver_id,
                             const std::vector<SenderId>& senders, TimePoint now) const;

  // These are quick guesses, for choices that a retry corrects.
  bool is_receiver_up(const ClusterState& state, ReceiverId receiver_id, TimePoint now) const;
  bool is_receiver_silent(ReceiverId receiver_id, TimePoint now) const;
  bool has_stalled_attempt(ReceiverId receiver_id) const;
  bool is_sender_up(SenderId sender_id, TimePoint now) const;
  // True if the sender's status has arrived within `duration`.
  bool is_sender_heard(SenderId sender_id, Duration duration, TimePoint now) const;
  // Returns the run's senders that are up and to which the receiver has failed to reconnect.
  std::vector<SenderId> find_broken_paths(const ClusterState& state, ReceiverId receiver_id,
                                          TimePoint now) const;

 private:
  static constexpr Duration kMaxSilence = kMissedPeriodCount * kReceiverHeartbeatPeriod;

  // The measured links of the receivers that declare one rate.
  struct LinkClass {
    std::size_t receiver_count = 0;
    std::uint64_t total_bytes_per_s = 0;
    std::uint64_t total_frame_bytes = 0;  // Of ReceiverReport::measured_frame_bytes.
  };

  void delay_evidence(Duration delay, TimePoint now);
  void update_link_classes(const ReceiverReport& previous, const ReceiverReport& report);
  void record_lost_paths(ReceiverHealth& health, const ReceiverReport& report, TimePoint now);

  Timing timing_;
  std::array<LeaderEstimates, kMaxPartitionCount> estimates_;
  PositionClock position_clock_;
  QueueMonitor queues_{timing_};
  SampleHistory own_stalls_;
  SaveHistory save_history_;
  std::vector<ReceiverHealth> receivers_;
  std::vector<SenderHealth> senders_;
  std::map<std::uint64_t, LinkClass> link_classes_;  // By link_bytes_per_s. None is empty.
  std::uint64_t receiver_disconnect_count_ = 0;
  Duration busy_duration_{};
  bool has_input_backlog_ = false;
  TimePoint stall_start_time_ = kLongAgo;
  TimePoint restart_time_ = kLongAgo;
  Duration service_duration_{};  // The total, until service_update_time_.
  TimePoint service_update_time_ = kLongAgo;
  // Start times by end time, of the stalls that ended within the drop age before the latest began.
  std::map<TimePoint, TimePoint> stall_start_times_;
  // From these times on, a running node has reached this replica.
  TimePoint sender_evidence_time_ = kLongAgo;
  TimePoint receiver_evidence_time_ = kLongAgo;
};

}  // namespace tfb
