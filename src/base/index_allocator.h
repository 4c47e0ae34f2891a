#pragma once

#include <cstdint>
#include <vector>

namespace tfb {

// Allocates the indexes of a table in ascending, cyclic order, so that entries which are allocated
// together are adjacent in memory, in whichever order they were freed. A new index is at most twice
// the number of those in use, so the rest of the table stays untouched. See journal/sender-cost.md.
class IndexAllocator {
 public:
  explicit IndexAllocator(std::size_t index_count);

  std::size_t get_free_count() const { return index_count_ - used_count_; }
  bool is_used(std::uint32_t index) const { return (used_bits_[index / 64] & get_bit(index)) != 0; }

  // Requires a free index.
  std::uint32_t allocate_index();
  // Allocates this very index, which is free.
  void reserve_index(std::uint32_t index);
  // `index` is in use.
  void free_index(std::uint32_t index);

 private:
  static std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index % 64; }

  // Returns the lowest free index from `first` on, or at least `end` if there is none below it.
  std::size_t find_free_index(std::size_t first, std::size_t end) const;

  std::vector<std::uint64_t> used_bits_;
  std::size_t index_count_;
  std::size_t used_count_ = 0;
  std::size_t next_index_ = 0;
};

}  // namespace tfb
