#pragma once

#include <future>
#include <set>
#include <span>

#include "base/bytes.h"

namespace tfb {

// Bounds how much of the piece buffer is in the sender's page tables. A process keeps its lock and
// its port until the kernel has cleared them, which takes seconds for a large buffer without huge
// pages. See journal/sender-restart.md.
class MappingLimiter {
 public:
  // The kernel clears this much in about 25 ms, in pages of 4 KiB.
  static constexpr std::uint64_t kMaxMappedBytes = 512 << 20;

  // `region` is a shared file mapping that outlives this object.
  explicit MappingLimiter(ByteView region, std::uint64_t max_mapped_bytes = kMaxMappedBytes)
      : region_(region), max_mapped_bytes_(max_mapped_bytes) {}

  // Call when `segments` of the region have been read. Any thread may still read any of it.
  void record_read(std::span<const ByteView> segments);

 private:
  ByteView region_;
  std::uint64_t max_mapped_bytes_;
  std::set<std::uintptr_t> mapped_blocks_;  // Addresses, divided by kHugePageBytes.
  std::future<void> unmapping_;
};

}  // namespace tfb
