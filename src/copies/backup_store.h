// A receiver's backup files. Each is a recording of one frame.
#pragma once

#include <atomic>

#include "copies/backup_file.h"
#include "net/event_loop.h"
#include "net/job_pool.h"

namespace tfb {

struct BackupCounters {
  std::uint64_t file_count = 0;
  std::uint64_t unreadable_count = 0;  // Saved backups that are kUnreadable or kNotFound.
  std::uint64_t written_count = 0;
  std::uint64_t write_error_count = 0;
  std::uint64_t read_error_count = 0;  // Of changes to those states.
  std::uint64_t lost_file_count = 0;
};

struct BackupTiming {
  Duration check_period = 2s;  // A missing or unreadable file is noticed within it.
  Duration read_timeout = 5s;  // A disk that completes no read of a check for this long is blocked.
};

// No method blocks on the disk, and neither does the destructor. The loop must not run after this
// object's destruction.
class BackupStore {
 public:
  // Called from the loop, with the arguments of BackupTable's methods.
  struct Callbacks {
    std::function<void(AttemptId attempt, SlotStatus status, FrameDigest frame_digest)> on_status;
    std::function<void(const StoredBackup& backup)> on_stored_backup;
  };

  // The first directory is created with the first backup.
  BackupStore(EventLoop& loop, BackupDirectories directories, Callbacks callbacks,
              BackupTiming timing = {});
  ~BackupStore();

  // As in BackupOutput.
  void list_backups(std::uint64_t copy_token);
  void find_backup(const StoredBackup& backup);
  std::uint64_t get_copy_token() const { return copy_token_; }

  // Returns the memory in which the frame is built, valid until write_backup or delete_backup.
  // If the allocation fails, it returns nullopt, and the backup becomes kFailed.
  std::optional<std::span<std::uint8_t>> allocate_memory(const Assembly& assembly);
  void write_backup(const StoredBackup& backup, const std::vector<PieceLocation>& locations);
  void delete_backup(const AttemptKey& backup);

  bool is_readable(AttemptId attempt) const;
  // Sends the frame as in frame_stream.h, and verifies it. Beyond a limit, it closes the socket.
  void send_backup(const AttemptKey& backup, FileDescriptor socket);

  BackupCounters get_counters() const;

 private:
  using Memory = std::shared_ptr<std::uint8_t>;
  struct Write {
    StoredBackup backup;
    std::vector<PieceLocation> locations;
  };
  struct File {
    StoredBackup backup;
    SlotStatus status{};
    std::optional<DirectoryId> directory_id;  // Of the directory in which this process has seen it.
    std::uint64_t probe_offset_bytes = 0;     // Of the latest failed read.
    bool is_checked = false;
    bool has_failed_read = false;     // Only a read of the whole file makes it kComplete again.
    TimePoint scrub_time = kLongAgo;  // When its checksums are due to be verified.
  };

  bool is_writing(AttemptId attempt) const { return running_writes_.contains(attempt); }
  void free_memory(AttemptId attempt);
  void begin_write();
  void finish_writes(const std::vector<Write>& writes, const std::vector<FileCheck>& checks);
  void finish_deletion(AttemptId attempt);
  void schedule_check(Duration delay);
  void check_files();
  void finish_check();
  void apply_listing(const DirectoryListing& listing);
  void add_file(const StoredBackup& backup, std::optional<DirectoryId> directory_id);
  void apply_check(AttemptId attempt, const FileCheck& check);
  void apply_probe(AttemptId attempt, const FileCheck& check);
  void apply_read(AttemptId attempt, const FileCheck& check);
  void handle_read_timeout();
  void scrub_next_file();

  EventLoop& loop_;
  const Callbacks callbacks_;
  const BackupTiming timing_;
  std::uint64_t copy_token_ = 0;
  BackupFiles disk_;
  std::map<AttemptId, Memory> buffers_;  // Of the backups whose writes have not begun.
  std::vector<Write> waiting_writes_;
  bool is_write_running_ = false;
  std::map<AttemptId, StoredBackup> running_writes_;  // Without those that are deleted since.
  std::map<AttemptId, File> files_;
  // A listing may still have these files. True: the deletion has ended during the running check.
  std::map<AttemptId, bool> deletions_;
  std::optional<std::optional<DirectoryId>> listed_directory_id_;  // Empty: no listing yet.
  std::vector<StoredBackup> undeleted_backups_;  // After an error. The next check reports them.
  std::size_t other_file_count_ = 0;
  BackupCounters counters_;
  bool is_checking_ = false;
  bool is_scrubbing_ = false;
  AttemptId scrubbed_attempt_{};       // The latest. The next search begins after it.
  bool may_have_hidden_file_ = false;  // A deleted backup's file was absent.
  TimePoint check_time_ = kNever;      // Of the next check.
  TimePoint activity_time_;            // Of the latest listing, or check with a file.
  std::size_t send_count_ = 0;
  Timer check_timer_;
  Timer read_timer_;
  // The jobs may outlive this object, so they use it only in the tasks that they post.
  const std::shared_ptr<std::atomic<bool>> is_destroyed_ = std::make_shared<std::atomic<bool>>();
  JobPool write_jobs_{1};  // One thread keeps a file's write and its deletion in order.
  JobPool send_jobs_;
  JobPool other_jobs_;
};

}  // namespace tfb
