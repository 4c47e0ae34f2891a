// Each run's rates beside its own receivers. The farm's sums hide the overload of a concurrent run.
#pragma once

#include "operator/reports/farm_speed.h"

namespace tfb {

struct RunLoad {
  RunId run_id = 0;
  double frame_rate_hz = 0;
  double fill_rate_hz = 0;  // As in ActiveRun.
  // Of its ready receivers.
  double slot_count = 0;
  double free_slot_count = 0;
  double capacity_hz = 0;  // As declared.
  FarmSpeed speed;
};

// Without concurrent runs, the only element is of the latest run and the whole farm.
std::vector<RunLoad> list_run_loads(const ClusterStatus& status);
// The highest of any run. It is unknown without a measured receiver.
std::optional<double> find_max_utilisation(const ClusterStatus& status);

}  // namespace tfb
