#include "run_fixture.h"

namespace tfb {
namespace {

TEST_F(RunTest, StopWaitsUntilTheSendersHaveReportedTheirBacklog) {
  start_run(3);
  expect_building();
  for (Source& source : sources_) source.is_up = false;
  advance_by(10s);
  for (int step = 0; step < 500; ++step) {
    for (const SenderId id : get_run().senders) {
      const SenderStatus status{.sender_id = id, .run_id = kRunId, .has_unreported_pieces = true};
      farm_->record_status(status, now_);
      proposer_->handle_sender_status(status, now_);
    }
    ASSERT_EQ(submit_command({"test", StopRunRequest{}}).status, CommandStatus::kNotLeader) << step;
    pause_detector(kFramePeriod);
  }
  for (Source& source : sources_) source.is_up = true;
  EXPECT_EQ(execute_request(StopRunRequest{}).status, CommandStatus::kDone);
}

}  // namespace
}  // namespace tfb
