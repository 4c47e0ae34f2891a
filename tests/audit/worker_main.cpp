// Audit reconstruction worker: hashes each frame when it acquires it and before it releases it.
// Usage: tfb-audit-worker DATA_DIRECTORY RECORD_FILE MEAN_PROCESSING_US [PROCESS_COUNT]
// Each process appends one JSON array per event to RECORD_FILE.
#include <fcntl.h>
#include <unistd.h>

#include <iostream>
#include <thread>

#include "client_support.h"
#include "tfb/frame_consumer.h"

namespace audit {
namespace {

void print_event(const char* kind, const tfb::AcquiredFrame& frame) {
  const tfb::FrameView view = frame.get_view();
  std::uint32_t digest = 0;
  for (const auto& piece : view.pieces) digest += hash_piece(piece.sender_id, piece.payload);
  std::cout << "[\"" << kind << "\"," << get_time_us() / 1000 << ',' << getpid() << ','
            << view.run_id << ',' << view.frame_id << ',' << digest << ',' << view.pieces.size()
            << ',' << frame.is_possible_redelivery() << ']' << std::endl;
}

// Returns while it holds a frame that crashes reconstruction.
tfb::AcquiredFrame process_frames(tfb::FrameConsumer& consumer, std::int64_t mean_processing_us) {
  const std::int64_t load_end_us = get_parameter("TICK_COUNT") * get_parameter("PERIOD_US");
  const std::uint64_t poison_period = get_parameter("POISON_PERIOD");
  const std::uint64_t poison_remainder = get_parameter("POISON_FRAME_ID") % poison_period;
  while (true) {
    auto frame = consumer.acquire_frame(std::chrono::seconds(60));
    if (!frame) continue;
    print_event("acquire", *frame);
    const std::uint64_t frame_id = frame->get_view().frame_id;
    if (frame_id % poison_period == poison_remainder) return std::move(*frame);
    const auto percent = static_cast<std::int64_t>(50 + mix_words(frame_id, 0) % 101);
    // Processing ends with the load, so that every frame is released before the audit stops.
    std::this_thread::sleep_for(std::chrono::microseconds(
        std::min(mean_processing_us * percent / 100, load_end_us - get_time_us())));
    print_event("release", *frame);
    consumer.release_frame(std::move(*frame));
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) try {
  if (argc != 4 && argc != 5) {
    throw std::invalid_argument(
        "expected DATA_DIRECTORY RECORD_FILE MEAN_PROCESSING_US [PROCESS_COUNT]");
  }
  int process_count = argc == 5 ? std::stoi(argv[4]) : 1;
  while (process_count > 1 && fork() > 0) --process_count;
  argv[4] = nullptr;  // A restart replaces only one process.
  tfb::FrameConsumer consumer(argv[1]);
  const int record = open(argv[2], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  if (record < 0 || dup2(record, STDOUT_FILENO) < 0) {
    throw std::runtime_error(std::string("cannot open ") + argv[2]);
  }
  const auto poison_frame = audit::process_frames(consumer, std::stoll(argv[3]));
  // A crash and a restart in one step: no destructor runs, and the kernel drops the locks.
  execv(argv[0], argv);
  throw std::runtime_error("execv failed");
} catch (const std::exception& error) {
  std::cerr << "tfb-audit-worker: " << error.what() << '\n';
  return 1;
}
