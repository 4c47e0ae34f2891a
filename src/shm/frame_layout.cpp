#include "shm/frame_layout.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

#include "base/checksum.h"
#include "protocol/frame_digest.h"

namespace tfb {

namespace {

static_assert(sizeof(SlotHeader) == 128);
constexpr std::uint64_t kSlotsOffset = round_up(sizeof(BufferHeader) + 1, sizeof(SlotHeader));
constexpr std::uint64_t kRedeliveryTimeOffset = 92;
constexpr std::uint64_t kRunTableChecksumOffset = 96;
constexpr std::uint64_t kOfferDeadlineOffset = 104;
static_assert(sizeof(BufferHeader) < kRedeliveryTimeOffset && kOfferDeadlineOffset < kOwnerOffset);

// In the first dimension of version 3: the second is buffer_bytes, not slot_bytes.
constexpr std::uint64_t kSharedRegionFlag = std::uint64_t{1} << 32;

bool needs_version3(FrameDimensions dimensions) {
  return dimensions.buffer_bytes != 0 || dimensions.slot_count > kMaxVersion2SlotCount;
}

std::uint64_t get_offers_offset(FrameDimensions dimensions) {
  return kSlotsOffset + dimensions.slot_count * sizeof(SlotHeader);
}

std::uint64_t get_tables_offset(FrameDimensions dimensions) {
  if (!needs_version3(dimensions)) return get_offers_offset(dimensions);
  return round_up(get_offers_offset(dimensions) + sizeof(OfferQueue::Bounds) +
                      OfferQueue::get_capacity(dimensions.slot_count) * sizeof(SlotIndex),
                  sizeof(SlotHeader));
}

std::uint64_t get_region_offset(FrameDimensions dimensions) {
  const std::uint64_t entry_count = dimensions.slot_count * dimensions.sender_count;
  return round_up(get_tables_offset(dimensions) + entry_count * sizeof(PieceEntry), kPageBytes);
}

std::uint64_t get_slot_stride(FrameDimensions dimensions) {
  return round_up(dimensions.slot_bytes, kPageBytes);
}

}  // namespace

std::uint64_t SlotHeader::encode_field(std::uint64_t frame_checksum, SlotField field,
                                       std::uint8_t value) {
  const std::array<std::uint64_t, 3> covered{frame_checksum, to_integer(field), value};
  return compute_checksum(get_object_bytes(covered)) << 8 | value;
}

std::optional<std::uint8_t> SlotHeader::decode_field(SlotField field) const {
  const std::uint64_t word = fields[to_integer(field)].load();
  const auto value = static_cast<std::uint8_t>(word);
  if (word != encode_field(table_checksum.load(), field, value)) return std::nullopt;
  return value;
}

std::uint64_t read_process_identity() {
  struct stat status {};
  if (stat("/proc/self/ns/pid", &status) != 0) return 0;
  return std::uint64_t{status.st_ino} << 32 | static_cast<std::uint32_t>(getpid());
}

void SlotHeader::seal_frame(const FrameHeader& header) {
  run_id.store(header.run_id);
  frame_id.store(header.frame_id);
  piece_count.store(header.piece_count);
  table_checksum.store(header.checksum);
  store_field(SlotField::kDeliveryCount, 0);
  store_field(SlotField::kIsReleased, 0);
  store_field(SlotField::kLostWorkerCount, 0);
  ambiguous_loss_count.store(0);
  store_field(SlotField::kIsSealed, 1);
}

BufferHeader make_frame_buffer_header(FrameDimensions dimensions) {
  check_parameter_range("slot_count", dimensions.slot_count, 1, kMaxSlotCount);
  const bool is_shared = dimensions.buffer_bytes != 0;
  check_parameter_range("slot_bytes", dimensions.slot_bytes, is_shared ? 0 : 1,
                        is_shared ? 0 : kMaxPieceBytes);
  check_parameter_range("buffer_bytes", dimensions.buffer_bytes, 0, kMaxPieceBytes);
  check_parameter_range("sender_count", dimensions.sender_count, 1, kMaxSenderCount);
  const std::uint64_t region_bytes = round_up(dimensions.buffer_bytes, kPageBytes) +
                                     dimensions.slot_count * get_slot_stride(dimensions);
  return {{kFrameBufferFormat.magic,
           needs_version3(dimensions) ? kFrameBufferFormat.version : kFixedSlotsVersion},
          get_region_offset(dimensions) + region_bytes,
          {dimensions.slot_count | (is_shared ? kSharedRegionFlag : 0),
           dimensions.slot_bytes + dimensions.buffer_bytes, dimensions.sender_count}};
}

FrameLayout::FrameLayout(const MappedFile& file) {
  const auto stored = get_buffer_header(file).dimensions;
  dimensions = {stored[0] & ~kSharedRegionFlag, stored[1], stored[2]};
  if ((stored[0] & kSharedRegionFlag) != 0)
    std::swap(dimensions.slot_bytes, dimensions.buffer_bytes);
  if (make_frame_buffer_header(dimensions).file_bytes != file.get_bytes().size() ||
      needs_version3(dimensions) != (get_buffer_header(file).format.version > kFixedSlotsVersion)) {
    throw std::runtime_error(file.get_path().string() + " has a corrupt header");
  }
  is_resized = file.get_array<Shared<std::uint8_t>>(sizeof(BufferHeader), 1).data();
  run_table_checksum = file.get_array<Shared<std::uint64_t>>(kRunTableChecksumOffset, 1).data();
  offer_deadline = file.get_array<Shared<std::int64_t>>(kOfferDeadlineOffset, 1).data();
  redelivery_time_s = file.get_array<Shared<std::uint32_t>>(kRedeliveryTimeOffset, 1).data();
  slots = file.get_array<SlotHeader>(kSlotsOffset, dimensions.slot_count);
  if (needs_version3(dimensions)) {
    const std::uint64_t offset = get_offers_offset(dimensions);
    offers = {file.get_array<OfferQueue::Bounds>(offset, 1).data(),
              file.get_array<Shared<SlotIndex>>(offset + sizeof(OfferQueue::Bounds),
                                                OfferQueue::get_capacity(dimensions.slot_count))};
  }
  tables = file.get_array<PieceEntry>(get_tables_offset(dimensions),
                                      dimensions.slot_count * dimensions.sender_count);
  region = file.get_bytes().subspan(get_region_offset(dimensions));
}

std::span<PieceEntry> FrameLayout::get_table(SlotIndex slot_index) const {
  return tables.subspan(slot_index * dimensions.sender_count, dimensions.sender_count);
}

std::span<std::uint8_t> FrameLayout::get_payload(SlotIndex slot_index) const {
  if (dimensions.buffer_bytes != 0) return region.first(dimensions.buffer_bytes);
  return region.subspan(slot_index * get_slot_stride(dimensions), dimensions.slot_bytes);
}

Extent FrameLayout::read_extent(SlotIndex slot_index) const {
  if (dimensions.buffer_bytes == 0)
    return {slot_index * get_slot_stride(dimensions), get_slot_stride(dimensions)};
  const auto pieces = read_pieces(slot_index, slots[slot_index].load_frame_header());
  if (!pieces) return {0, dimensions.buffer_bytes};
  std::uint64_t begin = dimensions.buffer_bytes;
  std::uint64_t end = 0;
  for (const PieceView& piece : *pieces) {
    const auto offset_bytes = static_cast<std::uint64_t>(piece.payload.data() - region.data());
    begin = std::min(begin, offset_bytes);
    end = std::max(end, offset_bytes + piece.payload.size());
  }
  return {begin, get_aligned_size(end - std::min(begin, end))};
}

FrameDigest FrameLayout::read_digest(SlotIndex slot_index, const FrameHeader& header) const {
  if (header.piece_count == 0) return FrameDigest{slots[slot_index].frame_digest.load()};
  return compute_frame_digest({header.run_id, header.frame_id},
                              get_table(slot_index).first(header.piece_count));
}

std::optional<std::vector<PieceView>> FrameLayout::read_pieces(SlotIndex slot_index,
                                                               const FrameHeader& header) const {
  return read_piece_table(header, get_table(slot_index), get_payload(slot_index));
}

void upgrade_frame_buffer(const MappedFile& file) {
  if (!file.try_lock(kClientLockOffset)) {
    throw std::runtime_error(fmt::format(
        "cannot upgrade {} from format version 1 while a client of the previous release has it "
        "open: restart the workers and monitors with this release's library",
        file.get_path().string()));
  }
  for (SlotHeader& slot : FrameLayout(file).slots) {
    const auto stored = std::bit_cast<std::array<std::uint8_t, 8>>(slot.frame_digest.load());
    const std::uint8_t delivery_count = stored[3];
    slot.store_field(SlotField::kIsSealed, stored[0]);
    slot.store_field(SlotField::kDeliveryCount, delivery_count);
    // A release without a delivery is damage.
    slot.store_field(SlotField::kIsReleased, delivery_count > 0 && stored[4] == 1 ? 1 : 0);
    slot.store_field(SlotField::kLostWorkerCount, std::min(stored[5], delivery_count));
  }
  const ByteView first_page = file.get_bytes().first(kPageBytes);
  file.sync_range(first_page);
  file.get_array<BufferHeader>(0, 1)[0].format.version = kFixedSlotsVersion;
  file.sync_range(first_page);
  file.unlock(kClientLockOffset);
}

}  // namespace tfb
