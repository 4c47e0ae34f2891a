#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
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

// A replay overwrites the slots, so it must never use the directory of a node. It takes a node's
// lock, and a node refuses a directory with replay.lock.
FileDescriptor lock_replay_directory(const std::filesystem::path& directory) {
  const std::string subject = "data_directory=" + directory.string();
  create_directories(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) check_system_call(-1, "cannot lock " + subject);
    throw std::runtime_error("a node or another replay uses " + subject);
  }
  if (exists(directory / "identity")) {
    throw std::runtime_error(subject + " is not empty, and belongs to a node");
  }
  if (!exists(directory / "replay.lock") && !is_empty(directory)) {
    throw std::runtime_error(subject + " is not empty, and is not from an earlier replay");
  }
  open_file(directory / "replay.lock", O_RDWR | O_CREAT);
  return lock;
}

// The file stays, as a consumer may have it open, and may still hold a frame.
void discard_earlier_frames(const std::filesystem::path& path) {
  if (!exists(path)) return;
  const MappedFile buffer(path, O_RDWR, PROT_READ | PROT_WRITE);
  check_buffer_format(buffer, kFrameBufferFormat);
  for (SlotHeader& slot : FrameLayout(buffer).slots) slot.store_field(SlotField::kIsSealed, 0);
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
  explicit LocalReplay(const FrameStoreOptions& options) : store_(options) {
    for (const StoredSlot& stored : store_.get_stored_slots()) {
      if (stored.state == StoredSlotState::kHeld) delivery_counts_[stored.slot_index] = kInherited;
    }
  }

  // These return false after `timeout` without a release.
  bool wait_for_free_slot(Duration timeout) {
    return wait_until(timeout, [&] { return std::ranges::count(delivery_counts_, 0) > 0; });
  }
  bool wait_for_results(std::uint64_t frame_count, Duration timeout) {
    return wait_until(timeout, [&] {
      return result.released_frame_count + result.failed_frame_count == frame_count;
    });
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
    // Every recorded frame was offered to a worker, and a failed one was processed in part.
    store_.offer_slot(index, /*is_possible_redelivery=*/true);
    delivery_counts_[index] = 1;
  }

  LocalReplayResult result;

 private:
  // In delivery_counts_: a worker holds the slot with a frame of an earlier replay.
  static constexpr std::uint32_t kInherited = UINT32_MAX;

  bool wait_until(Duration timeout, const std::function<bool()>& is_done) {
    TimePoint deadline = get_deadline_after(timeout);
    while (true) {
      for (const SlotEvent& event : store_.poll_events()) {
        apply_event(event);
        deadline = get_deadline_after(timeout);
      }
      if (is_done()) return true;
      if (std::chrono::steady_clock::now() >= deadline) return false;
      pollfd request{.fd = store_.get_event_descriptor(), .events = POLLIN};
      poll(&request, 1, /*timeout_ms=*/100);
    }
  }

  void apply_event(const SlotEvent& event) {
    const bool is_released = event.kind == SlotEvent::Kind::kReleased;
    std::uint32_t& delivery_count = delivery_counts_[event.slot_index];
    if (!is_released && delivery_count < kMaxDeliveryCount) {
      ++delivery_count;
      store_.offer_slot(event.slot_index, /*is_possible_redelivery=*/true);
      return;
    }
    if (delivery_count != kInherited) {
      ++(is_released ? result.released_frame_count : result.failed_frame_count);
    }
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
  const FileDescriptor lock = lock_replay_directory(data_directory);
  discard_earlier_frames(data_directory / kFrameBufferName);
  LocalReplay replay(make_store_options(recording, data_directory));
  TimePoint due_time = std::chrono::steady_clock::now();
  for (std::uint64_t index = 0; index < options.frame_count; ++index) {
    std::this_thread::sleep_until(due_time);
    if (!replay.wait_for_free_slot(options.timeout)) return replay.result;
    replay.offer_frame(recording.get_frame(index));
    due_time = std::max(due_time + options.frame_period, std::chrono::steady_clock::now());
  }
  replay.wait_for_results(options.frame_count, options.timeout);
  return replay.result;
}

}  // namespace tfb
