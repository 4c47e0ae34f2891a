#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "base/mapped_file.h"
#include "receiver/standalone_receiver.h"
#include "receiver/worker_watchdog.h"
#include "recording/replay/payload_copy.h"
#include "recording/replay/replay.h"
#include "shm/frame_layout.h"
#include "shm/frame_store.h"

namespace tfb {

namespace {

constexpr std::uint32_t kSlotCount = 6;
constexpr std::uint32_t kMaxDeliveryCount = 3;
constexpr Duration kPollPeriod = 100ms;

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

std::vector<SlotIndex> list_held_slots(const FrameStore& store) {
  std::vector<SlotIndex> indices;
  for (const StoredSlot& stored : store.get_stored_slots()) {
    if (stored.state == StoredSlotState::kHeld) indices.push_back(stored.slot_index);
  }
  return indices;
}

// No processing time is declared. A worker with one frame counts as hung after half of `timeout`.
double get_capacity_hz(Duration timeout) {
  return WorkerWatchdog::kTimeoutFactor / to_seconds(std::max<Duration>(timeout / 2, 1s));
}

class LocalReplay : public StandaloneReceiver {
 public:
  LocalReplay(const LoadedRecording& recording, FrameStore& store, Duration timeout,
              const std::function<bool()>& is_interrupted)
      : StandaloneReceiver(kSlotCount, get_capacity_hz(timeout), kMaxDeliveryCount,
                           list_held_slots(store),
                           /*max_stop_duration=*/WorkerWatchdog::kMinTimeout / 2),
        recording_(recording),
        store_(store),
        timeout_(timeout),
        is_interrupted_(is_interrupted) {}

  void deliver_frames(const ReplayOptions& options) {
    TimePoint due_time = std::chrono::steady_clock::now();
    for (std::uint64_t index = 0; index < options.frame_count; ++index) {
      if (!wait_until([&] { return has_free_slot(); }, due_time)) return;
      add_frame(index, std::chrono::steady_clock::now());
      due_time = std::max(due_time + options.frame_period, std::chrono::steady_clock::now());
    }
    wait_until([&] {
      return result.released_frame_count + result.failed_frame_count == options.frame_count;
    });
  }

  LocalReplayResult result;

 private:
  // Returns false after an interruption, or `timeout` in which the workers could have acted, and
  // have not. Before `start_time` it only serves the workers: it does not return, and `timeout`
  // does not elapse.
  bool wait_until(const std::function<bool()>& is_done, TimePoint start_time = kLongAgo) {
    TimePoint deadline = std::max(start_time, std::chrono::steady_clock::now()) + timeout_;
    while (!is_interrupted_()) {
      const std::vector<SlotEvent> events = store_.poll_events();
      for (const SlotEvent& event : events) event.apply_to(get_receiver());
      const WorkerStatus status = store_.get_worker_status();
      get_receiver().set_worker_status(status);
      advance_time(std::chrono::steady_clock::now());
      if (const TimePoint now = std::chrono::steady_clock::now(); now < start_time) {
        wait_for_workers(std::min(start_time - now, kPollPeriod));
        continue;
      }
      if (is_done()) return true;
      const std::size_t frame_count = kSlotCount - get_receiver().get_counters().free_slot_count;
      const bool withholds_frame =
          !status.is_absent && !status.has_open_offer && frame_count > status.held_slots.size();
      if (!events.empty() || withholds_frame) deadline = get_deadline_after(timeout_);
      if (std::chrono::steady_clock::now() >= deadline) return false;
      wait_for_workers(kPollPeriod);
    }
    return false;
  }

  void wait_for_workers(Duration timeout) const {
    pollfd request{.fd = store_.get_event_descriptor(), .events = POLLIN};
    const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    ppoll(&request, 1, &limit, nullptr);
  }

  void seal_slot(SlotIndex index, std::uint64_t frame_index) override {
    const FrameView& frame = recording_.get_frame(frame_index);
    std::vector<PieceLocation> locations;
    std::vector<PayloadCopy> copies;
    std::uint64_t offset_bytes = 0;
    for (const PieceView& piece : frame.pieces) {
      copies.push_back({piece.payload, store_.get_slot_memory(index).data() + offset_bytes});
      locations.push_back({static_cast<SenderId>(piece.sender_id), offset_bytes,
                           piece.payload.size(), piece.checksum});
      offset_bytes += get_aligned_size(piece.payload.size());
    }
    copy_payloads(copies);
    store_.seal_slot(index, {frame.run_id, frame.frame_id}, locations);
  }

  // Every recorded frame was offered to a worker, and a failed one was processed in part.
  void offer_slot(SlotIndex index, bool /*is_possible_redelivery*/) override {
    store_.offer_slot(index, /*is_possible_redelivery=*/true);
  }
  bool withdraw_slot(SlotIndex index) override { return store_.withdraw_slot(index); }
  void clear_slot(SlotIndex index) override { store_.clear_slot(index); }
  void finish_frame(std::uint64_t /*frame_index*/, bool is_released) override {
    ++(is_released ? result.released_frame_count : result.failed_frame_count);
  }

  const LoadedRecording& recording_;
  FrameStore& store_;
  Duration timeout_;
  const std::function<bool()>& is_interrupted_;
};

}  // namespace

LocalReplayResult replay_to_consumers(const LoadedRecording& recording,
                                      const ReplayOptions& options,
                                      const std::filesystem::path& data_directory,
                                      const std::function<bool()>& is_interrupted) {
  const FileDescriptor lock = lock_replay_directory(data_directory);
  discard_earlier_frames(data_directory / kFrameBufferName);
  FrameStore store(make_store_options(recording, data_directory));
  store.publish_runs({});  // An incomplete table ends no run, and has no sender names.
  LocalReplay replay(recording, store, options.timeout, is_interrupted);
  replay.deliver_frames(options);
  // No frame may follow its run's end. One that a worker holds has preceded it.
  for (SlotIndex index = 0; index < kSlotCount; ++index)
    static_cast<void>(store.withdraw_slot(index));
  store.publish_runs({.is_complete = true});
  return replay.result;
}

}  // namespace tfb
