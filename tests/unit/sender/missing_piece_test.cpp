#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {
namespace {

constexpr FrameKey kMissingKey{1, 5};
constexpr LogPosition kPosition = 20;

struct StatusOutput : SenderOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    const auto decoded = decode<NodeMessage>(message).value();
    if (const auto* sent = std::get_if<SenderStatus>(std::get_if<NodeReport>(&decoded))) {
      status = *sent;
    }
  }
  void start_transfer(const Transfer& /*transfer*/) override {}
  void end_transfer(AttemptId /*attempt*/) override {}
  void report_outcome(PieceHandle /*piece*/, Outcome /*outcome*/) override {}
  void release_piece(PieceHandle /*piece*/) override {}
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView /*state*/) override {}

  std::optional<SenderStatus> status;
};

// Starts a sender while kMissingKey is saved and unreleased.
LogPosition get_reported_position(bool has_piece, bool release_on_saved) {
  const TimePoint now{1h};
  StatusOutput output;
  Sender sender({.process_token = 9, .release_on_saved = release_on_saved}, output);
  if (has_piece)
    sender.add_piece({PieceHandle{1}, kMissingKey, PieceKind::kData, 100, now, true}, now);
  sender.set_replica_connected(0, true);
  sender.advance_time(now);
  SenderSnapshot snapshot;
  snapshot.position = kPosition;
  snapshot.incarnation = Incarnation{1};
  snapshot.process_token = 9;
  snapshot.run = {.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{0}}};
  snapshot.unreleased_frames = {kMissingKey};
  EXPECT_TRUE(sender.receive_message(0, encode(SenderMessage{snapshot}), now));
  const SenderMessage batch{DecisionBatch{1, kPosition, kPosition}};
  EXPECT_TRUE(sender.receive_message(0, encode(batch), now));
  sender.advance_time(now);
  return output.status.value().missing_piece_position;
}

TEST(MissingPieceTest, StatusShowsWhetherTheSenderHasThePiecesOfSavedFrames) {
  EXPECT_EQ(get_reported_position(true, false), 0);
  EXPECT_EQ(get_reported_position(false, false), kPosition);
  EXPECT_EQ(get_reported_position(true, true), UINT64_MAX);
}

}  // namespace
}  // namespace tfb
