#include "preflight/placement_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "config/placement.h"
#include "net/address.h"
#include "protocol/uplink.h"

namespace tfb {
namespace {

void check_entry_count(const NodeGroup& group, std::string_view key,
                       const std::vector<std::string>& entries, Findings& findings) {
  const std::size_t node_count = group.names.size();
  if (entries.empty() || node_count % entries.size() == 0 ||
      std::ranges::all_of(entries, is_loopback_host)) {
    return;
  }
  findings.push_back(
      {Severity::kError, "placement",
       fmt::format("{}: {} has {} entries for {} names, which shifts nodes to the entries of "
                   "others; expected one entry for each name, or equally many names for each entry",
                   describe_group(group), key, entries.size(), node_count)});
}

// Only groups with `hosts` say which of their nodes share a machine.
void check_shared_addresses(const ClusterConfig& config, Findings& findings) {
  std::map<std::string_view, std::string_view> hosts_by_address;
  for (const NodeGroup& group : config.groups) {
    for (std::size_t index = 0; index < group.names.size() && !group.hosts.empty(); ++index) {
      const std::string_view host = get_host(group, index);
      for (const Placement& placement :
           {get_control_placement(group, index), get_data_placement(group, index)}) {
        const auto owner = hosts_by_address.try_emplace(placement.address, host).first->second;
        if (owner == host || is_loopback_host(placement.address)) continue;
        return findings.push_back(
            {Severity::kError, "placement",
             fmt::format("{}: the hosts {} and {} both have the address {}", group.names[index],
                         owner, host, placement.address)});
      }
    }
  }
}

// A farm on more hosts than one switch has ports has uplinks.
void check_uplinks(const ClusterConfig& config, Findings& findings) {
  constexpr std::size_t kSwitchPortCount = 64;
  std::set<std::string_view> hosts;
  std::size_t undeclared_count = 0;
  bool is_any_declared = false;
  for (const NodeGroup& group : config.groups) {
    if (group.role != NodeRole::kReceiver) continue;
    const bool is_declared = !get_uplink_name(group.settings.labels).empty();
    is_any_declared |= is_declared;
    undeclared_count += is_declared ? 0 : group.names.size();
    for (std::size_t index = 0; index < group.names.size(); ++index) {
      if (!is_loopback_host(get_host(group, index))) hosts.insert(get_host(group, index));
    }
  }
  if (undeclared_count == 0 || (!is_any_declared && hosts.size() <= kSwitchPortCount)) return;
  findings.push_back(
      {Severity::kWarning, "uplink",
       fmt::format(
           "{} receivers have no uplink; if they share one that becomes slow, frames can be "
           "dropped although other receivers have the capacity",
           undeclared_count)});
}

}  // namespace

ClusterConfig expand_job_groups(ClusterConfig config) {
  for (NodeGroup& group : config.groups) {
    for (; group.job_count > 0; --group.job_count)
      group.names.push_back(fmt::format("{}#{}", group.job_names, group.names.size() + 1));
  }
  return config;
}

std::string describe_group(const NodeGroup& group) {
  if (group.settings.is_job) return group.job_names;
  return group.names.size() == 1 ? group.names.front()
                                 : group.names.front() + " to " + group.names.back();
}

double sum_link_bytes_per_s(const ClusterConfig& config, const NodeGroup& group,
                            const std::function<double(const NodeGroup&)>& get_node_bytes_per_s) {
  std::map<std::string_view, double> loads;
  for (const NodeGroup& other : config.groups) {
    for (std::size_t index = 0; index < other.names.size() && other.role == group.role; ++index) {
      loads[get_data_placement(other, index).address] += get_node_bytes_per_s(other);
    }
  }
  double max_load = get_node_bytes_per_s(group);
  for (std::size_t index = 0; index < group.names.size(); ++index) {
    const std::string_view address = get_data_placement(group, index).address;
    if (loads.at(address) > max_load && !is_loopback_host(address)) max_load = loads.at(address);
  }
  return max_load;
}

bool is_loopback_host(std::string_view host) {
  const auto address = parse_numeric_address({std::string(host)});
  return address ? address->is_loopback() : host == "localhost";
}

void check_placement(const ClusterConfig& config, Findings& findings) {
  for (const NodeGroup& group : config.groups) {
    check_entry_count(group, "hosts", group.hosts, findings);
    check_entry_count(group, "addresses", group.addresses, findings);
    check_entry_count(group, "data_addresses", group.data_addresses, findings);
  }
  check_shared_addresses(config, findings);
  check_uplinks(config, findings);
}

}  // namespace tfb
