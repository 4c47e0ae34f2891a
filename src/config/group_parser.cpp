#include "config/group_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_set>

#include "config/name_range.h"
#include "config/placement.h"
#include "net/address.h"
#include "protocol/buffer_limits.h"
#include "protocol/uplink.h"

namespace tfb {
namespace {

constexpr std::int64_t kMaxBytes = kMaxPieceBytes;
constexpr std::size_t kMaxNameBytes = 64;
constexpr std::size_t kMaxLabelCount = 16;
constexpr std::size_t kMaxHostBytes = 253;

bool is_valid_name(std::string_view name, std::size_t max_bytes, std::string_view punctuation) {
  const auto is_allowed = [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || punctuation.find(letter) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= max_bytes && name.front() != '.' && name.front() != '-' &&
         std::all_of(name.begin(), name.end(), is_allowed);
}

std::vector<std::string> parse_ranges(TableReader& table, const std::string& key,
                                      std::size_t max_bytes, std::string_view punctuation) {
  std::vector<std::string> entries;
  for (const std::string& pattern : table.get_strings(key)) {
    try {
      auto expanded = expand_ranges(pattern, kMaxReceiverCount - entries.size());
      std::move(expanded.begin(), expanded.end(), std::back_inserter(entries));
    } catch (const std::invalid_argument& error) {
      table.reject_value(key, error.what());
    }
  }
  for (const std::string& entry : entries) {
    if (is_valid_name(entry, max_bytes, punctuation)) continue;
    table.reject_value(key, fmt::format("{:?} is invalid; expected 1 to {} letters, digits or "
                                        "characters of {:?}, the first neither '.' nor '-'",
                                        entry, max_bytes, punctuation));
  }
  return entries;
}

std::vector<std::string> parse_hosts(TableReader& table, const std::string& key) {
  std::vector<std::string> hosts = parse_ranges(table, key, kMaxHostBytes, "._-:");
  for (const std::string& host : hosts) {
    const bool is_numeric = host.find(':') != std::string::npos ||
                            host.find_first_not_of("0123456789.") == std::string::npos;
    if (!is_numeric || parse_numeric_address({host})) continue;
    table.reject_value(
        key,
        fmt::format("{:?} is invalid; expected a host name or IP address, without a port", host));
  }
  return hosts;
}

Labels parse_labels(TableReader& group) {
  Labels labels;
  std::optional<TableReader> table = group.get_table("labels");
  if (!table) return labels;
  for (const std::string& key : table->list_keys()) {
    labels[key] = table->get_string(key);
    if (!is_valid_name(key, kMaxNameBytes, "_") || labels[key].size() > kMaxNameBytes ||
        labels.size() > kMaxLabelCount) {
      table->reject_value(key,
                          fmt::format("expected at most {} labels, each with a key of letters, "
                                      "digits or '_' and a value of at most {} bytes",
                                      kMaxLabelCount, kMaxNameBytes));
    }
  }
  return labels;
}

void parse_uplink(TableReader& table, Labels& labels) {
  if (std::ranges::count(table.list_keys(), kUplinkLabel) == 0) return;
  const std::string name = table.get_string(kUplinkLabel);
  if (!is_valid_name(name, kMaxNameBytes, "._-")) {
    table.reject_value(kUplinkLabel, fmt::format("expected 1 to {} letters, digits or characters "
                                                 "of \"._-\"",
                                                 kMaxNameBytes));
  }
  if (labels.try_emplace(kUplinkLabel, name).first->second != name)
    table.reject_value(kUplinkLabel, "expected the same name as in labels.uplink");
}

void parse_frame_buffer(TableReader& table, NodeSettings& settings) {
  settings.slot_count = table.get_integer("slot_count", {1, kMaxSlotCount}, 6);
  settings.slot_bytes = table.get_integer("slot_bytes", {kPieceAlignmentBytes, kMaxBytes}, 0);
  // No extent can use the bytes after the last multiple of the alignment.
  settings.buffer_bytes = table.get_integer("buffer_bytes", {4096, kMaxBytes}, 0) /
                          kPieceAlignmentBytes * kPieceAlignmentBytes;
  if ((settings.slot_bytes == 0) == (settings.buffer_bytes == 0)) {
    table.reject_value(settings.slot_bytes == 0 ? "slot_bytes" : "buffer_bytes",
                       "expected either slot_bytes or buffer_bytes");
  }
}

NodeSettings parse_settings(TableReader& table, NodeRole role) {
  NodeSettings settings{.labels = parse_labels(table)};
  settings.link_mbit_s = table.get_number("link_mbit_s", {0.001, 1e7}, 0);
  settings.io_thread_count = table.get_integer("io_thread_count", {1, 64}, 0);
  if (role == NodeRole::kSender) {
    const std::int64_t buffer_bytes = table.get_integer("buffer_bytes", {4096, kMaxBytes});
    settings.buffer_bytes = buffer_bytes;
    settings.max_piece_count =
        table.get_integer("max_piece_count", {16, kMaxDescriptorCount}, 32768);
    settings.piece_bytes = table.get_integer("piece_bytes", {0, buffer_bytes}, 0);
    settings.ring_duration_s = table.get_number("ring_duration_s", {0.001, 1e7}, 0);
    // Off by default, because frames then lack a piece. It limits the cost of a dead readout node
    // to this time: set it where such frames are still of use. See journal/run-continuation.md.
    settings.auto_exclude_after_s = table.get_number("auto_exclude_after_s", {1, 86400}, 0);
    // Off by default, because the frames that it saves lack a piece. It limits the cost of a sender
    // that omits only some pieces: set it for minor detectors. See journal/sender-sets.md.
    settings.auto_exclude_loss_fraction =
        table.get_number("auto_exclude_loss_fraction", {0.001, 1}, 0);
    // Off by default, because each return of a sender that fails again costs frames. It restores
    // its data without an operator: set it where faults are transient. See the same entry.
    settings.auto_include_after_s = table.get_number("auto_include_after_s", {1, 86400}, 0);
    if (settings.auto_exclude_after_s == 0 &&
        (settings.auto_exclude_loss_fraction > 0 || settings.auto_include_after_s > 0)) {
      table.reject_value(
          settings.auto_include_after_s > 0 ? "auto_include_after_s" : "auto_exclude_loss_fraction",
          "has no effect alone; expected auto_exclude_after_s too");
    }
  } else if (role == NodeRole::kReceiver) {
    parse_uplink(table, settings.labels);
    settings.link_queue_kib = table.get_integer("link_queue_kib", {1, 1 << 24}, 0);
    parse_frame_buffer(table, settings);
    settings.capacity_hz = table.get_number("capacity_hz", {0.001, 1e6});
    settings.worker_count = table.get_integer("worker_count", {1, settings.slot_count}, 0);
  }
  return settings;
}

std::set<std::string_view> list_known_keys(NodeRole role) {
  std::set<std::string_view> keys{"names", "hosts",        "addresses",
                                  "port",  "metrics_port", "data_directory"};
  if (role != NodeRole::kScheduler) {
    keys.insert({"data_addresses", "labels", "link_mbit_s", "io_thread_count"});
  }
  if (role == NodeRole::kSender)
    keys.insert({"buffer_bytes", "max_piece_count", "piece_bytes", "ring_duration_s",
                 "auto_exclude_after_s", "auto_exclude_loss_fraction", "auto_include_after_s"});
  if (role == NodeRole::kReceiver) {
    keys.insert({"slot_count", "slot_bytes", "buffer_bytes", "capacity_hz", "worker_count",
                 "link_queue_kib", "job_names", "job_count", "retire_after_s", "uplink"});
  }
  return keys;
}

void parse_job_keys(TableReader& table, NodeGroup& group) {
  const std::vector<std::string> keys = table.list_keys();
  const auto has_key = [&](const std::string& key) { return std::ranges::count(keys, key) > 0; };
  if (!has_key("job_names")) {
    for (const char* key : {"job_count", "retire_after_s"}) {
      if (has_key(key)) table.reject_value(key, "expected only in a group with job_names");
    }
    return;
  }
  group.job_names = table.get_string("job_names");
  if (has_key("names")) table.reject_value("names", "expected either names or job_names");
  if (!is_valid_name(group.job_names, kMaxNameBytes, "._-*?") ||
      group.job_names.find_first_of("*?") == std::string::npos) {
    table.reject_value("job_names", "expected a name with the wildcard * or ?, such as \"job-*\"");
  }
  for (const auto& [key, entries] : {std::pair("hosts", &group.hosts),
                                     {"addresses", &group.addresses},
                                     {"data_addresses", &group.data_addresses}}) {
    if (entries->size() > 1) table.reject_value(key, "expected at most one entry for all jobs");
  }
  group.job_count = table.get_integer("job_count", {1, kMaxReceiverCount});
  group.settings.is_job = true;
  // Off by default: a job that is only cut off may finish a frame that another one gets too, and it
  // offers no frame during a long outage of the schedulers. Set it where the batch system preempts
  // jobs, whose frames otherwise wait for tfb retire. See journal/batch-jobs.md.
  group.settings.retire_after_s = table.get_number("retire_after_s", {5, 86400}, 0);
}

NodeGroup parse_group(TableReader& table, NodeRole role, const std::filesystem::path& base) {
  table.reject_unknown_keys(list_known_keys(role));
  NodeGroup group{.role = role,
                  .names = parse_ranges(table, "names", kMaxNameBytes, "._-"),
                  .hosts = parse_hosts(table, "hosts"),
                  .addresses = parse_hosts(table, "addresses"),
                  .data_addresses = parse_hosts(table, "data_addresses")};
  if (group.names.empty() && table.get_string("job_names", "").empty()) {
    table.reject_value("names", "expected node names, such as \"n-[1-3]\"");
  }
  constexpr std::uint16_t kDefaultPorts[] = {7400, 7500, 0};  // By role. 0: the kernel selects it.
  group.port = table.get_integer("port", {1, UINT16_MAX}, kDefaultPorts[to_integer(role)]);
  group.metrics_port = table.get_integer("metrics_port", {1, UINT16_MAX}, 0);
  const std::string directory = table.get_string("data_directory");
  if (directory.starts_with('~') ||
      replace_name_placeholder(directory, "").find_first_of("{}$") != std::string::npos) {
    table.reject_value("data_directory", "expected a path whose only placeholder is {name}");
  }
  group.data_directory = ((base / directory).lexically_normal() / "").parent_path();
  group.settings = parse_settings(table, role);
  parse_job_keys(table, group);
  if (group.settings.is_job && directory.find("{name}") == std::string::npos) {
    table.reject_value("data_directory",
                       "expected the placeholder {name}, because each job needs its own");
  }
  return group;
}

// The resources that only one node may have.
class ResourceRegistry {
 public:
  void add_group(const NodeGroup& group, const TableReader& table) {
    // Distinct names give distinct directories. The lock finds a collision of different patterns.
    const bool has_own_directory = group.data_directory.find("{name}") != std::string::npos;
    for (std::size_t index = 0; index < group.names.size(); ++index) {
      const std::string& name = group.names[index];
      const auto claim_resource = [&](const char* key, const std::string& resource) {
        if (resources_.insert(resource).second) return;
        table.reject_value(
            key,
            fmt::format("node {} repeats {}; expected each node to have its own", name, resource));
      };
      const auto claim_port = [&](const char* key, const Placement& placement, std::size_t port) {
        if (port > UINT16_MAX) {
          table.reject_value(
              key, fmt::format("node {} gets port {}; expected at most 65535", name, port));
        }
        claim_resource(key, fmt::format("address {}:{}", placement.address, port));
      };
      claim_resource("names", name);
      if (!has_own_directory) {
        claim_resource("data_directory",
                       fmt::format("{} on host {}", group.data_directory, get_host(group, index)));
      }
      if (group.port != 0) {
        const Placement placement = get_data_placement(group, index);
        claim_port("port", placement, group.port + placement.port_offset);
      }
      if (group.metrics_port != 0) {
        const Placement placement = get_control_placement(group, index);
        claim_port("metrics_port", placement, group.metrics_port + placement.port_offset);
      }
    }
  }

 private:
  std::unordered_set<std::string> resources_;
};

void check_node_count(const TableReader& root, const std::string& key, NodeRole role,
                      std::size_t count) {
  const std::size_t max_count = role == NodeRole::kSender ? kMaxSenderCount : kMaxReceiverCount;
  if (role == NodeRole::kScheduler && count != 1 && count != 3 && count != 5) {
    root.reject_value(key, fmt::format("expected 1, 3 or 5 schedulers, found {}", count));
  }
  if (count == 0 || count > max_count) {
    root.reject_value(
        key, fmt::format("expected 1 to {} {}s, found {}", max_count, get_role_name(role), count));
  }
}

}  // namespace

bool is_valid_node_name(std::string_view name) { return is_valid_name(name, kMaxNameBytes, "._-"); }

std::vector<NodeGroup> parse_node_groups(TableReader& root,
                                         const std::filesystem::path& base_directory) {
  std::vector<NodeGroup> groups;
  ResourceRegistry registry;
  for (const NodeRole role : kNodeRoles) {
    const std::string key = fmt::format("{}_group", get_role_name(role));
    std::size_t count = 0;
    for (TableReader& table : root.get_tables(key)) {
      const NodeGroup& group = groups.emplace_back(parse_group(table, role, base_directory));
      registry.add_group(group, table);
      count += group.count_expected_nodes();
      if (count > kMaxReceiverCount) break;
    }
    check_node_count(root, key, role, count);
  }
  return groups;
}

}  // namespace tfb
