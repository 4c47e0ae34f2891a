// The receiver's side of the frame buffer, which it shares with any number of FrameConsumers.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/buffer_content.h"
#include "protocol/run_table.h"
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
  std::uint64_t buffer_bytes = 0;  // Instead of slot_bytes: one region for frames of any size.
};

struct SlotEvent {
  enum class Kind : std::uint8_t { kReleased, kWorkerLost };
  Kind kind{};
  SlotIndex slot_index = 0;
  bool is_abandoned = false;  // See Receiver::record_worker_loss.
  bool operator==(const SlotEvent&) const = default;

  void apply_to(auto& receiver) const {
    if (kind == Kind::kReleased) return receiver.release_slot(slot_index);
    receiver.record_worker_loss(slot_index, is_abandoned);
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
  // With buffer_bytes, gives `extent` to an empty slot until clear_slot. It aborts on an overlap.
  void reserve_extent(SlotIndex slot_index, Extent extent);
  // The slot's extent, or its slot_bytes. Not thread-safe; valid for the life of the store.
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
  // See ReceiverOutput for these three. If the table cannot be written, poll_events tries again.
  void set_offer_deadline(TimePoint deadline);
  void set_redelivery_time(TimePoint time);
  void publish_runs(const RunTable& table);
  void clear_slot(SlotIndex slot_index);
  // Blocks until a sealed slot is in a synced recording in `directory`, and returns the file's
  // path. No other frame's file is replaced. Throws std::runtime_error, and the slot stays as it
  // is.
  std::filesystem::path quarantine_slot(SlotIndex slot_index,
                                        const std::filesystem::path& directory) const;

  // Readable when poll_events has work to do.
  int get_event_descriptor() const;
  std::vector<SlotEvent> poll_events();
  // Of the slot's latest SlotEvent, if that is a release whose worker has stored its times.
  std::optional<ProcessingInterval> find_processing_interval(SlotIndex slot_index) const;
  WorkerStatus get_worker_status();
  // True if the buffer or a pipe is no longer in the data directory, so that no worker can attach.
  bool has_deleted_file() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
