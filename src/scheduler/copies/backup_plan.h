#pragma once

#include "scheduler/copies/backup_queue.h"

namespace tfb {

// What the leader remembers of a saved frame that needs backups, or may soon.
struct BackupPlan {
  struct Progress {
    std::uint64_t received_bytes = 0;
    bool is_writing = false;
    TimePoint change_time;
    int timeout_factor = 1;
    bool is_write_overdue = false;
  };

  TimePoint start_time;
  TimePoint exposure_time = kNever;  // See BackupTrigger::check_frame.
  TimePoint due_time = kNever;
  int failure_count = 0;
  int stall_count = 0;
  bool has_stalled = false;  // In its latest failure, for which the source may be the cause.
  bool is_piece_missing = false;
  TimePoint retry_time = kLongAgo;
  TimePoint first_backup_time = kNever;
  // Since when each running holder has been unable to read its backup.
  std::map<AttemptId, TimePoint> read_failure_times;
  // When a superseded process last reported each backup.
  std::map<AttemptId, TimePoint> handover_times;
  std::map<AttemptId, Progress> progress;  // Of the open attempts.
  BackupQueue::Demand demand;
};

}  // namespace tfb
