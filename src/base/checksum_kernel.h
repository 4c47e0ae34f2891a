// xxHash chooses its instruction set at compile time, and Debian's static library has no run-time
// dispatcher. So this header is compiled once per instruction set, with internal linkage.
#pragma once

// The default of at most 512 bytes does not cover the latency of memory under load.
#define XXH_PREFETCH_DIST 3072
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tfb {

struct ChecksumKernel {
  XXH64_hash_t (*compute)(const void* data, size_t size);
  XXH_errorcode (*update)(XXH3_state_t* state, const void* data, size_t size);
};

static constexpr ChecksumKernel kCompiledKernel{XXH3_64bits, XXH3_64bits_update};

extern const ChecksumKernel kAvx2Kernel;
extern const ChecksumKernel kAvx512Kernel;

}  // namespace tfb
