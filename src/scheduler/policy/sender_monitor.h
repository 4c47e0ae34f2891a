#pragma once

#include "scheduler/policy/policy_context.h"

namespace tfb {

// Finds the senders that hold up the farm, by an outage or as its bottleneck.
class SenderMonitor {
 public:
  explicit SenderMonitor(const PolicyContext& context) : context_(context) {}

  void update_silences(TimePoint now);
  // A save shows that every sender runs, so a silence at that time is a stall and no outage.
  void record_save();
  // The mean, over recent saves, of the longest silence. Outcomes can take this long to arrive.
  Duration get_stall_duration() const { return stall_duration_; }
  // When more than kSlackShare of the statuses were last overdue. A queue on a link delays them,
  // but leaves no gap.
  TimePoint get_shared_silence_time() const { return shared_silence_time_; }
  // See AdmissionController::get_queue_share.
  void set_queue_share(double share) { queue_share_ = share; }
  // While `is_held`, the slowest senders stay those at its start.
  void hold_slowest_senders(bool is_held);

  struct Silence {
    TimePoint end_time = kLongAgo;  // When the sender's status was last overdue.
    Duration duration{};
  };

  Silence get_silence(SenderId sender_id) const {
    return to_integer(sender_id) < silences_.size() ? silences_[to_integer(sender_id)] : Silence{};
  }
  // When the status of any sender was last overdue.
  TimePoint get_silence_time() const { return silence_time_; }
  // When a sender was last down while none was merely slow, which tells an outage from an overload.
  TimePoint get_outage_time() const { return outage_time_; }
  // True if the queue of one of `senders` can explain that its piece is `delay` overdue.
  bool is_any_queued(const std::vector<SenderId>& senders, Duration delay) const;
  // True if the pieces of some sender arrive within `share` of the slowest one's time.
  bool is_any_quicker(double share) const;
  // True if the pieces of half of the senders arrive within `share` of the slowest one's time.
  bool is_median_quicker(double share) const;
  // All senders, except a minority whose pieces arrive kLagMargin times sooner than any other's.
  std::vector<SenderId> list_slow_majority() const;
  std::vector<SenderId> list_down_senders(TimePoint now) const;
  // Call for each progress report. `earlier_senders` had stalled the attempt at its previous one,
  // and `stalling_senders` do now.
  void record_progress(const SlotReport& report, const std::vector<SenderId>& earlier_senders,
                       const std::vector<SenderId>& stalling_senders, TimePoint attempt_start_time,
                       TimePoint report_time);
  // Those that have stalled an attempt, and have not delivered a byte to any receiver for longer
  // than attempts may queue. An overloaded link always serves some attempt.
  std::vector<SenderId> list_cut_senders(TimePoint now) const;
  // When a report last showed a stalled attempt.
  TimePoint get_stall_report_time() const { return stall_report_time_; }
  // Those that are down, or else cut, or else the slowest. All senders stand for a limit that they
  // share.
  std::vector<SenderId> list_bottleneck_senders(TimePoint now) const;

 private:
  double get_missing_count(SenderId sender_id) const;
  double find_median_count() const;
  std::vector<SenderId> list_slowest_senders() const;

  const PolicyContext& context_;
  TimePoint silence_time_ = kLongAgo;
  std::vector<Silence> silences_;  // Indexed by SenderId.
  std::vector<SenderId> held_senders_;
  // When each first stalled an attempt, of those that have shown no delivery since.
  std::map<SenderId, TimePoint> stall_times_;
  TimePoint stall_report_time_ = kLongAgo;
  TimePoint outage_time_ = kLongAgo;
  double queue_share_ = 0;
  Duration longest_silence_{};  // At the latest update.
  Duration stall_duration_{};
  TimePoint shared_silence_time_ = kLongAgo;
};

}  // namespace tfb
