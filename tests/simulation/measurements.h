// The figures of a simulation with finite links.
#pragma once

#include "history.h"

namespace tfb::simulation {

using Measurements = std::vector<std::pair<std::string_view, double>>;

// `replica_message_count` is what the busiest replica sent and received under load.
Measurements measure_service(const History& history, const Scenario& scenario,
                             std::uint64_t replica_message_count);

}  // namespace tfb::simulation
