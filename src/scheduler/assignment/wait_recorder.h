#pragma once

#include <deque>

#include "scheduler/assignment/attempt_monitor.h"

namespace tfb {

// Records what a partition's frames wait for, while they wait. What delays all frames is stored
// once, by time, so only a failed attempt adds anything for its own frame. The nodes' statements
// are in the QueueMonitor. See journal/drop-attribution.md.
class WaitRecorder {
 public:
  // The oldest attempts waited for these senders' pieces when the other pieces had arrived.
  struct SlowPaths {
    std::vector<SenderId> senders;
    ReceiverId receiver_id{};  // Of the oldest attempt.
    SampleHistory history;
  };

  WaitRecorder(const PolicyContext& context, const AttemptMonitor& attempts)
      : context_(context), attempts_(attempts), commit_time_(context.term_start_time) {}

  // Call it every progress_period.
  void record_waits(TimePoint now);
  void record_commit(LogPosition position, TimePoint now);
  // Call it before the attempt's removal.
  void record_revocation(FrameId frame_id, AttemptId id, TimePoint now);
  void record_progress(const SlotReport& report, TimePoint now);

  // When the log last held a command for a credit_wait without committing any.
  TimePoint get_log_stall_time(TimePoint now) const {
    return is_log_stalled(now) ? now : log_stall_time_;
  }
  // There was no leader, it did not run, or its log did not commit.
  SampleMask get_scheduler_waits(const SampleGrid& grid) const;
  // Of the frame's revoked attempts and of its open one, which is `id` or 0.
  std::vector<AttemptMonitor::Failure> list_failures(FrameId frame_id, AttemptId id,
                                                     TimePoint now) const;
  // Those that were down, silent or cut off within the last frame_deadline.
  const std::map<SenderId, SampleHistory>& get_sender_outages() const { return sender_outages_; }
  // True if one of `senders` is among those.
  bool has_outage(const std::vector<SenderId>& senders) const {
    return std::ranges::any_of(senders, [&](SenderId id) { return sender_outages_.contains(id); });
  }
  // When each had one of the oldest attempts, which hold the window for the unassigned frames.
  const std::map<ReceiverId, SampleHistory>& get_awaited_receivers() const {
    return awaited_receivers_;
  }
  // When each was silent while no receiver reported an attempt.
  const std::map<ReceiverId, SampleHistory>& get_receiver_outages() const {
    return receiver_outages_;
  }
  const SlowPaths& get_slow_paths() const { return slow_paths_; }

 private:
  // The pieces that an attempt lacked when it had at least half of them.
  struct LastPieces {
    TimePoint time;
    AttemptId attempt{};
    std::vector<SenderId> senders;
  };

  bool is_log_stalled(TimePoint now) const;
  void record_log_stall(TimePoint now);
  void record_sender_outages(const SampleGrid& grid, TimePoint now);
  std::vector<SenderId> list_unreached_senders(TimePoint now) const;
  std::vector<SenderId> list_slow_senders() const;

  const PolicyContext& context_;
  const AttemptMonitor& attempts_;
  TimePoint record_time_ = context_.term_start_time;
  LogPosition committed_position_ = 0;
  TimePoint commit_time_;  // When the log last advanced, or had nothing to commit.
  TimePoint log_stall_time_ = kLongAgo;
  SampleHistory log_stalls_;
  std::map<FrameId, std::vector<AttemptMonitor::Failure>> failures_;
  std::map<SenderId, SampleHistory> sender_outages_;
  std::map<ReceiverId, SampleHistory> awaited_receivers_;
  std::map<ReceiverId, SampleHistory> receiver_outages_;
  std::deque<LastPieces> last_pieces_;  // Of a sample of the latest attempts; oldest first.
  SlowPaths slow_paths_;
};

}  // namespace tfb
