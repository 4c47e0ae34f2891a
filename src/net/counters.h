#pragma once

#include <atomic>
#include <cstdint>

namespace tfb {

// Totals of this process, for its metrics.
struct NetworkCounters {
  std::atomic<std::uint64_t> rejected_handshake_count = 0;
  std::atomic<std::uint64_t> failed_dial_count = 0;
  std::atomic<std::uint64_t> failed_lookup_count = 0;
  std::atomic<std::uint64_t> failed_accept_count = 0;
  std::atomic<std::uint64_t> malformed_message_count = 0;  // Oversized ones included.
  std::atomic<std::uint64_t> queue_overflow_count = 0;
};

inline NetworkCounters& get_network_counters() {
  static NetworkCounters counters;
  return counters;
}

}  // namespace tfb
