#include "operator/format/json_text.h"

#include <fmt/format.h>

#include "operator/format/text.h"

namespace tfb {

std::string format_value(const Json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return escape_text(value);
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.6g}", value.get<double>());
  if (value.is_array()) return escape_text(format_node_names(value));
  if (!value.is_object()) return format_json(value);
  std::vector<std::string> pairs;
  for (const auto& item : value.items()) {
    pairs.push_back(escape_text(item.key()) + "=" + format_value(item.value()));
  }
  return fmt::to_string(fmt::join(pairs, " "));
}

std::string fill_template(std::string_view text, const Json& values) {
  std::string result;
  for (std::size_t open = 0; (open = text.find('{')) != std::string_view::npos;) {
    const std::size_t close = text.find('}', open);
    const Json::json_pointer path("/" + std::string(text.substr(open + 1, close - open - 1)));
    result += text.substr(0, open);
    result += format_value(values.at(path));
    text.remove_prefix(close + 1);
  }
  return result += text;
}

std::string format_objects(const Json& objects, const std::vector<std::string>& keys) {
  std::vector<std::vector<std::string>> rows{keys};
  for (const Json& object : objects) {
    auto& row = rows.emplace_back();
    for (const std::string& key : keys) row.push_back(format_value(object.value(key, Json())));
  }
  return format_table(rows);
}

}  // namespace tfb
