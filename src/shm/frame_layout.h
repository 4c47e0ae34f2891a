// The layout of a frame buffer; see docs/buffer-format.md.
#pragma once

#include "base/frame_header.h"
#include "protocol/ids.h"
#include "shm/buffer_file.h"

namespace tfb {

inline constexpr BufferFormat kFrameBufferFormat{{'T', 'F', 'B', 'S', 'L', 'O', 'T', 'S'}, 2};
inline constexpr const char* kFrameBufferName = "frames.buffer";
inline constexpr const char* kWorkerNotifierName = "workers.fifo";
inline constexpr const char* kReceiverNotifierName = "receiver.fifo";

// A worker holds this lock from before it acquires the slot until after it releases it. The kernel
// would merge adjacent locks, and then need memory to unlock one.
constexpr std::int64_t get_slot_lock_offset(SlotIndex slot_index) {
  return 2 + 2 * std::int64_t{slot_index};
}

// With the slot's lock, a worker holds this lock of its process, whose id the kernel translates to
// the receiver's PID namespace.
constexpr std::int64_t get_process_lock_offset(SlotIndex slot_index) {
  return get_slot_lock_offset(slot_index) + 1;
}

// The inode number of this process's PID namespace in the high half, and its id there in the low
// half. 0 without /proc. The kernel drops the lock above if the process closes any of its clients.
std::uint64_t read_process_identity();

// A receiver process locks a random offset in this range, its token, while it lives.
inline constexpr std::int64_t kMinProcessToken = 1024;
inline constexpr std::int64_t kMaxProcessToken = std::int64_t{1} << 62;

// A consumer shares this lock of its process.
constexpr std::int64_t get_consumer_lock_offset(std::uint32_t worker_process_id) {
  return kMaxProcessToken + 1 + worker_process_id;
}

// The state of a slot that a restarted receiver trusts. Sealing resets it.
enum class SlotField : std::uint8_t {
  kIsSealed,
  kDeliveryCount,    // Raised by the worker that holds the slot's lock.
  kIsReleased,       // Set by that worker.
  kLostWorkerCount,  // The deliveries that a running receiver has seen end without a release.
  kCount
};

// Names one delivery of one frame in a word, which is never 0.
struct DeliveryToken {
  static constexpr std::uint64_t kBatchFlag = 1 << 14;     // See WorkerSurvival::is_of_batch.
  static constexpr std::uint64_t kOwnErrorFlag = 1 << 15;  // See WorkerSurvival::is_own_error.

  static DeliveryToken create(std::uint64_t table_checksum, SlotIndex slot_index,
                              std::uint8_t delivery_count) {
    return {table_checksum << 16 | std::uint64_t{slot_index} << 8 | delivery_count};
  }
  SlotIndex get_slot_index() const { return (word >> 8) % kMaxSlotCount; }
  std::uint8_t get_delivery_count() const { return static_cast<std::uint8_t>(word); }
  bool is_of_frame(std::uint64_t table_checksum) const {
    return word != 0 && word >> 16 << 16 == table_checksum << 16;
  }

  std::uint64_t word = 0;
};

// It lies in one disk sector, so that a power loss cannot combine the fields of two frames.
struct alignas(128) SlotHeader {
  // The FrameHeader of the last sealed frame. It stays after the slot is cleared, for monitors.
  Shared<std::uint64_t> run_id, frame_id, piece_count, table_checksum;
  // The token of the receiver process that offers the slot, or 0. It is stored last.
  Shared<std::int64_t> offer_token;
  // Increases with every offer of any slot; 0 until the sealed frame is first offered.
  Shared<std::uint64_t> offer_sequence;
  std::array<std::uint8_t, 8> version_1_fields;
  // Indexed by SlotField. Each has its value in the low byte, and a checksum in the others.
  std::array<Shared<std::uint64_t>, to_integer(SlotField::kCount)> fields;
  // Of the latest delivery: any number that the consumers of one process share.
  Shared<std::uint32_t> worker_process_id;
  Shared<std::uint8_t> is_possible_redelivery;
  // The offer is open while kDeliveryCount is below this number.
  Shared<std::uint8_t> offered_delivery_count;
  // A DeliveryToken, or 0. A worker that has abandoned that delivery writes it, without the slot's
  // lock, when it asks for another frame.
  Shared<std::uint64_t> survived_delivery;
  // They order the deliveries of one process, and each offer resets them: the number of frames that
  // it had abandoned before it acquired this one, and that number after it abandoned this one.
  Shared<std::uint32_t> acquisition_epoch, abandonment_epoch;
  Shared<std::uint32_t> consumer_epoch;  // That number when the consumer was created.
  // At the delivery's end, the other frames that its consumer held or had just abandoned.
  Shared<std::uint8_t> other_frame_count;
  Shared<std::uint8_t> ambiguous_loss_count;  // See StoredSlot. Sealing resets it.
  // The part of acquisition_epoch since the process last replaced all its consumers. It saturates.
  Shared<std::uint16_t> generation_abandonment_count;
  Shared<std::uint64_t> worker_identity;  // See read_process_identity. Each offer resets it.

  // The checksum covers table_checksum too, so a field is valid for one frame only.
  static std::uint64_t encode_field(std::uint64_t frame_checksum, SlotField field,
                                    std::uint8_t value);
  // Returns nullopt if the field is damaged, or while a worker writes it.
  std::optional<std::uint8_t> decode_field(SlotField field) const;
  std::uint8_t load_field(SlotField field) const { return decode_field(field).value_or(0); }
  void store_field(SlotField field, std::uint8_t value) {
    fields[to_integer(field)].store(encode_field(table_checksum.load(), field, value));
  }

  // Stores the header and resets the fields. The sealed flag comes last.
  void seal_frame(const FrameHeader& header);
  FrameHeader load_frame_header() const {
    return {run_id.load(), frame_id.load(), piece_count.load(), table_checksum.load()};
  }
  FrameKey load_key() const { return {run_id.load(), frame_id.load()}; }
  std::uint8_t load_delivery_count() const { return load_field(SlotField::kDeliveryCount); }
  bool is_sealed() const { return load_field(SlotField::kIsSealed) != 0; }
  // Also true if the sealed flag is damaged.
  bool may_be_sealed() const {
    return (table_checksum.load() != 0 || run_id.load() != 0) &&
           decode_field(SlotField::kIsSealed) != 0;
  }
  bool is_released() const { return load_field(SlotField::kIsReleased) != 0; }
  bool was_abandoned_before(const SlotHeader& other) const {
    return abandonment_epoch.load() != 0 &&
           abandonment_epoch.load() <= other.acquisition_epoch.load();
  }
  bool has_open_offer() const {
    return offer_token.load() != 0 && load_delivery_count() < offered_delivery_count.load();
  }
};

struct FrameDimensions {
  std::uint64_t slot_count = 0;
  std::uint64_t slot_bytes = 0;
  std::uint64_t sender_count = 0;
};

// Throws std::runtime_error if a dimension is out of range.
BufferHeader make_frame_buffer_header(FrameDimensions dimensions);

struct FrameLayout {
  // Throws std::runtime_error if the header's dimensions do not match the file.
  explicit FrameLayout(const MappedFile& file);

  std::span<PieceEntry> get_table(SlotIndex slot_index) const;
  std::span<std::uint8_t> get_payload(SlotIndex slot_index) const;
  // Returns nullopt unless the slot's piece table matches `header`. It reads no payload.
  std::optional<std::vector<PieceView>> read_pieces(SlotIndex slot_index,
                                                    const FrameHeader& header) const;

  FrameDimensions dimensions;
  // Set before the receiver replaces the file by one of other dimensions.
  Shared<std::uint8_t>* is_resized = nullptr;
  std::span<SlotHeader> slots;
  std::span<PieceEntry> tables;
  std::span<std::uint8_t> region;
};

// Converts a writable file of version 1 in place; a crash leaves a valid file of either version.
// Throws std::runtime_error while a client of version 1 has it open.
void upgrade_frame_buffer(const MappedFile& file);

}  // namespace tfb
