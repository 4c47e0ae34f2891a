// The top-level keys and the [timing] table of the cluster file.
#include <fmt/format.h>

#include <algorithm>

#include "config/group_parser.h"

namespace tfb {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

void parse_duration(TableReader& table, const std::string& key, Duration& value) {
  const double milliseconds = table.get_number(key, {0.001, 3.6e6}, Milliseconds(value).count());
  value = std::chrono::round<Duration>(Milliseconds(milliseconds));
}

Timing parse_timing(TableReader& table) {
  Timing timing;
  const std::map<std::string, Duration*> values = {
      {"frame_deadline_ms", &timing.frame_deadline},
      {"drop_margin_ms", &timing.drop_margin},
      {"expiry_margin_ms", &timing.expiry_margin},
      {"credit_wait_ms", &timing.credit_wait},
      {"stall_timeout_ms", &timing.stall_timeout},
      {"progress_period_ms", &timing.progress_period},
      {"batch_period_ms", &timing.batch_period},
      {"replica_timeout_ms", &timing.replica_timeout},
      {"heartbeat_period_ms", &timing.heartbeat_period},
      {"election_timeout_ms", &timing.election_timeout}};
  std::set<std::string_view> keys;
  for (const auto& entry : values) keys.insert(entry.first);
  table.reject_unknown_keys(keys);
  for (const auto& [key, value] : values) parse_duration(table, key, *value);

  const auto require_order = [&](const std::string& lower, const std::string& upper,
                                 bool is_doubled = false) {
    if (is_doubled ? 2 * *values.at(lower) <= *values.at(upper)
                   : *values.at(lower) < *values.at(upper))
      return;
    const std::vector<std::string> given = table.list_keys();
    table.reject_value(std::count(given.begin(), given.end(), upper) > 0 ? upper : lower,
                       fmt::format("expected {} ({}) to be {} {} ({})", lower,
                                   Milliseconds(*values.at(lower)).count(),
                                   is_doubled ? "at most half of" : "below", upper,
                                   Milliseconds(*values.at(upper)).count()));
  };
  require_order("expiry_margin_ms", "drop_margin_ms");
  require_order("drop_margin_ms", "frame_deadline_ms");
  require_order("credit_wait_ms", "frame_deadline_ms");
  require_order("progress_period_ms", "stall_timeout_ms");
  require_order("batch_period_ms", "replica_timeout_ms");
  // A replica takes a peer for unreachable after half of the election timeout.
  require_order("heartbeat_period_ms", "election_timeout_ms", /*is_doubled=*/true);
  return timing;
}

}  // namespace

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  TableReader root(path);
  root.reject_unknown_keys({"cluster_id", "cluster_key_file", "operator_key_file",
                            "frame_period_ms", "release_on", "max_delivery_count", "timing",
                            "scheduler_group", "sender_group", "receiver_group"});
  const std::filesystem::path base_directory = std::filesystem::absolute(path).parent_path();
  const auto parse_path = [&](const std::string& key) {
    const std::string value = root.get_string(key, "");
    return value.empty() ? std::filesystem::path() : (base_directory / value).lexically_normal();
  };
  ClusterConfig config{.cluster_id = root.get_string("cluster_id"),
                       .cluster_key_file = parse_path("cluster_key_file"),
                       .operator_key_file = parse_path("operator_key_file")};
  if (!config.cluster_key_file.empty() &&
      (config.operator_key_file.empty() || config.operator_key_file == config.cluster_key_file)) {
    root.reject_value("operator_key_file", "expected a second key file beside cluster_key_file");
  }
  parse_duration(root, "frame_period_ms", config.frame_period);
  const std::string release_on = root.get_string("release_on", "released");
  config.release_on_saved = release_on == "saved";
  if (!config.release_on_saved && release_on != "released") {
    root.reject_value("release_on", R"(expected "released" or "saved")");
  }
  config.max_delivery_count =
      root.get_integer("max_delivery_count", {1, 250}, config.max_delivery_count);
  if (auto table = root.get_table("timing")) config.timing = parse_timing(*table);
  config.groups = parse_node_groups(root, base_directory);
  return config;
}

}  // namespace tfb
