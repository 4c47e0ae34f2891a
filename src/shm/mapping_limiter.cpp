#include "shm/mapping_limiter.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/mapped_file.h"
#include "base/time.h"

namespace tfb {
namespace {

// The file keeps the pages, and the next read maps them again.
void unmap_blocks(ByteView region, const std::set<std::uintptr_t>& blocks) {
  const auto region_address = reinterpret_cast<std::uintptr_t>(region.data());
  const auto get_offset = [&](std::uintptr_t block) {
    return std::clamp(block * kHugePageBytes, region_address, region_address + region.size()) -
           region_address;
  };
  for (auto block = blocks.begin(); block != blocks.end();) {
    const std::uint64_t offset_bytes = get_offset(*block);
    std::uintptr_t end = *block;
    for (; block != blocks.end() && *block == end; ++block) ++end;
    madvise(const_cast<std::uint8_t*>(region.data()) + offset_bytes, get_offset(end) - offset_bytes,
            MADV_DONTNEED);
  }
}

}  // namespace

void MappingLimiter::record_read(std::span<const ByteView> segments) {
  if (region_.size() <= max_mapped_bytes_) return;
  for (const ByteView segment : segments) {
    const auto address = reinterpret_cast<std::uintptr_t>(segment.data());
    for (auto block = address / kHugePageBytes; block * kHugePageBytes < address + segment.size();
         ++block) {
      mapped_blocks_.insert(block);
    }
  }
  if (mapped_blocks_.size() * kHugePageBytes < max_mapped_bytes_) return;
  if (unmapping_.valid() && unmapping_.wait_for(0s) != std::future_status::ready) return;
  unmapping_ =
      std::async(std::launch::async, unmap_blocks, region_, std::exchange(mapped_blocks_, {}));
}

}  // namespace tfb
