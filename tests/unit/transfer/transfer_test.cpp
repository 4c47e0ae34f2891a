// A real sender and a real receiver.
#include <gmock/gmock.h>

#include <random>

#include "transfer_fixture.h"

namespace tfb {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr std::uint64_t kLargeBytes = 9'000'000;

// The parameter is the thread limit of both sides.
class ThreadedTransferTest : public TransferTest, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    sender_thread_count_ = GetParam();
    start_cluster(3, {.max_thread_count = GetParam()});
  }

  void wait_until_partly_received(const TestFrame& frame) {
    wait_until([&] { return receiver_->get_progress(frame.assembly.attempt).received_bytes > 9; });
  }
};

INSTANTIATE_TEST_SUITE_P(ThreadCount, ThreadedTransferTest, testing::Values(0, 3));

TEST_P(ThreadedTransferTest, CarriesPiecesOfEverySizeAndSegmentCount) {
  for (const std::uint64_t size : {0, 1, 40, 41, 4096, 65'536, 1 << 20, (1 << 20) + 1, 5'000'000}) {
    for (const std::size_t segment_count : {1, 3, 200}) {
      TestFrame& frame = create_frame({size, 0, size / 3}, segment_count);
      begin_frame(frame);
      send_frame(frame);
      expect_frame_built(frame);
    }
  }
  EXPECT_EQ(receiver_->get_counters().closed_connection_count, 0);
}

TEST_P(ThreadedTransferTest, BuildsSeveralFramesAtOnceWhateverTheOrderOfSending) {
  TestFrame& first = create_frame({kLargeBytes, 100, 3'000'000});
  TestFrame& second = create_frame({4096, 4096, 0});
  TestFrame& third = create_frame({3'000'000, 3'000'000, 1});
  for (TestFrame* frame : {&first, &second, &third}) begin_frame(*frame);
  for (const TestFrame* frame : {&third, &first, &second}) {
    send_frame(*frame);
    run_loop_for(1ms);
  }
  for (const TestFrame* frame : {&first, &second, &third}) expect_frame_built(*frame);
}

TEST_P(ThreadedTransferTest, ResumesAfterASenderRestartInMidPiece) {
  TestFrame& frame = create_frame({8 * kLargeBytes, 10, 10});
  begin_frame(frame);
  send_piece(frame, 0);
  wait_until_partly_received(frame);
  start_sender(0);
  send_frame(frame);
  expect_frame_built(frame);
  EXPECT_GE(receiver_->get_counters().closed_connection_count, 1);
  EXPECT_EQ(receiver_->get_counters().received_bytes, 8 * kLargeBytes + 20);
}

TEST_P(ThreadedTransferTest, ResendsAResumedPieceFromItsStartIfThatIsCorrupt) {
  TestFrame& frame = create_frame({8 * kLargeBytes, 10, 10}, 3);
  begin_frame(frame);
  send_piece(frame, 0);
  wait_until_partly_received(frame);
  start_sender(0);
  frame.slot[0] ^= 1;
  send_frame(frame);
  expect_frame_built(frame);
  EXPECT_EQ(receiver_->get_counters().checksum_error_count, 1);
}

TEST_P(ThreadedTransferTest, NeverWritesToASlotAfterCancel) {
  TestFrame& cancelled = create_frame({3 * kLargeBytes, kLargeBytes, 1000});
  begin_frame(cancelled);
  send_piece(cancelled, 0);
  send_piece(cancelled, 1);
  wait_until_partly_received(cancelled);
  receiver_->cancel_assembly(cancelled.assembly.attempt);
  std::ranges::fill(cancelled.slot, kUnwrittenByte);
  send_piece(cancelled, 2);

  TestFrame& next = create_frame({3'000'000, 5, 5});
  next.assembly.slot_index = cancelled.assembly.slot_index;
  begin_frame(next);
  send_frame(next);
  expect_frame_built(next);
  EXPECT_FALSE(cancelled.locations);
  EXPECT_EQ(cancelled.slot, Bytes(cancelled.slot.size(), kUnwrittenByte));
}

TEST_P(ThreadedTransferTest, BuildsEveryRemainingFrameUnderRandomCancelsAndRestarts) {
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    const auto draw_size = [&] { return random() % (std::uint64_t{1} << (8 + random() % 15)); };
    TestFrame& frame = create_frame({draw_size(), draw_size(), draw_size()}, 1 + random() % 3);
    send_frame(frame);
    run_loop_for(random() % 3 * 100us);
    begin_frame(frame);
    run_loop_for(random() % 5 * 100us);
    const auto action = random() % 4;
    if (action == 0) start_sender(random() % 3);
    if (action == 1) receiver_->cancel_assembly(frame.assembly.attempt);
    if (action == 2) senders_[random() % 3]->transport->end_transfer(frame.assembly.attempt);
    send_frame(frame);
    if (action != 1) expect_frame_built(frame);
    for (const auto& sender : senders_) sender->transport->end_transfer(frame.assembly.attempt);
  }
  EXPECT_EQ(receiver_->get_counters().malformed_input_count, 0);
  EXPECT_EQ(receiver_->get_counters().checksum_error_count, 0);
}

class GroupTransferTest : public TransferTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    for (std::uint64_t index = 0; index < 16; ++index)
      group_.push_back(&create_frame({100 + index, 0, 37 * index}, 1 + index % 3));
  }

  std::vector<TestFrame*> group_;
};

TEST_F(GroupTransferTest, HoldsAnEarlyGroupUntilItsAssignment) {
  for (const TestFrame* frame : group_) send_frame(*frame);
  run_loop_for(20ms);
  for (TestFrame* frame : group_) begin_frame(*frame);
  for (const TestFrame* frame : group_) expect_frame_built(*frame);
  EXPECT_EQ(receiver_->get_counters().discarded_piece_count, 0);
  EXPECT_EQ(senders_[0]->transport->get_counters().sent_piece_count, group_.size());
  EXPECT_EQ(senders_[1]->transport->get_counters().sent_bytes, 0);
}

TEST_F(GroupTransferTest, AnAbsentPieceOrACancelledFrameDelaysNoOtherFrame) {
  const TestFrame& late = *group_[4];
  const TestFrame& cancelled = *group_[9];
  for (TestFrame* frame : group_) begin_frame(*frame);
  receiver_->cancel_assembly(cancelled.assembly.attempt);
  for (const TestFrame* frame : group_) send_frame(*frame);
  senders_[0]->transport->end_transfer(late.assembly.attempt);
  for (const TestFrame* frame : group_) {
    if (frame != &late && frame != &cancelled) expect_frame_built(*frame);
  }
  EXPECT_THAT(cancelled.slot, Each(kUnwrittenByte));
  EXPECT_THAT(receiver_->get_progress(late.assembly.attempt).missing_senders,
              ElementsAre(SenderId{0}));
  send_piece(late, 0);
  expect_frame_built(late);
}

TEST_F(GroupTransferTest, ResendsAGroupOnANewConnection) {
  for (const TestFrame* frame : group_) send_frame(*frame);
  run_loop_for(5ms);
  receiver_.reset();
  start_receiver();
  for (TestFrame* frame : group_) begin_frame(*frame);
  for (const TestFrame* frame : group_) expect_frame_built(*frame);
}

TEST_F(TransferTest, ProbesForAnIncompleteFrameOnlyOnceItIsResumed) {
  start_cluster(1);
  TestFrame& frame = create_frame({100});
  frame.assembly.is_incomplete = true;
  begin_frame(frame);
  run_loop_for(100ms);
  EXPECT_EQ(receiver_->get_counters().probe_count, 0);
  receiver_->resume_assembly(frame.assembly.attempt);
  wait_until([this] { return receiver_->get_counters().probe_count > 0; });
}

TEST_F(TransferTest, DiscardsAPieceThatExceedsTheEstimateOfAnIncompleteFrame) {
  start_cluster(1);
  TestFrame& frame = create_frame({4096});
  frame.assembly.is_incomplete = true;
  frame.assembly.frame_bytes = 1024;
  begin_frame(frame);
  send_frame(frame);
  TestFrame& next_frame = create_frame({100});
  begin_frame(next_frame);
  send_frame(next_frame);
  expect_frame_built(next_frame);
  EXPECT_EQ(receiver_->get_counters().discarded_piece_count, 1);
  EXPECT_EQ(receiver_->get_counters().closed_connection_count, 0);
}

TEST_F(TransferTest, HoldsAnEarlyPieceUntilItsAssignment) {
  start_cluster(2);
  TestFrame& frame = create_frame({4096, 100});
  receiver_->set_log_position(to_integer(frame.assembly.attempt) - 1);
  send_frame(frame);
  run_loop_for(20ms);
  EXPECT_THAT(frame.slot, Each(kUnwrittenByte));
  begin_frame(frame);
  expect_frame_built(frame);
  EXPECT_EQ(receiver_->get_counters().discarded_piece_count, 0);
}

TEST_F(TransferTest, DiscardsEarlyPiecesWhoseAttemptIsNeverBegun) {
  start_cluster(1);
  const TestFrame& small = create_frame({4096});
  const TestFrame& large = create_frame({kLargeBytes});
  TestFrame& next = create_frame({100});
  for (const TestFrame* frame : {&small, &large, &std::as_const(next)}) send_frame(*frame);
  run_loop_for(5ms);
  begin_frame(next);
  expect_frame_built(next);
  EXPECT_EQ(receiver_->get_counters().discarded_piece_count, 2);
}

TEST_F(TransferTest, IgnoresADuplicateAndContinuesBehindIt) {
  start_cluster(2);
  TestFrame& frame = create_frame({kLargeBytes, 100});
  begin_frame(frame);
  send_piece(frame, 0);
  wait_until([&] { return receiver_->get_counters().received_piece_count == 1; });
  start_sender(0);
  send_piece(frame, 0);
  TestFrame& next = create_frame({100, 100});
  begin_frame(next);
  send_frame(next);
  expect_frame_built(next);
  EXPECT_EQ(receiver_->get_counters().discarded_piece_count, 1);
  EXPECT_THAT(receiver_->get_progress(frame.assembly.attempt).missing_senders,
              ElementsAre(SenderId{1}));
  send_piece(frame, 1);
  expect_frame_built(frame);
}

TEST_F(TransferTest, SendsNothingToAnotherIncarnation) {
  add_senders(1);
  start_receiver({}, Incarnation{101});
  TestFrame& frame = create_frame({100});
  begin_frame(frame);
  send_frame(frame);
  run_loop_for(10ms);
  EXPECT_FALSE(frame.locations);
  EXPECT_EQ(senders_[0]->transport->get_counters().queued_piece_count, 1);
}

TEST_F(TransferTest, PacesConsecutiveFramesAtTheDeclaredRateWithoutGrants) {
  start_cluster(4, {.link_bytes_per_s = 4e6, .link_queue_bytes = 40'000});
  const TimePoint start_time = loop_.get_time();
  std::vector<TestFrame*> frames;
  while (frames.size() < 2) {
    frames.push_back(&create_frame({100'000, 60'000, 40'000, 0}));
    begin_frame(*frames.back());
    send_frame(*frames.back());
  }
  for (const TestFrame* frame : frames) expect_frame_built(*frame);
  // The second frame starts after 52 ms. A probe could release it kOverdueDelay later.
  EXPECT_GT(loop_.get_time() - start_time, 70ms);
  EXPECT_EQ(receiver_->get_counters().grant_count, 0);
}

}  // namespace
}  // namespace tfb
