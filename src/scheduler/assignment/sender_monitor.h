#pragma once

#include "scheduler/assignment/policy_context.h"
#include "scheduler/assignment/stall_history.h"

namespace tfb {

// Finds the senders that are silent, down or cut off from the receivers.
class SenderMonitor {
 public:
  explicit SenderMonitor(const PolicyContext& context)
      : context_(context), stalls_(context.timing.frame_deadline) {}

  void update_silences(TimePoint now);
  // A save shows that every sender runs, so a silence at that time is a stall and no outage.
  void record_save(TimePoint now);
  // The mean, over recent saves, of the longest silence. Outcomes can take this long to arrive.
  Duration get_stall_duration() const { return stall_duration_; }
  // When more than kSlackShare of the statuses were last overdue. A queue on a link delays them,
  // but leaves no gap.
  TimePoint get_shared_silence_time() const { return shared_silence_time_; }
  // When most statuses were last overdue. Hosts stall independently, so those senders wait for
  // something that they share, such as CPUs.
  TimePoint get_majority_silence_time() const { return majority_silence_time_; }
  // How much of the time since `start_time` one stall has taken: of this replica, or of a minority
  // of the senders.
  Duration get_longest_stall(TimePoint start_time, TimePoint now) const;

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
  // True if a queue on the sender's link was stated within the frame deadline.
  bool has_link_queue(SenderId sender_id, TimePoint now) const;
  // True if the queue of one of `senders` can explain that its piece is `delay` overdue.
  bool is_any_queued(const std::vector<SenderId>& senders, Duration delay) const;
  // Call for each progress report. `earlier_senders` had stalled the attempt at its previous one,
  // and `stalling_senders` do now.
  void record_progress(const SlotReport& report, const std::vector<SenderId>& earlier_senders,
                       const std::vector<SenderId>& stalling_senders, TimePoint attempt_start_time,
                       TimePoint report_time);
  // Those that have stalled an attempt, and have not delivered a byte to any receiver for longer
  // than attempts may queue. An overloaded link always serves some attempt.
  std::vector<SenderId> list_cut_senders(TimePoint now) const;
  // Requires one of those.
  TimePoint get_cut_time(SenderId sender_id) const { return stall_times_.at(sender_id); }
  // When a report last showed a stalled attempt.
  TimePoint get_stall_report_time() const { return stall_report_time_; }

 private:
  bool has_replica_stalled(TimePoint now) const {
    return update_time_ < now - context_.timing.replica_timeout;
  }
  bool is_delivering_through_queue(SenderId sender_id, TimePoint now) const;

  const PolicyContext& context_;
  StallHistory stalls_;
  TimePoint update_time_ = kNever;
  TimePoint save_time_ = kLongAgo;
  TimePoint majority_silence_time_ = kLongAgo;
  TimePoint silence_time_ = kLongAgo;
  std::vector<Silence> silences_;  // Indexed by SenderId.
  // When each first stalled an attempt, of those that have shown no delivery since.
  std::map<SenderId, TimePoint> stall_times_;
  TimePoint stall_report_time_ = kLongAgo;
  TimePoint outage_time_ = kLongAgo;
  Duration longest_silence_{};  // At the latest update.
  Duration stall_duration_{};
  TimePoint shared_silence_time_ = kLongAgo;
};

}  // namespace tfb
