#pragma once

#include <set>

#include "scheduler/assignment/balance_window.h"
#include "scheduler/assignment/extent_planner.h"
#include "scheduler/assignment/failure_window.h"
#include "scheduler/assignment/host_links.h"
#include "scheduler/assignment/return_pacer.h"
#include "scheduler/assignment/turn_schedule.h"
#include "scheduler/assignment/uplink_accounts.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Stride scheduling: the leader's order of the receivers that have credit. Credit gates a turn but
// does not order turns. Every operation on one receiver takes logarithmic time.
class TurnQueue {
 public:
  struct Choice {
    ReceiverId receiver_id{};
    VirtualTime turn = 0;
    VirtualTime virtual_time = 0;
    bool is_link_test = false;  // The receiver is predicted to be too slow, which may be wrong.
  };

  struct Preference {
    // For a retry: the receiver has reported since then, and its attempts do not fail or lag.
    TimePoint report_time = kLongAgo;
    bool avoids_repeated_failures = false;    // Its last two attempts did not both fail.
    std::size_t lookahead_count = 0;          // How many receivers may be passed over.
    Duration max_duration = Duration::max();  // If none is that fast, the fastest are preferred.
    Duration overhead{};
    bool is_search_bounded = false;  // Only the next few receivers are compared by duration.
    bool allows_link_test = false;   // The farm has bandwidth for an attempt that may be wasted.
    // How much later than the earliest the turn of a receiver with a shorter queue may be.
    VirtualTime max_lead = 0;
    // The open attempts over the farm's capacity. A receiver that has its share of
    // them is chosen last.
    std::optional<double> attempts_per_hz;

    bool is_retry() const { return report_time != kLongAgo; }
    bool avoids_failures() const { return is_retry() || avoids_repeated_failures; }
  };

  TurnQueue(const ClusterState& state, const PartitionState& partition, const FarmMonitor& monitor);

  // Call after any change to the receiver's record or report.
  void update_receiver(ReceiverId receiver_id, TimePoint now);
  // In between, update_receiver updates only the extents of this receiver, which must keep credit,
  // and no receiver may be chosen.
  void begin_group(ReceiverId receiver_id) { group_receiver_id_ = receiver_id; }
  void end_group(TimePoint now);
  void update_suspects(TimePoint now);
  void set_utilisation(double utilisation) { schedule_.set_utilisation(utilisation); }
  // A failed attempt makes the receiver a suspect for a time that grows until it saves a frame.
  void begin_backoff(ReceiverId receiver_id, TimePoint now);
  void end_backoff(ReceiverId receiver_id);
  void record_save(ReceiverId receiver_id, bool has_lagged, TimePoint now);
  void record_revocation(ReceiverId receiver_id) { unreported_revocations_.insert(receiver_id); }
  bool is_trusted(ReceiverId receiver_id, TimePoint now);
  // True if no save has followed the receiver's latest failed attempt.
  bool has_failed(ReceiverId receiver_id) { return get_entry(receiver_id).failure_count > 0; }
  // True if the loss of its open attempts would endanger the receiver's share.
  bool is_share_at_risk(ReceiverId receiver_id);
  // True if a revocation has freed a slot whose credit has yet to arrive.
  bool is_credit_in_transit(TimePoint now) const;

  // Returns the trusted receiver with the earliest turn, or a near one that meets `preference`.
  // The caller must assign it a frame.
  std::optional<Choice> choose_receiver(std::uint64_t frame_bytes, const Preference& preference,
                                        TimePoint now);
  // Returns the most promising suspect.
  std::optional<Choice> choose_suspect(std::uint64_t frame_bytes, TimePoint now) const;
  // Of an attempt that has the receiver's link to itself.
  Duration predict_idle_duration(ReceiverId receiver_id, std::uint64_t frame_bytes,
                                 Duration overhead) const;
  // True if a trusted receiver could build the frame within preference.max_duration.
  bool has_fast_receiver(std::uint64_t frame_bytes, const Preference& preference,
                         ReceiverId excluded_receiver) const;
  std::vector<ReceiverId> list_next_receivers(std::size_t count) const;
  std::size_t get_trusted_count() const { return trusted_.size(); }
  std::size_t get_suspect_count() const { return suspects_.size(); }
  ExtentPlanner& get_extents() { return extents_; }
  FailureWindow& get_failures() { return failures_; }
  HostLinks& get_host_links() { return host_links_; }
  UplinkAccounts& get_uplinks() { return uplinks_; }
  const UplinkAccounts& get_uplinks() const { return uplinks_; }
  void record_event(const LedgerEvent& event, TimePoint now);
  // True from a registration while most receivers are absent, for as long as others follow it.
  bool is_farm_returning(TimePoint now) const {
    return now - return_time_ < kToleratedOutage && absent_count_ > 0;
  }
  // The virtual time after the assignment of `choice`.
  VirtualTime get_next_virtual_time(const Choice& choice, TimePoint now) const;
  // By how much the earliest turn would advance the virtual time.
  VirtualTime get_next_advance(TimePoint now) const;

 private:
  struct Entry {
    VirtualTime turn = 0;                // The key in trusted_: when its next turn may start.
    std::size_t failure_count = 0;       // In a row.
    std::size_t late_failure_count = 0;  // Those of them that TurnSchedule counts as late.
    Duration backoff{};
    TimePoint failure_time = kLongAgo;
    // When an attempt was revoked for its silence, unless it has reported since.
    std::optional<TimePoint> silence_time;
    TimePoint retransmission_time = kLongAgo;  // By then, the senders have repeated its bytes.
    bool is_suspect = false;
    TimePoint timely_save_time = kLongAgo;
    bool has_lagged = false;       // In its latest saved attempt.
    TimePoint skip_time = kNever;  // When it was first predicted too slow since its last attempt.
  };

  Entry& get_entry(ReceiverId receiver_id);
  std::size_t count_open_attempts(ReceiverId receiver_id) const;
  bool is_crowded(ReceiverId receiver_id, const Preference& preference, TimePoint now) const;
  void record_absence(ReceiverId receiver_id, VirtualTime max_delay, TimePoint now);
  void set_suspect(Entry& entry, bool is_suspect);
  VirtualTime get_virtual_time(VirtualTime turn, const Preference& preference) const;
  std::optional<Choice> choose_by_turn(std::uint64_t frame_bytes, const Preference& preference,
                                       TimePoint now);
  std::optional<Choice> choose_urgent(std::uint64_t frame_bytes, const Preference& preference,
                                      TimePoint now);
  bool is_timely(const Choice& passed, std::uint64_t frame_bytes, const Preference& preference,
                 TimePoint now) const;
  bool is_deferred(ReceiverId receiver_id, const Preference& preference, TimePoint now) const;
  bool is_avoided(ReceiverId receiver_id, const Preference& preference, TimePoint now);
  bool is_second_choice(ReceiverId receiver_id, const Preference& preference, TimePoint now) const;
  bool is_more_reliable(ReceiverId receiver_id, const std::optional<Choice>& other,
                        const Preference& preference, TimePoint now);
  bool is_turn_near(const Choice& choice) const;
  bool is_link_test_due(ReceiverId receiver_id, std::uint64_t frame_bytes,
                        const Preference& preference, TimePoint now);
  bool is_preferred(const Choice& choice, const Preference& preference, TimePoint now);
  Choice choose_on_busy_host(const std::optional<Choice>& earlier, Choice later,
                             const Preference& preference, TimePoint now);
  Choice choose_oldest_failure(Choice choice, std::uint64_t frame_bytes,
                               const Preference& preference, TimePoint now);
  Choice choose_shortest_queue(const Choice& first, std::uint64_t frame_bytes,
                               const Preference& preference, TimePoint now);
  Duration add_overhead(Duration wire_time, Duration overhead) const;
  // Behind the transfers that the receiver already has.
  Duration predict_duration(ReceiverId receiver_id, std::uint64_t frame_bytes,
                            Duration overhead) const;
  std::uint64_t count_pending_bytes(ReceiverId receiver_id) const;
  bool has_credit(ReceiverId receiver_id) const;
  bool is_in_backoff(ReceiverId receiver_id, TimePoint now);

  const ClusterState& state_;
  const PartitionState& partition_;
  const FarmMonitor& monitor_;
  std::vector<Entry> entries_;
  std::set<std::pair<VirtualTime, ReceiverId>> trusted_;
  // Those of trusted_ with two failures in a row, by Entry::failure_time.
  std::set<std::pair<TimePoint, ReceiverId>> trusted_failures_;
  std::set<ReceiverId> suspects_;
  std::optional<ReceiverId> group_receiver_id_;
  std::size_t absent_count_ =
      0;  // Of the entries with is_suspect. suspects_ omits the silent ones.
  TimePoint return_time_ = kLongAgo;          // Of the latest registration in a return of the farm.
  std::vector<ReceiverId> passed_receivers_;  // By the current choice, for their full uplinks.
  std::set<ReceiverId> unreported_revocations_;
  std::optional<ReceiverId> tested_receiver_;  // Of the latest link test.
  FailureWindow failures_;
  // Of any receiver so far. An undeclared link is unlimited.
  std::uint64_t max_link_bytes_per_s_ = 0;
  HostLinks host_links_;
  UplinkAccounts uplinks_;
  TurnSchedule schedule_;
  BalanceWindow window_;
  ReturnPacer return_pacer_;
  ExtentPlanner extents_{state_, monitor_};
};

}  // namespace tfb
