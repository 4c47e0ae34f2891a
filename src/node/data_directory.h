#pragma once

#include "base/file_descriptor.h"
#include "config/cluster_config.h"

namespace tfb {

// Creates and locks the node's data_directory, until the descriptor is closed. Throws if another
// process keeps the lock for `timeout`, or if the directory holds the data of another node or
// cluster. A killed predecessor keeps it until the kernel has freed its memory and its sockets.
[[nodiscard]] FileDescriptor lock_data_directory(const std::string& cluster_id,
                                                 const NodeConfig& node, Duration timeout = 3s);

// Returns an empty string if the file is absent or unreadable.
std::string read_small_file(const std::filesystem::path& path);
// Replaces the file atomically. It is not synced: after a power loss it may be old or empty.
void replace_small_file(const std::filesystem::path& path, std::string_view content);

}  // namespace tfb
