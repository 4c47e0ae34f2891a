#pragma once

#include <deque>
#include <map>
#include <string>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Limits the open attempts behind a declared uplink whose receivers are late while others are not.
// It only redirects frames to the other receivers. See journal/uplink-accounts.md.
class UplinkAccounts {
 public:
  UplinkAccounts(const ClusterState& state, const PartitionState& partition,
                 const FarmMonitor& farm)
      : state_(state), partition_(partition), farm_(farm) {}

  // Continues the previous leader's list_limits, with the attempts that are open behind them.
  void inherit_limits(const std::vector<UplinkLimit>& limits, TimePoint now);
  std::vector<UplinkLimit> list_limits(TimePoint now) const;
  // Call after any change to the receiver's record, and before the other methods.
  void update_receiver(ReceiverId receiver_id);
  void record_event(const LedgerEvent& event, TimePoint now);

  bool is_limited(ReceiverId receiver_id, TimePoint now) const;
  // True if the receiver's uplink has as many attempts as its limit.
  bool is_full(ReceiverId receiver_id, TimePoint now) const;
  // True if an attempt behind the receiver's declared uplink has failed within the drop age.
  bool has_recent_failure(ReceiverId receiver_id, TimePoint now) const;

 private:
  struct Account {
    bool is_declared = false;  // The receivers without an uplink share one account.
    std::size_t open_count = 0;
    std::size_t start_count = 0;
    // The receivers whose latest attempt was timed, and those of them that were late.
    std::size_t timed_count = 0;
    std::size_t late_count = 0;
    Duration base_delay{};  // What an attempt needs beyond its wire time without a queue.
    double max_open_count = 0;
    TimePoint decrease_time = kLongAgo;
    TimePoint limit_end_time = kLongAgo;
    TimePoint failure_time = kLongAgo;
  };

  struct Member {
    Account* account = nullptr;
    std::optional<bool> was_late;
  };

  struct Attempt {
    Account* account = nullptr;
    TimePoint start_time;  // kLongAgo for an attempt of an earlier leader.
    std::uint64_t frame_bytes = 0;
    std::size_t open_count = 0;   // Of the account at start_time, itself included.
    std::size_t start_count = 0;  // The same.
  };

  struct Save {
    const Account* account = nullptr;
    TimePoint time;
    Duration delay{};  // Beyond the wire time.
  };

  Account* find_account(ReceiverId receiver_id) const;
  void set_lateness(Member& member, std::optional<bool> is_late);
  std::optional<Duration> find_reference_delay(const Attempt& attempt) const;
  void end_attempt(AttemptId id, ReceiverId receiver_id, bool is_saved, TimePoint now);

  const ClusterState& state_;
  const PartitionState& partition_;
  const FarmMonitor& farm_;
  std::map<std::string, Account, std::less<>> accounts_;  // By name.
  std::vector<Member> members_;                           // Indexed by ReceiverId.
  std::map<AttemptId, Attempt> attempts_;
  std::deque<Save> saves_;  // The latest of the whole farm.
};

}  // namespace tfb
