#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace tfb {

using Json = nlohmann::ordered_json;

template <typename T>
Json to_nullable_json(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

// One line. Invalid UTF-8 in a label or a description is replaced. A member NAME_id of 2^53 or
// more, which a double cannot hold, is followed by the decimal string NAME_id_exact.
std::string format_json(const Json& value);

// Positions exceed 2^53 after a forced recovery, and adjacent ones would then be equal as doubles.
// So `key` gets the low 53 bits, and KEY_exact the whole position if it has more.
void set_position_member(Json& object, const std::string& key, std::uint64_t position);

}  // namespace tfb
