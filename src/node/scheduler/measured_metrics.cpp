#include "node/scheduler/measured_metrics.h"

#include <limits>

#include "operator/reports/run_load.h"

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
  page.add_gauge("farm_utilisation_ratio",
                 "The frame rate over the real capacity, or the highest of the active runs.",
                 find_max_utilisation(status).value_or(kUnknown));
}

void add_run_load_metrics(const ClusterStatus& status, MetricsPage& page) {
  const std::vector<RunLoad> loads = list_run_loads(status);
  const auto add_gauges = [&](std::string_view name, std::string_view help,
                              double RunLoad::*value) {
    for (const RunLoad& load : loads)
      page.add_gauge(name, help, load.*value, {{"run_id", std::to_string(load.run_id)}});
  };
  add_gauges("run_frame_rate_hz", "The run's frames in the last second.", &RunLoad::frame_rate_hz);
  add_gauges("run_fill_rate_hz", "The run's saves minus its releases.", &RunLoad::fill_rate_hz);
  add_gauges("run_slots", "Slots of the run's ready receivers.", &RunLoad::slot_count);
  add_gauges("run_free_slots", "Free slots of the run's ready receivers.",
             &RunLoad::free_slot_count);
  add_gauges("run_capacity_hz", "Declared capacity of the run's ready receivers.",
             &RunLoad::capacity_hz);
}

}  // namespace

void add_measured_metrics(const ClusterStatus& status, MetricsPage& page) {
  if (!status.is_caught_up) return;
  add_histogram("frame_latency_seconds", "From a frame's first piece to its save.",
                status.histograms.latency_s, page);
  add_histogram("frame_size_bytes", "The payload of saved frames.", status.histograms.size_bytes,
                page);
  if (status.leader_index != status.replica_index) return;
  add_speed_metrics(status, page);
  add_run_load_metrics(status, page);
}

}  // namespace tfb
