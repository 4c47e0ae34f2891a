#pragma once

#include "protocol/registration.h"

namespace tfb {

// The cluster file's key `uplink` is stored as this label, so selectors and reports can use it.
inline constexpr const char* kUplinkLabel = "uplink";

// Returns an empty name if `labels` declares no uplink.
inline std::string_view get_uplink_name(const Labels& labels) {
  const auto label = labels.find(kUplinkLabel);
  return label == labels.end() ? std::string_view() : label->second;
}

}  // namespace tfb
