#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {
namespace {

class BacklogTest : public testing::Test, SenderOutput {
 protected:
  BacklogTest() { sender_.set_replica_connected(0, true); }

  void register_sender() {
    sender_.advance_time(now_);
    const RunInfo run{.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{0}}};
    receive_message(SenderSnapshot{1, Incarnation{1}, 1, run});
  }

  void receive_batches(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      receive_message(DecisionBatch{1, 1, 1});
    }
  }

  TimePoint now_{1h};
  Sender sender_{{.process_token = 1}, *this};
  std::map<FrameId, int> report_counts_;
  SenderStatus status_;

 private:
  void receive_message(const SenderMessage& message) {
    ASSERT_TRUE(sender_.receive_message(0, encode(message), now_));
    sender_.advance_time(now_);
  }

  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    const auto decoded = decode<NodeMessage>(message).value();
    if (const auto* status = std::get_if<SenderStatus>(std::get_if<NodeReport>(&decoded))) {
      for (const PieceReport piece : PieceRangeReader(status->pieces))
        ++report_counts_[piece.frame_id];
      status_ = *status;
    }
  }
  void start_transfer(const Transfer& /*transfer*/) override {}
  void end_transfer(AttemptId /*attempt*/) override {}
  void report_outcome(PieceHandle /*piece*/, Outcome /*outcome*/) override {}
  void release_piece(PieceHandle /*piece*/) override {}
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView /*state*/) override {}
};

TEST_F(BacklogTest, OverduePiecesAreReportedAgain) {
  constexpr FrameId kPieceCount = 1000;
  for (FrameId id = 0; id < kPieceCount; ++id) {
    PublishedPiece piece{PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_ - 4s};
    piece.is_recovered = true;
    sender_.add_piece(piece, now_);
  }
  register_sender();
  receive_batches(500ms);
  ASSERT_EQ(report_counts_.size(), kPieceCount);
  for (const auto& [frame_id, count] : report_counts_) ASSERT_EQ(count, 2) << frame_id;
}

TEST_F(BacklogTest, StatusSaysForHowLongTheReadoutHasOnlySkipped) {
  register_sender();
  sender_.add_piece({PieceHandle{9}, {1, 9}, PieceKind::kData, 100, now_ - 1s}, now_);
  FrameId id = 0;
  for (const PieceKind kind : {PieceKind::kOverflow, PieceKind::kSkipped, PieceKind::kSkipped}) {
    sender_.add_piece({PieceHandle{id}, {1, id}, kind, 0, now_}, now_);
    receive_batches(100ms);
    EXPECT_EQ(status_.skip_duration, static_cast<int>(id++) * 100ms);
  }
}

TEST_F(BacklogTest, OverflowOfAnEmptyBufferCountsAsASkip) {
  register_sender();
  sender_.add_piece({PieceHandle{0}, {1, 0}, PieceKind::kOverflow, 0, now_}, now_);
  receive_batches(100ms);
  EXPECT_GT(status_.skip_duration, 0us);
}

TEST_F(BacklogTest, OverflowRangeMovesTheLatestFrameId) {
  register_sender();
  sender_.add_overflow_range(1, {0, 99});
  receive_batches(100ms);
  EXPECT_EQ(status_.latest_piece.value_or(PieceReport{}).frame_id, 99);
}

}  // namespace
}  // namespace tfb
