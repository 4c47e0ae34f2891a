#pragma once

#include <array>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace tfb {

// A growing array whose elements never move. std::deque has nodes of 512 bytes, which are too small
// for the hardware prefetcher, and whose table does not stay in the cache.
template <typename T>
class ChunkedVector {
 public:
  std::size_t size() const { return size_; }
  T& operator[](std::size_t index) { return *get_element(index); }
  const T& operator[](std::size_t index) const { return *get_element(index); }

  template <typename... Arguments>
  void emplace_back(Arguments&&... arguments) {
    if (size_ % kChunkSize == 0) chunks_.push_back(std::make_unique<Chunk>());
    get_element(size_++).emplace(std::forward<Arguments>(arguments)...);
  }

 private:
  static constexpr std::size_t kChunkSize = 256;
  using Chunk = std::array<std::optional<T>, kChunkSize>;

  std::optional<T>& get_element(std::size_t index) const {
    return (*chunks_[index / kChunkSize])[index % kChunkSize];
  }

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t size_ = 0;
};

}  // namespace tfb
