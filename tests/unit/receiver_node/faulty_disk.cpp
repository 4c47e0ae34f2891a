#include "faulty_disk.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace tfb {

struct Faults {
  template <typename Predicate>
  void block_while(Predicate is_blocked) {
    if (!is_blocked()) return;
    ++blocked_count;
    while (is_blocked()) usleep(1000);
    --blocked_count;
  }

  std::atomic<std::uint64_t> first_unreadable_offset = 0;
  std::atomic<std::uint64_t> end_unreadable_offset = 0;
  std::atomic<std::uint64_t> first_blocked_offset = UINT64_MAX;
  std::atomic<bool> are_syncs_blocked = false;
  std::atomic<int> blocked_count = 0;
};

namespace {

Faults faults;

}  // namespace

FaultyDisk::FaultyDisk() : faults_(faults) {}

FaultyDisk::~FaultyDisk() {
  set_unreadable_range(0, 0);
  block_reads_from(UINT64_MAX);
  set_syncs_blocked(false);
  while (count_blocked_calls() > 0) usleep(1000);
}

void FaultyDisk::set_unreadable_range(std::uint64_t first_offset, std::uint64_t end_offset) {
  faults_.first_unreadable_offset = first_offset;
  faults_.end_unreadable_offset = end_offset;
}

void FaultyDisk::block_reads_from(std::uint64_t offset) { faults_.first_blocked_offset = offset; }

void FaultyDisk::set_syncs_blocked(bool is_blocked) { faults_.are_syncs_blocked = is_blocked; }

int FaultyDisk::count_blocked_calls() const { return faults_.blocked_count; }

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

ssize_t __real_pread(int descriptor, void* buffer, size_t size_bytes, off_t offset);
int __real_fsync(int descriptor);

// Like the kernel, it returns the bytes before an unreadable sector first.
ssize_t __wrap_pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  const auto start = static_cast<std::uint64_t>(offset);
  faults.block_while([&] { return start >= faults.first_blocked_offset; });
  const std::uint64_t first = faults.first_unreadable_offset;
  if (start < faults.end_unreadable_offset) {
    if (start >= first) {
      errno = EIO;
      return -1;
    }
    size_bytes = std::min<std::uint64_t>(size_bytes, first - start);
  }
  return __real_pread(descriptor, buffer, size_bytes, offset);
}

int __wrap_fsync(int descriptor) {
  faults.block_while([] { return faults.are_syncs_blocked.load(); });
  return __real_fsync(descriptor);
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

}  // namespace tfb
