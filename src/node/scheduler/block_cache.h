// A replacement of operator new and delete, which keeps a thread's freed small blocks for its next
// allocations. glibc keeps seven of each size, and a replica frees hundreds for each log entry. See
// journal/leader-load.md.
#pragma once

namespace tfb {

// Applies to the calling thread, for its lifetime. Only one thread of a process may call it. It
// has no effect under a sanitizer.
void enable_block_cache();

}  // namespace tfb
