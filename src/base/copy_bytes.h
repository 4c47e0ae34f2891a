#pragma once

#include <cstring>

#include "base/bytes.h"

namespace tfb {

// For payloads: GCC 12 makes a byte loop of std::ranges::copy from constant bytes.
inline void copy_bytes(ByteView source, std::uint8_t* destination) {
  if (!source.empty()) std::memcpy(destination, source.data(), source.size());
}

}  // namespace tfb
