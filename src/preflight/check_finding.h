#pragma once

#include <string>
#include <vector>

namespace tfb {

enum class Severity { kOk, kWarning, kError };

struct CheckFinding {
  Severity severity{};
  std::string check;  // A stable identifier, listed in docs/operations/preflight.md.
  std::string message;
};

using Findings = std::vector<CheckFinding>;

constexpr Severity select_severity(bool is_error, bool is_warning) {
  if (is_error) return Severity::kError;
  return is_warning ? Severity::kWarning : Severity::kOk;
}

}  // namespace tfb
