// Settings of the scheduler's process.
#pragma once

namespace tfb {

// Applies to this thread and to those that it starts later. See journal/scheduler-priority.md.
void raise_priority();

// Makes the allocator return each block from 1 MiB to the kernel when it is freed. Call it before
// other threads start. See journal/scheduler-memory.md.
void release_large_blocks_on_free();

}  // namespace tfb
