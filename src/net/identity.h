// Who is at each end of a connection, and the keys that prove it.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace tfb {

using Key = std::array<std::uint8_t, 32>;

// kOperator proves the operator key and may change state. The others prove the cluster key;
// kObserver may only read.
enum class PeerRole : std::uint8_t { kScheduler, kSender, kReceiver, kObserver, kOperator, kCount };

inline constexpr std::size_t kMaxPeerNameBytes = 72;
inline constexpr std::size_t kMaxGreetingBytes = 64;

// This process. With neither key, every role is accepted, and only on loopback addresses.
struct Credentials {
  std::string cluster_id;
  PeerRole role{};
  std::string name;
  std::optional<Key> cluster_key;
  std::optional<Key> operator_key;  // Only schedulers and operators have it.
};

// The dialing end of an accepted connection.
struct Peer {
  PeerRole role{};
  std::string name;
  Bytes greeting;  // From DialOptions::create_greeting, authenticated.
};

// Both throw with the path and the cause. An existing file is never overwritten.
Key read_key_file(const std::filesystem::path& path);
void create_key_file(const std::filesystem::path& path);

}  // namespace tfb
