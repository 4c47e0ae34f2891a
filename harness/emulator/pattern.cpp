#include "emulator/pattern.h"

#include <cstring>

namespace tfb {

namespace {

// Odd, and no byte is 0x00 or 0xFF, so that adjacent words differ in every byte.
constexpr std::uint64_t kWordStep = 0xD1342543DE82EF95;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

using WordPair = std::uint64_t __attribute__((vector_size(2 * kWordBytes)));

}  // namespace

void write_pattern(std::uint64_t key, std::span<std::uint8_t> output) {
  for (; output.size() >= kWordBytes; output = output.subspan(kWordBytes), key += kWordStep) {
    std::memcpy(output.data(), &key, kWordBytes);
  }
  if (!output.empty()) std::memcpy(output.data(), &key, output.size());
}

bool matches_pattern(std::uint64_t key, std::uint64_t word_index, ByteView bytes) {
  constexpr std::size_t kBlockBytes = 4 * sizeof(WordPair);
  const std::uint64_t first_word = key + word_index * kWordStep;
  WordPair expected{first_word, first_word + kWordStep};
  WordPair difference{};
  for (; bytes.size() >= kBlockBytes; bytes = bytes.subspan(kBlockBytes)) {
#pragma GCC unroll 4
    for (std::size_t offset = 0; offset < kBlockBytes; offset += sizeof(WordPair)) {
      WordPair actual;
      std::memcpy(&actual, bytes.data() + offset, sizeof(actual));
      difference |= actual ^ expected;
      expected += 2 * kWordStep;
    }
  }
  std::uint64_t expected_word = expected[0];
  std::uint64_t word_difference = difference[0] | difference[1];
  for (; bytes.size() >= kWordBytes; bytes = bytes.subspan(kWordBytes)) {
    std::uint64_t actual = 0;
    std::memcpy(&actual, bytes.data(), kWordBytes);
    word_difference |= actual ^ expected_word;
    expected_word += kWordStep;
  }
  for (const std::uint8_t byte : bytes) {  // Words are little-endian.
    word_difference |= byte ^ (expected_word & 0xFF);
    expected_word >>= 8;
  }
  return word_difference == 0;
}

}  // namespace tfb
