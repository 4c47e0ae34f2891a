#include "shm/piece_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/log.h"

namespace tfb {

namespace {

// Version 1 has no checksums, so this is the first read of each piece.
void add_checksums(const PieceLayout& old_layout, const PieceLayout& layout) {
  for (std::uint32_t index = 0; index < layout.descriptors.size(); ++index) {
    PieceDescriptor& descriptor = layout.descriptors[index];
    const std::uint64_t sequence = descriptor.sequence.load();
    if (sequence == 0) continue;
    Checksum checksum;
    const auto add_segment = [&](auto, std::uint64_t offset_bytes, std::uint64_t size_bytes) {
      checksum.add_bytes(layout.region.subspan(offset_bytes, size_bytes));
    };
    descriptor.id_checksum.store(descriptor.get_expected_id_checksum(sequence));
    descriptor.segments_checksum.store(
        layout.read_segments(descriptor, descriptor.kind.load(), add_segment).value_or(0));
    layout.records[index].payload_checksum.store(checksum.get_value());
    layout.write_result(index, sequence,
                        old_layout.read_result(index, sequence).value_or(PieceResult{}));
  }
  for (std::size_t index = 0; index < kOverflowRingSize; ++index) {
    const SharedOverflowRange& range = layout.producer->overflow_ranges[index];
    layout.overflow_checksums[index].store(range.get_expected_checksum(range.frame_count.load()));
  }
  const std::uint64_t version = layout.sender->run_version.load();
  layout.sender->run_checksums[version % 2].store(
      layout.sender->runs[version % 2].get_expected_checksum(version));
}

// Version 2 only adds fields and sections. The header comes last, so this can be repeated.
void upgrade_piece_buffer(const MappedFile& old_file, BufferHeader header) {
  reserve_space(old_file.get_descriptor(), old_file.get_path(), header.file_bytes);
  resize_file(old_file.get_path(), header.file_bytes);
  const MappedFile file(old_file.get_path(), O_RDWR, PROT_READ | PROT_WRITE);
  add_checksums(PieceLayout(old_file), PieceLayout(file, header));
  header.boot_id = get_buffer_header(file).boot_id;
  write_at_offset(file.get_descriptor(), 0, get_object_bytes(header));
}

// Returns false if the file is to be replaced.
bool prepare_existing_buffer(const MappedFile& file, const BufferHeader& header) {
  const BufferHeader& stored = get_buffer_header(file);
  const bool is_valid = has_valid_payloads(file);
  const bool is_resized = stored.dimensions != header.dimensions;
  if (is_valid && !is_resized) {
    if (stored.format.version == header.format.version) return true;
    if (file.try_lock(kClientLockOffset)) {
      upgrade_piece_buffer(file, header);
      return true;
    }
  }
  const PieceLayout layout(file);
  const std::size_t count = find_unreleased_pieces(layout).size();
  const std::string path = file.get_path().string();
  if (count > 0 && !is_valid) {
    log_warning("buffer_discarded",
                {{"path", path},
                 {"piece_count", count},
                 {"cause", "it is from before a reboot, or a copy of a running sender's file"}});
  } else if (count > 0 && is_resized) {
    throw std::runtime_error(fmt::format(
        "{} holds {} pieces with region_bytes={} and descriptor_count={}: keep these sizes until "
        "the pieces are released",
        path, count, stored.dimensions[0], stored.dimensions[1]));
  } else if (count > 0) {
    throw std::runtime_error(fmt::format(
        "{} holds {} pieces, and a readout has it open with format version {}: restart the readout "
        "with the client library of this release",
        path, count, stored.format.version));
  }
  announce_file_deletion(layout);
  return false;
}

}  // namespace

std::vector<Publication> find_unreleased_pieces(const PieceLayout& layout) {
  std::vector<Publication> publications;
  for (std::uint32_t index = 0; index < layout.descriptors.size(); ++index) {
    const std::uint64_t sequence = layout.descriptors[index].sequence.load();
    if (sequence == 0) continue;
    const auto result = layout.read_result(index, sequence);
    if (!result || !result->is_released) publications.push_back({sequence, index});
  }
  std::ranges::sort(publications, std::greater(), &Publication::sequence);
  return publications;
}

MappedFile open_piece_buffer(const std::filesystem::path& path, PieceDimensions dimensions) {
  const BufferHeader header = make_piece_buffer_header(dimensions);
  return open_or_create_buffer(
      path, header, [&](const MappedFile& file) { return prepare_existing_buffer(file, header); });
}

void announce_file_deletion(const PieceLayout& layout) {
  layout.sender->file_generation.store(layout.sender->file_generation.load() | 1);
}

void restore_piece_buffer(const MappedFile& deleted_file) {
  const PieceLayout layout(deleted_file);
  const ByteView bytes = deleted_file.get_bytes();
  layout.sender->file_id.store(0);  // No piece is released during this copy.
  create_buffer(deleted_file.get_path(), get_buffer_header(deleted_file), [&](int descriptor) {
    const auto copy_range = [&](ByteView range) {
      write_at_offset(descriptor, deleted_file.get_offset(range.data()), range);
    };
    copy_range(bytes.first(deleted_file.get_offset(layout.region.data())));
    for (const Publication& publication : find_unreleased_pieces(layout)) {
      const PieceDescriptor& piece = layout.descriptors[publication.index];
      layout.read_segments(piece, piece.kind.load(), [&](auto, auto offset_bytes, auto size_bytes) {
        copy_range(layout.region.subspan(offset_bytes, size_bytes));
      });
    }
    copy_range(bytes.subspan(deleted_file.get_offset(layout.overflow_checksums.data())));
  });
}

}  // namespace tfb
