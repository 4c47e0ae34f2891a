// The layout of a frame buffer; see docs/reference/buffer-format.md.
#pragma once

#include "base/frame_header.h"
#include "protocol/extent.h"
#include "shm/offer_queue.h"

namespace tfb {

inline constexpr BufferFormat kFrameBufferFormat{{'T', 'F', 'B', 'S', 'L', 'O', 'T', 'S'}, 3};
// A buffer that needs nothing of version 3 has this one, which the clients of release 0.3.0 open.
inline constexpr std::uint64_t kFixedSlotsVersion = 2;
inline constexpr std::uint64_t kMaxVersion2SlotCount = 64;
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
inline constexpr std::int64_t kMinProcessToken = 16384;
static_assert(get_process_lock_offset(kMaxSlotCount) < kMinProcessToken);
inline constexpr std::int64_t kMaxProcessToken = std::int64_t{1} << 62;

// The state of a slot that a restarted receiver trusts. Sealing resets it.
enum class SlotField : std::uint8_t {
  kIsSealed,
  kDeliveryCount,    // Raised by the worker that holds the slot's lock.
  kIsReleased,       // Set by that worker.
  kLostWorkerCount,  // The deliveries that a running receiver has seen end without a release.
  kCount
};

// It lies in one disk sector, so that a power loss cannot combine the fields of two frames.
struct alignas(128) SlotHeader {
  // The FrameHeader of the last sealed frame. It stays after the slot is cleared, for monitors.
  Shared<std::uint64_t> run_id, frame_id, piece_count, table_checksum;
  // The token of the receiver process that offers the slot, or 0. It is stored last.
  Shared<std::int64_t> offer_token;
  // Increases with every offer of any slot; 0 until the sealed frame is first offered.
  Shared<std::uint64_t> offer_sequence;
  // Only with piece_count 0: of a released frame whose piece table a resize has dropped. Format
  // version 1 has its state fields here.
  Shared<std::uint64_t> frame_digest;
  // Indexed by SlotField. Each has its value in the low byte, and a checksum in the others.
  std::array<Shared<std::uint64_t>, to_integer(SlotField::kCount)> fields;
  // Clients of release 0.3.0 write the reserved bytes.
  std::array<std::uint8_t, 4> reserved_1;
  Shared<std::uint8_t> is_possible_redelivery;
  // The offer is open while kDeliveryCount is below this number.
  Shared<std::uint8_t> offered_delivery_count;
  std::array<std::uint8_t, 2> reserved_2;
  // The worker writes both before the release flag. Each offer resets them.
  Shared<std::int64_t> release_time;         // In nanoseconds of the MachineClock.
  Shared<std::uint32_t> processing_time_us;  // 0 if it is unknown, or does not fit.
  // Nonzero if the worker has ended the latest delivery without a release. Each offer resets it.
  Shared<std::uint32_t> is_abandoned;
  std::array<std::uint8_t, 5> reserved_3;
  Shared<std::uint8_t> ambiguous_loss_count;  // See StoredSlot. Sealing resets it.
  std::array<std::uint8_t, 2> reserved_4;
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
  bool is_released() const {
    return static_cast<std::uint8_t>(fields[to_integer(SlotField::kIsReleased)].load()) != 0 &&
           load_field(SlotField::kIsReleased) != 0;
  }
  bool has_open_offer() const {
    return offer_token.load() != 0 && load_delivery_count() < offered_delivery_count.load();
  }
};
static_assert(offsetof(SlotHeader, release_time) == 96 &&
              offsetof(SlotHeader, is_abandoned) == 108 &&
              offsetof(SlotHeader, ambiguous_loss_count) == 117 &&
              offsetof(SlotHeader, worker_identity) == 120);

struct FrameDimensions {
  std::uint64_t slot_count = 0;
  std::uint64_t slot_bytes = 0;
  std::uint64_t sender_count = 0;
  std::uint64_t buffer_bytes = 0;  // Either this or slot_bytes is 0.
};

// Throws std::runtime_error if a dimension is out of range.
BufferHeader make_frame_buffer_header(FrameDimensions dimensions);

struct FrameLayout {
  // Throws std::runtime_error if the header's dimensions do not match the file.
  explicit FrameLayout(const MappedFile& file);

  std::span<PieceEntry> get_table(SlotIndex slot_index) const;
  // What the offsets of the slot's pieces refer to: with buffer_bytes, the whole region.
  std::span<std::uint8_t> get_payload(SlotIndex slot_index) const;
  // The part of the region that has the slot's frame; all of it if a damaged table hides that.
  Extent read_extent(SlotIndex slot_index) const;
  // Returns nullopt unless the slot's piece table matches `header`. It reads no payload.
  std::optional<std::vector<PieceView>> read_pieces(SlotIndex slot_index,
                                                    const FrameHeader& header) const;
  // Requires that read_pieces accepts `header`.
  FrameDigest read_digest(SlotIndex slot_index, const FrameHeader& header) const;

  FrameDimensions dimensions;
  // Set before the receiver replaces the file by one of other dimensions.
  Shared<std::uint8_t>* is_resized = nullptr;
  Shared<std::uint64_t>* run_table_checksum = nullptr;  // See run_table_file.h.
  // In nanoseconds of the MachineClock. No offer is valid from then on; 0 means no deadline.
  Shared<std::int64_t>* offer_deadline = nullptr;
  // In seconds of the MachineClock. A frame that is acquired from then on is a possible redelivery;
  // 0 means no such time.
  Shared<std::uint32_t>* redelivery_time_s = nullptr;
  std::span<SlotHeader> slots;
  std::optional<OfferQueue> offers;  // From version 3 on.
  std::span<PieceEntry> tables;
  std::span<std::uint8_t> region;
};

// Converts a writable file of version 1 in place; a crash leaves a valid file of either version.
// Throws std::runtime_error while a client of version 1 has it open.
void upgrade_frame_buffer(const MappedFile& file);

}  // namespace tfb
