#pragma once

#include "protocol/waiting_frame.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Every saved, unreleased frame of any run. Those that only wait for a worker come last.
std::vector<WaitingFrame> list_waiting_frames(const ClusterState& state, const FarmMonitor& farm,
                                              TimePoint now);

}  // namespace tfb
