#include "client/loan_allocator.h"

#include "shm/piece_layout.h"

namespace tfb {

LoanAllocator::LoanAllocator(std::uint64_t region_bytes) : region_bytes_(region_bytes) {
  add_free_range(0, region_bytes - region_bytes % kPieceAlignmentBytes);
}

std::optional<std::uint64_t> LoanAllocator::allocate_range(std::uint64_t size_bytes) {
  if (size_bytes > region_bytes_) return std::nullopt;
  const auto best_fit = free_ranges_by_size_.lower_bound({get_loan_bytes(size_bytes), 0});
  if (best_fit == free_ranges_by_size_.end()) return std::nullopt;
  const std::uint64_t offset_bytes = best_fit->second;
  return reserve_range(offset_bytes, size_bytes) ? std::optional(offset_bytes) : std::nullopt;
}

bool LoanAllocator::reserve_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) {
  const std::uint64_t end_bytes = offset_bytes + get_loan_bytes(size_bytes);
  auto range = free_ranges_.upper_bound(offset_bytes);
  if (offset_bytes % kPieceAlignmentBytes != 0 || range == free_ranges_.begin()) return false;
  const auto [free_offset, free_bytes] = *--range;
  if (end_bytes > free_offset + free_bytes) return false;
  remove_free_range(range);
  add_free_range(free_offset, offset_bytes - free_offset);
  add_free_range(end_bytes, free_offset + free_bytes - end_bytes);
  allocated_ranges_.emplace(offset_bytes, end_bytes - offset_bytes);
  return true;
}

void LoanAllocator::shrink_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) {
  std::uint64_t& allocated_bytes = allocated_ranges_.at(offset_bytes);
  const std::uint64_t kept_bytes = get_loan_bytes(size_bytes);
  add_free_range(offset_bytes + kept_bytes, allocated_bytes - kept_bytes);
  allocated_bytes = kept_bytes;
}

void LoanAllocator::free_range(std::uint64_t offset_bytes) {
  if (const auto range = allocated_ranges_.extract(offset_bytes)) {
    add_free_range(offset_bytes, range.mapped());
  }
}

void LoanAllocator::add_free_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) {
  if (size_bytes == 0) return;
  if (const auto next = free_ranges_.find(offset_bytes + size_bytes); next != free_ranges_.end()) {
    size_bytes += next->second;
    remove_free_range(next);
  }
  if (auto previous = free_ranges_.lower_bound(offset_bytes); previous != free_ranges_.begin()) {
    --previous;
    if (previous->first + previous->second == offset_bytes) {
      offset_bytes = previous->first;
      size_bytes += previous->second;
      remove_free_range(previous);
    }
  }
  free_ranges_.emplace(offset_bytes, size_bytes);
  free_ranges_by_size_.emplace(size_bytes, offset_bytes);
}

void LoanAllocator::remove_free_range(RangeMap::iterator range) {
  free_ranges_by_size_.erase({range->second, range->first});
  free_ranges_.erase(range);
}

}  // namespace tfb
