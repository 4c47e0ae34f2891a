#pragma once

#include <set>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Measures an outage of the schedulers, whose start the log cannot have. Only a replica with a
// leader sends batches, so the senders know it. A gap in their batches counts only as far as this
// replica had no leader either, or did not run.
class OutageObserver {
 public:
  // `outage_start_time` is that of Leader.
  OutageObserver(const ClusterState& state, const FarmMonitor& farm, TimePoint outage_start_time,
                 TimePoint now, std::chrono::microseconds unix_time = {});

  // True while the log says that most senders get no batches. The leader must then write an entry
  // in every kReconnectTime, because only its label tells a restarted replica of that service.
  bool lacks_witnesses() const;

  // Returns each outage once, when half of the senders of the active runs have reported it.
  // Without an active run, those of the latest count.
  std::optional<OutageObserved> record_status(const SenderStatus& status, TimePoint now);

 private:
  const ClusterState& state_;
  const FarmMonitor& farm_;
  TimePoint outage_start_time_;
  TimePoint term_start_time_;
  TimePoint unwitnessed_service_time_ = kLongAgo;  // Of the previous leader.
  TimePoint evaluation_time_ = kLongAgo;           // The gaps that began before it are evaluated.
  std::set<SenderId> reporting_senders_;           // Since first_report_time_.
  TimePoint first_report_time_ = kLongAgo;
  TimePoint batch_time_ = kLongAgo;  // The latest that any sender had before its gap.
  TimePoint watch_time_ = kNever;    // Since which a sender has run without getting a batch.
  TimePoint gap_end_time_ = kNever;  // The earliest of any sender.
};

}  // namespace tfb
