// The Prometheus text format, version 0.0.4.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tfb {

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// Every name gets the prefix `tfb_`. The samples of one name are added consecutively.
class MetricsPage {
 public:
  // Every sample gets `common_labels`.
  explicit MetricsPage(MetricLabels common_labels) : common_labels_(std::move(common_labels)) {}

  // `name` ends in `_total`.
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels = {});
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels = {});
  // `counts` has one entry for each of `upper_bounds`, and a last one for higher values.
  void add_histogram(std::string_view name, std::string_view help,
                     std::span<const double> upper_bounds, std::span<const std::uint64_t> counts,
                     double sum);
  const std::string& get_text() const { return text_; }

 private:
  void add_header(std::string_view type, std::string_view name, std::string_view help);
  void add_sample(std::string_view name, double value, const MetricLabels& labels);

  MetricLabels common_labels_;
  std::string last_name_;
  std::string text_;
};

}  // namespace tfb
