#pragma once

#include "scheduler/policy/attempt_window.h"
#include "scheduler/policy/farm_monitor.h"
#include "scheduler/policy/frame_tracker.h"

namespace tfb {

// Follows the progress of the open attempts of unsaved frames, and finds those to revoke.
class AttemptMonitor {
 public:
  AttemptMonitor(const ClusterState& state, const FarmMonitor& farm, const FrameTracker& tracker,
                 const Timing& timing);

  // With kUnknownBytes, only a closed connection fails the attempt until complete_frame.
  void add_attempt(AttemptId attempt, FrameKey key, ReceiverId receiver_id,
                   std::uint64_t frame_bytes, TimePoint now);
  void complete_frame(AttemptId attempt, std::uint64_t frame_bytes, TimePoint now);
  // Starts the timers of the attempts up to `position`: nobody acts on them before their commit.
  void note_commit(LogPosition position, TimePoint now);
  void record_progress(const SlotReport& report, TimePoint now);
  void record_expiry(AttemptId attempt, TimePoint now) { window_.record_expiry(attempt, now); }
  void remove_attempt(AttemptId attempt, bool is_saved, TimePoint now);

  // Returns at most `max_count` revocations, oldest attempt first.
  std::vector<RevokeAttempt> find_failed_attempts(std::size_t max_count,
                                                  std::optional<ReceiverId> exempt_receiver,
                                                  TimePoint now);
  // The time since the start of the oldest attempt that no later, saved one has overtaken.
  Duration get_pending_age(TimePoint now) const;
  std::vector<SenderId> get_missing_senders(AttemptId attempt) const;
  // Counts, up to `max_count`, the open attempts that no later one has overtaken.
  std::size_t count_pending_attempts(std::size_t max_count) const;
  const AttemptWindow& get_window() const { return window_; }

 private:
  struct Attempt {
    FrameKey key;
    ReceiverId receiver_id{};
    std::uint64_t frame_bytes = 0;
    TimePoint start_time = kNever;
    TimePoint progress_time = kLongAgo;
    TimePoint report_time = kLongAgo;
    TimePoint change_time = kLongAgo;  // The reports become rarer from then on.
    Duration longest_stall{};          // Among those that have ended.
    std::uint64_t received_bytes = 0;
    std::vector<SenderId> missing_senders;
    bool had_common_cause = false;
  };

  void start_timers(Attempt& attempt, TimePoint now);
  void lengthen_timeout(ReceiverId receiver_id);
  void shorten_timeout(ReceiverId receiver_id, Duration stall);
  Duration get_timeout(ReceiverId receiver_id, TimePoint now) const;
  Duration get_recovered_stall(TimePoint now) const;
  std::optional<RevocationCause> find_failure(AttemptId id, const Attempt& attempt,
                                              TimePoint now) const;
  bool is_sync_stalled(AttemptId id, const Attempt& attempt, TimePoint drop_time,
                       TimePoint now) const;
  bool has_common_cause(AttemptId id, const Attempt& attempt, RevocationCause cause,
                        TimePoint now) const;
  bool is_any_sender_absent(AttemptId id, const Attempt& attempt, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const FrameTracker& tracker_;
  Timing timing_;
  LogPosition inherited_position_;  // Attempts up to it are those of earlier leaders.
  std::map<AttemptId, Attempt> attempts_;
  // The stall timeouts above timing_.stall_timeout, of receivers whose attempts were revoked.
  std::map<ReceiverId, Duration> receiver_timeouts_;
  AttemptWindow window_;
  LogPosition committed_position_ = 0;
  AttemptId latest_saved_attempt_{};
  TimePoint latest_start_time_ = kLongAgo;
  // The longest stall of a recently saved attempt, and when that was saved.
  Duration recovered_stall_{};
  TimePoint recovered_stall_time_ = kLongAgo;
};

}  // namespace tfb
