#include "base/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tfb {
namespace {

// The reference is xxHash as compiled for the baseline instruction set.
TEST(ChecksumTest, EqualsXxh3WholeAndInParts) {
  std::mt19937 random(1);
  for (const std::size_t size : {0, 1, 16, 240, 241, 1024, 1025, 100'003}) {
    Bytes data(size);
    std::ranges::generate(data, [&] { return static_cast<std::uint8_t>(random()); });
    const std::uint64_t expected = XXH3_64bits(data.data(), size);
    EXPECT_EQ(compute_checksum(data), expected);
    Checksum checksum;
    for (ByteView rest = data; !rest.empty();) {
      const std::size_t count = 1 + random() % rest.size();
      checksum.add_bytes(rest.first(count));
      rest = rest.subspan(count);
    }
    EXPECT_EQ(checksum.get_value(), expected);
  }
}

}  // namespace
}  // namespace tfb
