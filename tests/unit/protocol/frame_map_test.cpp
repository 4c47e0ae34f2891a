#include "protocol/frame_map.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tfb {
namespace {

using Model = std::map<FrameKey, int>;

template <typename Map, typename Iterator>
std::optional<FrameKey> get_key(const Map& map, Iterator entry) {
  return entry == map.end() ? std::nullopt : std::optional(entry->first);
}

TEST(FrameMap, AgreesWithAStandardMap) {
  std::mt19937_64 random(1);
  FrameMap<int> map;
  Model model;
  for (int step = 0; step < 20'000; ++step) {
    // The ids wrap around, so they include the lowest and the highest, and cross a page boundary.
    const FrameKey key{random() % 2, random() % 80 - 40 + random() % 2 * 1000};
    if (random() % 100 < (step / 1000 % 2 == 0 ? 70 : 3)) {
      ASSERT_EQ(map[key] += step, model[key] += step);
    } else if (model.contains(key) && step % 2 == 0) {
      const auto next = map.erase(map.find(key));
      ASSERT_EQ(get_key(map, next), get_key(model, model.erase(model.find(key))));
    } else {
      const auto node = model.extract(key);
      ASSERT_EQ(map.take_value(key), node ? std::optional(node.mapped()) : std::nullopt);
    }
    ASSERT_EQ(get_key(map, map.find(key)), get_key(model, model.find(key)));
    ASSERT_EQ(get_key(map, map.lower_bound(key)), get_key(model, model.lower_bound(key)));
    ASSERT_EQ(get_key(map, map.upper_bound(key)), get_key(model, model.upper_bound(key)));
    if (const auto next = model.lower_bound(key); next != model.begin()) {
      ASSERT_EQ(std::prev(map.lower_bound(key))->first, std::prev(next)->first);
    }
    if (step % 50 != 0) continue;
    ASSERT_EQ(encode(map), encode(model));
    map = decode<FrameMap<int>>(encode(model)).value();
  }
}

TEST(FrameMap, OrdersAttemptIdsAcrossPages) {
  FrameMap<int, AttemptId> map;
  for (const int id : {5000, 1024, 7, 1023}) map[static_cast<AttemptId>(id)] = id;
  map.erase(map.lower_bound(AttemptId{1024}));
  auto entry = map.rbegin();
  for (const int expected : {5000, 1023, 7}) EXPECT_EQ((entry++)->second, expected);
  EXPECT_EQ(entry.base(), map.begin());
}

TEST(FrameMap, CopyIsIndependentOfItsSource) {
  FrameMap<int> source;
  source[{1, 5}] = 1;
  FrameMap<int> copy = source;
  copy[{1, 5}] = 2;
  EXPECT_EQ(source.at({1, 5}), 1);
  source = copy;
  copy.clear();
  EXPECT_FALSE(copy.contains({1, 5}));
  EXPECT_EQ(source.at({1, 5}), 2);
}

}  // namespace
}  // namespace tfb
