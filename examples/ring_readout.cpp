// A readout whose hardware writes the region in order, as a DMA ring. It waits for a run, and
// publishes PIECE_BYTES of each of its first frames, every 2.8 ms.
#include <tfb/piece_producer.h>

#include <algorithm>
#include <iostream>
#include <set>
#include <thread>

using namespace std::chrono_literals;

namespace {

// Positions count the bytes since the start, and do not wrap. A piece's tag is its position.
class Ring {
 public:
  explicit Ring(std::uint64_t size_bytes) : size_bytes_(size_bytes) {}

  // Releases come in any order, so only the space before the oldest held piece is free.
  bool has_space(std::uint64_t piece_bytes) const {
    const std::uint64_t read_position = held_.empty() ? write_position_ : *held_.begin();
    return write_position_ + piece_bytes - read_position <= size_bytes_;
  }
  std::uint64_t get_write_position() const { return write_position_; }
  // A piece that wraps around the end of the region has two segments.
  std::vector<tfb::Segment> list_next_segments(std::uint64_t piece_bytes) const {
    const std::uint64_t offset_bytes = write_position_ % size_bytes_;
    const std::uint64_t first_bytes = std::min(piece_bytes, size_bytes_ - offset_bytes);
    if (first_bytes == piece_bytes) return {{offset_bytes, piece_bytes}};
    return {{offset_bytes, first_bytes}, {0, piece_bytes - first_bytes}};
  }
  void hold_piece(std::uint64_t piece_bytes) {
    held_.insert(write_position_);
    write_position_ += piece_bytes;
  }
  void release_piece(std::uint64_t position) { held_.erase(position); }

 private:
  std::uint64_t size_bytes_;
  std::uint64_t write_position_ = 0;
  std::set<std::uint64_t> held_;
};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    throw std::invalid_argument("expected DATA_DIRECTORY FRAME_COUNT PIECE_BYTES");
  }
  const std::uint64_t frame_count = std::stoull(arguments[2]);
  const std::uint64_t piece_bytes = std::stoull(arguments[3]);
  tfb::PieceProducer producer(arguments[1]);
  const std::span<std::uint8_t> region = producer.get_region();  // Register it with the hardware.
  if (piece_bytes == 0 || piece_bytes > region.size()) {
    throw std::invalid_argument("expected PIECE_BYTES from 1 to " + std::to_string(region.size()));
  }
  producer.prefault_region();
  // The pieces of an earlier process must not be overwritten, so the ring starts after their
  // release.
  tfb::RunAnnouncement run;
  while (true) {
    while (producer.poll_event()) continue;
    run = producer.get_run();
    if (run.is_active && producer.get_held_pieces().empty()) break;
    producer.wait_for_events(1s);
  }

  Ring ring(region.size());
  std::uint64_t pending_count = 0;
  std::uint64_t saved_count = 0;
  const auto poll_events = [&] {
    while (const auto event = producer.poll_event()) {
      if (event->kind == tfb::PieceEvent::Kind::kReleased) {
        ring.release_piece(event->id.tag);
        continue;
      }
      --pending_count;
      if (event->outcome == tfb::Outcome::kSaved) ++saved_count;
    }
  };
  const auto publish_frame = [&](std::uint64_t frame_id) {
    constexpr std::uint64_t kNoPosition = UINT64_MAX;
    if (!ring.has_space(piece_bytes)) {
      return producer.report_overflow({run.run_id, frame_id, kNoPosition});
    }
    const std::vector<tfb::Segment> segments = ring.list_next_segments(piece_bytes);
    for (const tfb::Segment& segment : segments) {  // The hardware does this.
      std::ranges::fill(region.subspan(segment.offset_bytes, segment.size_bytes), frame_id % 256);
    }
    const auto result =
        producer.publish_piece({run.run_id, frame_id, ring.get_write_position()}, segments);
    if (result == tfb::PublishResult::kQueued) ring.hold_piece(piece_bytes);
    return result;
  };

  const auto start_time = std::chrono::steady_clock::now();
  for (std::uint64_t index = 0; index < frame_count; ++index) {
    std::this_thread::sleep_until(start_time + index * 2800us);
    poll_events();
    if (publish_frame(run.first_frame_id + index) == tfb::PublishResult::kQueued) ++pending_count;
  }
  if (frame_count > 0) producer.finish_run(run.run_id, run.first_frame_id + frame_count - 1);
  while (pending_count > 0) {
    producer.wait_for_events(1s);
    poll_events();
  }
  std::cout << "saved " << saved_count << " of " << frame_count << " frames\n";
  return saved_count == frame_count ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 2;
}
