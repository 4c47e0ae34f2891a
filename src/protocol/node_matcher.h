#pragma once

#include <map>
#include <set>
#include <string_view>

#include "protocol/registration.h"

namespace tfb {

// As matches_selector, for many nodes: a name is compared only with the patterns whose literal
// prefix it has. `selector` outlives it.
class NodeMatcher {
 public:
  explicit NodeMatcher(const NodeSelector& selector);
  explicit NodeMatcher(NodeSelector&&) = delete;

  bool matches_node(const std::string& name, const Labels& labels) const;
  bool matches_node(const ReceiverProfile& profile) const {
    return matches_node(profile.name, profile.labels);
  }

 private:
  class PatternIndex {
   public:
    explicit PatternIndex(const std::vector<std::string>& patterns);
    bool matches_name(const std::string& name) const;

   private:
    std::multimap<std::string_view, const std::string*> patterns_;  // By their literal prefixes.
    std::set<std::size_t> prefix_lengths_;
  };

  const NodeSelector& selector_;
  PatternIndex included_;
  PatternIndex excluded_;
};

}  // namespace tfb
