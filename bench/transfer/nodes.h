// Sender and receiver processes that use the transport alone, with static destinations.
#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"

namespace tfb {

struct BenchmarkOptions {
  std::size_t sender_count = 240;
  std::size_t receiver_count = 1;
  std::uint64_t piece_bytes = 4096;
  double piece_size_sigma = 0;
  double frame_period_ms = 300;
  std::size_t frame_count = 20;
  std::size_t warmup_frame_count = 2;
  std::size_t burst_frame_count = 1;
  std::size_t group_frame_count = 1;
  std::size_t paused_sender_count = 0;
  std::size_t slot_count = 2;
  std::uint64_t region_bytes = 0;
  double link_mbit_s = 0;
  std::uint64_t link_queue_kib = 0;
  std::size_t sender_thread_count = 8;
  std::size_t receiver_thread_count = 8;
  bool is_copying = false;

  std::string sender_address = "127.0.0.1";
  std::string receiver_namespace;
};

// In memory that all processes share.
struct SharedState {
  std::atomic<std::size_t> ready_count;
  std::atomic<TimePoint> start_time;  // Of the first frame; the epoch until all are ready.
};

struct Benchmark {
  // The frames of one burst are due together.
  TimePoint get_frame_time(std::size_t frame_index) const;
  std::size_t get_receiver_index(std::size_t frame_index) const;
  bool is_started() const { return state->start_time.load() != TimePoint(); }

  BenchmarkOptions options;
  std::vector<std::vector<std::uint64_t>> piece_sizes;  // By frame, then by sender.
  std::vector<std::uint64_t> frame_sizes;
  std::vector<std::uint64_t> payload_sizes{};  // Without the padding.
  SharedState* state = nullptr;
  std::span<std::atomic<std::uint16_t>> ports;    // By sender.
  std::span<std::atomic<TimePoint>> build_times;  // By frame; the epoch until it is built.
};

[[noreturn]] void run_sender(const Benchmark& benchmark, std::size_t sender_index);
[[noreturn]] void run_receiver(const Benchmark& benchmark, std::size_t receiver_index);

}  // namespace tfb
