#include "operator/client/selectors.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "config/name_range.h"
#include "operator/client/errors.h"
#include "operator/format/text.h"

namespace tfb {
namespace {

// Each is matched against every name.
constexpr std::size_t kMaxWildcardPatternCount = 4096;

bool has_wildcard(const std::string& pattern) {
  return pattern.find_first_of("*?") != std::string::npos;
}

// The bounds apply to all of `texts` together.
std::vector<std::string> expand_name_ranges(const std::vector<std::string>& texts) {
  std::vector<std::string> patterns;
  for (std::string text : texts) {
    const auto is_repeated_star = [](char left, char right) { return left == '*' && right == '*'; };
    text.erase(std::unique(text.begin(), text.end(), is_repeated_star), text.end());
    try {
      std::ranges::move(expand_ranges(text, kMaxReceiverCount), std::back_inserter(patterns));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(
          fmt::format("pattern '{:.100}' is invalid: {}", text, error.what()));
    }
    if (patterns.size() > kMaxReceiverCount) break;
  }
  if (patterns.size() > kMaxReceiverCount ||
      std::cmp_greater(std::ranges::count_if(patterns, has_wildcard), kMaxWildcardPatternCount)) {
    throw std::invalid_argument(
        fmt::format("the ranges give too many patterns: expected at most {}, and {} with * or ?",
                    kMaxReceiverCount, kMaxWildcardPatternCount));
  }
  return patterns;
}

std::vector<std::string> expand_patterns(const std::vector<std::string>& texts,
                                         const std::vector<std::string>& names) {
  const std::set<std::string> known_names(names.begin(), names.end());
  std::vector<std::string> patterns;
  std::vector<std::string> unmatched;
  for (const std::string& pattern : expand_name_ranges(texts)) {
    const auto matches_name = [selector = NodeSelector{{pattern}}](const std::string& name) {
      return matches_selector(selector, name, {});
    };
    const bool has_match = has_wildcard(pattern)
                               ? std::any_of(names.begin(), names.end(), matches_name)
                               : known_names.contains(pattern);
    (has_match ? patterns : unmatched).push_back(pattern);
  }
  if (unmatched.empty()) return merge_patterns(patterns);
  throw OperatorError(OperatorError::Kind::kRefused,
                      "no node of that role matches " + format_node_names(unmatched));
}

// The characters that may stand at each position of a name.
using CharacterSets = std::vector<std::string>;

std::set<CharacterSets> merge_digits(const std::set<CharacterSets>& patterns,
                                     std::size_t position) {
  std::map<CharacterSets, std::string> digits_by_rest;
  std::set<CharacterSets> merged;
  for (CharacterSets pattern : patterns) {
    if (position >= pattern.size() || std::isdigit(pattern[position].front()) == 0) {
      merged.insert(pattern);
    } else {
      const std::string digit = std::exchange(pattern[position], {});
      digits_by_rest[pattern] += digit;
    }
  }
  for (const auto& [rest, digits] : digits_by_rest) {
    CharacterSets pattern = rest;
    pattern[position] = digits;
    merged.insert(pattern);
  }
  return merged;
}

}  // namespace

std::vector<std::string> merge_patterns(const std::vector<std::string>& patterns) {
  std::set<CharacterSets> merged;
  std::size_t max_length = 0;
  for (const std::string& pattern : patterns) {
    CharacterSets sets;
    for (const char character : pattern) sets.emplace_back(1, character);
    merged.insert(sets);
    max_length = std::max(max_length, pattern.size());
  }
  for (std::size_t position = max_length; position-- > 0;) merged = merge_digits(merged, position);
  std::vector<std::string> result;
  for (const CharacterSets& sets : merged) {
    std::string& pattern = result.emplace_back();
    for (const std::string& set : sets) pattern += set.size() == 1 ? set : "[" + set + "]";
  }
  return result;
}

NodeSelector make_selector(const SelectorOptions& options, const std::vector<std::string>& names) {
  NodeSelector selector;
  for (const std::string& label : options.labels) {
    const std::size_t separator = label.find('=');
    if (separator == 0 || separator == std::string::npos ||
        !selector.labels.emplace(label.substr(0, separator), label.substr(separator + 1)).second) {
      throw std::invalid_argument("label '" + label +
                                  "' is invalid: expected KEY=VALUE, once per key");
    }
  }
  selector.name_patterns = expand_patterns(options.patterns, names);
  selector.excluded_name_patterns = expand_patterns(options.excluded_patterns, names);
  return selector;
}

NodeSelector select_senders(const ClusterConfig& config, const SelectorOptions& options) {
  std::vector<std::string> names;
  for (const NodeConfig& node : list_nodes(config, NodeRole::kSender)) names.push_back(node.name);
  return make_selector(options, names);
}

}  // namespace tfb
