// The commands that change the data_directory of a stopped scheduler.
#include "cli/operator_options.h"
#include "consensus/disk_store.h"
#include "consensus/log_file.h"
#include "node/data_directory.h"
#include "operator/json_text.h"

namespace tfb {
namespace {

struct StorageArguments : OperatorOptions {
  NodeArguments node;
  bool is_forced = false;
};

// `update_store` returns what it did, as an identifier.
template <typename Function>
ExitStatus run_storage_command(const StorageArguments& arguments, Function update_store) {
  const ClusterConfig config = load_cluster_config(arguments.node.config_path);
  const NodeConfig node = find_node(config, NodeRole::kScheduler, arguments.node.name);
  const FileDescriptor lock = lock_data_directory(config.cluster_id, node);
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
  if (load_log_file(directory).state.metadata.is_forced_recovery_pending) return "prepared";
  if (!is_forced) return "unchanged";
  force_disk_store_recovery(directory);
  return "prepared";
}

}  // namespace

void add_storage_commands(CLI::App& app) {
  const auto arguments = std::make_shared<StorageArguments>();
  CLI::App& bootstrap = add_json_command(
      app, "bootstrap", "Initialize a scheduler of a new cluster; never use it to replace a disk",
      "tfb bootstrap --config cluster.toml --name sched-1", *arguments,
      [=] { return run_storage_command(*arguments, bootstrap_store); });
  CLI::App& recover = add_json_command(
      get_replica_group(app), "recover",
      "After the permanent loss of a majority, make this stopped replica's log the cluster's",
      "tfb replica recover --config cluster.toml --name sched-1 --force", *arguments, [=] {
        return run_storage_command(*arguments, [&](const std::filesystem::path& directory) {
          return recover_store(directory, arguments->is_forced);
        });
      });
  recover.add_flag("--force", arguments->is_forced,
                   "Accept the loss of entries that only other replicas have. Without it, the "
                   "command only prints the log's end: select the highest term, then index");
  add_node_options(bootstrap, arguments->node);
  add_node_options(recover, arguments->node);
}

}  // namespace tfb
