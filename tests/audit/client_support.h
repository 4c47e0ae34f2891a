// The clock, hash and parameters that the two audit clients share.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>

namespace audit {

inline std::string get_variable(const std::string& name) {
  const char* value = secure_getenv(name.c_str());
  if (value == nullptr) throw std::invalid_argument("environment variable " + name + " is not set");
  return value;
}

inline std::int64_t get_parameter(const std::string& name) {
  return std::stoll(get_variable(name));
}

// The launcher creates the start file once all clients are ready.
inline std::int64_t wait_for_origin_us() {
  std::int64_t origin_ns = 0;
  while (!(std::ifstream(get_variable("START_FILE")) >> origin_ns)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return origin_ns / 1000;
}

// Microseconds since tick 0, on this host's monotonic clock. It is negative before the load.
inline std::int64_t get_time_us() {
  static const std::int64_t origin_us = wait_for_origin_us();
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count() - origin_us;
}

inline std::uint64_t mix_words(std::uint64_t first, std::uint64_t second) {
  std::uint64_t value = (first ^ (first >> 31)) * 0x9E3779B97F4A7C15 + second + 1;
  value = (value ^ (value >> 29)) * 0xBF58476D1CE4E5B9;
  return value ^ (value >> 32);
}

// A frame's digest is the sum of its pieces' digests, so hosts can add up their parts.
inline std::uint32_t hash_piece(std::uint64_t sender_id, std::span<const std::uint8_t> payload) {
  std::uint64_t state = mix_words(sender_id, payload.size());
  for (std::size_t offset = 0; offset < payload.size(); offset += sizeof state) {
    std::uint64_t word = 0;
    std::memcpy(&word, &payload[offset], std::min(sizeof word, payload.size() - offset));
    state = mix_words(state, word);
  }
  return static_cast<std::uint32_t>(state);
}

}  // namespace audit
