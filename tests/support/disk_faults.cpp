#include "support/disk_faults.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/mapped_file.h"

namespace tfb {
namespace {

struct stat get_file_status(int descriptor) {
  struct stat status {};
  fstat(descriptor, &status);
  return status;
}

void wait_while_blocked(const std::atomic<bool>& is_blocked = disk_faults.is_blocked) {
  disk_faults.blocked_call_count += is_blocked ? 1 : 0;
  while (is_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace

void DiskFaults::set_unreadable(const std::filesystem::path& path, std::uint64_t offset,
                                std::uint64_t size_bytes) {
  struct stat status {};
  check_system_call(stat(path.c_str(), &status), "stat");
  unreadable_offset = offset;
  unreadable_end = offset + size_bytes;
  unreadable_inode = status.st_ino;
}

void DiskFaults::clear_faults() {
  unreadable_inode = 0;
  sync_failure_count = blocked_call_count = 0;
  does_failed_sync_lose_data = is_blocked = is_fsync_blocked = false;
  blocked_offset = 0;
}

}  // namespace tfb

using tfb::disk_faults;

extern "C" ssize_t pread(int descriptor, void* buffer, std::size_t size, off_t offset) {
  const auto first = static_cast<std::uint64_t>(offset);
  if (first >= disk_faults.blocked_offset) tfb::wait_while_blocked();
  if (disk_faults.unreadable_inode != 0 && first < disk_faults.unreadable_end &&
      first + size > disk_faults.unreadable_offset &&
      tfb::get_file_status(descriptor).st_ino == disk_faults.unreadable_inode) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

extern "C" int fsync(int descriptor) {
  tfb::wait_while_blocked(disk_faults.is_fsync_blocked);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

extern "C" int fdatasync(int descriptor) {
  tfb::wait_while_blocked();
  if (disk_faults.sync_failure_count == 0) {
    return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  }
  --disk_faults.sync_failure_count;
  if (disk_faults.does_failed_sync_lose_data) {
    const auto half_bytes = static_cast<std::size_t>(tfb::get_file_status(descriptor).st_size) / 2;
    tfb::write_at_offset(descriptor, half_bytes, tfb::Bytes(half_bytes));
  }
  errno = EIO;
  return -1;
}
