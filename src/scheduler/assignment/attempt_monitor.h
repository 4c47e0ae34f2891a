#pragma once

#include <functional>
#include <set>

#include "protocol/tuning.h"
#include "scheduler/assignment/admission_controller.h"
#include "scheduler/assignment/sender_monitor.h"
#include "scheduler/health/scan_pacer.h"

namespace tfb {

// The open attempts of unsaved frames. It times them for the AdmissionController, and finds those
// that lag their contemporaries. See journal/revocation.md.
class AttemptMonitor {
 public:
  // Returns true if a receiver other than the given one could build the frame by the given time.
  // `is_advancing` is true if the attempt that the retry would replace still receives bytes.
  using CanRetry = std::function<bool(FrameKey, ReceiverId, TimePoint, bool is_advancing)>;

  // `recent_lag` is the previous leader's get_recent_lag.
  AttemptMonitor(const PolicyContext& context, AdmissionController& admission, Duration recent_lag);

  // With kUnknownBytes, the attempt is outside the window, and only a closed connection fails it,
  // until complete_frame.
  void add_attempt(AttemptId id, FrameKey key, ReceiverId receiver_id, std::uint64_t frame_bytes,
                   TimePoint now);
  void complete_frame(AttemptId id, std::uint64_t frame_bytes, TimePoint now);
  // Starts the timers of the attempts up to `position`: nobody acts on them before their commit.
  void record_commit(LogPosition position, TimePoint now);
  void record_progress(const SlotReport& report, TimePoint report_time);
  // Call one of these before the removal of an attempt that ends in that way. The first returns
  // by how much the attempt lagged its contemporaries.
  Duration record_save(AttemptId id, TimePoint now);
  void record_expiry(AttemptId id, TimePoint now);
  void remove_attempt(AttemptId id);

  // Returns at most `max_count` revocations, oldest attempt first.
  std::vector<RevokeAttempt> find_failed_attempts(std::size_t max_count, const CanRetry& can_retry,
                                                  TimePoint now);

  // The attempts in the window: those whose frame is complete, and that do not lag.
  std::size_t get_open_count() const { return open_count_; }
  // Those outside the window too.
  std::size_t get_total_count() const { return attempts_.size(); }
  // The least time to its frame's drop that an attempt in the window had at its start.
  Duration get_least_available_time() const;
  // For how long in this term building was impossible, for lack of a leader, a sender, or any
  // progress.
  Duration get_outage_duration() const { return outage_duration_; }
  // True if nothing has been saved for longer than an overload explains.
  bool is_stalled(TimePoint now) const {
    return get_time_since_save(now) > context_.timing.get_drop_age() / 2;
  }
  Duration get_time_since_save(TimePoint now) const { return now - save_time_; }
  // True if the statuses of many senders were overdue within the latest batch_period.
  bool are_statuses_overdue(TimePoint now) const;
  // When the farm last carried less than the offered rate.
  TimePoint get_overload_time() const { return overload_time_; }
  // True if an attempt that began later has been saved.
  bool has_later_save(AttemptId id) const;
  Duration get_recent_lag(TimePoint now) const;
  // The first attempt of its frame group, or 0 for an unknown attempt.
  AttemptId get_group_id(AttemptId id) const;
  // Those whose pieces the attempt lacked at its latest report.
  std::vector<SenderId> list_missing_senders(AttemptId id) const;
  // Those of the `max_count` oldest attempts in the window, oldest first.
  std::vector<ReceiverId> list_oldest_receivers(std::size_t max_count) const;
  // True if the attempt has stalled or is silent, although later ones have succeeded.
  bool is_overtaken(AttemptId id, TimePoint now) const;

  // An attempt that made no progress.
  struct Failure {
    ReceiverId receiver_id{};
    std::vector<SenderId> senders;  // Those that stalled it. Empty if its receiver did.
    TimePoint start_time;
    TimePoint end_time;
  };

  std::optional<Failure> describe_failure(AttemptId id, TimePoint now) const;
  // A receiver whose report is overdue, if the farm is stalled and no attempt was reported since.
  std::optional<ReceiverId> find_silent_receiver(TimePoint now) const {
    return is_stalled(now) ? silent_receiver_ : std::nullopt;
  }
  const SenderMonitor& get_senders() const { return senders_; }

 private:
  struct Group {
    AttemptId id{};
    std::int64_t frame_count = 0;  // 0 until its commit.
    std::uint64_t mean_frame_bytes = 0;
  };

  struct Attempt {
    // A receiver that has every piece is syncing its store, which shows no progress.
    bool is_syncing() const { return report_time != kLongAgo && missing_senders.empty(); }
    bool is_stalled() const { return report_time != kLongAgo && report_due_time == kNever; }

    FrameKey key;
    ReceiverId receiver_id{};
    Group group;
    AttemptSample sample;
    LogPosition start_position = 0;
    TimePoint start_time = kLongAgo;  // When it entered the window.
    double start_open_time_s = 0;     // open_time_s_ at start_time.
    TimePoint admission_time =
        kLongAgo;  // kLongAgo if pieces were sent before: it gives no sample.
    TimePoint commit_time = kNever;
    TimePoint due_time = kNever;         // Of its end or its next milestone.
    TimePoint report_due_time = kNever;  // kNever after the receiver has reported a stall.
    TimePoint repeat_due_time = kNever;  // Of the next report of that stall.
    TimePoint end_time = kNever;         // As forecast.
    TimePoint report_time = kLongAgo;
    Duration start_lag{};            // Of its first report. Later ones do not show the round trip.
    Duration predicted_wire_time{};  // At its start.
    std::optional<Duration> forecast_duration;  // The latest; a stall leaves it.
    std::vector<SenderId> missing_senders;
    TimePoint unannounced_time = kLongAgo;  // When none of those had last confirmed its assignment.
    Duration available_time{};              // To its frame's drop, at start_time.
    TimePoint check_time = kNever;          // Its key in check_queue_.
    bool is_in_window = false;
    bool has_met_cut = false;  // It has waited for a sender that delivered nothing at all.
  };

  struct OwnTimeout {
    Duration duration{};
    // When an attempt was last revoked because the receiver was silent, and when that happened for
    // the second time in a balance window, with a timely save in between.
    TimePoint silence_time = kLongAgo;
    TimePoint recurrence_time = kLongAgo;
    // The group whose failure has doubled the duration. Its other attempts keep the previous one.
    AttemptId failed_group_id{};
    Duration previous_duration{};
  };

  // What the revoked attempts of an undecided frame have shown.
  struct RetryHistory {
    bool has_exceeded_budget = false;
    Duration min_duration = Duration::max();  // The shortest forecast of one that advanced.
  };

  double get_retry_budget() const;
  void set_check_time(AttemptId id, Attempt& attempt, TimePoint check_time);
  std::vector<AttemptId> take_due_attempts(TimePoint max_check_time);
  std::vector<AttemptId> list_attempts_to_check(bool is_any_cut, TimePoint now);
  RetryHistory get_history(const Attempt& attempt) const;
  bool may_exceed_budget(const Attempt& attempt, Duration excess_lag, TimePoint now) const;
  bool is_as_fast_as_retry(const Attempt& attempt, TimePoint now) const;
  bool is_retry_in_vain(const Attempt& attempt, TimePoint now) const;
  void expire_stall_report(Attempt& attempt, TimePoint now) const;
  bool is_silent(const Attempt& attempt, TimePoint now) const;
  TimePoint get_expected_end_time(const Attempt& attempt) const;
  bool has_working_paths(const Attempt& attempt) const;
  void form_group(FrameMap<Attempt, AttemptId>::MutableIterator first);
  void update_wire_time(Attempt& attempt) const;
  void set_in_window(Attempt& attempt, bool is_in_window);
  void measure_duration(Attempt& attempt, TimePoint now) const;
  void record_sample(const Attempt& attempt, TimePoint now);
  std::optional<RevocationCause> find_failure(Attempt& attempt, TimePoint now);
  bool has_reliable_forecast(const Attempt& attempt) const;
  double estimate_retry_speed(AttemptId id) const;
  void record_lag(Duration lag, TimePoint now);
  void record_timeout(AttemptId id, const Attempt& attempt, RevocationCause cause, TimePoint now);
  bool has_later_success(const Attempt& attempt, TimePoint now) const;
  TimePoint get_outage_end_time() const;
  TimePoint get_pause_end_time() const;
  TimePoint get_resume_time(const Attempt& attempt) const;
  bool check_announcement(AttemptId id, Attempt& attempt, TimePoint now) const;
  Duration get_lag(const Attempt& attempt, TimePoint now) const;
  bool is_failure_confirmed(const Attempt& attempt, TimePoint now) const;
  Duration get_own_timeout(const Attempt& attempt) const;
  Duration get_timeout(const Attempt& attempt, TimePoint now) const;

  const PolicyContext& context_;
  AdmissionController& admission_;
  LogPosition inherited_position_;  // Attempts up to it are those of earlier leaders.
  FrameMap<Attempt, AttemptId> attempts_;
  std::deque<AttemptId> uncommitted_attempts_;  // By ascending start_position.
  // By due_time, or at kLongAgo if an attempt needs a check that does not depend on its lag.
  // Rounded down to milliseconds. An entry is void unless its attempt still has that check_time.
  std::map<TimePoint, std::vector<AttemptId>> check_queue_;
  ScanPacer check_pacer_;
  std::uint64_t disconnect_count_ = 0;  // The FarmMonitor's, at the latest check.
  // How many attempts in the window have each available_time. Whole milliseconds keep it small.
  std::map<Duration, std::size_t> available_times_;
  std::size_t open_count_ = 0;
  double open_time_s_ = 0;  // The integral of get_open_count up to check_time_.
  double spent_retry_count_ = 0;
  std::map<FrameId, RetryHistory> retry_histories_;
  // The timeouts of the receivers whose attempts have been revoked.
  std::map<ReceiverId, OwnTimeout> own_timeouts_;
  // Of the saved attempts, the one that was due last: when it was due, and how late it was.
  TimePoint saved_due_time_ = kLongAgo;
  Duration saved_lateness_{};
  TimePoint saved_start_time_ = kLongAgo;  // The latest start_time of a saved attempt.
  // The latest due times of the reports that have arrived, and of those that show working paths.
  TimePoint reported_due_time_ = kLongAgo;
  TimePoint advanced_due_time_ = kLongAgo;
  // Of the attempts that were revoked while silent or stalled, for one allowance.
  std::map<AttemptId, TimePoint> lag_start_times_;
  // The longest recent lag of an attempt that has not failed, and when that was recorded.
  Duration recent_lag_;
  TimePoint recent_lag_time_;
  TimePoint latest_start_time_ = kLongAgo;
  Duration probe_interval_;           // It doubles with each probe, until a frame is saved.
  TimePoint progress_time_;           // When an attempt last advanced, or none was open.
  TimePoint save_time_;               // The time without a leader does not count.
  TimePoint report_time_ = kLongAgo;  // Of the latest progress or save of any attempt.
  std::optional<ReceiverId> silent_receiver_;
  TimePoint check_time_;
  TimePoint pause_end_time_;  // Of this replica's latest long stall, up to check_time_.
  Duration outage_duration_{};
  TimePoint stall_time_ = kLongAgo;  // When progress was last overdue.
  TimePoint overload_time_ = kLongAgo;
  SenderMonitor senders_{context_};
};

}  // namespace tfb
