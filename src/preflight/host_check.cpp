#include "preflight/host_check.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <set>

#include "base/mapped_file.h"
#include "net/epoll_wait.h"
#include "node/data_directory.h"
#include "node/node_context.h"
#include "preflight/farm_load.h"
#include "preflight/kernel_settings.h"
#include "preflight/placement_check.h"
#include "preflight/reachability.h"
#include "preflight/swap_check.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using Nodes = std::vector<NodeConfig>;

bool has_role(const Nodes& nodes, NodeRole role) {
  return std::any_of(nodes.begin(), nodes.end(),
                     [&](const NodeConfig& node) { return node.role == role; });
}

void check_limits(const ClusterConfig& config, const Nodes& nodes, Findings& findings) {
  std::uint64_t required_count = 0;
  for (const NodeRole role : kNodeRoles) {
    if (!has_role(nodes, role)) continue;
    required_count = std::max(required_count, count_required_descriptors(config, role));
  }
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  findings.push_back({select_severity(limit.rlim_max < required_count, false), "descriptors",
                      fmt::format("a node needs {} file descriptors; the hard limit is {}",
                                  required_count, limit.rlim_max)});
}

void check_memory(const ClusterConfig& config, const Nodes& nodes, Findings& findings) {
  std::uint64_t required_bytes = 0;
  for (const NodeConfig& node : nodes)
    required_bytes += get_memory_bytes(config, node.role, node.settings);
  if (required_bytes == 0) return;
  const std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE);
  findings.push_back(
      {select_severity(required_bytes > memory_bytes, false), "memory",
       fmt::format("the nodes need {} bytes; the machine has {}", required_bytes, memory_bytes)});
  const std::string mode = read_small_file("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
  const bool has_huge_pages =
      madvise(nullptr, 0, MADV_COLLAPSE) == 0 && mode.find("[deny]") == std::string::npos;
  findings.push_back({select_severity(false, !has_huge_pages), "huge_pages",
                      has_huge_pages ? "large buffers get huge pages"
                                     : "they need Linux 6.1, and a shmem_enabled other than deny; "
                                       "without them, clients map large buffers slowly"});
}

void check_kernel(Findings& findings) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{};
  const timespec timeout{};
  const bool has_wait = wait_for_epoll_events(epoll.get(), {&event, 1}, &timeout) == 0;
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool has_options = set_socket_option(probe.get(), IPPROTO_TCP, kTcpRtoMinUs, 20'000) &&
                           set_socket_option(probe.get(), IPPROTO_TCP, kTcpRtoMaxMs, 1'000);
  findings.push_back({select_severity(!has_wait, false), "kernel",
                      fmt::format("epoll_pwait2 (Linux 5.11) is {}",
                                  has_wait ? "available" : "missing: no node can run")});
  const bool has_prefault = madvise(nullptr, 0, MADV_POPULATE_READ) == 0;
  findings.push_back(
      {select_severity(!has_prefault, false), "kernel",
       fmt::format("MADV_POPULATE_READ (Linux 5.14) is {}",
                   has_prefault ? "available" : "missing: buffers cannot be prefaulted")});
  findings.push_back(
      {select_severity(false, !has_options), "kernel",
       fmt::format("TCP_RTO_MIN_US and TCP_RTO_MAX_MS (Linux 6.15) are {}",
                   has_options ? "available" : "missing: a lost packet can cost 200 ms")});
}

CheckFinding check_key_file(const fs::path& path) {
  try {
    read_key_file(path);
  } catch (const std::runtime_error& error) {
    return {Severity::kError, "keys", error.what()};
  }
  const bool is_public =
      (fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none;
  return {select_severity(false, is_public), "keys",
          fmt::format("{} holds a key{}", path.string(),
                      is_public ? " that every user may access; run chmod o= on it" : "")};
}

struct SpaceDemand {
  void add_node(const ClusterConfig& config, const NodeConfig& node) {
    const NodeSettings& settings = node.settings;
    std::uint64_t new_bytes = 0;
    for (const auto& [name, file_bytes] : list_buffer_files(config, node.role, settings)) {
      std::error_code error;
      const std::uint64_t stored_bytes = fs::file_size(node.data_directory / name, error);
      if (stored_bytes == file_bytes) continue;
      new_bytes += round_up(file_bytes, kPageBytes);
      if (!error) replaced_bytes += stored_bytes;
    }
    const std::uint64_t new_payload_bytes =
        std::min(new_bytes, settings.buffer_bytes + settings.slot_count * settings.slot_bytes);
    payload_bytes += new_payload_bytes;
    table_bytes += new_bytes - new_payload_bytes;
  }

  CheckFinding check_space(const std::string& path) const {
    const std::uint64_t available_bytes = fs::space(path).available;
    const std::uint64_t required_bytes = payload_bytes + table_bytes;
    const bool needs_replaced_bytes = required_bytes > available_bytes && replaced_bytes > 0;
    return {
        select_severity(required_bytes > available_bytes + replaced_bytes, needs_replaced_bytes),
        "space",
        fmt::format(
            "{}: new buffers need {} bytes, and {} for tables and journals; {} are "
            "available{}",
            path, payload_bytes, table_bytes, available_bytes,
            needs_replaced_bytes
                ? fmt::format(", and {} more when no client has an old buffer open", replaced_bytes)
                : "")};
  }

  std::uint64_t payload_bytes = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t replaced_bytes = 0;  // Of buffers with other sizes.
};

void check_directories(const ClusterConfig& config, const Nodes& nodes, Findings& findings) {
  struct FileSystem {
    fs::path path;
    SpaceDemand demand;
    bool has_log = false;
    bool has_buffer = false;
  };
  std::map<dev_t, FileSystem> file_systems;
  std::set<fs::path> unwritable_paths;
  for (const NodeConfig& node : nodes) {
    fs::path path = node.data_directory;
    struct stat status {};
    while (stat(path.c_str(), &status) != 0) path = path.parent_path();
    if (!S_ISDIR(status.st_mode) || access(path.c_str(), W_OK) != 0) unwritable_paths.insert(path);
    FileSystem& file_system =
        file_systems.try_emplace(status.st_dev, FileSystem{path}).first->second;
    file_system.demand.add_node(config, node);
    (node.role == NodeRole::kScheduler ? file_system.has_log : file_system.has_buffer) = true;
  }
  for (const fs::path& path : unwritable_paths) {
    findings.push_back(
        {Severity::kError, "data_directory", path.string() + " is not a writable directory"});
  }
  for (const auto& [device, file_system] : file_systems) {
    const std::string path = file_system.path;
    findings.push_back(file_system.demand.check_space(path));
    struct statfs status {};
    const bool is_tmpfs = statfs(path.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
    if (is_tmpfs && file_system.has_buffer) findings.push_back(check_swap(path, device));
    if (is_tmpfs ? !file_system.has_log : !file_system.has_buffer) continue;
    findings.push_back(
        {Severity::kWarning, "data_directory",
         path + (is_tmpfs ? " is tmpfs: a reboot loses the scheduler's log and ledger"
                          : " is not tmpfs: every frame is written to the disk")});
  }
}

// Binds port 0, so it works beside the running nodes, and the ports that may need a privilege.
void check_addresses(const ClusterConfig& config, const Nodes& nodes, Findings& findings) {
  std::map<std::string, bool> is_listened_on;
  std::vector<Endpoint> endpoints;
  for (const NodeConfig& node : nodes) {
    is_listened_on.insert(
        {{node.control_source_address, false}, {node.data_source_address, false}});
    for (const Endpoint& endpoint : {node.listen_endpoint, node.metrics_listen_endpoint}) {
      if (endpoint.port == 0) continue;
      is_listened_on[endpoint.host] = true;
      if (endpoint.port < IPPORT_RESERVED) endpoints.push_back(endpoint);
    }
  }
  is_listened_on.erase("");
  for (const auto& entry : is_listened_on) endpoints.push_back({entry.first});
  EventLoop loop;
  for (const Endpoint& endpoint : endpoints) {
    try {
      Acceptor(loop, endpoint,
               !is_listened_on.at(endpoint.host) || !config.cluster_key_file.empty(), {}, {});
    } catch (const std::runtime_error& error) {
      const auto* system_error = dynamic_cast<const std::system_error*>(&error);
      if (system_error != nullptr && system_error->code() == std::errc::address_in_use) continue;
      return findings.push_back({Severity::kError, "addresses", error.what()});
    }
  }
  findings.push_back({Severity::kOk, "addresses",
                      fmt::format("all {} addresses can be bound", is_listened_on.size())});
}

}  // namespace

Findings check_host(const ClusterConfig& config, const std::string& host,
                    const std::vector<std::string>& job_names) {
  Nodes nodes;
  // Unless `job_names` says which, the host has all jobs of a group that names it.
  const ClusterConfig placed_config = job_names.empty() ? expand_job_groups(config) : config;
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& node : list_nodes(placed_config, role)) {
      if (node.host == host) nodes.push_back(node);
    }
  }
  for (const std::string& name : job_names) {
    nodes.push_back(find_node(config, NodeRole::kReceiver, name));
    if (!nodes.back().settings.is_job)
      throw ConfigError(fmt::format("--job {} is a listed receiver: pass its --host", name));
  }
  if (nodes.empty()) {
    throw ConfigError(
        fmt::format("the cluster file has no node on host {:?}; pass --host, such as {:?}", host,
                    get_node(config, NodeRole::kScheduler, 0).host));
  }
  Findings findings;
  if (!config.cluster_key_file.empty()) findings.push_back(check_key_file(config.cluster_key_file));
  const bool has_cluster_key = findings.empty() || findings.front().severity != Severity::kError;
  if (!config.operator_key_file.empty() && has_role(nodes, NodeRole::kScheduler)) {
    findings.push_back(check_key_file(config.operator_key_file));
  }
  check_limits(config, nodes, findings);
  check_memory(config, nodes, findings);
  check_kernel(findings);
  check_kernel_settings(config, nodes, findings);
  check_directories(config, nodes, findings);
  check_addresses(config, nodes, findings);
  if (!has_cluster_key) return findings;
  // Receivers are last in `nodes`, and only they connect to the senders.
  check_reachability(config, NodeRole::kScheduler, nodes.back().control_source_address, findings);
  if (nodes.back().role == NodeRole::kReceiver) {
    check_reachability(config, NodeRole::kSender, nodes.back().data_source_address, findings);
  }
  return findings;
}

}  // namespace tfb
