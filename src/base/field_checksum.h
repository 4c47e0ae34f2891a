#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/checksum.h"

namespace tfb {

// compute_checksum of the fields as 64-bit words. With the length known, XXH3 is a few
// multiplications, which cost less than its call.
template <typename... Integers>
[[gnu::flatten]] std::uint64_t compute_field_checksum(Integers... fields) {
  const std::array words{static_cast<std::uint64_t>(fields)...};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace tfb
