// When a saved frame gets backups, which bounds how long the senders hold it. See
// docs/operations/backups.md.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tfb {

// A receiver that is back within this time causes no backup.
inline constexpr Duration kBackupDelay = 3s;
// What remains of the promised 10 s for the copies.
inline constexpr Duration kBackupCopyTime = 10s - kBackupDelay;

// A holder builds backups in memory beside its slots: one at a time, or several within these.
inline constexpr std::uint64_t kMaxOpenBackupBytes = 64 << 20;
inline constexpr std::size_t kMaxOpenBackupCountPerHolder = 64;

// Of one frame, by Little's law.
inline Duration get_processing_time(std::uint32_t worker_count, double capacity_hz) {
  return convert_seconds(worker_count / capacity_hz);
}

// Normally a frame waits for at most one other, so it is held for up to two processing times. On a
// fast farm, a worker's restart or a short pause causes no backup.
constexpr Duration get_hold_limit(Duration processing_time) {
  return std::max<Duration>(processing_time * 5 / 2, 5s);
}

}  // namespace tfb
