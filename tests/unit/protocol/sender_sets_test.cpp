#include "protocol/sender_sets.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tfb {
namespace {

TEST(SenderSets, AgreeWithAListForEachFrameAfterRandomReplacements) {
  constexpr FrameId kFrameCount = 40;
  std::mt19937_64 random(1);
  SenderSets sets = SenderSets::create_uniform({SenderId{0}});
  std::vector<std::vector<SenderId>> expected(kFrameCount, {SenderId{0}});
  for (int step = 0; step < 500; ++step) {
    const std::vector senders{static_cast<SenderId>(random() % 3)};
    std::vector<FrameRange> ranges;
    for (FrameId first = random() % 20; first + 5 < kFrameCount; first += 5 + random() % 20) {
      const FrameRange range = ranges.emplace_back(FrameRange{first, first + random() % 5});
      for (FrameId id = range.first; id <= range.last; ++id) expected[id] = senders;
    }
    sets.replace_ranges(ranges, SenderSets::create_uniform(senders));
    ASSERT_TRUE(sets.is_well_formed());
    ASSERT_LE(sets.lists.size(), 3);
    FrameId next_id = 3;
    for (const auto& [range, list] : sets.split_range({next_id, kFrameCount - 1})) {
      ASSERT_EQ(range.first, next_id);
      ASSERT_TRUE(range.first == 3 || expected[range.first - 1] != *list);
      for (; next_id <= range.last; ++next_id) {
        ASSERT_EQ(*list, expected[next_id]);
        ASSERT_EQ(sets.get_senders(next_id), expected[next_id]);
      }
    }
    ASSERT_EQ(next_id, kFrameCount);
  }
}

TEST(SenderSets, MalformedOnesAreNotDecoded) {
  const std::vector senders{SenderId{0}, SenderId{1}};
  EXPECT_TRUE(decode<SenderSets>(encode(SenderSets{{{0, 0}, {5, 0}}, {senders}})));
  for (const SenderSets& sets : {SenderSets{{{1, 0}}, {senders}}, SenderSets{{{0, 1}}, {senders}},
                                 SenderSets{{{0, 0}, {0, 0}}, {senders}},
                                 SenderSets{{{0, 0}}, {{SenderId{1}, SenderId{0}}}}}) {
    EXPECT_FALSE(decode<SenderSets>(encode(sets)));
  }
}

}  // namespace
}  // namespace tfb
