// Expected failures of run control. Each has a file in journal/.
#include <gtest/gtest-spi.h>

#include "run_fixture.h"

namespace tfb {
namespace {

class OpenRunBugsTest : public RunTest {
 protected:
  // Readout 0 publishes 500 further ids while the detector pauses. Returns the boundary.
  FrameId exclude_readout_that_runs_ahead() {
    for (FrameId offset = 0; offset < 500; ++offset) publish_piece(0, next_frame_id_ + offset);
    pause_detector(3s);
    const CommandResult result = exclude_sender(0);
    EXPECT_EQ(result.status, CommandStatus::kDone);
    return result.run.first_frame_id;
  }

  void set_senders_up(bool is_up) {
    for (Source& source : sources_) source.is_up = is_up;
  }

  void publish_sparse_ids_into_outage() {
    start_run(3);
    id_step_ = 2000;
    advance_by(1s);
    set_senders_up(false);
    advance_by(1s);
    pause_detector(3s);
  }
};

TEST_F(OpenRunBugsTest, KnownIssueWrongIdsBeforeTheFirstFrameSetTheBoundary) {
  start_run(4);
  const FrameId boundary = exclude_readout_that_runs_ahead();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(boundary, next_frame_id_), "boundary");
}

TEST_F(OpenRunBugsTest, KnownIssueExclusionInAPauseSkipsIdsOfAReadoutThatRanAhead) {
  start_run(4);
  advance_by(1s);
  const FrameId boundary = exclude_readout_that_runs_ahead();
  EXPECT_LE(boundary, next_frame_id_ + ReadoutPosition::kConfirmationCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(boundary, next_frame_id_), "boundary");
}

TEST_F(OpenRunBugsTest, KnownIssueConcurrentInclusionsAddUpTheirDelays) {
  start_run(5);
  execute_request(ContinueRunRequest{kRunId, {}, {"2", "3", "4"}});
  advance_by(2s);
  for (const char* name : {"2", "3", "4"}) {
    ASSERT_EQ(execute_request(ContinueRunRequest{kRunId, {}, {}, {name}}).status,
              CommandStatus::kDone);
  }
  const Duration delay = static_cast<int>(get_run().first_frame_id - next_frame_id_) * kFramePeriod;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 1s), "delay");
}

TEST_F(OpenRunBugsTest, KnownIssueStopOmitsSparseIdsOfAnOutage) {
  publish_sparse_ids_into_outage();
  set_senders_up(true);
  pause_detector(4s);
  const FrameId end = execute_request(StopRunRequest{}).run.end_frame_id.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end, next_frame_id_ - id_step_ + 1), "end");
}

TEST_F(OpenRunBugsTest, KnownIssueProvisionalEndOmitsSparseIdsOfAnOutage) {
  publish_sparse_ids_into_outage();
  execute_request(StopRunRequest{.accepts_provisional_end = true});
  pause_detector(2s);
  set_senders_up(true);
  pause_detector(1s);
  ASSERT_TRUE(get_state().provisional_runs.empty());
  const FrameId end = get_run().end_frame_id.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end, next_frame_id_ - id_step_ + 1), "end");
}

TEST_F(OpenRunBugsTest, KnownIssueDropsOfPacedFramesNameSendersWithoutACutLink) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/20);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  // An attempt stalls, and can be revoked, while the healthy pieces are still on the wire.
  change_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots)
      slot.overdue_senders = std::exchange(slot.missing_senders, get_run().senders);
  };
  advance_by(5s);
  ASSERT_TRUE(named_senders_.contains(SenderId{2}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(named_senders_.size(), 1), "named_senders_");
}

TEST_F(OpenRunBugsTest, KnownIssueDropsOfAFullFarmNameASenderWithTwoCutPaths) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/12);
  is_reconstruction_stalled_ = true;
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}};
  advance_by(2s);
  // Only these two get attempts from now on.
  silent_receivers_.clear();
  ASSERT_TRUE(named_senders_.empty());
  sources_[2].has_cut_paths = true;
  change_report_ = [](ReceiverReport& report) {
    if (to_integer(report.receiver_id) >= 2) report.slots.clear();
  };
  advance_by(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(named_senders_.size(), 0), "named_senders_");
}

TEST_F(OpenRunBugsTest, KnownIssueIdThatOnlyTheExcludedReadoutHadReachedIsDecidedTwice) {
  start_run(4);
  advance_by(1s);
  // The other readouts lag by 50 frames.
  sources_[0].skip_period = 1;
  for (FrameId id = 100; id < 150; ++id) publish_piece(0, id);
  pause_detector(200ms);
  ASSERT_EQ(get_state().history.find_outcome({kRunId, 149}), Outcome::kMissingPiece);
  ASSERT_EQ(exclude_sender(0).status, CommandStatus::kDone);
  advance_by(3s);
  const auto outcome = get_state().history.find_outcome({get_run().run_id, 149});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kMissingPiece), "outcome");
}

}  // namespace
}  // namespace tfb
