#include "client/c_api/error_conversion.h"

#include <array>
#include <cstdio>
#include <stdexcept>
#include <system_error>

#include "tfb/outcome.h"

namespace tfb {

namespace {

thread_local std::array<char, 1024> last_error{};

tfb_status store_error(const std::exception& error, tfb_status status) {
  std::snprintf(last_error.data(), last_error.size(), "%s", error.what());
  return status;
}

}  // namespace

tfb_status convert_current_exception() noexcept {
  try {
    throw;
  } catch (const std::logic_error& error) {
    return store_error(error, TFB_INVALID_ARGUMENT);
  } catch (const std::system_error& error) {
    return store_error(error, error.code() == std::errc::timed_out ? TFB_UNAVAILABLE : TFB_ERROR);
  } catch (const std::exception& error) {
    return store_error(error, TFB_ERROR);
  }
}

}  // namespace tfb

const char* tfb_get_last_error() { return tfb::last_error.data(); }

const char* tfb_get_outcome_name(uint32_t outcome) {
  if (outcome >= static_cast<uint32_t>(tfb::Outcome::kCount)) return nullptr;
  return tfb::get_name(static_cast<tfb::Outcome>(outcome)).data();
}
