#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <thread>

#include "base/mapped_file.h"
#include "recording/replay/replay.h"
#include "shm/frame_layout.h"
#include "shm/frame_store.h"

namespace tfb {

namespace {

constexpr std::uint32_t kSlotCount = 6;
constexpr std::uint32_t kMaxDeliveryCount = 3;

// A replay overwrites the slots, so it must never use the directory of a receiver.
MappedFile lock_replay_directory(const std::filesystem::path& directory) {
  const auto lock_path = directory / "replay.lock";
  create_directories(directory);
  if (!exists(lock_path) && !is_empty(directory)) {
    throw std::runtime_error("data_directory=" + directory.string() +
                             " is not empty, and is not from an earlier replay");
  }
  MappedFile lock(lock_path, O_RDWR | O_CREAT, PROT_READ);
  if (!lock.try_lock(0)) throw std::runtime_error("another replay uses " + directory.string());
  // Discard what an interrupted replay left. The file stays, as a consumer may have it open.
  if (exists(directory / kFrameBufferName)) {
    const MappedFile buffer(directory / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE);
    for (SlotHeader& slot : FrameLayout(buffer).slots) slot.store_field(SlotField::kIsSealed, 0);
  }
  return lock;
}

FrameStoreOptions make_store_options(const LoadedRecording& recording,
                                     const std::filesystem::path& directory) {
  FrameStoreOptions options{directory, kSlotCount, 1, 1};
  for (const FrameView& frame : recording.get_frames()) {
    std::uint64_t frame_bytes = 0;
    for (const PieceView& piece : frame.pieces)
      frame_bytes += get_aligned_size(piece.payload.size());
    options.slot_bytes = std::max(options.slot_bytes, frame_bytes);
    options.sender_count = std::max<std::uint32_t>(options.sender_count, frame.pieces.size());
  }
  return options;
}

class LocalReplay {
 public:
  explicit LocalReplay(const FrameStoreOptions& options) : store_(options) {}

  // Returns false if more than max_used_count slots are in use after `timeout` without a release.
  bool wait_for_workers(std::uint32_t max_used_count, Duration timeout) {
    TimePoint deadline = get_deadline_after(timeout);
    while (true) {
      for (const SlotEvent& event : store_.poll_events()) {
        apply_event(event);
        deadline = get_deadline_after(timeout);
      }
      if (kSlotCount - std::ranges::count(delivery_counts_, 0) <= max_used_count) return true;
      if (std::chrono::steady_clock::now() >= deadline) return false;
      pollfd request{.fd = store_.get_event_descriptor(), .events = POLLIN};
      poll(&request, 1, /*timeout_ms=*/100);
    }
  }

  void offer_frame(const FrameView& frame) {
    const auto index =
        static_cast<SlotIndex>(std::ranges::find(delivery_counts_, 0) - delivery_counts_.begin());
    std::vector<PieceLocation> locations;
    std::uint64_t offset_bytes = 0;
    for (const PieceView& piece : frame.pieces) {
      std::ranges::copy(piece.payload, store_.get_slot_memory(index).data() + offset_bytes);
      locations.push_back({static_cast<SenderId>(piece.sender_id), offset_bytes,
                           piece.payload.size(), piece.checksum});
      offset_bytes += get_aligned_size(piece.payload.size());
    }
    store_.seal_slot(index, {frame.run_id, frame.frame_id}, locations);
    store_.offer_slot(index, /*is_possible_redelivery=*/false);
    delivery_counts_[index] = 1;
  }

  LocalReplayResult result;

 private:
  void apply_event(const SlotEvent& event) {
    const bool is_released = event.kind == SlotEvent::Kind::kReleased;
    std::uint32_t& delivery_count = delivery_counts_[event.slot_index];
    if (!is_released && delivery_count < kMaxDeliveryCount) {
      ++delivery_count;
      store_.offer_slot(event.slot_index, /*is_possible_redelivery=*/true);
      return;
    }
    ++(is_released ? result.released_frame_count : result.failed_frame_count);
    store_.clear_slot(event.slot_index);
    delivery_count = 0;
  }

  FrameStore store_;
  std::array<std::uint32_t, kSlotCount> delivery_counts_{};  // 0 for a free slot.
};

}  // namespace

LocalReplayResult replay_to_consumers(const LoadedRecording& recording,
                                      const ReplayOptions& options,
                                      const std::filesystem::path& data_directory) {
  const MappedFile lock = lock_replay_directory(data_directory);
  LocalReplay replay(make_store_options(recording, data_directory));
  TimePoint due_time = std::chrono::steady_clock::now();
  for (std::uint64_t index = 0; index < options.frame_count; ++index) {
    std::this_thread::sleep_until(due_time);
    if (!replay.wait_for_workers(kSlotCount - 1, options.timeout)) return replay.result;
    replay.offer_frame(recording.get_frame(index));
    due_time = std::max(due_time + options.frame_period, std::chrono::steady_clock::now());
  }
  replay.wait_for_workers(0, options.timeout);
  return replay.result;
}

}  // namespace tfb
