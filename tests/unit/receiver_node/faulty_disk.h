// Replaces pread and fsync for this test program; see CMakeLists.txt.
#pragma once

#include <atomic>
#include <cstdint>

namespace tfb {

// The faults apply to every file, until the object is destroyed. At most one exists at a time.
class FaultyDisk {
 public:
  FaultyDisk();
  // Lets the blocked calls return.
  ~FaultyDisk();

  // Reads of the bytes from `first_offset` to before `end_offset` fail with EIO.
  void set_unreadable_range(std::uint64_t first_offset, std::uint64_t end_offset);
  // Reads that begin at or after `offset` block. UINT64_MAX ends that.
  void block_reads_from(std::uint64_t offset);
  void set_syncs_blocked(bool is_blocked);
  int count_blocked_calls() const;

 private:
  struct Faults& faults_;
};

}  // namespace tfb
