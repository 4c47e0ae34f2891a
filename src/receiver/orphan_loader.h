#pragma once

#include "receiver/slot_table.h"

namespace tfb {

// Delivers the frames of OrphanedBackups, in one slot at a time. A file is deleted only after its
// frame's release, so a restart repeats an unfinished delivery.
class OrphanLoader {
 public:
  // A load without progress, such as that of a frame which is too large, then gives up its slot.
  static constexpr Duration kStallTimeout = 10s;
  static constexpr Duration kRetryDelay = 5min;

  OrphanLoader(SlotTable& slots, BackupTable& backups, BackupOutput& output)
      : slots_(slots), backups_(backups), output_(output) {}

  // Call after each batch of inputs.
  void check_delivery(TimePoint now);
  // `own_source` is this process.
  void begin_delivery(const CopySource& own_source, TimePoint now);

 private:
  struct Delivery {
    AttemptKey backup;
    std::uint64_t received_bytes = 0;
    TimePoint progress_time;
  };

  SlotTable& slots_;
  BackupTable& backups_;
  BackupOutput& output_;
  std::optional<Delivery> delivery_;
  std::map<AttemptId, TimePoint> retry_times_;
};

}  // namespace tfb
