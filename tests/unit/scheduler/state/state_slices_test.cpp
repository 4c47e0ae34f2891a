#include "scheduler/state/state_slices.h"

#include <random>

#include "large_state.h"

namespace tfb {
namespace {

class StateSlicesTest : public testing::TestWithParam<FrameId> {
 protected:
  // Uses each kind of mutable access.
  void change_state() {
    ++state_.position;
    state_.receivers[0].frames.push_back({kRunId, random_()});
    for (int count = 0; count < 200; ++count) {
      const FrameKey key{kRunId, random_() % (2 * GetParam() + 100)};
      const std::uint64_t choice = random_() % 5;
      const auto next = state_.frames.lower_bound(key);
      if (choice == 0) ++state_.frames[key].frame_bytes;
      if (choice == 1) state_.frames.erase(key);
      if (choice < 2 || next == state_.frames.end()) continue;
      if (choice == 2) ++state_.frames.at(next->first).frame_bytes;
      if (choice == 3) ++state_.frames.find(next->first)->second.frame_bytes;
      if (choice == 4) state_.frames.erase(next);
    }
  }

  std::mt19937_64 random_{1};
  ClusterState state_ = make_large_state(GetParam());
  const Bytes expected_ = encode(state_);
};

INSTANTIATE_TEST_SUITE_P(FrameCounts, StateSlicesTest, testing::Values(0, 100, 100'000));

TEST_P(StateSlicesTest, SlicesAreBoundedAndEncodeTheStateAtTheirStart) {
  StateEncoder encoder(state_);
  Bytes encoded;
  for (bool is_complete = false; !is_complete;) {
    change_state();
    const std::size_t previous_size = encoded.size();
    is_complete = encoder.append_slice(encoded);
    ASSERT_LT(encoded.size() - previous_size, StateEncoder::kSliceBytes + 8192);
  }
  EXPECT_TRUE(encoded == expected_);
}

TEST_P(StateSlicesTest, SlicesAreBoundedAndCopyTheStateAtTheirStart) {
  StateCopier copier(state_);
  std::optional<ClusterState> copy;
  std::size_t slice_count = 0;
  for (; !copy; ++slice_count) {
    change_state();
    copy = copier.copy_slice();
  }
  EXPECT_EQ(slice_count, GetParam() / StateCopier::kSliceFrameCount + 1);
  EXPECT_TRUE(encode(*copy) == expected_);
}

TEST_P(StateSlicesTest, ReplacementOfTheStateDoesNotChangeTheSlices) {
  StateEncoder encoder(state_);
  Bytes encoded;
  change_state();
  state_ = make_large_state(7);
  while (!encoder.append_slice(encoded)) change_state();
  EXPECT_TRUE(encoded == expected_);
}

}  // namespace
}  // namespace tfb
