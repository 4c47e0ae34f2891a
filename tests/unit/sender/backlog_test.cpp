#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {
namespace {

class BacklogTest : public testing::Test, SenderOutput {
 protected:
  BacklogTest() { sender_.set_replica_connected(0, true); }

  void receive_message(const SenderMessage& message) {
    ASSERT_TRUE(sender_.receive_message(0, encode(message), now_));
    sender_.advance_time(now_);
  }

  void register_sender() {
    sender_.advance_time(now_);
    const RunInfo run{.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{0}}};
    receive_message(SenderSnapshot{1, Incarnation{1}, 1, run});
  }

  void receive_batches(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      receive_message(DecisionBatch{1, position_, position_});
    }
  }

  void add_overdue_pieces(FrameId piece_count) {
    for (FrameId id = 0; id < piece_count; ++id) {
      PublishedPiece piece{PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_ - 4s};
      piece.is_recovered = true;
      sender_.add_piece(piece, now_);
    }
  }

  void commit_event(const LedgerEvent& event) {
    const LogPosition from_position = position_++;
    receive_message(
        DecisionBatch{1, from_position, position_, encode(Decisions{position_, {event}})});
  }

  TimePoint now_{1h};
  LogPosition position_ = 1;
  std::size_t max_message_bytes_ = 0;
  Sender sender_{{.process_token = 1}, *this};
  std::map<FrameId, int> report_counts_;
  SenderStatus status_;

 private:
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    max_message_bytes_ = std::max(max_message_bytes_, message.size());
    const auto decoded = decode<NodeMessage>(message).value();
    if (const auto* status = std::get_if<SenderStatus>(std::get_if<NodeReport>(&decoded))) {
      visit_pieces(status->pieces, [&](PieceReport piece) { ++report_counts_[piece.frame_id]; });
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
  add_overdue_pieces(kPieceCount);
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

TEST_F(BacklogTest, NewPieceGoesAheadOfABacklogThatFollowsTheLeadersDrops) {
  constexpr FrameId kPieceCount = 100'000;
  add_overdue_pieces(kPieceCount);
  register_sender();
  receive_batches(100ms);
  EXPECT_LE(report_counts_.size(), kMinStartedFrameLimit / 2);
  sender_.add_piece({PieceHandle{kPieceCount}, {1, kPieceCount}, PieceKind::kData, 100, now_},
                    now_);
  receive_batches(10ms);
  EXPECT_EQ(report_counts_.erase(kPieceCount), 1);
  for (int step = 0; step < 1000 && report_counts_.size() < kPieceCount; ++step, now_ += 1ms) {
    ASSERT_TRUE(status_.has_unreported_pieces);
    commit_event(FramesDropped{1, {0, report_counts_.size() - 1}, Outcome::kMissingPiece});
  }
  EXPECT_EQ(report_counts_.size(), kPieceCount);
  EXPECT_FALSE(status_.has_unreported_pieces);
  EXPECT_LT(max_message_bytes_, 30'000);
}

TEST_F(BacklogTest, PiecesThatTheLeaderIgnoresBlockNoOthers) {
  constexpr FrameId kPieceCount = 20'000;
  add_overdue_pieces(kPieceCount);
  register_sender();
  receive_batches(1s);
  EXPECT_EQ(report_counts_.size(), kPieceCount);
  EXPECT_FALSE(status_.has_unreported_pieces);
}

TEST_F(BacklogTest, StatusesTakeTurnsWithManyUnservedAttempts) {
  constexpr FrameId kFrameCount = 10'000;
  register_sender();
  Decisions decisions{++position_};
  for (FrameId id = 0; id < kFrameCount; ++id)
    decisions.append_event(FrameAssigned{.key = {1, id}, .attempt = AttemptId{id + 1}});
  receive_message(DecisionBatch{1, 1, position_, encode(decisions)});
  std::set<FrameKey> keys;
  for (int step = 0; step < 3; ++step, receive_batches(10ms)) {
    EXPECT_EQ(status_.unserved_attempts.size(), kMaxPartFrameCount);
    for (const AttemptKey& unserved : status_.unserved_attempts) keys.insert(unserved.key);
  }
  EXPECT_EQ(keys.size(), kFrameCount);
}

TEST_F(BacklogTest, RecoveredStraysExpireOnceTheLeaderRefusesThemUnlessTheyAreAssigned) {
  add_overdue_pieces(10);
  register_sender();
  commit_event(FrameAssigned{.key = {1, 3}, .attempt = AttemptId{2}});
  receive_batches(5s);
  EXPECT_EQ(sender_.get_counters().held_piece_count, 10);
  for (FrameId index = 1; index <= OutcomeHistory::kMaxStraySpanCount; ++index)
    commit_event(FramesDropped{1, {100 * index, 100 * index}, Outcome::kMissingPiece});
  receive_batches(3s);
  EXPECT_EQ(sender_.get_counters().expired_piece_count, 9);
  EXPECT_EQ(sender_.get_counters().held_piece_count, 1);
}

TEST_F(BacklogTest, DropOfALongBacklogTakesSeveralSteps) {
  constexpr FrameId kPieceCount = 20'000;
  add_overdue_pieces(kPieceCount);
  register_sender();
  receive_batches(100ms);
  sender_.add_piece({PieceHandle{kPieceCount}, {1, kPieceCount}, PieceKind::kData, 100, now_},
                    now_);
  commit_event(FramesDropped{1, {0, kPieceCount}, Outcome::kNoCredit});
  EXPECT_GT(sender_.get_counters().held_piece_count, kPieceCount - 2000);
  EXPECT_EQ(sender_.get_counters().overdue_piece_count, sender_.get_counters().held_piece_count);
  EXPECT_LE(sender_.get_next_deadline(), now_ + 1ms);
  receive_batches(1s);
  EXPECT_EQ(sender_.get_counters().held_piece_count, 0);
  EXPECT_EQ(sender_.get_counters().outcome_counts[to_integer(Outcome::kNoCredit)], kPieceCount + 1);
}

}  // namespace
}  // namespace tfb
