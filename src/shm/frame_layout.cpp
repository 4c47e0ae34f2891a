#include "shm/frame_layout.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"

namespace tfb {

namespace {

static_assert(sizeof(SlotHeader) == 128);
constexpr std::uint64_t kSlotsOffset = round_up(sizeof(BufferHeader) + 1, sizeof(SlotHeader));

std::uint64_t get_tables_offset(FrameDimensions dimensions) {
  return kSlotsOffset + dimensions.slot_count * sizeof(SlotHeader);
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
  survived_delivery.store(0);
  ambiguous_loss_count.store(0);
  store_field(SlotField::kIsSealed, 1);
}

BufferHeader make_frame_buffer_header(FrameDimensions dimensions) {
  check_parameter_range("slot_count", dimensions.slot_count, 1, kMaxSlotCount);
  check_parameter_range("slot_bytes", dimensions.slot_bytes, 1, kMaxPieceBytes);
  check_parameter_range("sender_count", dimensions.sender_count, 1, kMaxSenderCount);
  return {kFrameBufferFormat,
          get_region_offset(dimensions) + dimensions.slot_count * get_slot_stride(dimensions),
          {dimensions.slot_count, dimensions.slot_bytes, dimensions.sender_count}};
}

FrameLayout::FrameLayout(const MappedFile& file) {
  const auto stored = get_buffer_header(file).dimensions;
  dimensions = {stored[0], stored[1], stored[2]};
  if (make_frame_buffer_header(dimensions).file_bytes != file.get_bytes().size()) {
    throw std::runtime_error(file.get_path().string() + " has a corrupt header");
  }
  is_resized = file.get_array<Shared<std::uint8_t>>(sizeof(BufferHeader), 1).data();
  slots = file.get_array<SlotHeader>(kSlotsOffset, dimensions.slot_count);
  tables = file.get_array<PieceEntry>(get_tables_offset(dimensions),
                                      dimensions.slot_count * dimensions.sender_count);
  region = file.get_bytes().subspan(get_region_offset(dimensions));
}

std::span<PieceEntry> FrameLayout::get_table(SlotIndex slot_index) const {
  return tables.subspan(slot_index * dimensions.sender_count, dimensions.sender_count);
}

std::span<std::uint8_t> FrameLayout::get_payload(SlotIndex slot_index) const {
  return region.subspan(slot_index * get_slot_stride(dimensions), dimensions.slot_bytes);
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
    const auto& stored = slot.version_1_fields;
    const std::uint8_t delivery_count = stored[3];
    slot.store_field(SlotField::kIsSealed, stored[0]);
    slot.store_field(SlotField::kDeliveryCount, delivery_count);
    // A release without a delivery is damage.
    slot.store_field(SlotField::kIsReleased, delivery_count > 0 && stored[4] == 1 ? 1 : 0);
    slot.store_field(SlotField::kLostWorkerCount, std::min(stored[5], delivery_count));
  }
  const ByteView first_page = file.get_bytes().first(kPageBytes);
  file.sync_range(first_page);
  file.get_array<BufferHeader>(0, 1)[0].format = kFrameBufferFormat;
  file.sync_range(first_page);
  file.unlock(kClientLockOffset);
}

}  // namespace tfb
