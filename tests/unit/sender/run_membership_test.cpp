#include "sender/run_membership.h"

#include <gtest/gtest.h>

#include "sender/omission_meter.h"

namespace tfb {
namespace {

constexpr SenderId kOwnId{1};
const std::vector kWithSender{SenderId{0}, kOwnId};
const std::vector kWithoutSender{SenderId{0}};

class RunMembershipTest : public testing::Test {
 protected:
  RunMembershipTest() { catalog_.record_change(run_); }

  void change_senders(FrameId boundary, const std::vector<SenderId>& senders) {
    run_.sender_sets = run_.get_sender_sets();
    run_.sender_sets.replace_ranges({{boundary, kMaxFrameId}}, SenderSets::create_uniform(senders));
    run_.senders = senders;
    run_.sender_set_boundary = boundary;
    membership_.record_run(run_);
  }

  RunInfo get_announced_run() const { return membership_.create_announcement(history_).run; }

  SenderOptions options_{.sender_id = kOwnId, .profile = {"b"}};
  RunInfo run_{1, RunState::kRunning, 10, {}, kWithSender};
  RunCatalog catalog_;
  OutcomeHistory history_;
  RunMembership membership_{options_, run_, catalog_};
};

TEST_F(RunMembershipTest, ReadoutOfAnExcludedSenderOwesThePiecesUpToTheBoundary) {
  change_senders(20, kWithoutSender);
  history_.record_outcome(1, {10, 18}, Outcome::kSaved);
  EXPECT_TRUE(get_announced_run().contains_sender(kOwnId));
  EXPECT_EQ(get_announced_run().end_frame_id, 20);
  history_.record_outcome(1, {19, 19}, Outcome::kSaved);
  EXPECT_FALSE(get_announced_run().contains_sender(kOwnId));
}

TEST_F(RunMembershipTest, ReadoutOfAnIncludedSenderBeginsAtTheBoundary) {
  change_senders(20, kWithoutSender);
  change_senders(30, kWithSender);
  change_senders(40, {kOwnId});
  const RunInfo run = get_announced_run();
  EXPECT_TRUE(run.contains_sender(kOwnId));
  EXPECT_EQ(run.first_frame_id, 30);
  EXPECT_EQ(run.end_frame_id, std::nullopt);
}

TEST_F(RunMembershipTest, RunStaysActiveOnlyForASenderThatCanReturnByItself) {
  change_senders(10, kWithoutSender);
  options_.is_included_automatically = true;
  EXPECT_FALSE(get_announced_run().contains_sender(kOwnId));
  run_.auto_exclusion_counts["b"] = 1;
  EXPECT_TRUE(get_announced_run().contains_sender(kOwnId));
  options_.is_included_automatically = false;
  EXPECT_FALSE(get_announced_run().contains_sender(kOwnId));
}

TEST_F(RunMembershipTest, SetsOfAnEarlierRunApplyByNameAfterTheListHasChanged) {
  change_senders(20, kWithoutSender);
  SenderSnapshot snapshot;
  snapshot.summary.runs.record_descriptor({run_, {"a", "b"}});
  run_ = {2, RunState::kRunning, 0, {}, kWithSender};
  options_.sender_id = SenderId{0};
  membership_.apply_snapshot(snapshot);
  EXPECT_EQ(membership_.get_status({1, 19}), RunMembership::Status::kIncluded);
  EXPECT_EQ(membership_.get_status({1, 20}), RunMembership::Status::kExcluded);
}

TEST_F(RunMembershipTest, ReadoutThatStaysIsToldTheFramesThatTheContinuedRunStillNeeds) {
  const RunInfo next{2, RunState::kRunning, 80, {}, {SenderId{0}, kOwnId, SenderId{2}}};
  catalog_.record_continuation(std::exchange(run_, next), next, false);
  history_.record_outcome(1, {10, 19}, Outcome::kSaved);
  EXPECT_EQ(get_announced_run().run_id, 2);
  EXPECT_EQ(get_announced_run().first_frame_id, 20);
  options_.sender_id = SenderId{2};
  EXPECT_EQ(get_announced_run().first_frame_id, 80);
  options_.sender_id = kOwnId;
  catalog_.record_change({1, RunState::kStopped});
  EXPECT_EQ(get_announced_run().first_frame_id, 80);
}

TEST(OmissionMeter, CountsOnlyThePiecesThatArePublishedNearTheSave) {
  const TimePoint now(1h);
  OmissionMeter meter(1s);
  meter.record_save(1, now - 10ms, now);
  meter.record_save(2, std::nullopt, now);
  meter.record_save(3, std::nullopt, now);
  meter.record_save(4, now - 2s, now);
  meter.record_piece(2);
  EXPECT_EQ(meter.count_due_frames(now + 999ms).frame_count, 0);
  const OmissionCounts counts = meter.count_due_frames(now + 1s);
  EXPECT_EQ(counts.frame_count, 4);
  EXPECT_EQ(counts.omitted_count, 2);
}

}  // namespace
}  // namespace tfb
