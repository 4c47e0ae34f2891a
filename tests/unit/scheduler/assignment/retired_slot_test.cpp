// The reason of a refusal, in a farm with retired receivers.
#include "leader_fixture.h"

namespace tfb {
namespace {

class RetiredSlotTest : public LeaderTest {
 protected:
  // The frame fits only the first receiver.
  void publish_large_frame() {
    state_.receivers[0].profile.slot_bytes = 10 * kSlotBytes;
    proposer_.emplace(state_, BeginTerm{1}, farm_, timing_, now_, now_);
    advance_by(100ms);
    for (std::size_t index = 0; index < kSenderCount; ++index)
      send_status(index, {{0, kSlotBytes}});
    advance_by(2 * timing_.credit_wait);
  }

  ClusterState state_ = make_running_cluster(kSenderCount, {1, 1});
};

TEST_F(RetiredSlotTest, FrameThatFitsOnlyARetiredReceiverIsTooLarge) {
  state_.receivers[0].is_retired = true;
  publish_large_frame();
  EXPECT_EQ(count_outcomes(Outcome::kFrameTooLarge), 1);
}

TEST_F(RetiredSlotTest, FrameThatFitsADrainingReceiverLacksCredit) {
  state_.receivers[0].is_draining = true;
  publish_large_frame();
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
}

TEST_F(RetiredSlotTest, FrameLacksCreditIfAllReceiversAreRetired) {
  for (ReceiverRecord& receiver : state_.receivers) receiver.is_retired = true;
  publish_large_frame();
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
}

}  // namespace
}  // namespace tfb
