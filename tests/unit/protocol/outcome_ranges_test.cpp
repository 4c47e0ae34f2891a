#include "protocol/outcome_ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace tfb {
namespace {

TEST(OutcomeRanges, AgreesWithAMapOfSingleFrames) {
  constexpr FrameId kFrameCount = 60;
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    OutcomeRanges ranges;
    std::map<FrameKey, Outcome> model;
    for (int step = 0; step < 40; ++step) {
      const RunId run_id = 1 + random() % 2;
      const FrameId first = random() % kFrameCount;
      const FrameRange range{first, first + random() % (seed % 2 == 0 ? 5 : 20)};
      const auto outcome = static_cast<Outcome>(random() % 2);
      std::size_t hole_frame_count = 0;
      for (const FrameRange hole : ranges.find_holes(run_id, range)) {
        hole_frame_count += hole.last - hole.first + 1;
      }
      const std::size_t previous_size = model.size();
      ranges.fill_range(run_id, range, outcome);
      for (FrameId id = range.first; id <= range.last; ++id) model.insert({{run_id, id}, outcome});
      ASSERT_EQ(hole_frame_count, model.size() - previous_size) << "seed=" << seed;
      for (FrameId id = 0; id < kFrameCount; ++id) {
        const auto entry = model.find({run_id, id});
        const auto expected = entry == model.end() ? std::nullopt : std::optional(entry->second);
        ASSERT_EQ(ranges.find_outcome({run_id, id}), expected) << "seed=" << seed;
      }
    }
  }
}

TEST(OutcomeRanges, MergesAdjacentRanges) {
  OutcomeRanges ranges;
  ranges.fill_range(1, {0, 4}, Outcome::kSaved);
  ranges.fill_range(1, {6, kMaxFrameId}, Outcome::kSaved);
  ranges.fill_range(1, {5, 5}, Outcome::kSaved);
  EXPECT_EQ(ranges.spans.size(), 1);
  EXPECT_TRUE(ranges.find_holes(1, {0, kMaxFrameId}).empty());
}

TEST(OutcomeHistory, ForgetsOldReasonsButNotThatFramesAreDecided) {
  OutcomeHistory history;
  history.record_outcome(1, {0, 9}, Outcome::kSaved);
  const FrameId frame_count = 2 * OutcomeHistory::kMaxSpanCount;
  for (FrameId id = 0; id < frame_count; ++id) {
    history.record_outcome(2, {id, id}, id % 2 == 0 ? Outcome::kSaved : Outcome::kNoCredit);
  }
  EXPECT_EQ(history.ranges.spans.size(), OutcomeHistory::kMaxSpanCount);
  EXPECT_EQ(history.find_outcome({1, 3}), Outcome::kUnknown);
  EXPECT_EQ(history.find_outcome({2, 0}), Outcome::kUnknown);
  EXPECT_EQ(history.find_outcome({2, frame_count - 1}), Outcome::kNoCredit);
  EXPECT_EQ(history.find_outcome({2, frame_count}), std::nullopt);
}

}  // namespace
}  // namespace tfb
