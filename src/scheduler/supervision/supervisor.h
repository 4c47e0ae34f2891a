// The leader's decisions about processes: reconstruction workers, and nodes that share a name.
#pragma once

#include "scheduler/policy/leader.h"
#include "scheduler/supervision/delivery_deferrer.h"
#include "scheduler/supervision/frame_mover.h"
#include "scheduler/supervision/takeover_guard.h"
#include "scheduler/supervision/worker_monitor.h"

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
  Leader& leader_;
  TakeoverGuard guard_;
  DeliveryDeferrer deferrer_;
  WorkerMonitor workers_;
  FrameMover mover_;
  TimePoint check_time_;
};

}  // namespace tfb
