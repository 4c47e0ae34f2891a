#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace tfb {

using Json = nlohmann::ordered_json;

template <typename T>
Json to_nullable_json(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

// One line. Invalid UTF-8 in a label or a description is replaced.
inline std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tfb
