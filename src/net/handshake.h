// Mutual challenge-response authentication, without I/O:
//
//   dialer                                          listener
//   Hello (version, cluster, role, names, nonce) ->
//                                                <- Challenge (status, nonce, MAC)
//   Proof (MAC)                                  ->
//
// Each MAC is a keyed BLAKE2b of its direction, the Hello and the listener's nonce. The messages
// have fixed sizes, so that neither end reads past the handshake.
#pragma once

#include "net/identity.h"

namespace tfb {

// Increment it with every incompatible change to any message between nodes.
inline constexpr std::uint8_t kProtocolVersion = 6;
inline constexpr std::array<std::uint8_t, 3> kHandshakeMagic = {'T', 'F', 'B'};

using Digest = std::array<std::uint8_t, 16>;
using Nonce = std::array<std::uint8_t, 16>;
using Proof = std::array<std::uint8_t, 32>;

enum class HandshakeStatus : std::uint8_t {
  kAccepted,
  kWrongVersion,
  kWrongCluster,
  kWrongNode,
  kNoOperatorKey,
  kWrongKey,
  kMalformed,
};

struct Hello {
  std::array<std::uint8_t, 3> magic = kHandshakeMagic;
  std::uint8_t version = kProtocolVersion;
  PeerRole role{};
  std::uint8_t name_bytes = 0;
  std::uint8_t greeting_bytes = 0;
  Digest cluster_digest{};
  Digest listener_digest{};  // Of the expected listener's name, which is empty for any.
  Nonce nonce{};
  std::array<char, kMaxPeerNameBytes> name{};
  std::array<std::uint8_t, kMaxGreetingBytes> greeting{};
};

struct Challenge {
  HandshakeStatus status{};
  Nonce nonce{};
  Proof proof{};
};

std::string_view describe_status(HandshakeStatus status);

Hello create_hello(const Credentials& dialer, const std::string& listener_name, ByteView greeting);
// Checks the magic and the version, which every version of the protocol sends first.
HandshakeStatus check_hello_prefix(const Hello& hello);
Challenge create_challenge(const Credentials& listener, const Hello& hello);
// If the result is kAccepted, the listener has proved the key.
HandshakeStatus check_challenge(const Credentials& dialer, const Hello& hello,
                                const Challenge& challenge);
Proof create_proof(const Credentials& dialer, const Hello& hello, const Challenge& challenge);
// Requires an accepted challenge. Returns nullopt unless the dialer has proved the key.
std::optional<Peer> check_proof(const Credentials& listener, const Hello& hello,
                                const Challenge& challenge, const Proof& proof);

}  // namespace tfb
