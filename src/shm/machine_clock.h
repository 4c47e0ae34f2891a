#pragma once

#include "base/time.h"

namespace tfb {

// Converts between this process's CLOCK_MONOTONIC and that of the machine, which differ in a time
// namespace. A buffer has machine times, because it outlives the namespaces of its processes.
class MachineClock {
 public:
  MachineClock();

  TimePoint convert_to_machine_time(TimePoint own_time) const { return own_time - offset_; }
  TimePoint convert_to_own_time(TimePoint machine_time) const { return machine_time + offset_; }
  TimePoint get_machine_time() const {
    return convert_to_machine_time(std::chrono::steady_clock::now());
  }
  // Identifies this process's own clock: the boot, and the offset of its time namespace.
  std::uint64_t compute_id() const;

 private:
  Duration offset_;
};

}  // namespace tfb
