#pragma once

#include <stdexcept>
#include <string>
#include <vector>

namespace tfb {

// A command failed because of `node_names`, if any.
class OperatorError : public std::runtime_error {
 public:
  enum class Kind { kRefused, kUnavailable };

  OperatorError(Kind error_kind, const std::string& message, std::vector<std::string> names = {})
      : std::runtime_error(message), kind(error_kind), node_names(std::move(names)) {}

  Kind kind;
  std::vector<std::string> node_names;
};

}  // namespace tfb
