#include "node/scheduler/measured_metrics.h"

#include <limits>

#include "operator/reports/farm_speed.h"

namespace tfb {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

void add_histogram(std::string_view name, std::string_view help, const Histogram& histogram,
                   MetricsPage& page) {
  page.add_histogram(name, help, histogram.upper_bounds, histogram.counts, histogram.sum);
}

void add_speed_metrics(const ClusterStatus& status, MetricsPage& page) {
  const FarmSpeed speed = measure_farm_speed(status.receivers);
  page.add_gauge("farm_measured_capacity_hz", "Real capacity of the ready receivers.",
                 speed.find_capacity_hz().value_or(kUnknown));
  page.add_gauge("farm_utilisation_ratio", "The frame rate over the real capacity.",
                 speed.find_utilisation(status.frame_rate_hz).value_or(kUnknown));
}

}  // namespace

void add_measured_metrics(const ClusterStatus& status, MetricsPage& page) {
  if (!status.is_caught_up) return;
  add_histogram("frame_latency_seconds", "From a frame's first piece to its save.",
                status.histograms.latency_s, page);
  add_histogram("frame_size_bytes", "The payload of saved frames.", status.histograms.size_bytes,
                page);
  if (status.leader_index == status.replica_index) add_speed_metrics(status, page);
}

}  // namespace tfb
