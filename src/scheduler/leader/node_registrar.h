#pragma once

#include "scheduler/health/takeover_guard.h"
#include "scheduler/leader/command_proposer.h"

namespace tfb {

// Registers a node's process, unless another running process has its name.
class NodeRegistrar {
 public:
  NodeRegistrar(CommandProposer& proposer, const FarmMonitor& farm, const Timing& timing,
                TimePoint now)
      : proposer_(proposer), guard_(proposer.get_state(), farm, timing, now) {}

  // These return false if the process must exit.
  [[nodiscard]] bool handle_registration(const RegisterSender& registration, TimePoint now);
  [[nodiscard]] bool handle_registration(const RegisterReceiver& registration, TimePoint now);
  void handle_sender_status(const SenderStatus& status) { guard_.record_status(status); }

 private:
  CommandProposer& proposer_;
  TakeoverGuard guard_;
};

}  // namespace tfb
