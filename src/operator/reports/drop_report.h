// What the status and the metrics say about the drops of the last moments.
#pragma once

#include "operator/format/json.h"
#include "protocol/operator_command.h"

namespace tfb {

// A cause of drops is active until this long after its latest one: the default frame deadline.
inline constexpr std::chrono::microseconds kActiveDropTime = 2s;

// Empty if the reason alone names the responsible nodes, or they are undetermined.
std::string get_responsible_name(const RecentDrop& drop, const ClusterStatus& status);
// One entry per reason and attribution, with its nodes.
Json describe_active_drops(const ClusterStatus& status);

}  // namespace tfb
