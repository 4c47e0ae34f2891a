#include "node/scheduler/process_tuning.h"

#include <malloc.h>
#include <sys/resource.h>

#include <system_error>

#include "base/log.h"

namespace tfb {

void raise_priority() {
  if (setpriority(PRIO_PROCESS, 0, -15) == 0) return;
  log_warning("priority_not_raised", {{"cause", std::generic_category().message(errno)}});
}

// Unless the thresholds are set, they rise with the largest block ever freed. With glibc's initial
// 128 KiB, the temporaries of each log entry would be mapped and unmapped at a high frame rate.
void release_large_blocks_on_free() {
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
}

}  // namespace tfb
