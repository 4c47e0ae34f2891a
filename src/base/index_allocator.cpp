#include "base/index_allocator.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace tfb {

IndexAllocator::IndexAllocator(std::size_t index_count)
    : used_bits_(index_count / 64 + 1), index_count_(index_count) {}

std::uint32_t IndexAllocator::allocate_index() {
  const std::size_t end = std::min(index_count_, 2 * used_count_ + 1);
  std::size_t index = find_free_index(next_index_, end);
  if (index >= end) index = find_free_index(0, end);
  reserve_index(static_cast<std::uint32_t>(index));
  next_index_ = index + 1;
  return static_cast<std::uint32_t>(index);
}

void IndexAllocator::reserve_index(std::uint32_t index) {
  check_invariant(index < index_count_ && !is_used(index), "an allocated index was free");
  used_bits_[index / 64] |= get_bit(index);
  ++used_count_;
}

void IndexAllocator::free_index(std::uint32_t index) {
  check_invariant(index < index_count_ && is_used(index), "a freed index was in use");
  used_bits_[index / 64] &= ~get_bit(index);
  --used_count_;
}

std::size_t IndexAllocator::find_free_index(std::size_t first, std::size_t end) const {
  for (; first < end; first += 64 - first % 64) {
    if (const std::uint64_t free_bits = ~used_bits_[first / 64] >> first % 64; free_bits != 0)
      return first + static_cast<std::size_t>(std::countr_zero(free_bits));
  }
  return end;
}

}  // namespace tfb
