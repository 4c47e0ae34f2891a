#pragma once

#include <algorithm>
#include <cstddef>

namespace tfb {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to load every cache line of `object`.
template <typename T>
void prefetch_object(const T& object) {
  const auto* const bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(T); offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  if constexpr (alignof(T) < std::min(sizeof(T), kCacheLineBytes))
    __builtin_prefetch(bytes + sizeof(T) - 1);
  // GCC takes a function that only prefetches for one without effects, and deletes its calls.
  asm volatile("");
}

}  // namespace tfb
