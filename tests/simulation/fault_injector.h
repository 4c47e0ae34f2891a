// Begins each fault of the scenario at its time, and undoes it after its duration.
#pragma once

#include <deque>

#include "detector.h"
#include "receiver_host.h"
#include "sender_host.h"

namespace tfb::simulation {

class FaultInjector {
 public:
  FaultInjector(ClusterContext& context, std::deque<Detector>& detectors);

  // The faults' start times count from now.
  void schedule_faults();
  bool has_pending_faults() const { return pending_fault_count_ > 0; }

 private:
  // Undoes a fault; null if there is nothing to undo.
  using Undo = Callback;

  struct Node {
    NodeRole role{};
    std::size_t index = 0;
    Host* host = nullptr;
  };

  struct ReplicaCondition {
    Duration impaired_until{};
    bool has_lost_state = false;  // Its disk was wiped or rolled back, and it has not caught up.
  };

  void begin_fault(const Fault& fault);
  std::vector<Node> resolve_target(const Target& target) const;
  bool is_permitted(const Fault& fault, const std::vector<Node>& nodes);
  void record_impairment(const Fault& fault, const std::vector<Node>& nodes);

  // node_faults.cpp
  Undo begin_node_fault(const Fault& fault, const Node& node);
  Undo replace_disk(const Fault& fault, const Node& node);
  Undo start_duplicate(const Fault& fault, const Node& node);
  Undo begin_receiver_fault(const Fault& fault, ReceiverHost& receiver);
  Undo arm_fault_point(FaultKind kind, ReceiverHost& receiver);
  Undo retire_receiver(ReceiverHost& receiver);

  // worker_faults.cpp
  bool has_interference(const Fault& fault) const;
  Undo hang_workers(const Fault& fault, std::size_t receiver_index);
  Undo expect_no_takeover(const Fault& fault, const Node& node);

  Undo begin_network_fault(const Fault& fault, const std::vector<Node>& targets,
                           const std::vector<Node>& peers);
  Undo begin_readout_fault(FaultKind kind, std::size_t sender_index);
  Undo begin_detector_fault(const Fault& fault);

  ClusterContext& context_;
  std::deque<Detector>& detectors_;
  std::size_t pending_fault_count_ = 0;  // Including their commands that are still in progress.
  std::vector<ReplicaCondition> replica_conditions_;
  std::vector<std::unique_ptr<Host>> duplicate_hosts_;
};

}  // namespace tfb::simulation
