#include "recovery/record_trace.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>

namespace tfb::simulation {
namespace {

template <typename T>
std::string describe_value(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(to_integer(value));
  } else if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>) {
    return fmt::to_string(value);
  } else if constexpr (requires { value.count(); }) {
    return fmt::to_string(value.count());
  } else if constexpr (requires { value.has_value(); }) {
    return value ? describe_value(*value) : "none";
  } else if constexpr (requires { value.second; }) {
    return describe_value(value.first) + "=" + describe_value(value.second);
  } else {
    std::vector<std::string> parts;
    const auto add_part = [&](const auto& part) { parts.push_back(describe_value(part)); };
    if constexpr (std::ranges::range<T>) {
      std::ranges::for_each(value, add_part);
    } else {
      boost::pfr::for_each_field(value, add_part);
    }
    return fmt::format("({})", fmt::join(parts, " "));
  }
}

}  // namespace

std::string describe_event(const LedgerEvent& event) {
  return std::visit(
      [](const auto& value) {
        return boost::core::demangle(typeid(value).name()) + describe_value(value);
      },
      event);
}

}  // namespace tfb::simulation
