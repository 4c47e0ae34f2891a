// Node selections as operators type them.
#pragma once

#include "config/cluster_config.h"
#include "protocol/registration.h"

namespace tfb {

struct SelectorOptions {
  std::vector<std::string> patterns;  // With `*`, `?` and ranges such as [0001-0040,0077].
  std::vector<std::string> labels;    // KEY=VALUE.
  std::vector<std::string> excluded_patterns;
};

// `names` are the known nodes. Throws std::invalid_argument if an option is malformed, and
// OperatorError if a pattern matches none of `names`: a typing error must not go unnoticed.
NodeSelector make_selector(const SelectorOptions& options, const std::vector<std::string>& names);
NodeSelector select_senders(const ClusterConfig& config, const SelectorOptions& options);

// Merges patterns that differ in one digit into a character class. The leader matches every
// pattern against every node, and a range of 1,400 names would stall it past an election timeout.
std::vector<std::string> merge_patterns(const std::vector<std::string>& patterns);

}  // namespace tfb
