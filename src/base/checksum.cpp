#include "base/checksum.h"

#include <new>

#include "base/checksum_kernel.h"

namespace tfb {

namespace {

const ChecksumKernel& get_kernel() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return kAvx512Kernel;
  if (__builtin_cpu_supports("avx2")) return kAvx2Kernel;
#endif
  return kCompiledKernel;
}

}  // namespace

std::uint64_t compute_checksum(ByteView data) {
  return get_kernel().compute(data.data(), data.size());
}

Checksum::Checksum() {
  static_assert(sizeof(state_) == sizeof(XXH3_state_t) && alignof(XXH3_state_t) == 64);
  XXH3_64bits_reset(new (state_.data()) XXH3_state_t{});
}

void Checksum::add_bytes(ByteView data) {
  get_kernel().update(reinterpret_cast<XXH3_state_t*>(state_.data()), data.data(), data.size());
}

std::uint64_t Checksum::get_value() const {
  return XXH3_64bits_digest(reinterpret_cast<const XXH3_state_t*>(state_.data()));
}

}  // namespace tfb
