#pragma once

#include <memory_resource>

namespace tfb {

// Places consecutive allocations at consecutive addresses, for objects that are visited and freed
// roughly in the order of their creation. A chunk is freed with its last object. Not thread-safe.
// Every object must be freed before the resource is destroyed.
class SequentialResource final : public std::pmr::memory_resource {
 public:
  static constexpr std::size_t kChunkBytes = 16 << 10;

  explicit SequentialResource(memory_resource& upstream = *std::pmr::new_delete_resource())
      : upstream_(upstream) {}
  SequentialResource(const SequentialResource&) = delete;
  SequentialResource& operator=(const SequentialResource&) = delete;
  ~SequentialResource() override { close_chunk(); }

 private:
  // At the start of each chunk, which is aligned to its size.
  struct ChunkHeader {
    std::size_t reference_count;  // Its objects, and 1 while it is current_chunk_.
  };

  // Requires size_bytes + alignment <= kChunkBytes / 2.
  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override;
  void do_deallocate(void* address, std::size_t size_bytes, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  void close_chunk();
  void release_chunk(ChunkHeader& chunk);

  memory_resource& upstream_;
  ChunkHeader* current_chunk_ = nullptr;
  void* free_address_ = nullptr;  // In current_chunk_.
  std::size_t free_bytes_ = 0;
};

}  // namespace tfb
