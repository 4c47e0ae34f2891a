// Faults of the disk under a test program. Link disk_faults.cpp, which replaces pread, fsync and
// fdatasync.
#pragma once

#include <atomic>
#include <filesystem>

namespace tfb {

struct DiskFaults {
  static constexpr std::uint64_t kSectorBytes = 4096;

  // Every read that touches these bytes of the file fails with EIO, also after a rename.
  void set_unreadable(const std::filesystem::path& path, std::uint64_t offset,
                      std::uint64_t size_bytes = kSectorBytes);
  void clear_faults();

  std::atomic<int> sync_failure_count = 0;  // So many of the next calls of fdatasync fail.
  // A failing sync also zeroes the file's second half, as if the kernel had dropped its pages.
  std::atomic<bool> does_failed_sync_lose_data = false;
  std::atomic<bool> is_blocked = false;           // Reads and syncs wait.
  std::atomic<std::uint64_t> blocked_offset = 0;  // Reads that begin before it do not wait.
  std::atomic<bool> is_fsync_blocked = false;
  std::atomic<int> blocked_call_count = 0;

  std::atomic<std::uint64_t> unreadable_inode = 0;
  std::atomic<std::uint64_t> unreadable_offset = 0;
  std::atomic<std::uint64_t> unreadable_end = 0;
};

inline DiskFaults disk_faults;

// Ends the faults with a test.
struct DiskFaultScope {
  DiskFaultScope() = default;
  DiskFaultScope(const DiskFaultScope&) = delete;
  DiskFaultScope& operator=(const DiskFaultScope&) = delete;
  ~DiskFaultScope() { disk_faults.clear_faults(); }
};

}  // namespace tfb
