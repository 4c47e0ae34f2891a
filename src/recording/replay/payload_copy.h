#pragma once

#include "base/bytes.h"

namespace tfb {

struct PayloadCopy {
  ByteView source;
  std::uint8_t* destination = nullptr;
};

// Uses several threads for a large frame, which one core cannot copy at the rate of a real link.
void copy_payloads(std::span<const PayloadCopy> copies);

}  // namespace tfb
