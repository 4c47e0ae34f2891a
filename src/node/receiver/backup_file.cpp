#include "node/receiver/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cinttypes>

#include "base/checksum.h"
#include "recording/format.h"
#include "tfb/recording.h"

namespace tfb {
namespace {

// A file gets its name when it is complete.
constexpr const char* kPartialSuffix = ".new";
constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kChunkBytes = 256 << 10;

// Throws std::system_error if the disk fails, and std::runtime_error if the file ends early.
template <typename T>
void read_objects(int descriptor, std::uint64_t& offset_bytes, std::span<T> objects) {
  std::span rest(reinterpret_cast<std::uint8_t*>(objects.data()), objects.size_bytes());
  while (!rest.empty()) {
    const ssize_t count =
        pread(descriptor, rest.data(), rest.size(), static_cast<off_t>(offset_bytes));
    if (count < 0 && errno == EINTR) continue;
    if (count == 0) throw std::runtime_error("the file is truncated");
    rest = rest.subspan(check_system_call(count, "cannot read the file"));
    offset_bytes += count;
  }
}

void read_frame(int descriptor, std::uint64_t& offset_bytes, FrameKey key,
                const BackupFiles::Consumer& consume) {
  RecordingHeader file_header;
  FrameHeader header;
  read_objects(descriptor, offset_bytes, std::span(&file_header, 1));
  read_objects(descriptor, offset_bytes, std::span(&header, 1));
  if (file_header.magic != RecordingHeader{}.magic ||
      file_header.version != RecordingHeader{}.version ||
      FrameKey{header.run_id, header.frame_id} != key || header.piece_count > kMaxSenderCount) {
    throw std::runtime_error("the file has a corrupt header");
  }
  std::vector<PieceEntry> entries(header.piece_count);
  read_objects(descriptor, offset_bytes, std::span(entries));
  if (make_frame_header(key.run_id, key.frame_id, entries).checksum != header.checksum) {
    throw std::runtime_error("the file has a corrupt piece table");
  }
  if (!consume(get_object_bytes(header)) || !consume(get_array_bytes<PieceEntry>(entries))) return;
  Bytes buffer(kChunkBytes);
  for (const PieceEntry& entry : entries) {
    offset_bytes = sizeof(file_header) + get_table_bytes(entries.size()) + entry.offset_bytes;
    Checksum checksum;
    for (std::uint64_t rest_bytes = entry.size_bytes; rest_bytes > 0;) {
      const auto chunk = std::span(buffer).first(std::min<std::uint64_t>(rest_bytes, kChunkBytes));
      read_objects(descriptor, offset_bytes, chunk);
      checksum.add_bytes(chunk);
      rest_bytes -= chunk.size();
      if (rest_bytes == 0 && checksum.get_value() != entry.checksum) {
        throw std::runtime_error(fmt::format("wrong checksum for sender_id={}", entry.sender_id));
      }
      if (!consume(chunk)) return;
    }
  }
}

}  // namespace

std::filesystem::path BackupFiles::get_path(const AttemptKey& backup) const {
  return directory_ / fmt::format("run-{}-frame-{}-{}-{:016x}.tfb", backup.key.run_id,
                                  backup.key.frame_id, to_integer(backup.attempt), copy_token_);
}

// Such a file does not name its cluster, so it is used only if the log lists its attempt.
std::filesystem::path BackupFiles::get_version_2_path(const AttemptKey& backup) const {
  return directory_ / fmt::format("run-{}-frame-{}-{}.tfb", backup.key.run_id, backup.key.frame_id,
                                  to_integer(backup.attempt));
}

std::optional<DirectoryId> BackupFiles::find_directory_id() const {
  struct stat status {};
  if (stat(directory_.c_str(), &status) != 0) return std::nullopt;
  return DirectoryId(status.st_dev, status.st_ino);
}

DirectoryListing BackupFiles::list_files() const {
  DirectoryListing listing{find_directory_id()};
  if (!is_directory(directory_)) return listing;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    FrameKey key;
    LogPosition attempt = 0;
    // NOLINTNEXTLINE(cert-err34-c): the comparison of the paths rejects what was misread.
    std::sscanf(entry.path().filename().c_str(), "run-%" SCNu64 "-frame-%" SCNu64 "-%" SCNu64,
                &key.run_id, &key.frame_id, &attempt);
    const AttemptKey backup{key, AttemptId{attempt}};
    if (entry.path() == get_path(backup)) {
      listing.backups.push_back(backup);
    } else if (entry.path() == get_path(backup).concat(kPartialSuffix)) {
      listing.partial_paths.push_back(entry.path());
    } else if (entry.path() != get_version_2_path(backup)) {
      ++listing.other_file_count;
    }
  }
  return listing;
}

FileCheck BackupFiles::write_file(const AttemptKey& backup,
                                  std::span<const PieceView> pieces) const {
  const std::filesystem::path partial_path = get_path(backup).concat(kPartialSuffix);
  try {
    create_synced_directories(directory_);
    RecordingWriter writer(partial_path);
    writer.write_frame({backup.key.run_id, backup.key.frame_id, pieces});
    writer.sync_file();
    rename(partial_path, get_path(backup));
    sync_directory(directory_);
    return {.directory_id = find_directory_id()};
  } catch (const std::runtime_error& error) {
    std::error_code ignored;
    remove(partial_path, ignored);
    return {SlotStatus::kFailed, error.what()};
  }
}

FileCheck BackupFiles::check_file(const AttemptKey& backup,
                                  const std::function<void(int, std::uint64_t&)>& inspect) const {
  FileCheck check{.directory_id = find_directory_id()};
  try {
    const bool is_version_2 = !exists(get_path(backup)) && exists(get_version_2_path(backup));
    const auto file =
        open_file(is_version_2 ? get_version_2_path(backup) : get_path(backup), O_RDONLY);
    inspect(file.get(), check.offset_bytes);
    check.offset_bytes = 0;
  } catch (const std::system_error& error) {
    const bool is_absent = error.code() == std::errc::no_such_file_or_directory;
    check.status = is_absent ? SlotStatus::kNotFound : SlotStatus::kUnreadable;
    check.cause = error.what();
  } catch (const std::runtime_error& error) {
    check.status = SlotStatus::kMissing;
    check.cause = error.what();
  }
  if (check.directory_id != find_directory_id()) check.directory_id.reset();
  return check;
}

FileCheck BackupFiles::probe_file(const AttemptKey& backup, std::uint64_t offset_bytes,
                                  bool is_uncached) const {
  return check_file(backup, [&](int descriptor, std::uint64_t& read_offset_bytes) {
    read_offset_bytes = offset_bytes;
    const auto offset = static_cast<off_t>(offset_bytes);
    // The kernel drops only whole folios.
    if (is_uncached) posix_fadvise(descriptor, offset, kHugePageBytes, POSIX_FADV_DONTNEED);
    std::array<std::uint8_t, kBlockBytes> block{};
    check_system_call(pread(descriptor, block.data(), block.size(), offset),
                      "cannot read the file");
  });
}

FileCheck BackupFiles::read_file(const AttemptKey& backup, bool is_uncached,
                                 const Consumer& consume) const {
  return check_file(backup, [&](int descriptor, std::uint64_t& offset_bytes) {
    if (is_uncached) posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    read_frame(descriptor, offset_bytes, backup.key, consume);
  });
}

std::error_code BackupFiles::delete_file(const AttemptKey& backup) const {
  std::error_code error;
  if (!remove(get_path(backup), error) && !error) remove(get_version_2_path(backup), error);
  return error;
}

}  // namespace tfb
