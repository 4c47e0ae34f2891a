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

// This is glibc's initial threshold. Unless it is set, it rises to the largest block ever freed,
// and each thread's arena then keeps twice as much.
void release_large_blocks_on_free() { mallopt(M_MMAP_THRESHOLD, 128 << 10); }

}  // namespace tfb
