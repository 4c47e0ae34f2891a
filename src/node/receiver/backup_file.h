// The blocking operations on backup files. They read with pread: in a mapping, an unreadable sector
// would raise SIGBUS.
#pragma once

#include <filesystem>
#include <functional>

#include "protocol/messages.h"
#include "tfb/frame_view.h"

namespace tfb {

// The device and inode numbers. They change when another file system is mounted there.
using DirectoryId = std::pair<std::uint64_t, std::uint64_t>;

struct DirectoryListing {
  std::optional<DirectoryId> directory_id;  // Empty if the directory does not exist.
  std::vector<AttemptKey> backups;
  std::vector<std::filesystem::path> partial_paths;  // Of interrupted writes.
  std::size_t other_file_count = 0;                  // Excludes the backups of release 0.2.0.
};

struct FileCheck {
  // kComplete, kUnreadable, kNotFound, kFailed after a write, or kMissing if the file is corrupt.
  SlotStatus status = SlotStatus::kComplete;
  std::string cause;
  std::uint64_t offset_bytes = 0;  // Of a failed read.
  std::optional<DirectoryId> directory_id;
};

// The files of one CopySource::copy_token in one directory. Only list_files throws.
class BackupFiles {
 public:
  // Gets the bytes of frame_stream.h in order. Returning false ends the read.
  using Consumer = std::function<bool(ByteView bytes)>;

  BackupFiles(std::filesystem::path directory, std::uint64_t copy_token)
      : directory_(std::move(directory)), copy_token_(copy_token) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_path(const AttemptKey& backup) const;
  std::optional<DirectoryId> find_directory_id() const;

  DirectoryListing list_files() const;
  FileCheck write_file(const AttemptKey& backup, std::span<const PieceView> pieces) const;
  // Reads one block at `offset_bytes`; with `is_uncached`, from the disk.
  FileCheck probe_file(const AttemptKey& backup, std::uint64_t offset_bytes,
                       bool is_uncached) const;
  // Verifies every checksum. A file that is read in part counts as kComplete.
  FileCheck read_file(const AttemptKey& backup, bool is_uncached, const Consumer& consume) const;
  std::error_code delete_file(const AttemptKey& backup) const;

 private:
  std::filesystem::path get_version_2_path(const AttemptKey& backup) const;
  // `inspect` gets the file's descriptor, and the offset to update before each read.
  FileCheck check_file(const AttemptKey& backup,
                       const std::function<void(int, std::uint64_t&)>& inspect) const;

  std::filesystem::path directory_;
  std::uint64_t copy_token_;
};

}  // namespace tfb
