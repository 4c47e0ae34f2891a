#pragma once

#include "recovery/forking_cluster.h"
#include "simulation.h"

namespace tfb::simulation {

// The faults and operator actions that the profiles on a ForkingCluster share.
class ForkingSimulation {
 public:
  ForkingSimulation(std::uint64_t seed, ForkingShape shape, TraceLevel trace_level)
      : cluster_(seed, std::move(shape), trace_level) {}
  virtual ~ForkingSimulation() = default;

  SimulationResult run_seed();

 protected:
  using WeightedSteps = std::vector<std::pair<std::uint32_t, Callback>>;

  static constexpr Duration kCommandTimeout = 4s;  // A command may fail while nodes are absent.
  static constexpr Duration kLivenessTimeout = 40s;

  // Throws at the first violation.
  virtual void run_phases() = 0;

  template <typename Container>
  auto& draw_element(Container& elements) {
    return elements[random_.draw_bits() % elements.size()];
  }
  void run_random_step(const WeightedSteps& steps);
  void record_step(const std::string& name, std::string_view detail = "");
  void wait_until(std::string_view description, const std::function<bool()>& condition);
  void wait_for_replicas();
  std::optional<RunInfo> execute_command(const OperatorCommand& command, Duration timeout);

  bool is_absent(const Host& host) const { return absences_.contains(host.get_name()); }
  // Returns the function that ends the isolation.
  Callback isolate_host(Host& host);
  // Kills or isolates it, until return_nodes.
  void remove_node(Host& host);
  void kill_node(Host& host);
  void return_nodes(double probability);
  void restart_nodes(double probability);
  // Every running process reads the cluster file again.
  void restart_cluster();
  void set_workers(double probability);
  void wipe_receiver(ForkingReceiver& host);
  void wipe_sender(ForkingSender& host);
  void end_job(ForkingReceiver& host);

  // Waits until no slot and no listed sender has a frame, and counts how the saved ones have ended.
  void check_buffers_are_empty();

  ForkingCluster cluster_;
  Environment& environment_ = cluster_.environment;
  Random random_{environment_.get_random().draw_bits()};
  std::map<std::string, Callback> absences_;  // What ends each, by node name.
};

}  // namespace tfb::simulation
