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

// The small block sizes are those of glibc's chunks, so their rounding costs no memory. The large
// ones have the slots of a report, and the blocks of a FrameMap.
constexpr std::size_t kSmallClassCount = 64;
constexpr std::size_t kSizeClassCount = 2 * kSmallClassCount;
constexpr std::size_t kSmallStepBytes = 16;
constexpr std::size_t kLargeStepBytes = 256;
constexpr std::size_t kMaxSmallBytes = kSmallStepBytes * (kSmallClassCount - 1) + 8;
constexpr std::size_t kMaxCachedBytesPerClass = 128 << 10;

constexpr std::size_t get_block_bytes(std::size_t size_class) {
  return size_class < kSmallClassCount
             ? kSmallStepBytes * size_class + 8
             : kMaxSmallBytes + kLargeStepBytes * (size_class - kSmallClassCount + 1);
}
constexpr std::size_t get_size_class(std::size_t size_bytes) {
  return size_bytes <= kMaxSmallBytes
             ? (size_bytes + 7) / kSmallStepBytes
             : kSmallClassCount + (size_bytes - kMaxSmallBytes - 1) / kLargeStepBytes;
}
constexpr std::size_t kMaxBlockBytes = get_block_bytes(kSizeClassCount - 1);

constexpr bool has_tight_classes() {
  for (std::size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    const std::size_t block_bytes = get_block_bytes(size_class);
    if (get_size_class(block_bytes) != size_class ||
        get_size_class(block_bytes + 1) != size_class + 1) {
      return false;
    }
  }
  return true;
}
static_assert(has_tight_classes());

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
      __builtin_prefetch(list.first->next);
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
