#include "node/receiver/file_directories.h"

#include <fmt/core.h>

#include <climits>

#include "base/checksum.h"
#include "base/mapped_file.h"

namespace tfb {
namespace {

// The user's state directory of the XDG specification, or the system's for a process without one.
std::filesystem::path get_state_directory() {
  const auto read_path = [](const char* name) {
    const char* value = std::getenv(name);
    return std::filesystem::path(value != nullptr ? value : "");
  };
  if (auto path = read_path("XDG_STATE_HOME"); path.is_absolute()) return path;
  if (const auto home = read_path("HOME"); home.is_absolute()) return home / ".local/state";
  return "/var/lib";
}

bool is_valid_path(const std::filesystem::path& path) {
  const auto is_too_long = [](const auto& name) { return name.native().size() > NAME_MAX; };
  return path.native().size() < PATH_MAX && std::none_of(path.begin(), path.end(), is_too_long);
}

bool leaves_parent(const std::filesystem::path& path) {
  return path.is_absolute() || std::find(path.begin(), path.end(), "..") != path.end();
}

// A cluster_id that names no subdirectory is replaced by its checksum.
std::filesystem::path get_node_subdirectory(const NodeContext& context) {
  std::string name = context.config.cluster_id;
  if (!is_valid_path(name) || leaves_parent(name)) {
    name = fmt::format("{:016x}", compute_checksum(get_array_bytes<char>(name)));
  }
  return std::filesystem::path(name) / context.node.name;
}

}  // namespace

std::filesystem::path choose_quarantine_directory(const NodeContext& context,
                                                  const ReceiverNodeOptions& options,
                                                  bool is_data_on_disk) {
  if (!options.quarantine_directory.empty()) return options.quarantine_directory;
  if (is_data_on_disk) return context.node.data_directory / "quarantine";
  return get_state_directory() / "tfb" / get_node_subdirectory(context) / "quarantine";
}

BackupDirectories choose_backup_directories(const NodeContext& context,
                                            const ReceiverNodeOptions& options,
                                            bool is_data_on_disk) {
  const bool is_default = options.backup_directory.empty();
  if (is_default && is_data_on_disk) return {context.node.data_directory / "backups"};
  const auto get_directory = [&](const std::filesystem::path& subdirectory) {
    return is_default ? get_state_directory() / "tfb" / subdirectory / "backups"
                      : options.backup_directory / subdirectory;
  };
  BackupDirectories directories{get_directory(get_node_subdirectory(context))};
  // Releases up to 0.3.0 used any cluster_id as a path.
  const std::filesystem::path id_path = context.config.cluster_id;
  if (is_valid_path(id_path) && leaves_parent(id_path)) {
    directories.push_back(get_directory(id_path / context.node.name));
  }
  return directories;
}

}  // namespace tfb
