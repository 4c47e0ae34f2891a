#include "shm/frame_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/file_content.h"
#include "protocol/free_extents.h"

namespace tfb {

namespace {

bool has_unreleased_frame(const SlotHeader& slot) {
  return slot.may_be_sealed() && !slot.is_released();
}

bool have_equal_slots(FrameDimensions first, FrameDimensions second) {
  return first.slot_count == second.slot_count && first.slot_bytes == second.slot_bytes &&
         first.buffer_bytes == second.buffer_bytes;
}

// A released slot is the only record of its release until the log has it.
void check_content_fits(const MappedFile& file, FrameDimensions next) {
  const FrameLayout layout(file);
  const FrameDimensions stored = layout.dimensions;
  const std::uint64_t count = std::ranges::count_if(layout.slots, &SlotHeader::may_be_sealed);
  if (std::ranges::any_of(layout.slots, has_unreleased_frame)
          ? have_equal_slots(stored, next) && stored.sender_count <= next.sender_count
          : count <= next.slot_count) {
    return;
  }
  throw std::runtime_error(fmt::format(
      "{} holds {} frames with slot_count={}, {}={} and sender_count={}: keep these sizes "
      "until the receiver is drained",
      file.get_path().string(), count, stored.slot_count,
      stored.buffer_bytes == 0 ? "slot_bytes" : "buffer_bytes",
      stored.slot_bytes + stored.buffer_bytes, stored.sender_count));
}

void save_content(const MappedFile& file) {
  const FrameLayout layout(file);
  std::vector<ByteView> ranges{file.get_bytes().first(file.get_offset(layout.region.data()))};
  for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
    const SlotHeader& slot = layout.slots[index];
    if (!has_unreleased_frame(slot)) continue;
    if (file.is_locked_elsewhere(get_slot_lock_offset(index))) {
      throw std::runtime_error(fmt::format(
          "{} must be replaced for more than sender_count={}, and a worker holds frame_id={}: "
          "start the receiver again after its release",
          file.get_path().string(), layout.dimensions.sender_count, slot.frame_id.load()));
    }
    const auto pieces = layout.read_pieces(index, slot.load_frame_header());
    for (const PieceView& piece : pieces.value_or(std::vector<PieceView>{})) {
      ranges.push_back(piece.payload);
    }
  }
  save_previous_buffer(file, ranges);
}

// Returns false if the file is to be replaced.
bool prepare_existing_buffer(const MappedFile& file, FrameDimensions next,
                             std::uint32_t min_piece_count) {
  if (get_buffer_header(file).format.version == 1) upgrade_frame_buffer(file);
  const FrameLayout layout(file);
  const std::uint64_t piece_count = layout.dimensions.sender_count;
  if (have_equal_slots(layout.dimensions, next) &&
      (piece_count == next.sender_count ||
       (piece_count >= min_piece_count &&
        std::ranges::any_of(layout.slots, has_unreleased_frame)))) {
    layout.is_resized->store(0);
    return true;
  }
  check_content_fits(file, next);
  if (std::ranges::any_of(layout.slots, &SlotHeader::may_be_sealed)) save_content(file);
  layout.is_resized->store(1);
  return false;
}

void carry_over_slots(const MappedFile& previous_file, const MappedFile& next_file) {
  const FrameLayout previous(previous_file);
  const FrameLayout next(next_file);
  check_content_fits(previous_file, next.dimensions);
  SlotIndex next_index = 0;
  for (SlotIndex index = 0; index < previous.slots.size(); ++index) {
    const SlotHeader& slot = previous.slots[index];
    const FrameHeader header = slot.load_frame_header();
    const auto pieces = previous.read_pieces(index, header);
    if (!slot.may_be_sealed() || !pieces) continue;  // A damaged frame is fetched again.
    SlotHeader& next_slot = next.slots[next_index];
    if (slot.is_released()) {
      next_slot.frame_digest.store(to_integer(previous.read_digest(index, header)));
      next_slot.seal_frame(make_frame_header(header.run_id, header.frame_id, {}));
      next_slot.store_field(SlotField::kDeliveryCount, slot.load_delivery_count());
      next_slot.store_field(SlotField::kIsReleased, 1);
    } else {
      std::ranges::copy(previous.get_table(index), next.get_table(next_index).begin());
      for (const PieceView& piece : *pieces) {
        const auto offset_bytes = piece.payload.data() - previous.get_payload(index).data();
        std::copy(piece.payload.begin(), piece.payload.end(),
                  next.get_payload(next_index).begin() + offset_bytes);
      }
      next_slot.seal_frame(header);
      for (std::size_t field = 0; field < slot.fields.size(); ++field) {
        next_slot.fields[field].store(slot.fields[field].load());
      }
    }
    ++next_index;
  }
}

}  // namespace

MappedFile open_frame_buffer(const std::filesystem::path& path, FrameDimensions dimensions,
                             std::uint32_t min_piece_count) {
  const auto can_keep = [&](const MappedFile& file) {
    return prepare_existing_buffer(file, dimensions, min_piece_count);
  };
  const BufferHeader header = make_frame_buffer_header(dimensions);
  // The checksums then show which slots are damaged.
  if (exists(path) && !MappedFile(path, O_RDONLY, PROT_NONE).is_on_tmpfs()) {
    replace_unreadable_file(path, get_object_bytes(header));
  }
  return open_or_create_buffer(path, header, can_keep, carry_over_slots, kOwnerOffset,
                               free_unused_slots, kFrameBufferFormat.version);
}

void free_unused_slots(const MappedFile& deleted_file) {
  const FrameLayout layout(deleted_file);
  std::vector<Extent> held_extents;
  for (SlotIndex index = 0; index < layout.slots.size(); ++index) {
    if (deleted_file.is_locked_elsewhere(get_slot_lock_offset(index))) {
      held_extents.push_back(layout.read_extent(index));
    } else {
      layout.slots[index].offer_sequence.store(0);  // A monitor's read would allocate space again.
    }
  }
  // The kernel may be unable to split a huge page, so adjacent slots are freed together.
  const FreeExtents free_extents(layout.region.size(), std::move(held_extents));
  for (const Extent extent : free_extents.get_extents()) {
    fallocate(
        deleted_file.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
        static_cast<off_t>(deleted_file.get_offset(layout.region.data()) + extent.offset_bytes),
        static_cast<off_t>(extent.size_bytes));
  }
}

}  // namespace tfb
