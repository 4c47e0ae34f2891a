// The CPU time of a frame's offer, acquisition and release, for buffers of 6 and of 4,096 slots.
#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "shm/frame_store.h"
#include "tfb/frame_consumer.h"

namespace tfb {

namespace {

constexpr int kFrameCount = 50'000;

struct Shape {
  std::uint32_t slot_count = 0;
  std::uint64_t slot_bytes = 0;  // 0: the slots share a region.
  std::uint32_t queued_count = 0;
  std::uint32_t held_count = 0;
};

double get_cpu_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

void measure_cycle(const std::filesystem::path& directory, const Shape& shape) {
  create_directory(directory);
  FrameStore store({.data_directory = directory,
                    .slot_count = shape.slot_count,
                    .slot_bytes = shape.slot_bytes,
                    .sender_count = 1,
                    .buffer_bytes = shape.slot_bytes == 0 ? 1U << 20 : 0});
  FrameConsumer consumer(directory);
  FrameId frame_id = 0;
  const auto offer_frame = [&](SlotIndex index) {
    store.reserve_extent(index, {index * kPieceAlignmentBytes, kPieceAlignmentBytes});
    store.seal_slot(index, {1, frame_id++}, std::array{PieceLocation{}});
    store.offer_slot(index, false);
  };
  for (SlotIndex index = 0; index < shape.queued_count + shape.held_count; ++index)
    offer_frame(index);
  std::deque<AcquiredFrame> frames;
  double worker_time_us = 0;
  const double start_time_us = get_cpu_time_us();
  for (int count = 0; count < kFrameCount; ++count) {
    worker_time_us -= get_cpu_time_us();
    while (frames.size() < shape.held_count) frames.push_back(consumer.acquire_frame(0s).value());
    consumer.release_frame(std::move(frames.front()));
    frames.pop_front();
    worker_time_us += get_cpu_time_us();
    for (const SlotEvent& event : store.poll_events()) {
      store.clear_slot(event.slot_index);
      offer_frame(event.slot_index);
    }
    store.get_worker_status();
  }
  fmt::print(
      "slot_count={:<4} {:<12} queued={:<4} held={:<3} worker {:5.2f} us, receiver {:5.2f} us\n",
      shape.slot_count, shape.slot_bytes == 0 ? "buffer_bytes" : "slot_bytes", shape.queued_count,
      shape.held_count, worker_time_us / kFrameCount,
      (get_cpu_time_us() - start_time_us - worker_time_us) / kFrameCount);
  frames.clear();
  remove_all(directory);
}

}  // namespace

}  // namespace tfb

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: slot_cycle NEW_DIRECTORY\n");
    return 2;
  }
  for (const tfb::Shape shape : {tfb::Shape{6, 64, 2, 1},
                                 {6, 0, 2, 1},
                                 {4096, 64, 2, 1},
                                 {4096, 0, 2, 1},
                                 {4096, 64, 4000, 1},
                                 {4096, 0, 4000, 1},
                                 {4096, 0, 2, 64},
                                 {4096, 0, 2, 512}}) {
    tfb::measure_cycle(arguments[1], shape);
  }
}
