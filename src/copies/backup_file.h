// The blocking operations on backup files. They read with pread: in a mapping, an unreadable sector
// would raise SIGBUS.
#pragma once

#include <filesystem>
#include <functional>

#include "protocol/buffer_content.h"
#include "protocol/messages.h"
#include "tfb/frame_view.h"

namespace tfb {

// Files are written to the first. Earlier releases may have written to the others.
using BackupDirectories = std::vector<std::filesystem::path>;

// The device and inode numbers of those that exist. They change with each mount there.
using DirectoryId = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

struct DirectoryListing {
  std::optional<DirectoryId> directory_id;  // Empty if the directory does not exist.
  std::vector<StoredBackup> backups;
  std::vector<std::filesystem::path> partial_paths;  // Of interrupted writes.
  std::size_t other_file_count = 0;
  bool has_unreadable_file = false;  // `backups` omits it.
};

struct FileCheck {
  // kComplete, kUnreadable, kNotFound, kFailed or kNoSpace after a write, or kMissing if the file
  // is corrupt.
  SlotStatus status = SlotStatus::kComplete;
  std::string cause;
  std::uint64_t offset_bytes = 0;  // Of a failed read.
  std::optional<DirectoryId> directory_id;
};

struct BackupContent {
  StoredBackup backup;
  std::vector<PieceView> pieces;
};

// One receiver's files. `copy_token` is as in CopySource. Only list_files throws.
class BackupFiles {
 public:
  // Gets the bytes of frame_stream.h in order. Returning false ends the read.
  using Consumer = std::function<bool(ByteView bytes)>;

  BackupFiles(BackupDirectories directories, std::uint64_t copy_token)
      : directories_(std::move(directories)), copy_token_(copy_token) {}

  const BackupDirectories& get_directories() const { return directories_; }
  std::filesystem::path get_path(const StoredBackup& backup) const;
  std::optional<DirectoryId> find_directory_id() const;

  DirectoryListing list_files() const;
  // Returns a result for each. The files share their waits for the disk.
  std::vector<FileCheck> write_files(std::span<const BackupContent> contents) const;
  // Reads one block at `offset_bytes`; with `is_uncached`, from the disk.
  FileCheck probe_file(const StoredBackup& backup, std::uint64_t offset_bytes,
                       bool is_uncached) const;
  // Verifies the digest and every checksum. A file that is read in part counts as kComplete.
  FileCheck read_file(const StoredBackup& backup, bool is_uncached, const Consumer& consume) const;
  // An absent file gives no_such_file_or_directory.
  std::error_code delete_file(const StoredBackup& backup) const;

 private:
  std::string get_name(const StoredBackup& backup) const;
  // Every path that a release may have given the file.
  std::vector<std::filesystem::path> list_paths(const StoredBackup& backup) const;
  void list_directory(const std::filesystem::path& directory, DirectoryListing& listing) const;
  // `inspect` gets the file's descriptor, and the offset to update before each read.
  FileCheck check_file(const StoredBackup& backup,
                       const std::function<void(int, std::uint64_t&)>& inspect) const;

  BackupDirectories directories_;
  std::uint64_t copy_token_;
};

}  // namespace tfb
