#include "preflight/host_check.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <set>

#include "node/data_directory.h"
#include "node/node_context.h"
#include "preflight/farm_load.h"
#include "preflight/kernel_settings.h"
#include "preflight/reachability.h"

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

void check_memory(const Nodes& nodes, Findings& findings) {
  std::uint64_t required_bytes = 0;
  for (const NodeConfig& node : nodes) required_bytes += get_memory_bytes(node.settings);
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
  const bool has_wait = epoll_pwait2(epoll.get(), &event, 1, &timeout, nullptr) == 0;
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

// Space that the node's earlier buffers already have counts as available.
std::uint64_t get_missing_bytes(const NodeConfig& node) {
  const NodeSettings& settings = node.settings;
  std::uint64_t bytes = settings.buffer_bytes + settings.slot_count * settings.slot_bytes;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(node.data_directory, error)) {
    if (entry.is_regular_file()) bytes -= std::min<std::uint64_t>(bytes, entry.file_size());
  }
  return bytes;
}

void check_directories(const Nodes& nodes, Findings& findings) {
  struct FileSystem {
    fs::path path;
    std::uint64_t missing_bytes = 0;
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
    file_system.missing_bytes += get_missing_bytes(node);
    (node.role == NodeRole::kScheduler ? file_system.has_log : file_system.has_buffer) = true;
  }
  for (const fs::path& path : unwritable_paths) {
    findings.push_back(
        {Severity::kError, "data_directory", path.string() + " is not a writable directory"});
  }
  for (const auto& [device, file_system] : file_systems) {
    const std::string path = file_system.path;
    const std::uint64_t available_bytes = fs::space(path).available;
    findings.push_back({select_severity(available_bytes < file_system.missing_bytes, false),
                        "space",
                        fmt::format("{}: new buffers need {} bytes; {} are available", path,
                                    file_system.missing_bytes, available_bytes)});
    struct statfs status {};
    const bool is_tmpfs = statfs(path.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
    if (is_tmpfs ? !file_system.has_log : !file_system.has_buffer) continue;
    findings.push_back(
        {Severity::kWarning, "data_directory",
         path + (is_tmpfs ? " is tmpfs: a reboot loses the scheduler's log and ledger"
                          : " is not tmpfs: every frame is written to the disk")});
  }
}

// Binds port 0, so it works beside the running nodes.
void check_addresses(const ClusterConfig& config, const Nodes& nodes, Findings& findings) {
  std::map<std::string, bool> is_listened_on;
  for (const NodeConfig& node : nodes) {
    is_listened_on.insert(
        {{node.control_source_address, false}, {node.data_source_address, false}});
    for (const Endpoint& endpoint : {node.listen_endpoint, node.metrics_listen_endpoint}) {
      if (endpoint.port != 0) is_listened_on[endpoint.host] = true;
    }
  }
  is_listened_on.erase("");
  EventLoop loop;
  for (const auto& [address, is_listener] : is_listened_on) {
    try {
      Acceptor(loop, {address}, !is_listener || !config.cluster_key_file.empty(), {}, {});
    } catch (const std::runtime_error& error) {
      return findings.push_back({Severity::kError, "addresses", error.what()});
    }
  }
  findings.push_back({Severity::kOk, "addresses",
                      fmt::format("all {} addresses can be bound", is_listened_on.size())});
}

}  // namespace

Findings check_host(const ClusterConfig& config, const std::string& host) {
  Nodes nodes;
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& node : list_nodes(config, role)) {
      if (node.host == host) nodes.push_back(node);
    }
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
  check_memory(nodes, findings);
  check_kernel(findings);
  check_kernel_settings(config, nodes, findings);
  check_directories(nodes, findings);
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
