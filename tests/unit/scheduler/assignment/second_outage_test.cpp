// During one sender's outage, a second sender fails after it has sent its piece.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"

namespace tfb {
namespace {

class SecondOutageTest : public LeaderTest {
 protected:
  // Frame 0 is assigned while sender 2 is down, and the receiver gets the other pieces.
  SecondOutageTest() {
    start_leader({100, 100});
    edit_report_ = [this](ReceiverReport& report) {
      for (SlotReport& slot : report.slots) {
        if (slot.status == SlotStatus::kComplete &&
            proposer_->get_state().frames.at(slot.key).is_incomplete())
          slot = {slot.key, slot.attempt, SlotStatus::kBuilding, 256, {SenderId{2}}};
      }
    };
    up_sender_count_ = 2;
    advance_by(300ms);
    publish_frame(0, 2);
    advance_by(kOutage);
  }

  // Sender 2 returns, and sender 1 stays down beyond the deadline.
  void swap_outages() {
    up_sender_count_ = 1;
    for (Duration age = kOutage; age < timing_.frame_deadline; age += 10ms) {
      for (const std::size_t index : {0, 2}) send_status(index, {{0, 100, to_microseconds(age)}});
      advance_by(10ms);
    }
  }

  static constexpr Duration kOutage = 500ms;
};

TEST_F(SecondOutageTest, FrameIsSaved) {
  swap_outages();
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

// An expected failure: only the previous leader knew the size of sender 1's piece.
TEST_F(SecondOutageTest, KnownIssueFrameIsDroppedIfTheLeaderFailsToo) {
  ASSERT_EQ(list_commands<AssignFrame>().size(), 1);
  farm_.restart_timers(now_, now_);
  proposer_.emplace(ClusterState(proposer_->get_state()), BeginTerm{2}, farm_, timing_, now_, now_);
  swap_outages();
  const std::uint64_t saved_count = count_outcomes(Outcome::kSaved);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved_count, 1), "saved_count");
}

}  // namespace
}  // namespace tfb
