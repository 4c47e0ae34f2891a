#pragma once

#include <set>

#include "scheduler/assignment/frame_tracker.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Measures for how long each sender has failed every frame by its own fault, while the others
// worked. A pause of the detector neither counts nor ends a failure. A fault that most senders
// share ends every failure, and a full buffer is none, because its cause is downstream.
class ExclusionMonitor {
 public:
  ExclusionMonitor(const ClusterState& state, const FrameTracker& tracker, const FarmMonitor& farm)
      : state_(state), tracker_(tracker), farm_(farm), timing_(farm.get_timing()) {}

  // Call every stall_timeout. Returns the run's senders that are failing now, with the duration.
  std::map<SenderId, Duration> update_failures(TimePoint now);
  // Returns true once in each period in which attempts stall and no frame is saved.
  bool take_path_test_request();

 private:
  // What one check finds out about a sender.
  struct Evidence {
    bool is_failing() const { return omission_time != kNever || is_skipping || has_cut_paths; }

    TimePoint success_time = kLongAgo;  // Of its newest piece that agrees with most senders.
    TimePoint omission_time = kNever;   // Of the oldest overdue frame since then that it blocks.
    FrameId omitted_frame_id = 0;       // The highest of those frames.
    TimePoint latest_omission_time = kLongAgo;  // Of the newest frame for which it lags.
    bool is_publishing = false;                 // It is up, and its readout publishes data.
    bool is_skipping = false;
    bool has_cut_paths = false;  // The latest stalled attempts all lacked its piece.
  };

  // Without a path to the receivers, since the sender's last piece arrived.
  struct PathFailure {
    std::set<ReceiverId> receiver_ids;  // Up to two that its pieces have stalled.
    TimePoint start_time = kNever;      // When it had stalled that many.
    Duration duration{};
    Duration unconfirmed_duration{};  // Since the last attempt that it stalled.
  };

  struct Failure {
    TimePoint success_time = kLongAgo;
    Duration piece_duration{};                // Without a piece for any frame.
    std::optional<FrameId> omitted_frame_id;  // At the first check of that time.
    TimePoint first_omission_time;
    TimePoint stall_time = kLongAgo;  // When its piece last stalled an attempt.
    PathFailure path;
  };

  // Indexed by SenderId.
  std::vector<Evidence> collect_evidence(TimePoint now);
  void find_omissions(std::vector<Evidence>& evidence, TimePoint now) const;
  void find_cut_paths(std::vector<Evidence>& evidence, TimePoint now);
  void add_unreachable_senders(std::vector<Evidence>& evidence, TimePoint now);
  bool is_stall_current(TimePoint stall_time, TimePoint now) const;
  void record_arrivals(AttemptId attempt, const std::vector<SenderId>& arrived_senders,
                       const std::vector<SenderId>& overdue_senders, TimePoint now);
  // True if reconstruction keeps at least half of the receivers from taking a frame.
  bool is_farm_blocked() const;

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const PartitionState& partition_ = tracker_.get_partition();
  const FarmMonitor& farm_;
  const Timing& timing_;
  std::map<SenderId, Failure> failures_;
  TimePoint check_time_ = kLongAgo;
  TimePoint shared_fault_time_ = kLongAgo;
  std::uint64_t saved_count_ = 0;
  Duration cut_duration_{};                    // The longest current PathFailure::duration.
  bool are_paths_tested_ = false;              // Since the latest save.
  std::optional<LogPosition> stall_position_;  // At the first stall of the current fault.
  std::set<SenderId> delivering_senders_;      // Their bytes have arrived in a later attempt.
  TimePoint delivery_time_ = kLongAgo;  // Of the latest arrival while half of the senders deliver.
  // The bytes and the delivering senders at the last check. Only a change shows an arrival.
  std::map<AttemptId, std::pair<std::uint64_t, std::size_t>> stalled_progress_;
  TimePoint stall_time_ = kLongAgo;  // When any attempt was last stalled.
  TimePoint idle_time_ = kLongAgo;   // When no stall was current.
};

}  // namespace tfb
