// Arbitrary pieces, stored state and scheduler messages for a sender.
#include <set>

#include "base/check.h"
#include "protocol/messages.h"
#include "sender/sender.h"
#include "targets.h"

namespace tfb::fuzz {

namespace {

// Whatever the input, each piece gets one outcome, and is not used after its release.
struct CheckedSenderOutput : SenderOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    check_invariant(decode<NodeMessage>(message).has_value(), "the message is well-formed");
  }
  void start_transfer(const Transfer& transfer) override {
    check_invariant(held_pieces.contains(transfer.piece), "a transferred piece is held");
  }
  void end_transfer(AttemptId /*attempt*/) override {}
  void report_outcome(PieceHandle piece, Outcome /*outcome*/) override {
    check_invariant(reported_pieces.insert(piece).second, "a piece has one outcome");
  }
  void release_piece(PieceHandle piece) override {
    check_invariant(reported_pieces.contains(piece) && held_pieces.erase(piece) == 1,
                    "a piece is released once, after its outcome");
  }
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView state) override {
    check_invariant(state.size() <= kMaxSenderStateBytes, "the state fits");
  }

  std::set<PieceHandle> held_pieces;
  std::set<PieceHandle> reported_pieces;
};

}  // namespace

void fuzz_sender(FuzzInput& input) {
  CheckedSenderOutput output;
  TimePoint now{1h};
  Sender sender({.process_token = 1, .stored_state = input.take_bytes(input.take_byte() % 16)},
                output);
  const auto send_message = [&](ByteView message) {
    if (!sender.receive_message(0, message, now)) sender.set_replica_connected(0, false);
  };
  for (std::uint64_t step = 1; !input.is_empty() && !sender.is_superseded(); ++step) {
    switch (input.take_byte() % 8) {
      case 0:
        now += input.take_byte() * 10ms;
        sender.set_replica_connected(input.take_byte() % 3, true);
        break;
      case 1:
        sender.add_overflow_range(1, input.take_value<FrameRange>());
        break;
      case 2:
        send_message(input.encode_with_damage(input.take_value<SenderMessage>()));
        break;
      case 3: {
        auto snapshot = input.take_value<SenderSnapshot>();
        snapshot.position = step;
        snapshot.process_token = 1;
        send_message(encode(SenderMessage{snapshot}));
        break;
      }
      case 4:
      case 5:
        send_message(encode(SenderMessage{DecisionBatch{
            1, 0, step,
            input.encode_with_damage(Decisions{step, {input.take_value<LedgerEvent>()}})}}));
        break;
      default:
        output.held_pieces.insert(PieceHandle{step});
        sender.add_piece({PieceHandle{step}, input.take_value<FrameKey>(),
                          static_cast<PieceKind>(input.take_byte() % 3), input.take_byte(),
                          now - input.take_byte() * 10ms, input.take_value<bool>()},
                         now);
    }
    sender.advance_time(now);
  }
}

}  // namespace tfb::fuzz
