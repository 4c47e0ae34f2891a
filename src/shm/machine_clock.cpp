#include "shm/machine_clock.h"

#include <fstream>
#include <string>

#include "base/cancellation_guard.h"
#include "base/checksum.h"
#include "shm/buffer_file.h"

namespace tfb {

// Without that file the offset counts as 0, and ProducerClock estimates the difference.
MachineClock::MachineClock() {
  const CancellationGuard guard;  // As in open_file.
  std::string clock_name;
  std::int64_t offset_s = 0;
  std::int64_t offset_ns = 0;
  std::ifstream("/proc/self/timens_offsets") >> clock_name >> offset_s >> offset_ns;
  offset_ = std::chrono::seconds(offset_s) + std::chrono::nanoseconds(offset_ns);
}

std::uint64_t MachineClock::compute_id() const {
  const BootId boot_id = read_boot_id();
  return compute_checksum(get_object_bytes(boot_id)) + static_cast<std::uint64_t>(offset_ / 1ns);
}

}  // namespace tfb
