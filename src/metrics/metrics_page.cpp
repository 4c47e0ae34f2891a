#include "metrics/metrics_page.h"

#include <fmt/format.h>

namespace tfb {
namespace {

std::string escape_label_value(std::string_view value) {
  std::string escaped;
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') escaped += '\\';
    escaped += letter == '\n' ? 'n' : letter;
  }
  return escaped;
}

}  // namespace

void MetricsPage::add_counter(std::string_view name, std::string_view help, double value,
                              const MetricLabels& labels) {
  add_header("counter", name, help);
  add_sample(name, value, labels);
}

void MetricsPage::add_gauge(std::string_view name, std::string_view help, double value,
                            const MetricLabels& labels) {
  add_header("gauge", name, help);
  add_sample(name, value, labels);
}

void MetricsPage::add_histogram(std::string_view name, std::string_view help,
                                std::span<const double> upper_bounds,
                                std::span<const std::uint64_t> counts, double sum) {
  add_header("histogram", name, help);
  double total_count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    total_count += static_cast<double>(counts[index]);
    add_sample(
        fmt::format("{}_bucket", name), total_count,
        {{"le", index < upper_bounds.size() ? fmt::to_string(upper_bounds[index]) : "+Inf"}});
  }
  add_sample(fmt::format("{}_sum", name), sum, {});
  add_sample(fmt::format("{}_count", name), total_count, {});
}

void MetricsPage::add_header(std::string_view type, std::string_view name, std::string_view help) {
  if (name == last_name_) return;
  text_ += fmt::format("# HELP tfb_{0} {1}\n# TYPE tfb_{0} {2}\n", name, help, type);
  last_name_ = name;
}

void MetricsPage::add_sample(std::string_view name, double value, const MetricLabels& labels) {
  std::vector<std::string> pairs;
  for (const MetricLabels* list : {&std::as_const(common_labels_), &labels}) {
    for (const auto& [key, text] : *list) {
      pairs.push_back(fmt::format("{}=\"{}\"", key, escape_label_value(text)));
    }
  }
  text_ += fmt::format("tfb_{}{{{}}} {}\n", name, fmt::join(pairs, ","), value);
}

}  // namespace tfb
