#include "scheduler/state/cluster_state.h"

#include "scheduler/state/transition.h"

namespace tfb {

bool apply_command(ClusterState& state, const Command& command, Effects& effects) {
  if (!std::visit(Transition(state, effects), command)) return false;
  ++state.position;
  return true;
}

bool is_valid_capacity(double capacity_hz) { return capacity_hz >= 1e-4 && capacity_hz <= 1e6; }

}  // namespace tfb
