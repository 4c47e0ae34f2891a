#pragma once

#include "config/table_reader.h"

namespace tfb {

// Parses every [[scheduler_group]], [[sender_group]] and [[receiver_group]], and checks that no
// two nodes have the same name, listening port or data_directory. Relative paths start at
// `base_directory`.
std::vector<NodeGroup> parse_node_groups(TableReader& root,
                                         const std::filesystem::path& base_directory);

bool is_valid_node_name(std::string_view name);

}  // namespace tfb
