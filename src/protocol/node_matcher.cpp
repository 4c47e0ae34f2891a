#include "protocol/node_matcher.h"

#include <fnmatch.h>

#include <algorithm>

namespace tfb {

namespace {

bool matches_pattern(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool is_selected(const NodeSelector& selector, bool is_included, bool is_excluded,
                 const Labels& labels) {
  return (is_included || selector.name_patterns.empty()) && !is_excluded &&
         std::includes(labels.begin(), labels.end(), selector.labels.begin(),
                       selector.labels.end());
}

}  // namespace

NodeMatcher::PatternIndex::PatternIndex(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    const auto prefix = std::string_view(pattern).substr(0, pattern.find_first_of("*?[\\"));
    patterns_.emplace(prefix, &pattern);
    prefix_lengths_.insert(prefix.size());
  }
}

bool NodeMatcher::PatternIndex::matches_name(const std::string& name) const {
  return std::any_of(
      prefix_lengths_.begin(), prefix_lengths_.upper_bound(name.size()), [&](std::size_t length) {
        const auto [first, last] = patterns_.equal_range(std::string_view(name).substr(0, length));
        return std::any_of(first, last,
                           [&](const auto& entry) { return matches_pattern(*entry.second, name); });
      });
}

NodeMatcher::NodeMatcher(const NodeSelector& selector)
    : selector_(selector),
      included_(selector.name_patterns),
      excluded_(selector.excluded_name_patterns) {}

bool NodeMatcher::matches_node(const std::string& name, const Labels& labels) const {
  return is_selected(selector_, included_.matches_name(name), excluded_.matches_name(name), labels);
}

bool matches_selector(const NodeSelector& selector, const std::string& name, const Labels& labels) {
  const auto matches_any = [&](const std::vector<std::string>& patterns) {
    return std::ranges::any_of(
        patterns, [&](const std::string& pattern) { return matches_pattern(pattern, name); });
  };
  return is_selected(selector, matches_any(selector.name_patterns),
                     matches_any(selector.excluded_name_patterns), labels);
}

}  // namespace tfb
