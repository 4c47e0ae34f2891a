// The receiver's side of the frame buffer, which it shares with any number of FrameConsumers.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/buffer_content.h"
#include "protocol/worker_loss.h"
#include "protocol/worker_report.h"
#include "tfb/frame_view.h"

namespace tfb {

struct FrameStoreOptions {
  std::filesystem::path data_directory;  // Exists, and is locked by the caller.
  std::uint32_t slot_count = 0;
  std::uint64_t slot_bytes = 0;
  std::uint32_t sender_count = 0;
  bool prefaults_small_slots = false;
  // Further entries in a new buffer's piece tables, for frames of runs that had more senders.
  std::uint32_t spare_piece_count = 0;
};

struct SlotEvent {
  enum class Kind : std::uint8_t {
    kReleased,
    kWorkerLost,
    kWorkerSurvived,
    kWorkerStopped,
  };
  Kind kind{};
  SlotIndex slot_index = 0;
  WorkerLoss loss;          // For kWorkerLost.
  WorkerSurvival survival;  // For kWorkerSurvived.
  bool operator==(const SlotEvent&) const = default;

  void apply_to(auto& receiver) const {
    switch (kind) {
      case Kind::kReleased:
        return receiver.release_slot(slot_index);
      case Kind::kWorkerLost:
        return receiver.record_worker_loss(slot_index, loss);
      case Kind::kWorkerSurvived:
        return receiver.record_worker_survival(slot_index, survival);
      case Kind::kWorkerStopped:
        return receiver.record_worker_stop(slot_index);
    }
  }
};

// Workers map the buffer read-only, and hold a slot through a file lock that the kernel drops when
// they exit. Only the const methods are thread-safe.
class FrameStore {
 public:
  // A worker's exit does not signal the event descriptor: call poll_events at least this often.
  static constexpr Duration kWorkerCheckPeriod = 1s;

  // Opens the buffer and verifies the stored frames, or creates it and reserves its space. Throws
  // std::runtime_error with the cause.
  explicit FrameStore(const FrameStoreOptions& options);
  ~FrameStore();

  // The slots as the constructor found them, for ReceiverOptions::stored_slots.
  const std::vector<StoredSlot>& get_stored_slots() const;
  // Those with a wrong checksum. An intact payload is kept, and counts as delivered and unreleased.
  const std::vector<SlotIndex>& get_damaged_slots() const;
  // Returns the pieces of the sealed slot that holds `key`, valid until that slot is cleared.
  std::optional<std::vector<PieceView>> find_frame(FrameKey key) const;
  // Verifies the checksums of a sealed slot.
  bool is_slot_intact(SlotIndex slot_index) const;
  // At least sender_count.
  std::uint32_t get_max_piece_count() const;
  // Page-aligned, slot_bytes long, and valid for the life of the store.
  std::span<std::uint8_t> get_slot_memory(SlotIndex slot_index) const;

  // Records that the slot holds the complete frame `key`. `pieces` may be in any order.
  void seal_slot(SlotIndex slot_index, FrameKey key, std::span<const PieceLocation> pieces);
  // False on tmpfs, where sync_slot does nothing.
  bool is_sync_required() const;
  // Blocks until a sealed slot is durable. Throws std::system_error.
  void sync_slot(SlotIndex slot_index) const;

  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery);
  // Returns false if a worker has acquired the slot; a SlotEvent then follows.
  [[nodiscard]] bool withdraw_slot(SlotIndex slot_index);
  void clear_slot(SlotIndex slot_index);
  // Blocks until a sealed slot is in a synced recording in `directory`, and returns the file's
  // path. No other frame's file is replaced. Throws std::runtime_error, and the slot stays as it
  // is.
  std::filesystem::path quarantine_slot(SlotIndex slot_index,
                                        const std::filesystem::path& directory) const;

  // Readable when poll_events has work to do.
  int get_event_descriptor() const;
  std::vector<SlotEvent> poll_events();
  WorkerStatus get_worker_status() const;
  // True if the buffer or a pipe is no longer in the data directory, so that no worker can attach.
  bool has_deleted_file() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
