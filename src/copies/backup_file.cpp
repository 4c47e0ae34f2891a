#include "copies/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cinttypes>
#include <map>

#include "base/checksum.h"
#include "protocol/frame_digest.h"
#include "recording/format.h"
#include "tfb/recording.h"

namespace tfb {
namespace {

// A file gets its name when it is complete.
constexpr const char* kPartialSuffix = ".new";
constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kChunkBytes = 256 << 10;

// In the padding of the RecordingHeader. Files of 0.3.0 and earlier have zeros there.
struct OriginRecord {
  static constexpr std::uint64_t kOffsetBytes = 16;

  BackupOrigin origin;
  std::uint64_t checksum = compute_checksum(get_object_bytes(origin));
};
static_assert(sizeof(OriginRecord) == 32);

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

std::vector<PieceEntry> read_entries(int descriptor, std::uint64_t& offset_bytes, FrameKey key) {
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
  return entries;
}

std::optional<BackupOrigin> read_origin(int descriptor) {
  OriginRecord record;
  std::uint64_t offset_bytes = OriginRecord::kOffsetBytes;
  read_objects(descriptor, offset_bytes, std::span(&record, 1));
  if (record.checksum != OriginRecord{record.origin}.checksum) return std::nullopt;
  return record.origin;
}

void read_frame(int descriptor, std::uint64_t& offset_bytes, const StoredBackup& backup,
                const BackupFiles::Consumer& consume) {
  const std::vector<PieceEntry> entries = read_entries(descriptor, offset_bytes, backup.key);
  if (!matches_digest(compute_frame_digest(backup.key, entries), backup.frame_digest)) {
    throw std::runtime_error("the file has another frame_digest than the saved frame");
  }
  const FrameHeader header = make_frame_header(backup.key.run_id, backup.key.frame_id, entries);
  if (!consume(get_object_bytes(header)) || !consume(get_array_bytes<PieceEntry>(entries))) return;
  Bytes buffer(kChunkBytes);
  for (const PieceEntry& entry : entries) {
    offset_bytes = sizeof(RecordingHeader) + get_table_bytes(entries.size()) + entry.offset_bytes;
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

bool is_disk_full(const std::runtime_error& error) {
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  return system_error != nullptr &&
         (system_error->code().value() == ENOSPC || system_error->code().value() == EDQUOT);
}

// Such a file does not name its cluster, so it is used only if the log lists its attempt.
std::string get_version_2_name(const StoredBackup& backup) {
  return fmt::format("run-{}-frame-{}-{}.tfb", backup.key.run_id, backup.key.frame_id,
                     to_integer(backup.attempt));
}

}  // namespace

std::filesystem::path BackupFiles::get_path(const StoredBackup& backup) const {
  return directories_.front() / get_name(backup);
}

std::vector<std::filesystem::path> BackupFiles::list_paths(const StoredBackup& backup) const {
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& directory : directories_) {
    paths.insert(paths.end(),
                 {directory / get_name(backup), directory / get_version_2_name(backup)});
  }
  return paths;
}

std::string BackupFiles::get_name(const StoredBackup& backup) const {
  const std::uint64_t suffix =
      backup.run_uid == RunUid{} ? copy_token_ : to_integer(backup.run_uid);
  return fmt::format("run-{}-frame-{}-{}-{:016x}.tfb", backup.key.run_id, backup.key.frame_id,
                     to_integer(backup.attempt), suffix);
}

std::optional<DirectoryId> BackupFiles::find_directory_id() const {
  DirectoryId id;
  for (const std::filesystem::path& directory : directories_) {
    struct stat status {};
    if (stat(directory.c_str(), &status) == 0) id.emplace_back(status.st_dev, status.st_ino);
  }
  return id.empty() ? std::nullopt : std::optional(id);
}

DirectoryListing BackupFiles::list_files() const {
  DirectoryListing listing{find_directory_id()};
  for (const std::filesystem::path& directory : directories_) {
    if (is_directory(directory)) list_directory(directory, listing);
  }
  return listing;
}

void BackupFiles::list_directory(const std::filesystem::path& directory,
                                 DirectoryListing& listing) const {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    FrameKey key;
    LogPosition attempt = 0;
    std::uint64_t suffix = 0;
    // NOLINTNEXTLINE(cert-err34-c): the comparison of the paths rejects what was misread.
    std::sscanf(name.c_str(), "run-%" SCNu64 "-frame-%" SCNu64 "-%" SCNu64 "-%" SCNx64, &key.run_id,
                &key.frame_id, &attempt, &suffix);
    StoredBackup backup{key, AttemptId{attempt}, RunUid{suffix == copy_token_ ? 0 : suffix}};
    if (name == get_version_2_name(backup)) {
      backup.run_uid = {};
      backup.is_version2 = true;
    }
    if (backup.is_version2 || name == get_name(backup)) {
      const FileCheck check = check_file(backup, [&](int descriptor, std::uint64_t& offset_bytes) {
        const std::optional<BackupOrigin> origin = read_origin(descriptor);
        backup.origin = origin.value_or(BackupOrigin{});
        const std::vector<PieceEntry> entries = read_entries(descriptor, offset_bytes, key);
        backup.frame_digest = compute_frame_digest(key, entries);
        backup.frame_bytes = count_frame_bytes(entries);
        backup.payload_bytes = count_payload_bytes(entries);
        // A file of format version 3 has its cluster's copy_token in its name.
        backup.origin = origin.value_or(BackupOrigin{ClusterUid{suffix}, {EpochId{}, attempt}});
      });
      listing.has_unreadable_file |= check.status == SlotStatus::kUnreadable;
      if (check.status < SlotStatus::kUnreadable) listing.backups.push_back(backup);
    } else if (name == get_name(backup) + kPartialSuffix) {
      listing.partial_paths.push_back(entry.path());
    } else {
      ++listing.other_file_count;
    }
  }
}

std::vector<FileCheck> BackupFiles::write_files(std::span<const BackupContent> contents) const {
  std::vector<FileCheck> checks(contents.size());
  const auto run_step = [&](const auto& step) {
    for (std::size_t index = 0; index < contents.size(); ++index) {
      if (checks[index].status != SlotStatus::kComplete) continue;
      const std::filesystem::path path = get_path(contents[index].backup).concat(kPartialSuffix);
      try {
        step(contents[index], path);
      } catch (const std::runtime_error& error) {
        std::error_code ignored;
        remove(path, ignored);
        checks[index] = {is_disk_full(error) ? SlotStatus::kNoSpace : SlotStatus::kFailed,
                         error.what()};
      }
    }
  };
  std::map<AttemptId, FileDescriptor> files;  // A later descriptor could miss a write's error.
  run_step([&](const BackupContent& content, const std::filesystem::path& path) {
    const auto& [backup, pieces] = content;
    create_synced_directories(directories_.front());
    RecordingWriter writer(path);
    FileDescriptor file = open_file(path, O_WRONLY);
    writer.write_frame({backup.key.run_id, backup.key.frame_id, pieces});
    write_at_offset(file.get(), OriginRecord::kOffsetBytes,
                    get_object_bytes(OriginRecord{backup.origin}));
    // This begins the writeback, so that the first fsync commits the metadata of all files.
    sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    files.emplace(backup.attempt, std::move(file));
  });
  run_step([&](const BackupContent& content, const std::filesystem::path& path) {
    check_system_call(fsync(files.extract(content.backup.attempt).mapped().get()),
                      "cannot sync " + path.string());
  });
  run_step([&](const BackupContent& content, const std::filesystem::path& path) {
    rename(path, get_path(content.backup));
  });
  // A second sync after a failed one would prove nothing.
  std::exception_ptr sync_error;
  try {
    sync_directory(directories_.front());
  } catch (const std::system_error&) {
    sync_error = std::current_exception();
  }
  if (sync_error) run_step([&](const auto&...) { std::rethrow_exception(sync_error); });
  const std::optional<DirectoryId> directory_id = find_directory_id();
  for (FileCheck& check : checks) {
    if (check.status == SlotStatus::kComplete) check.directory_id = directory_id;
  }
  return checks;
}

FileCheck BackupFiles::check_file(const StoredBackup& backup,
                                  const std::function<void(int, std::uint64_t&)>& inspect) const {
  FileCheck check{.directory_id = find_directory_id()};
  try {
    const auto paths = list_paths(backup);
    const auto path =
        std::ranges::find_if(paths, [](const auto& candidate) { return exists(candidate); });
    const auto file = open_file(path != paths.end() ? *path : paths.front(), O_RDONLY);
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

FileCheck BackupFiles::probe_file(const StoredBackup& backup, std::uint64_t offset_bytes,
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

FileCheck BackupFiles::read_file(const StoredBackup& backup, bool is_uncached,
                                 const Consumer& consume) const {
  return check_file(backup, [&](int descriptor, std::uint64_t& offset_bytes) {
    if (is_uncached) posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    read_frame(descriptor, offset_bytes, backup, consume);
  });
}

std::error_code BackupFiles::delete_file(const StoredBackup& backup) const {
  std::error_code error;
  for (const std::filesystem::path& path : list_paths(backup)) {
    if (remove(path, error) || error) return error;
  }
  return make_error_code(std::errc::no_such_file_or_directory);
}

}  // namespace tfb
