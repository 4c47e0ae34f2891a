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

// A leader has deferred a command until its deadline, so no other path to the cluster would help.
class DeferralError : public OperatorError {
 public:
  DeferralError(const std::string& message, std::vector<std::string> names)
      : OperatorError(Kind::kUnavailable, "timeout: " + message, std::move(names)) {}
};

// It is no OperatorError, so that it causes none of the fallbacks of a timeout.
class CancellationError : public std::runtime_error {
 public:
  CancellationError()
      : std::runtime_error(
            "the command was cancelled; it may have been committed, and it is safe to repeat it") {}
};

}  // namespace tfb
