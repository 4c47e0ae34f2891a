#pragma once

#include <algorithm>

#include "base/log.h"

namespace tfb {

// Appends " key=value", and quotes the value unless it is one plain word.
inline void append_log_field(const LogField& field, std::string& line) {
  const auto is_plain = [](char letter) {
    return letter > ' ' && letter <= '~' && letter != '"' && letter != '=' && letter != '\\';
  };
  const bool is_word =
      !field.value.empty() && std::all_of(field.value.begin(), field.value.end(), is_plain);
  line += is_word ? fmt::format(" {}={}", field.key, field.value)
                  : fmt::format(" {}={:?}", field.key, field.value);
}

}  // namespace tfb
