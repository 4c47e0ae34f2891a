#include "node/scheduler/replica_index_file.h"

#include <fmt/core.h>

#include <charconv>

#include "node/data_directory.h"

namespace tfb {

void check_replica_index(const NodeConfig& node, bool has_joined) {
  const std::filesystem::path path = node.data_directory / "replica_index";
  const std::string content = read_small_file(path);
  std::uint64_t stored_index = 0;
  const bool is_stored =
      std::from_chars(content.data(), content.data() + content.size(), stored_index).ec ==
      std::errc();
  if (is_stored && stored_index == node.index) return;
  if (is_stored && has_joined) {
    throw std::runtime_error(fmt::format(
        "{} is scheduler number {} in the cluster file, but its log was written as number {}: keep "
        "the order of the schedulers, and list new ones last",
        node.name, node.index + 1, stored_index + 1));
  }
  replace_small_file(path, fmt::format("{}\n", node.index));
}

}  // namespace tfb
