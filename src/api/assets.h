#pragma once

#include <string_view>

namespace tfb {

// The content of a file of src/api/assets. CMakeLists.txt generates the definition.
std::string_view get_asset(std::string_view name);

}  // namespace tfb
