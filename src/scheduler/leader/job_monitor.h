#pragma once

#include <functional>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// The leader's decisions about receivers that run as batch jobs. See docs/operations/batch-jobs.md.
class JobMonitor {
 public:
  using CommandSink = std::function<bool(Command, TimePoint)>;

  JobMonitor(const ClusterState& state, const FarmMonitor& farm, CommandSink propose_command)
      : state_(state), farm_(farm), propose_command_(std::move(propose_command)) {}

  // Renews the requested leases, retires the jobs that have vanished, and removes the empty ones.
  void check_jobs(TimePoint now);

 private:
  struct Lease {
    Incarnation incarnation{};
    // When this leader first had the state's lease_token, which is after the job has created it.
    // A later time if the leader has been isolated since.
    TimePoint start_time;
    bool has_exited = false;  // Its connection has closed just after a report.
  };

  void check_job(ReceiverId job_id, TimePoint now);
  bool is_leader_isolated(TimePoint now) const;
  bool has_vanished(ReceiverId job_id, TimePoint now) const;
  bool may_have_last_copy(ReceiverId job_id, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  CommandSink propose_command_;
  std::vector<Lease> leases_;  // Indexed by ReceiverId.
  bool is_isolated_ = false;   // As of the latest check.
};

}  // namespace tfb
