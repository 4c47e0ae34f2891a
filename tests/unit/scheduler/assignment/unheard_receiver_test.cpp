// A replica that has just restarted leads before the receivers have dialed it again.
#include "leader_fixture.h"

namespace tfb {
namespace {

class UnheardReceiverTest : public LeaderTest {
 protected:
  UnheardReceiverTest() {
    farm_.begin_term(now_);
    proposer_.emplace(make_running_cluster(kSenderCount, {100, 100}), BeginTerm{1}, farm_, timing_,
                      now_, now_);
    silent_receivers_ = {ReceiverId{0}, ReceiverId{1}};
  }
};

TEST_F(UnheardReceiverTest, FramesWaitForTheFirstReports) {
  publish_frames(2 * kSlotCount, 250ms);
  silent_receivers_.clear();
  advance_by(500ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 2 * kSlotCount);
}

TEST_F(UnheardReceiverTest, FramesAreRefusedInTimeIfNoReportArrives) {
  publish_frames(10, 100ms);
  advance_by(timing_.get_drop_age());
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 10);
}

}  // namespace
}  // namespace tfb
