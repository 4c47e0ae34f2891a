#include "node/scheduler/replica_index_file.h"

#include <fmt/core.h>

#include <charconv>

#include "node/data_directory.h"

namespace tfb {

namespace {

constexpr const char* kFileName = "replica_index";

}  // namespace

void check_replica_index(const NodeConfig& node) {
  const std::string content = read_small_file(node.data_directory / kFileName);
  std::uint64_t stored_index = node.index;
  std::from_chars(content.data(), content.data() + content.size(), stored_index);
  if (stored_index == node.index) return;
  throw std::runtime_error(fmt::format(
      "{} is scheduler number {} in the cluster file, but its log was written as number {}: keep "
      "the order of the schedulers, and list new ones last",
      node.name, node.index + 1, stored_index + 1));
}

void store_replica_index(const NodeConfig& node) {
  const std::filesystem::path path = node.data_directory / kFileName;
  const std::string content = fmt::format("{}\n", node.index);
  if (read_small_file(path) != content) replace_small_file(path, content);
}

}  // namespace tfb
