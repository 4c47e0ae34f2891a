#pragma once

#include "history.h"
#include "ledger_checker.h"

namespace tfb::simulation {

class ReplicaHost;
class SenderHost;
class ReceiverHost;

// What every part of one simulation shares.
struct ClusterContext {
  Environment& environment;
  const Scenario& scenario;
  Network& network;
  History& history;
  LedgerChecker& ledger_checker;
  std::vector<ReplicaHost*> replicas;
  std::vector<SenderHost*> senders;
  std::vector<ReceiverHost*> receivers;
  std::map<std::string, const ReceiverHost*> receivers_by_address;  // Duplicates too.

  Random& get_random() const { return environment.get_random(); }
  Duration draw_sync_time(const Host& host) const {
    return host.disk_delay + get_random().draw_duration(50us, scenario.max_sync_time);
  }
};

}  // namespace tfb::simulation
