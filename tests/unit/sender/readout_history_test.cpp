#include "sender/readout_history.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

constexpr FrameId kFarFrameId = 1'000'000'000;
using Ids = std::pair<FrameId, FrameId>;

Ids find_ids(const ReadoutHistory& history, TimePoint time = kNever) {
  const FrameRange range = history.find_range({}, 1, time).value();
  return {range.first, range.last};
}

Ids find_ids_after(std::initializer_list<FrameId> frame_ids) {
  ReadoutHistory history;
  for (const FrameId id : frame_ids) history.record_piece({1, id}, TimePoint(1h));
  return find_ids(history);
}

TEST(ReadoutHistoryTest, IgnoresStrayLateAndRepeatedIds) {
  EXPECT_EQ(find_ids_after({5, 6, kFarFrameId}), Ids(5, 6));
  EXPECT_EQ(find_ids_after({5, 6, kFarFrameId, kFarFrameId}), Ids(5, 6));
  EXPECT_EQ(find_ids_after({5, 6, kFarFrameId, kFarFrameId + 1, 7, 8}), Ids(5, 8));
  EXPECT_EQ(find_ids_after({5, 6, kFarFrameId, 7}), Ids(5, 7));
  EXPECT_EQ(find_ids_after({5, 6, 900, 7, 8}), Ids(5, 8));
  EXPECT_EQ(find_ids_after({5, 7, 8, 6}), Ids(5, 8));
  EXPECT_EQ(find_ids_after({kFarFrameId, 5, 6}), Ids(5, 6));
}

TEST(ReadoutHistoryTest, FollowsAJumpAndSparseIds) {
  EXPECT_EQ(find_ids_after({5, kFarFrameId, kFarFrameId + 1}), Ids(kFarFrameId, kFarFrameId + 1));
  EXPECT_EQ(find_ids_after({0, 2000, 4000, 7000, kFarFrameId}).second, 7000);
}

TEST(ReadoutHistoryTest, FollowsShortBurstsThatAreFarApart) {
  EXPECT_EQ(find_ids_after({0, 1, 2000, 2001, 4000, 4001, 4002}), Ids(0, 4002));
}

TEST(ReadoutHistoryTest, AnswersOnlyForTheRunAndTheTime) {
  ReadoutHistory history;
  history.record_piece({1, 5}, TimePoint(1h));
  history.record_range(1, {6, 9});
  history.record_piece({1, 10}, TimePoint(2h));
  history.record_range(1, {11, 19});
  history.record_piece({2, 20}, TimePoint(3h));
  EXPECT_FALSE(history.find_range({}, 1, TimePoint(59min)));
  EXPECT_EQ(find_ids(history, TimePoint(1h)), Ids(5, 9));
  EXPECT_EQ(find_ids(history), Ids(5, 19));
}

TEST(ReadoutHistoryTest, MergedSamplesOmitNoFrame) {
  constexpr FrameId kFrameCount = 20 * ReadoutHistory::kMaxSampleCount;
  ReadoutHistory history;
  for (FrameId id = 0; id < kFrameCount; ++id) history.record_piece({1, id}, TimePoint(id * 1ms));
  for (FrameId id = 0; id < kFrameCount; id += 997) {
    const FrameId last_id = find_ids(history, TimePoint(id * 1ms)).second;
    EXPECT_GE(last_id, id);
    EXPECT_LE(last_id, id + 2 * kFrameCount / ReadoutHistory::kMaxSampleCount);
  }
}

}  // namespace
}  // namespace tfb
