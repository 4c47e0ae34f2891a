#include "operator/format/json.h"

#include <algorithm>

namespace tfb {
namespace {

// Number.MAX_SAFE_INTEGER of JavaScript.
constexpr std::uint64_t kMaxExactInteger = (std::uint64_t{1} << 53) - 1;
constexpr const char* kExactSuffix = "_exact";

bool is_inexact_id(const std::string& key, const Json& value) {
  return value.is_number_unsigned() && value.get<std::uint64_t>() > kMaxExactInteger &&
         key.ends_with("_id");
}

bool has_inexact_id(const Json& value) {
  if (value.is_array()) return std::ranges::any_of(value, has_inexact_id);
  const auto is_inexact_member = [](const auto& member) {
    return is_inexact_id(member.first, member.second) || has_inexact_id(member.second);
  };
  return value.is_object() &&
         std::ranges::any_of(value.get_ref<const Json::object_t&>(), is_inexact_member);
}

Json add_exact_ids(const Json& value) {
  if (!value.is_structured()) return value;
  Json result(value.type());
  for (const auto& item : value.items()) {
    if (value.is_array()) {
      result.push_back(add_exact_ids(item.value()));
      continue;
    }
    result[item.key()] = add_exact_ids(item.value());
    if (is_inexact_id(item.key(), item.value()))
      result[item.key() + kExactSuffix] = item.value().dump();
  }
  return result;
}

std::string dump_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string format_json(const Json& value) {
  return has_inexact_id(value) ? dump_json(add_exact_ids(value)) : dump_json(value);
}

void set_position_member(Json& object, const std::string& key, std::uint64_t position) {
  object[key] = position & kMaxExactInteger;
  if (position > kMaxExactInteger) object[key + kExactSuffix] = std::to_string(position);
}

}  // namespace tfb
