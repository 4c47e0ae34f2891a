#include "base/sequential_resource.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/check.h"

namespace tfb {

void* SequentialResource::do_allocate(std::size_t size_bytes, std::size_t alignment) {
  check_invariant(size_bytes + alignment <= kChunkBytes / 2, "an object fits into half a chunk");
  size_bytes = std::max<std::size_t>(size_bytes, 1);  // The end of a chunk is not inside it.
  while (std::align(alignment, size_bytes, free_address_, free_bytes_) == nullptr) {
    close_chunk();
    current_chunk_ = new (upstream_.allocate(kChunkBytes, kChunkBytes)) ChunkHeader{1};
    free_address_ = current_chunk_ + 1;
    free_bytes_ = kChunkBytes - sizeof(ChunkHeader);
  }
  ++current_chunk_->reference_count;
  free_bytes_ -= size_bytes;
  return std::exchange(free_address_, static_cast<std::byte*>(free_address_) + size_bytes);
}

void SequentialResource::do_deallocate(void* address, std::size_t /*size_bytes*/,
                                       std::size_t /*alignment*/) {
  const std::size_t offset_bytes = reinterpret_cast<std::uintptr_t>(address) % kChunkBytes;
  release_chunk(*reinterpret_cast<ChunkHeader*>(static_cast<std::byte*>(address) - offset_bytes));
}

void SequentialResource::close_chunk() {
  free_bytes_ = 0;
  if (current_chunk_ != nullptr) release_chunk(*std::exchange(current_chunk_, nullptr));
}

void SequentialResource::release_chunk(ChunkHeader& chunk) {
  if (--chunk.reference_count == 0) upstream_.deallocate(&chunk, kChunkBytes, kChunkBytes);
}

}  // namespace tfb
