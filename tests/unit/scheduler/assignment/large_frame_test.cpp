// The leader's choice of extents, on one receiver whose workers release frames one at a time.
#include "leader_fixture.h"

namespace tfb {
namespace {

constexpr std::uint64_t kFrameUnitBytes = kSenderCount * 64;

class LargeFrameTest : public LeaderTest {
 protected:
  // The buffer has eight units, and frames 0 to 7 fill it.
  LargeFrameTest() {
    ClusterState state = make_running_cluster(kSenderCount, {10});
    ReceiverProfile& profile = state.receivers[0].profile;
    profile.slot_count = 64;
    profile.slot_bytes = profile.buffer_bytes = 8 * kFrameUnitBytes;
    edit_report_ = [this](ReceiverReport& report) {
      report.credit_limit += 64 - kSlotCount;
      report.unlisted_extents = unlisted_extents_;
      std::erase_if(report.slots, [&](const SlotReport& slot) {
        return slot.status == SlotStatus::kReleased && !released_ids_.contains(slot.key.frame_id);
      });
    };
    proposer_.emplace(state, BeginTerm{1}, farm_, timing_, now_, now_);
    advance_by(100ms);
    for (int index = 0; index < 8; ++index) publish_units(1);
  }

  FrameId publish_units(std::uint64_t unit_count) {
    for (std::size_t index = 0; index < kSenderCount; ++index)
      send_status(index, {{next_frame_id_, unit_count * 64}});
    advance_by(20ms);
    return next_frame_id_++;
  }

  void release_frames(std::initializer_list<FrameId> frame_ids) {
    released_ids_.insert(frame_ids);
    advance_by(20ms);
  }

  // In units.
  std::optional<std::uint64_t> find_offset(FrameId frame_id) const {
    for (const AssignFrame& command : list_commands<AssignFrame>()) {
      if (command.key.frame_id == frame_id) return command.extent_offset / kFrameUnitBytes;
    }
    return std::nullopt;
  }

  std::set<FrameId> released_ids_;
  std::vector<Extent> unlisted_extents_;
};

TEST_F(LargeFrameTest, SmallFramesLeaveTheExtentThatALargeFrameWaitsFor) {
  release_frames({0, 6, 7});
  const FrameId large_id = publish_units(4);
  EXPECT_EQ(find_offset(publish_units(1)), 6);
  advance_by(2 * timing_.credit_wait);
  release_frames({1, 2});
  EXPECT_EQ(find_offset(publish_units(1)), 7);
  release_frames({3});
  EXPECT_EQ(find_offset(large_id), 0);
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 0);
}

TEST_F(LargeFrameTest, WaitingFrameCausesNoRefusalOfAFrameThatFits) {
  release_frames({0});
  const FrameId large_id = publish_units(4);
  const FrameId small_id = publish_units(1);
  advance_by(timing_.frame_deadline);
  EXPECT_EQ(find_offset(small_id), 0);
  EXPECT_EQ(find_offset(large_id), std::nullopt);
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
}

TEST_F(LargeFrameTest, FrameBeyondTheBufferIsTooLarge) {
  publish_units(9);
  advance_by(2 * timing_.credit_wait);
  EXPECT_EQ(count_outcomes(Outcome::kFrameTooLarge), 1);
}

TEST_F(LargeFrameTest, TooLargeDropGivesTheFrameSizeAndTheLargestPiece) {
  send_status(0, {{next_frame_id_, 64}});
  send_status(1, {{next_frame_id_, 2000}});
  send_status(2, {{next_frame_id_, 128}});
  advance_by(2 * timing_.credit_wait + 20ms);
  const auto& latest_drops = proposer_->get_state().operator_state.latest_drops;
  const FrameSize size = latest_drops.at(Outcome::kFrameTooLarge).drop.size.value();
  EXPECT_EQ(size.frame_bytes, 64 + 2048 + 128);
  EXPECT_EQ(size.largest_piece.value().size_bytes, 2000);
  EXPECT_EQ(size.largest_piece.value().sender_id, SenderId{1});
}

TEST_F(LargeFrameTest, ExtentThatTheReceiverStillUsesIsNoCredit) {
  unlisted_extents_ = {{0, kFrameUnitBytes}};
  release_frames({0, 4, 5});
  EXPECT_EQ(find_offset(publish_units(1)), 4);
}

}  // namespace
}  // namespace tfb
