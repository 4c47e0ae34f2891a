#include "base/sequential_resource.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace tfb {
namespace {

class CountingResource final : public std::pmr::memory_resource {
 public:
  int chunk_count = 0;

 private:
  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override {
    ++chunk_count;
    return std::pmr::new_delete_resource()->allocate(size_bytes, alignment);
  }
  void do_deallocate(void* address, std::size_t size_bytes, std::size_t alignment) override {
    --chunk_count;
    std::pmr::new_delete_resource()->deallocate(address, size_bytes, alignment);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
};

TEST(SequentialResourceTest, ConsecutiveObjectsAreAdjacentAndAligned) {
  SequentialResource resource;
  auto* first = static_cast<std::byte*>(resource.allocate(3, 1));
  auto* second = static_cast<std::byte*>(resource.allocate(8, 8));
  EXPECT_EQ(second - first, 8);
  resource.deallocate(first, 3, 1);
  resource.deallocate(second, 8, 8);
}

TEST(SequentialResourceTest, ObjectsKeepTheirBytesAndChunksAreFreedInAnyOrder) {
  CountingResource upstream;
  {
    SequentialResource resource(upstream);
    std::mt19937 random(1);
    std::vector<std::pmr::vector<std::size_t>> objects;
    for (int step = 0; step < 5000; ++step) {
      const std::size_t count = 1 + random() % 200;
      objects.emplace_back(count, count, &resource);
      if (random() % 3 != 0) continue;
      objects[random() % objects.size()].swap(objects.back());
      objects.pop_back();
    }
    for (const auto& object : objects) {
      EXPECT_EQ(std::ranges::count(object, object.size()), std::ssize(object));
    }
    EXPECT_GT(upstream.chunk_count, 100);
    objects.clear();
    EXPECT_EQ(upstream.chunk_count, 1);
  }
  EXPECT_EQ(upstream.chunk_count, 0);
}

}  // namespace
}  // namespace tfb
