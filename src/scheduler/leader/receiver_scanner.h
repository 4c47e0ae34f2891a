#pragma once

#include "scheduler/copies/delivery_deferrer.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/copies/frame_requeuer.h"
#include "scheduler/health/worker_monitor.h"
#include "scheduler/leader/command_proposer.h"
#include "scheduler/leader/job_monitor.h"

namespace tfb {

// Periodically checks every receiver's workers and job, and moves or requeues the saved frames that
// it cannot deliver.
class ReceiverScanner {
 public:
  ReceiverScanner(CommandProposer& proposer, const FarmMonitor& farm, const Timing& timing,
                  TimePoint now);

  void handle_handover(const HandoverReport& report, TimePoint now);
  void advance_time(double frame_rate_hz, TimePoint now);

 private:
  void check_workers(double frame_rate_hz, TimePoint now);

  CommandProposer& proposer_;
  const FarmMonitor& farm_;
  DeliveryDeferrer deferrer_;
  std::deque<WorkerMonitor> workers_;  // One for each partition.
  FrameMover mover_;
  FrameRequeuer requeuer_;
  JobMonitor jobs_;
  ScanPacer scan_pacer_;
  TimePoint check_time_;
};

}  // namespace tfb
