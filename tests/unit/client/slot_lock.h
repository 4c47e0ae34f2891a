#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "base/time.h"
#include "shm/frame_layout.h"

namespace tfb {

// The kernel may keep the locks of an exited worker after waitpid has returned. See
// journal/bugs/lock-outlives-process.md.
inline void wait_until_slot_is_unlocked(const std::filesystem::path& data_directory,
                                        SlotIndex slot_index) {
  const MappedFile file(data_directory / kFrameBufferName, O_RDWR, PROT_READ);
  const TimePoint deadline = std::chrono::steady_clock::now() + 30s;
  while (file.is_locked_elsewhere(get_slot_lock_offset(slot_index))) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "slot_index=" << slot_index;
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace tfb
