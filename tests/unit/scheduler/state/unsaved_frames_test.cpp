#include "scheduler/state/unsaved_frames.h"

#include "large_state.h"

namespace tfb {
namespace {

TEST(UnsavedFrames, AreFoundBetweenTheSpansAndBesideLateFrames) {
  ClusterState state = make_large_state(100);
  state.history.record_outcome(kRunId, {0, 10}, Outcome::kSaved);
  state.history.record_outcome(kRunId, {12, 150}, Outcome::kUnknown);
  state.frames[{kRunId - 1, 11}].is_saved = true;
  const std::vector<FrameKey> expected{{kRunId, 11}, {kRunId, 151}, {kRunId, 155}, {kRunId, 999}};
  for (const FrameKey key : expected) state.frames[key] = {};
  EXPECT_EQ(list_unsaved_frames(state), expected);
}

}  // namespace
}  // namespace tfb
