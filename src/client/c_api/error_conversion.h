#pragma once

#include <exception>

#include "tfb/tfb.h"

namespace tfb {

// Call it in a catch block. Stores the message for tfb_get_last_error.
tfb_status convert_current_exception() noexcept;

// Returns the status that `function` returns, or that of its exception.
template <typename Function>
tfb_status call_with_status(Function function) {
  try {
    return function();
  } catch (const std::exception&) {
    return convert_current_exception();
  }
}

constexpr tfb_status convert_availability(bool is_available) {
  return is_available ? TFB_OK : TFB_UNAVAILABLE;
}

}  // namespace tfb
