// When a receiver dials a sender whose connection has closed.
#include "transfer_fixture.h"

namespace tfb {
namespace {

class RedialTest : public TransferTest {
 protected:
  void SetUp() override {
    start_cluster(1, {.idle_redial_delay = 1h});
    senders_[0]->transport.reset();
    wait_until([&] { return connected_senders_.empty(); });
  }
};

TEST_F(RedialTest, LeavesARestartedSenderAloneUntilAFrameNeedsIt) {
  start_sender(0);
  run_loop_for(200ms);
  EXPECT_TRUE(connected_senders_.empty());
  TestFrame& frame = create_frame({100});
  begin_frame(frame);
  send_frame(frame);
  expect_frame_built(frame);
  EXPECT_TRUE(unreachable_senders_.empty());
}

TEST_F(RedialTest, KeepsDialingWhileAPieceIsMissing) {
  TestFrame& frame = create_frame({100});
  frame.assembly.is_incomplete = true;
  begin_frame(frame);
  run_loop_for(100ms);
  start_sender(0);
  send_frame(frame);
  expect_frame_built(frame);
}

TEST_F(RedialTest, ReportsTheSenderOfAFailedAttemptAndDialsItWithoutAFrame) {
  TestFrame& frame = create_frame({100});
  begin_frame(frame);
  receiver_->cancel_assembly(frame.assembly.attempt);
  wait_until([&] { return unreachable_senders_.size() == 1; });
  run_loop_for(100ms);
  start_sender(0);
  wait_until([&] { return connected_senders_.size() == 1; });
}

}  // namespace
}  // namespace tfb
