// A sequence of 64-bit words in which no word repeats. Verifying it needs no reference copy, and
// runs at the speed of memory.
#pragma once

#include "base/bytes.h"

namespace tfb {

void write_pattern(std::uint64_t key, std::span<std::uint8_t> output);
// True if `bytes` equals the pattern of `key` from the word word_index on.
bool matches_pattern(std::uint64_t key, std::uint64_t word_index, ByteView bytes);

}  // namespace tfb
