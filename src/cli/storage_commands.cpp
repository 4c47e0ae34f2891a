// The commands that change the data_directory of a stopped scheduler.
#include <fmt/core.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/file_owner.h"
#include "cli/operator_options.h"
#include "consensus/disk_store.h"
#include "consensus/log_file.h"
#include "ledger/archive.h"
#include "ledger/reader.h"
#include "node/data_directory.h"
#include "operator/client/errors.h"
#include "operator/format/json_text.h"
#include "scheduler/recovery/committed_prefix.h"

namespace tfb {
namespace {

struct StorageArguments : OperatorOptions {
  NodeArguments node;
  bool is_forced = false;
  std::optional<std::uint64_t> run_id;
  std::string output_directory;
};

// Root gives the files that a command has created to the owner of the data directory, or of its
// closest existing parent, because the scheduler runs as that user.
class OwnershipGuard {
 public:
  explicit OwnershipGuard(const std::filesystem::path& data_directory)
      : data_directory_(data_directory) {
    for (auto path = absolute(data_directory); stat(path.c_str(), &owner_) != 0 && errno == ENOENT;
         path = path.parent_path()) {
      new_directories_.push_back(path);
    }
  }
  OwnershipGuard(const OwnershipGuard&) = delete;
  OwnershipGuard& operator=(const OwnershipGuard&) = delete;

  ~OwnershipGuard() {
    if (geteuid() != 0 || owner_.st_uid == 0) return;
    for (const std::filesystem::path& path : new_directories_) change_owner(path);
    for (const auto& directory : {data_directory_, get_ledger_directory(data_directory_)}) {
      if (!is_owned(directory)) continue;
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
           entry.increment(error)) {
        struct stat status {};
        if (lstat(entry->path().c_str(), &status) == 0 && status.st_uid == 0 &&
            S_ISREG(status.st_mode) && status.st_nlink == 1) {
          change_owner(entry->path());
        }
      }
    }
  }

 private:
  // A link may lead to a directory that is not the owner's.
  bool is_owned(const std::filesystem::path& directory) const {
    struct stat status {};
    return stat(directory.c_str(), &status) == 0 && status.st_uid == owner_.st_uid;
  }

  void change_owner(const std::filesystem::path& path) const {
    if (lchown(path.c_str(), owner_.st_uid, owner_.st_gid) == 0 || errno == ENOENT) return;
    std::perror(("tfb: warning: cannot change the owner of " + path.string()).c_str());
  }

  std::filesystem::path data_directory_;
  std::vector<std::filesystem::path> new_directories_;
  struct stat owner_ {};
};

// Creates nothing. A directory without an identity file has no scheduler that could change it.
FileDescriptor lock_for_reading(const std::string& cluster_id, const NodeConfig& node) {
  if (!exists(node.data_directory)) {
    throw OperatorError(OperatorError::Kind::kRefused,
                        fmt::format("{} has no log on this host: data_directory {} does not exist",
                                    node.name, node.data_directory.string()));
  }
  if (read_small_file(node.data_directory / kIdentityFileName).find_first_not_of('\0') ==
      std::string::npos)
    return {};
  return lock_data_directory(cluster_id, node);
}

// `update_store` returns what it did, as an identifier.
template <typename Function>
ExitStatus run_storage_command(const StorageArguments& arguments, bool is_read_only,
                               Function update_store) {
  const ClusterConfig config = load_cluster_config(arguments.node.config_path);
  const NodeConfig node = find_node(config, NodeRole::kScheduler, arguments.node.name);
  std::optional<OwnershipGuard> ownership;
  if (!is_read_only) ownership.emplace(node.data_directory);
  const FileDescriptor lock = is_read_only ? lock_for_reading(config.cluster_id, node)
                                           : lock_data_directory(config.cluster_id, node);
  const std::string_view result = update_store(node.data_directory);
  const EntryId last_entry = load_log_file(node.data_directory).state.get_last_entry();
  arguments.print_report({{"name", node.name},
                          {"result", result},
                          {"term", last_entry.term},
                          {"index", last_entry.index}},
                         [](const Json& report) {
                           return fill_template(
                               "{name}: {result}; the log ends at term {term}, index {index}\n",
                               report);
                         });
  return ExitStatus::kSuccess;
}

std::string_view bootstrap_store(const std::filesystem::path& directory) {
  if (load_log_file(directory).state.get_last_entry().index > 0) return "unchanged";
  bootstrap_disk_store(directory);
  return "bootstrapped";
}

std::string_view recover_store(const std::filesystem::path& directory, bool is_forced) {
  const LoadedLog log = load_log_file(directory);
  if (!log.warning.empty()) fmt::print(stderr, "tfb: warning: {}\n", log.warning);
  if (!is_forced) return log.state.metadata.is_forced_recovery_pending ? "prepared" : "unchanged";
  const std::filesystem::path ledger_directory = get_ledger_directory(directory);
  std::uint64_t record_count = 0;
  if (exists(ledger_directory)) {
    const std::uint64_t start_index = read_start_index(ledger_directory);
    record_count = std::max(start_index, find_end_index(ledger_directory));
    // The ledger would take the new records for archived ones.
    if (start_index > count_log_records(log.state)) {
      throw std::runtime_error(
          fmt::format("cannot force recovery: {} is archived up to index={}, beyond the end of the "
                      "consensus log; move that directory away and repeat the command",
                      ledger_directory.string(), start_index));
    }
  }
  const auto unix_time = std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  force_disk_store_recovery(directory,
                            make_forced_recovery_options(log.state, record_count, unix_time));
  return "prepared";
}

ExitStatus archive_runs(const StorageArguments& arguments) {
  const ClusterConfig config = load_cluster_config(arguments.node.config_path);
  const NodeConfig node = find_node(config, NodeRole::kScheduler, arguments.node.name);
  const OwnershipGuard ownership(node.data_directory);
  const FileDescriptor lock = lock_data_directory(config.cluster_id, node);
  const RecordRange range =
      archive_ledger(node.data_directory, *arguments.run_id, arguments.output_directory);
  arguments.print_report(
      {{"name", node.name}, {"record_count", range.end - range.first}, {"start_index", range.end}},
      [](const Json& report) {
        return fill_template(
            "{name}: archived {record_count} records; the ledger starts at index {start_index}\n",
            report);
      });
  return ExitStatus::kSuccess;
}

}  // namespace

void add_storage_commands(CLI::App& app) {
  const auto arguments = std::make_shared<StorageArguments>();
  CLI::App& bootstrap = add_json_command(
      app, "bootstrap", "Initialize a scheduler of a new cluster; never use it to replace a disk",
      "tfb bootstrap --config cluster.toml --name sched-1", *arguments,
      [=] { return run_storage_command(*arguments, /*is_read_only=*/false, bootstrap_store); });
  CLI::App& recover = add_json_command(
      get_replica_group(app), "recover",
      "After the permanent loss of a majority, make this stopped replica's log the cluster's",
      "tfb replica recover --config cluster.toml --name sched-1 --force", *arguments, [=] {
        return run_storage_command(*arguments, !arguments->is_forced,
                                   [&](const std::filesystem::path& directory) {
                                     return recover_store(directory, arguments->is_forced);
                                   });
      });
  recover.add_flag("--force", arguments->is_forced,
                   "Accept the loss of entries that only other replicas have. Without it, the "
                   "command only prints the log's end: select the highest term, then index");
  CLI::App& archive = add_json_command(
      get_ledger_group(app), "archive",
      "Move the old runs of a stopped replica's ledger to another directory",
      "tfb ledger archive --name sched-1 --before-run 4711 --output-directory /archive/2027-01",
      *arguments, [=] { return archive_runs(*arguments); });
  add_integer_option(archive, "--before-run", arguments->run_id, "The oldest run that stays", 1,
                     UINT64_MAX);
  archive.get_option("--before-run")->required();
  archive
      .add_option("--output-directory", arguments->output_directory,
                  "Queries read it with --data-directory")
      ->required();
  add_node_options(archive, arguments->node);
  add_node_options(bootstrap, arguments->node);
  add_node_options(recover, arguments->node);
}

}  // namespace tfb
