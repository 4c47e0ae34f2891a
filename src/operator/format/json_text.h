// The text output of a command is derived from its JSON output, so the two always agree.
#pragma once

#include "operator/format/json.h"

namespace tfb {

// A string as it is, null as "-", an array of strings as node names, an object as KEY=VALUE pairs.
std::string format_value(const Json& value);
// Replaces each {a/b} by the formatted value at that path.
std::string fill_template(std::string_view text, const Json& values);
// A table with one row for each object, and `keys` as its columns.
std::string format_objects(const Json& objects, const std::vector<std::string>& keys);

}  // namespace tfb
