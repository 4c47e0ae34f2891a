#include "shm/piece_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/cancellation_guard.h"
#include "base/file_content.h"
#include "base/file_owner.h"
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
    // Only an outcome shows that version 1 has sent the piece.
    const std::optional<PieceResult> result = old_layout.read_result(index, sequence);
    const bool is_sent = result && result->outcome;
    layout.records[index].payload_checksum.store(is_sent ? checksum.get_value()
                                                         : PieceRecord::kNoChecksum);
    layout.write_result(index, sequence, result.value_or(PieceResult{}));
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

// The file is a copy that was not atomic, or is from another boot and was never synced. Its pages
// may be of different ages, so only a payload with a checksum can be used.
void adopt_buffer(const MappedFile& file) {
  const PieceLayout layout(file);
  std::size_t discarded_count = 0;
  for (const auto [sequence, index] : find_unreleased_pieces(layout)) {
    PieceRecord& record = layout.records[index];
    if (record.get_verified_sequence() != sequence || !layout.read_result(index, sequence)) {
      layout.descriptors[index].sequence.store(0);
      ++discarded_count;
      continue;
    }
    if (record.payload_checksum.load() == PieceRecord::kNoChecksum) {
      record.payload_checksum.store(PieceRecord::kCorruptPayload);
      ++discarded_count;
    }
    record.publish_time_ns.store(0);  // It is a time of another clock.
    record.id_checksum.store(record.get_expected_id_checksum());
  }
  // A torn record can have the result of a sequence number that the next producer uses again.
  for (std::size_t index = 0; index < layout.records.size(); ++index) {
    SharedWord& result = layout.records[index].result;
    if (layout.descriptors[index].sequence.load() == 0 && result.load() != 0) result.store(0);
  }
  if (discarded_count > 0) {
    log_warning(
        "buffer_discarded",
        {{"path", file.get_path().string()},
         {"piece_count", discarded_count},
         {"cause",
          "the file is a copy or from another boot, and has no payload checksum of these pieces"}});
  }
  layout.producer->last_frame.withdraw_declaration();  // A withdrawal may have been lost.
  layout.clock->offset_ns.store(0);
  layout.sender->event_count.store(0);  // As in a new buffer: sender.state may be old too.
  const BootId boot_id = read_boot_id();
  write_at_offset(file.get_descriptor(), offsetof(BufferHeader, boot_id),
                  get_object_bytes(boot_id));
  layout.sender->file_id.store(0);
}

// Returns the descriptors of released pieces whose release the producer has not polled.
std::vector<Publication> find_unpolled_releases(const PieceLayout& layout) {
  std::vector<Publication> publications;
  for (std::uint32_t index = 0; index < layout.descriptors.size(); ++index) {
    const PieceDescriptor& descriptor = layout.descriptors[index];
    const std::uint64_t sequence = descriptor.sequence.load();
    if (sequence == 0 || !(layout.records.empty() || descriptor.has_intact_id())) continue;
    const auto result = layout.read_result(index, sequence);
    if (result && result->is_released) publications.push_back({sequence, index});
  }
  return publications;
}

// Everything but the region.
std::vector<ByteView> list_table_ranges(const MappedFile& file, const PieceLayout& layout) {
  const std::uint64_t region_offset = file.get_offset(layout.region.data());
  return {file.get_bytes().first(region_offset),
          file.get_bytes().subspan(region_offset + layout.region.size())};
}

void check_content_fits(const MappedFile& file, const BufferHeader& next) {
  const BufferHeader& stored = get_buffer_header(file);
  const PieceLayout layout(file);
  const std::size_t count = find_unreleased_pieces(layout).size();
  const std::string path = file.get_path().string();
  if (count > 0 && stored.dimensions != next.dimensions) {
    throw std::runtime_error(fmt::format(
        "{} holds {} pieces with region_bytes={} and descriptor_count={}: keep these sizes until "
        "the pieces are released",
        path, count, stored.dimensions[0], stored.dimensions[1]));
  }
  if (count > 0) {
    throw std::runtime_error(fmt::format(
        "{} holds {} pieces, and a readout has it open with format version {}: restart the readout "
        "with the client library of this release",
        path, count, stored.format.version));
  }
  if (const auto event_count = find_unpolled_releases(layout).size();
      event_count > next.dimensions[1]) {
    throw std::runtime_error(fmt::format(
        "{} has the events of {} pieces, more than descriptor_count={}: keep descriptor_count={} "
        "until the readout has polled them",
        path, event_count, next.dimensions[1], stored.dimensions[1]));
  }
}

// The first check leaves the producer undisturbed by a refusal, and the second one is final.
void prepare_replacement(const MappedFile& file, const BufferHeader& next) {
  const PieceLayout layout(file);
  check_content_fits(file, next);
  try {
    if (!announce_replacement(file)) {
      throw std::runtime_error(fmt::format(
          "cannot replace {} while its readout is paused in a call: continue or stop the readout",
          file.get_path().string()));
    }
    check_content_fits(file, next);
    if (!find_unpolled_releases(layout).empty() || layout.producer->last_frame.load_declaration()) {
      save_previous_buffer(file, list_table_ranges(file, layout));
    }
  } catch (...) {
    layout.sender->begin_generation();
    throw;
  }
}

// Returns false if the file is to be replaced.
bool prepare_existing_buffer(const MappedFile& file, const BufferHeader& header) {
  const BufferHeader& stored = get_buffer_header(file);
  const PieceLayout layout(file);
  if (stored.format.version > 1 && !has_valid_payloads(file) &&
      !file.is_locked_elsewhere(kProducerLockOffset)) {
    adopt_buffer(file);
  }
  if (!has_valid_payloads(file)) {
    if (const std::size_t count = find_unreleased_pieces(layout).size(); count > 0) {
      log_warning("buffer_discarded",
                  {{"path", file.get_path().string()},
                   {"piece_count", count},
                   {"cause", "it is from before a reboot, or a copy of a running sender's file"}});
    }
    announce_replacement(file);
    return false;
  }
  if (!has_file_owner(file, kOwnerOffset)) {
    if (const std::size_t count = find_unreleased_pieces(layout).size(); count > 0) {
      log_warning("buffer_owner_assumed",
                  {{"path", file.get_path().string()}, {"piece_count", count}});
    }
  }
  if (stored.dimensions == header.dimensions) {
    if (stored.format.version == header.format.version) return true;
    if (file.try_lock(kClientLockOffset)) {
      upgrade_piece_buffer(file, header);
      return true;
    }
  }
  prepare_replacement(file, header);
  return false;
}

std::vector<ByteView> list_held_payloads(const PieceLayout& layout) {
  std::vector<ByteView> ranges;
  for (const Publication& publication : find_unreleased_pieces(layout)) {
    const PieceDescriptor& piece = layout.descriptors[publication.index];
    layout.read_segments(piece, piece.kind.load(), [&](auto, auto offset_bytes, auto size_bytes) {
      ranges.push_back(layout.region.subspan(offset_bytes, size_bytes));
    });
  }
  return ranges;
}

// Reads only what a sender will read, and each part before the mapping is used for it.
bool has_unreadable_content(const MappedFile& file) {
  const auto is_unreadable = [&](ByteView range) {
    return read_file_content(file.get_path(), file.get_offset(range.data()), range.size())
               .unreadable_bytes > 0;
  };
  if (is_unreadable(file.get_bytes().first(std::min(file.get_bytes().size(), kPageBytes)))) {
    return true;
  }
  check_buffer_format(file, kPieceBufferFormat);
  const PieceLayout layout(file);
  return std::ranges::any_of(list_table_ranges(file, layout), is_unreadable) ||
         std::ranges::any_of(list_held_payloads(layout), is_unreadable);
}

// An unreadable sector would raise SIGBUS at every start. It becomes zeros, which only a payload
// checksum detects, so the result counts as a buffer of another boot.
void replace_unreadable_buffer(const std::filesystem::path& path, const BufferHeader& header) {
  if (!exists(path)) return;
  if (const MappedFile file(path, O_RDONLY, PROT_READ);
      file.is_on_tmpfs() || !has_unreadable_content(file)) {
    return;
  }
  if (!replace_unreadable_file(path, get_object_bytes(header))) return;
  const MappedFile file(path, O_RDWR, PROT_READ | PROT_WRITE);
  check_buffer_format(file, kPieceBufferFormat);
  file.get_array<BufferHeader>(0, 1)[0].boot_id = {};
  PieceLayout(file).sender->file_id.store(0);
}

// Each piece becomes an empty one with the same ids and result. The LastFrame stays too.
void carry_over_events(const MappedFile& previous_file, const MappedFile& next_file) {
  check_content_fits(previous_file, get_buffer_header(next_file));
  const PieceLayout previous(previous_file);
  const PieceLayout next(next_file);
  std::uint32_t count = 0;
  for (const auto [previous_sequence, index] : find_unpolled_releases(previous)) {
    const PieceDescriptor& source = previous.descriptors[index];
    PieceDescriptor& descriptor = next.descriptors[count];
    const std::uint64_t sequence = count + 1;
    descriptor.run_id.store(source.run_id.load());
    descriptor.frame_id.store(source.frame_id.load());
    descriptor.tag.store(source.tag.load());
    descriptor.id_checksum.store(descriptor.get_expected_id_checksum(sequence));
    descriptor.segments_checksum.store(next.compute_segments_checksum(descriptor).value());
    descriptor.sequence.store(sequence);
    next.write_result(count++, sequence, previous.read_result(index, previous_sequence).value());
  }
  next.producer->publish_count.store(count);
  if (const auto last = previous.producer->last_frame.load_declaration())
    next.producer->last_frame.store_declaration(*last);
}

void free_range(const MappedFile& file, const std::uint8_t* begin, const std::uint8_t* end) {
  if (begin >= end) return;
  // A hole frees the file's last, partial page only if it extends beyond it.
  const bool is_at_end = file.get_offset(end) == file.get_bytes().size();
  fallocate(file.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(file.get_offset(begin)),
            end - begin + static_cast<off_t>(is_at_end ? kPageBytes : 0));
}

// Ascending and disjoint, and in whole pages, which are the unit of a file's space.
std::vector<ByteView> list_restored_ranges(const MappedFile& file, const PieceLayout& layout) {
  std::vector<ByteView> parts = list_table_ranges(file, layout);
  std::ranges::copy(list_held_payloads(layout), std::back_inserter(parts));
  std::ranges::sort(parts, {}, &ByteView::data);
  const ByteView bytes = file.get_bytes();
  std::vector<ByteView> ranges;
  std::uint64_t end = 0;
  for (const ByteView part : parts) {
    if (part.empty()) continue;
    const std::uint64_t offset = part.data() - bytes.data();
    const std::uint64_t begin = std::max(end, offset / kPageBytes * kPageBytes);
    end = std::max(end, std::min(round_up(offset + part.size(), kPageBytes), bytes.size()));
    if (begin < end) ranges.push_back(bytes.subspan(begin, end - begin));
  }
  return ranges;
}

std::uint64_t get_available_bytes(const MappedFile& file) {
  std::filesystem::path directory = absolute(file.get_path());
  while (!exists(directory)) directory = directory.parent_path();
  return space(directory).available;
}

// The pages that a producer uses until it learns of the replacement, in ascending order. Without
// spare space for them, none: the next sender could not reserve its buffer.
std::vector<ByteView> list_kept_pages(const MappedFile& file) {
  static_assert(offsetof(ProducerState, overflow_ranges) <= kPageBytes);
  if (!file.is_locked_elsewhere(kProducerLockOffset) || get_available_bytes(file) < 2 * kPageBytes)
    return {};
  return {file.get_bytes().first(kPageBytes),
          file.get_bytes().subspan(file.get_offset(PieceLayout(file).producer), kPageBytes)};
}

// Frees each part of `file` before it writes that part, so that only list_kept_pages need their
// space twice.
void move_file_ranges(const MappedFile& file, std::span<const ByteView> ranges, int destination) {
  constexpr std::ptrdiff_t kStepBytes = 2 << 20;  // A huge page.
  const ByteView bytes = file.get_bytes();
  const std::vector<ByteView> kept_pages = list_kept_pages(file);
  const std::uint8_t* position = bytes.data();
  for (const ByteView range : ranges) {
    free_range(file, position, range.data());
    position = range.data() + range.size();
  }
  free_range(file, position, bytes.data() + bytes.size());
  Bytes part;
  for (const ByteView range : ranges) {
    const std::uint8_t* const end = range.data() + range.size();
    for (position = range.data(); position < end; position += part.size()) {
      const std::ptrdiff_t offset = position - bytes.data();
      part.assign(position, position + std::min(end - position, kStepBytes - offset % kStepBytes));
      const std::uint8_t* begin = bytes.data();
      for (const ByteView page : kept_pages) {
        free_range(file, begin, std::min(page.data(), position + part.size()));
        begin = page.data() + page.size();
      }
      free_range(file, begin, position + part.size());
      repeat_restoration_step([&] { write_at_offset(destination, offset, part); });
    }
  }
}

// After an error, the content is in `deleted_file` again.
void move_sparse_buffer(const MappedFile& deleted_file, std::span<const ByteView> ranges) {
  std::optional<MappedFile> moved_file;
  try {
    create_file_atomically(deleted_file.get_path(), [&](int descriptor, const auto& path) {
      resize_file(path, deleted_file.get_bytes().size());
      moved_file.emplace(path, O_RDWR, PROT_READ);
      move_file_ranges(deleted_file, ranges, descriptor);
    });
  } catch (const std::exception&) {
    if (moved_file && is_file_deleted(moved_file->get_descriptor(), deleted_file.get_path())) {
      move_file_ranges(*moved_file, list_restored_ranges(*moved_file, PieceLayout(*moved_file)),
                       deleted_file.get_descriptor());
    }
    throw;
  }
}

// For a file system without space for a second buffer. The next opening reserves the rest.
void restore_sparse_buffer(const MappedFile& deleted_file, const PieceLayout& layout) {
  const auto is_in_use = [&] { return deleted_file.is_locked_elsewhere(kProducerLockOffset); };
  const bool is_renamed = has_link(deleted_file);
  if (!is_renamed) wait_for_clients(is_in_use);
  const std::vector<ByteView> ranges = list_restored_ranges(deleted_file, layout);
  if (is_renamed || (is_in_use() && !is_restoration_blocked(deleted_file))) {
    try {
      return create_file_atomically(deleted_file.get_path(), [&](int descriptor, const auto& path) {
        resize_file(path, deleted_file.get_bytes().size());
        copy_file_ranges(deleted_file, ranges, descriptor);
      });
    } catch (const std::system_error& error) {
      // Another sender's copy may have taken the space, and would do so at each repetition.
      if (is_renamed || error.code() != std::errc::no_space_on_device) throw;
    }
  }
  move_sparse_buffer(deleted_file, ranges);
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
  replace_unreadable_buffer(path, header);
  return open_or_create_buffer(
      path, header, [&](const MappedFile& file) { return prepare_existing_buffer(file, header); },
      carry_over_events, kOwnerOffset, free_unused_region);
}

bool announce_replacement(const MappedFile& file) {
  constexpr Duration kProducerCallTimeout = 1s;
  const PieceLayout layout(file);
  SharedWord& generation = layout.sender->file_generation;
  generation.exchange(generation.load() | SenderState::kReplacementMark);
  const TimePoint deadline = get_deadline_after(kProducerCallTimeout);
  while (layout.producer->is_updating.load() != 0 &&
         file.is_locked_elsewhere(kProducerLockOffset)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

void free_unused_region(const MappedFile& file) noexcept {
  const CancellationGuard guard;
  try {
    if (has_link(file) || file.is_locked_elsewhere(kProducerLockOffset) ||
        file.is_locked_elsewhere(kSenderLockOffset)) {
      return;
    }
    // A read of a file whose content a sender has moved would allocate its pages again.
    if (lseek(file.get_descriptor(), 0, SEEK_DATA) != 0) return;
    const PieceLayout layout(file);
    struct stat status {};
    const bool is_moved = fstat(file.get_descriptor(), &status) == 0 &&
                          static_cast<std::uint64_t>(status.st_blocks) * 512 < layout.region.size();
    if (is_moved || !find_unreleased_pieces(layout).empty()) return;
    free_range(file, layout.region.data(), layout.region.data() + layout.region.size());
  } catch (const std::exception&) {
    return;  // The space is then free once every process has closed the file.
  }
}

bool is_restoration_blocked(const MappedFile& deleted_file) {
  if (has_link(deleted_file) || !deleted_file.is_locked_elsewhere(kProducerLockOffset))
    return false;
  std::uint64_t size_bytes = 0;
  for (const ByteView range : list_restored_ranges(deleted_file, PieceLayout(deleted_file)))
    size_bytes += round_up(range.size(), kPageBytes);
  return size_bytes > get_available_bytes(deleted_file);
}

void repeat_restoration_step(const std::function<void()>& step) {
  constexpr Duration kRetryPeriod = 200ms;
  for (std::string logged_error;; std::this_thread::sleep_for(kRetryPeriod)) {
    try {
      return step();
    } catch (const std::system_error& error) {
      if (std::exchange(logged_error, error.what()) != error.what())
        log_error("restoration_failed", {{"error", logged_error}});
    }
  }
}

void restore_piece_buffer(const MappedFile& deleted_file) {
  const PieceLayout layout(deleted_file);
  layout.sender->file_id.store(0);  // No piece is released during this copy.
  if (get_available_bytes(deleted_file) < deleted_file.get_bytes().size())
    return restore_sparse_buffer(deleted_file, layout);
  const std::vector<ByteView> ranges = list_restored_ranges(deleted_file, layout);
  create_buffer(deleted_file.get_path(), get_buffer_header(deleted_file),
                [&](const MappedFile& file) {
                  copy_file_ranges(deleted_file, ranges, file.get_descriptor());
                });
}

}  // namespace tfb
