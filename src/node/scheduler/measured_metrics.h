#pragma once

#include "metrics/metrics_page.h"
#include "protocol/operator_command.h"

namespace tfb {

// The histograms of a caught-up replica, and the real speeds that the leader knows.
void add_measured_metrics(const ClusterStatus& status, MetricsPage& page);

}  // namespace tfb
