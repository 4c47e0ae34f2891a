// The decoders of bytes from the network.
#include <sys/socket.h>

#include <cstring>

#include "base/check.h"
#include "consensus/messages.h"
#include "net/handshake.h"
#include "operator/client/requests.h"
#include "scheduler/distribution/leader_link.h"
#include "scheduler/state/cluster_state.h"
#include "support/loop_utilities.h"
#include "targets.h"
#include "transfer/chunk_reader.h"

namespace tfb::fuzz {

namespace {

template <typename T>
void check_round_trip(FuzzInput& input) {
  const Bytes bytes = encode(input.take_value<T>());
  check_invariant(encode(decode<T>(bytes).value()) == bytes, "decoding inverts encoding");
  if (const auto value = decode<T>(input.take_bytes(SIZE_MAX))) {
    check_invariant(decode<T>(encode(*value)).has_value(), "a decoded value can be encoded");
  }
}

template <typename T>
void overwrite_bytes(T& value, FuzzInput& input) {
  auto* bytes = reinterpret_cast<std::uint8_t*>(&value);
  for (int count = input.take_byte() % 4; count > 0; --count) {
    const std::size_t offset = input.take_byte() % sizeof(T);
    bytes[offset] = input.take_byte();
  }
}

}  // namespace

void fuzz_codec(FuzzInput& input) {
  constexpr std::array kChecks = {
      check_round_trip<NodeMessage>,     check_round_trip<SenderMessage>,
      check_round_trip<ReceiverMessage>, check_round_trip<ReplicaMessage>,
      check_round_trip<OperatorRequest>, check_round_trip<OperatorReply>,
      check_round_trip<CommandBatch>,    check_round_trip<ClusterState>,
      check_round_trip<LedgerRecord>,    check_round_trip<ConsensusMessage>};
  kChecks[input.take_byte() % kChecks.size()](input);
}

// The listener accepts a dialer only if no byte of its Hello or Proof has changed.
void fuzz_handshake(FuzzInput& input) {
  const Credentials listener{"cluster", PeerRole::kScheduler, "listener", Key{1}, Key{2}};
  const Credentials dialer{"cluster", PeerRole::kSender, "dialer", Key{1}};
  const Hello sent_hello = create_hello(dialer, listener.name, {});
  Hello hello = sent_hello;
  overwrite_bytes(hello, input);
  if (check_hello_prefix(hello) != HandshakeStatus::kAccepted) return;
  const Challenge challenge = create_challenge(listener, hello);
  Challenge received_challenge = challenge;
  overwrite_bytes(received_challenge, input);
  describe_status(check_challenge(dialer, sent_hello, received_challenge));
  if (challenge.status != HandshakeStatus::kAccepted) return;
  const Proof sent_proof = create_proof(dialer, sent_hello, challenge);
  Proof proof = sent_proof;
  overwrite_bytes(proof, input);
  const bool is_intact = proof == sent_proof && std::memcmp(&hello, &sent_hello, sizeof hello) == 0;
  check_invariant(check_proof(listener, hello, challenge, proof).has_value() == is_intact,
                  "only an intact handshake succeeds");
}

// Each piece gets a heap block of its exact size, so that AddressSanitizer sees any overrun.
void fuzz_piece_stream(FuzzInput& input) {
  constexpr std::uint64_t kMaxStoredBytes = 4096;
  const auto [reading_end, writing_end] = create_socket_pair();
  ChunkReader reader(reading_end.get());
  Bytes piece;
  while (!input.is_empty()) {
    ChunkHeader header = input.take_value<ChunkHeader>();
    if (input.take_byte() < 250) header = seal_header(header);
    const auto header_bytes = std::bit_cast<std::array<std::uint8_t, sizeof header>>(header);
    Bytes bytes(header_bytes.begin(), header_bytes.end());
    bytes.resize(bytes.size() + std::min<std::uint64_t>(header.chunk_bytes, kMaxStoredBytes));
    check_system_call(send(writing_end.get(), bytes.data(), bytes.size(), 0), "send");
    reader.mark_readable(false);
    for (ReadResult result{};
         (result = reader.read_input(1 + input.take_byte())) != ReadResult::kDrained;) {
      if (result != ReadResult::kHeader) continue;
      const ChunkHeader& next = reader.get_header();
      if (!is_valid_header(next) || next.offset_bytes != 0) return;
      if (next.kind != ChunkKind::kPayload && next.kind != ChunkKind::kPackedPieces) {
        reader.drop_header();
        continue;
      }
      piece = Bytes(next.piece_bytes <= kMaxStoredBytes ? next.piece_bytes : 0);
      reader.begin_piece();
      if (!piece.empty()) reader.store_piece(piece.data());
    }
  }
}

}  // namespace tfb::fuzz
