#include "node/scheduler/block_cache.h"

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)

void tfb::enable_block_cache() {}

#else

namespace tfb {
namespace {

constexpr std::size_t kSizeClassCount = 64;
constexpr std::size_t kMaxCachedBytesPerClass = 128 << 10;

// The block sizes are those of glibc's chunks, so the rounding costs no memory.
constexpr std::size_t get_block_bytes(std::size_t size_class) { return 16 * size_class + 8; }
constexpr std::size_t get_size_class(std::size_t size_bytes) { return (size_bytes + 7) / 16; }
constexpr std::size_t kMaxBlockBytes = get_block_bytes(kSizeClassCount - 1);

struct FreeBlock {
  FreeBlock* next = nullptr;
};

struct FreeList {
  FreeBlock* first = nullptr;
  std::size_t byte_count = 0;
};

// NOLINTBEGIN(*-avoid-non-const-global-variables, *-no-malloc, *-owning-memory): an allocator.
thread_local bool is_cache_enabled = false;
std::array<FreeList, kSizeClassCount> free_lists;

// Every block comes from malloc and has the size of its class, so any thread may free it.
void* allocate_block(std::size_t size_bytes) {
  if (size_bytes <= kMaxBlockBytes) {
    FreeList& list = free_lists[get_size_class(size_bytes)];
    size_bytes = get_block_bytes(get_size_class(size_bytes));
    if (is_cache_enabled && list.first != nullptr) {
      list.byte_count -= size_bytes;
      return std::exchange(list.first, list.first->next);
    }
  }
  void* const block = std::malloc(size_bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void free_block(void* block, std::size_t size_bytes) {
  if (!is_cache_enabled || block == nullptr || size_bytes > kMaxBlockBytes) return std::free(block);
  FreeList& list = free_lists[get_size_class(size_bytes)];
  if (list.byte_count >= kMaxCachedBytesPerClass) return std::free(block);
  list.byte_count += get_block_bytes(get_size_class(size_bytes));
  list.first = new (block) FreeBlock{list.first};
}

}  // namespace

void enable_block_cache() { is_cache_enabled = true; }

}  // namespace tfb

void* operator new(std::size_t size_bytes) { return tfb::allocate_block(size_bytes); }
void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, std::size_t size_bytes) noexcept {
  tfb::free_block(block, size_bytes);
}
// NOLINTEND(*-avoid-non-const-global-variables, *-no-malloc, *-owning-memory)

#endif
