// A receiver's backup files. Each is a recording of one frame.
#pragma once

#include <filesystem>

#include "net/event_loop.h"
#include "net/job_pool.h"
#include "protocol/messages.h"
#include "tfb/frame_view.h"

namespace tfb {

struct BackupCounters {
  std::uint64_t file_count = 0;
  std::uint64_t written_count = 0;
  std::uint64_t write_error_count = 0;
  std::uint64_t lost_file_count = 0;
};

// Only the constructor and read_backup block on the disk. The loop must not run after this object's
// destruction.
class BackupStore {
 public:
  // Called from the loop, with the arguments of BackupTable::set_status.
  using StatusCallback = std::function<void(AttemptId attempt, SlotStatus status)>;

  // `directory` is created with the first backup. A missing file is noticed within `check_period`.
  BackupStore(EventLoop& loop, std::filesystem::path directory, StatusCallback on_status,
              Duration check_period = 2s);

  std::vector<AttemptKey> list_backups() const;
  std::optional<AttemptKey> find_backup(FrameKey key) const;

  // Returns the memory in which the frame is built, valid until write_backup or delete_backup.
  std::span<std::uint8_t> allocate_memory(const Assembly& assembly);
  void write_backup(const AttemptKey& backup, const std::vector<PieceLocation>& locations);
  void delete_backup(const AttemptKey& backup);
  // Thread-safe. Passes the verified frame to `use_frame`, or reports the backup as missing.
  void read_backup(const AttemptKey& backup,
                   const std::function<void(const FrameView&)>& use_frame);

  BackupCounters get_counters() const;

 private:
  std::filesystem::path get_path(const AttemptKey& backup) const;
  void finish_write(const AttemptKey& backup, bool is_written);
  void report_loss(const AttemptKey& backup, const std::string& cause);
  void check_files();

  EventLoop& loop_;
  const std::filesystem::path directory_;
  const StatusCallback on_status_;
  const Duration check_period_;
  // The backups in progress. The pointer is null while the file is being written.
  std::map<AttemptId, std::shared_ptr<std::uint8_t>> buffers_;
  std::map<AttemptId, FrameKey> files_;
  BackupCounters counters_;
  bool is_checking_ = false;  // A check is scheduled or in progress.
  TimePoint scrub_time_ = kLongAgo;
  Timer check_timer_;
  JobPool jobs_{1};  // One thread keeps a file's write and its deletion in order.
};

}  // namespace tfb
