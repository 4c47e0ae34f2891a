// The leader's decisions about processes: workers, batch jobs, and nodes that share a name.
#pragma once

#include "scheduler/copies/delivery_deferrer.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/copies/frame_requeuer.h"
#include "scheduler/health/takeover_guard.h"
#include "scheduler/health/worker_monitor.h"
#include "scheduler/leader/job_monitor.h"
#include "scheduler/leader/leader.h"

namespace tfb {

class Supervisor {
 public:
  Supervisor(Leader& leader, const FarmMonitor& farm, const Timing& timing, TimePoint now);

  // These return false if the process must exit.
  [[nodiscard]] bool handle_registration(const RegisterSender& registration, TimePoint now);
  [[nodiscard]] bool handle_registration(const RegisterReceiver& registration, TimePoint now);
  void handle_sender_status(const SenderStatus& status) { guard_.record_status(status); }
  void handle_handover(const HandoverReport& report, TimePoint now);
  void advance_time(double frame_rate_hz, TimePoint now);

 private:
  void check_workers(double frame_rate_hz, TimePoint now);

  Leader& leader_;
  const FarmMonitor& farm_;
  TakeoverGuard guard_;
  DeliveryDeferrer deferrer_;
  std::deque<WorkerMonitor> workers_;  // One for each partition.
  FrameMover mover_;
  FrameRequeuer requeuer_;
  JobMonitor jobs_;
  ScanPacer scan_pacer_;
  TimePoint check_time_;
};

}  // namespace tfb
