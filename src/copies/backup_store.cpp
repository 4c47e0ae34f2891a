#include "copies/backup_store.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/log.h"
#include "base/transport_tuning.h"
#include "copies/frame_stream.h"

namespace tfb {
namespace {

// Each file's checksums are verified at the start, and then this often.
constexpr Duration kScrubPeriod = 10min;
// A store without files checks its directory at least once in this many check periods.
constexpr int kMaxIdleCheckFactor = 15;
// Each file of a batch has an open descriptor.
constexpr std::ptrdiff_t kMaxBatchSize = 16;
constexpr std::size_t kSendThreadCount = 16;
// With those that wait for a thread. A receiver that is refused dials again.
constexpr std::size_t kMaxSendCount = 256;

}  // namespace

// One thread each checks, scrubs, and frees memory.
BackupStore::BackupStore(EventLoop& loop, BackupDirectories directories, Callbacks callbacks,
                         BackupTiming timing)
    : loop_(loop),
      callbacks_(std::move(callbacks)),
      timing_(timing),
      disk_(std::move(directories), 0),
      check_timer_(loop, [this] { check_files(); }),
      read_timer_(loop, [this] { handle_read_timeout(); }),
      send_jobs_(kSendThreadCount),
      other_jobs_(3) {}

// The deletions take no time on a disk that works, and nobody else knows these files any longer.
BackupStore::~BackupStore() {
  *is_destroyed_ = true;
  send_jobs_.abandon_jobs();
  other_jobs_.abandon_jobs();
  write_jobs_.abandon_jobs(is_write_running_ ? 0s : timing_.check_period);
}

void BackupStore::list_backups(std::uint64_t copy_token) {
  copy_token_ = copy_token;
  disk_ = {disk_.get_directories(), copy_token};
  listed_directory_id_.reset();
  schedule_check(0s);
}

void BackupStore::find_backup(const StoredBackup& backup) {
  files_[backup.attempt] = {backup, SlotStatus::kUnreadable};
  schedule_check(0s);
}

// The allocator would keep a freed block, so the memory is mapped.
std::optional<std::span<std::uint8_t>> BackupStore::allocate_memory(const Assembly& assembly) {
  const std::size_t size_bytes = std::max<std::size_t>(assembly.frame_bytes, 1);
  void* const address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    const std::system_error error(errno, std::generic_category(), "mmap");
    log_error("backup_not_written", {{"cause", error.what()}, {"size_bytes", size_bytes}});
    ++counters_.write_error_count;
    // BackupOutput::begin_backup must not call back.
    loop_.get_task_queue()->post_task(std::bind_front(callbacks_.on_status, assembly.attempt,
                                                      SlotStatus::kFailed, FrameDigest{}));
    return std::nullopt;
  }
  auto* const memory = static_cast<std::uint8_t*>(address);
  buffers_[assembly.attempt].reset(memory,
                                   [size_bytes](void* block) { munmap(block, size_bytes); });
  return std::span(memory, assembly.frame_bytes);
}

// It would block the loop for 0.1 s per GB.
void BackupStore::free_memory(AttemptId attempt) {
  if (auto entry = buffers_.extract(attempt)) {
    other_jobs_.add_job([memory = std::move(entry.mapped())] {});
  }
}

void BackupStore::write_backup(const StoredBackup& backup,
                               const std::vector<PieceLocation>& locations) {
  callbacks_.on_status(backup.attempt, SlotStatus::kWriting, backup.frame_digest);
  waiting_writes_.push_back({backup, locations});
  begin_write();
}

// Writes wait on the loop, where a deletion frees their memory although the disk is blocked. Those
// that wait begin together.
void BackupStore::begin_write() {
  if (is_write_running_ || waiting_writes_.empty()) return;
  is_write_running_ = true;
  const auto end = waiting_writes_.begin() + std::min(std::ssize(waiting_writes_), kMaxBatchSize);
  const std::vector<Write> writes(waiting_writes_.begin(), end);
  waiting_writes_.erase(waiting_writes_.begin(), end);
  std::vector<Memory> buffers;
  for (const Write& write : writes) {
    running_writes_.emplace(write.backup.attempt, write.backup);
    buffers.push_back(std::move(buffers_.extract(write.backup.attempt).mapped()));
  }
  const bool is_started = write_jobs_.try_add_job(
      [this, tasks = loop_.get_task_queue(), disk = disk_, writes, buffers = std::move(buffers)] {
        std::vector<BackupContent> contents;
        for (const auto& [backup, locations] : writes) {
          const std::uint8_t* const memory = buffers[contents.size()].get();
          std::vector<PieceView>& pieces = contents.emplace_back(BackupContent{backup}).pieces;
          pieces.reserve(locations.size());
          for (const PieceLocation& piece : locations) {
            pieces.push_back({to_integer(piece.sender_id),
                              {memory + piece.offset_bytes, piece.size_bytes},
                              piece.checksum});
          }
          std::ranges::sort(pieces, {}, &PieceView::sender_id);
        }
        tasks->post_task(
            std::bind_front(&BackupStore::finish_writes, this, writes, disk.write_files(contents)));
      });
  if (is_started) return;
  finish_writes(writes, {writes.size(), FileCheck{SlotStatus::kFailed, "cannot start a thread"}});
}

void BackupStore::finish_writes(const std::vector<Write>& writes,
                                const std::vector<FileCheck>& checks) {
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const StoredBackup& backup = writes[index].backup;
    const FileCheck& check = checks[index];
    const bool is_written = check.status == SlotStatus::kComplete;
    ++(is_written ? counters_.written_count : counters_.write_error_count);
    if (!is_written) log_error("backup_not_written", {{"cause", check.cause}});
    if (running_writes_.erase(backup.attempt) == 0) continue;
    // The file of a failed write exists if only the directory's sync has failed.
    files_[backup.attempt] = {.backup = backup,
                              .status = is_written ? SlotStatus::kComplete : SlotStatus::kFailed,
                              .directory_id = check.directory_id,
                              .is_checked = true,
                              .scrub_time = loop_.get_time() + kScrubPeriod};
    callbacks_.on_status(backup.attempt, check.status, backup.frame_digest);
    schedule_check(timing_.check_period);
  }
  is_write_running_ = false;
  begin_write();
}

void BackupStore::delete_backup(const AttemptKey& backup) {
  std::erase_if(waiting_writes_,
                [&](const Write& write) { return write.backup.attempt == backup.attempt; });
  free_memory(backup.attempt);
  const auto file = files_.extract(backup.attempt);
  const auto write = running_writes_.extract(backup.attempt);
  if (!file && !write) return;
  const StoredBackup stored = write ? write.mapped() : file.mapped().backup;
  const SlotStatus status = write ? SlotStatus::kWriting : file.mapped().status;
  const bool was_written = status != SlotStatus::kWriting && status != SlotStatus::kFailed;
  deletions_[backup.attempt] = false;
  write_jobs_.add_job([this, tasks = loop_.get_task_queue(), disk = disk_, stored, status,
                       was_written] {
    const std::error_code error = disk.delete_file(stored);
    tasks->post_task([this, attempt = stored.attempt] { finish_deletion(attempt); });
    const bool is_absent = error == std::errc::no_such_file_or_directory;
    if (!error || (is_absent && (!was_written || status == SlotStatus::kMissing))) return;
    tasks->post_task([this, stored, path = disk.get_path(stored), error, is_absent, was_written] {
      if (!is_absent)
        log_warning("backup_not_deleted", {{"path", path.string()}, {"cause", error.message()}});
      if (is_absent || !was_written) {
        may_have_hidden_file_ = true;
      } else {
        undeleted_backups_.push_back(stored);
      }
      schedule_check(timing_.check_period);
    });
  });
}

void BackupStore::finish_deletion(AttemptId attempt) {
  if (is_checking_) {
    deletions_[attempt] = true;
  } else {
    deletions_.erase(attempt);
  }
}

bool BackupStore::is_readable(AttemptId attempt) const {
  const auto entry = files_.find(attempt);
  return entry != files_.end() && entry->second.status == SlotStatus::kComplete;
}

void BackupStore::send_backup(const AttemptKey& backup, FileDescriptor socket) {
  const auto max_count =
      std::clamp<std::size_t>(sysconf(_SC_OPEN_MAX) / 16, kSendThreadCount, kMaxSendCount);
  if (send_count_ >= max_count || !files_.contains(backup.attempt)) return;
  set_blocking(socket.get());
  const bool is_started =
      send_jobs_.try_add_job([this, tasks = loop_.get_task_queue(), disk = disk_,
                              backup = files_.at(backup.attempt).backup,
                              socket = std::make_shared<FileDescriptor>(std::move(socket))] {
        std::string send_error;
        const FileCheck check = disk.read_file(backup, /*is_uncached=*/false, [&](ByteView bytes) {
          try {
            send_bytes(socket->get(), bytes);
          } catch (const std::system_error& error) {
            send_error = error.what();
          }
          return send_error.empty();
        });
        tasks->post_task([this, backup, check, send_error] {
          --send_count_;
          if (!send_error.empty()) log_warning("copy_not_sent", {{"cause", send_error}});
          if (check.status != SlotStatus::kComplete) apply_read(backup.attempt, check);
        });
      });
  if (is_started) ++send_count_;
}

void BackupStore::schedule_check(Duration delay) {
  check_time_ = std::min(check_time_, loop_.get_time() + delay);
  if (!is_checking_) check_timer_.set_deadline(check_time_);
}

// One read from the disk stands for all files, unless it fails.
void BackupStore::check_files() {
  check_time_ = kNever;
  is_checking_ = true;
  // The directory may have been replaced, and have returned, since the previous check.
  if (std::exchange(may_have_hidden_file_, false)) listed_directory_id_.reset();
  read_timer_.set_timeout(timing_.read_timeout);
  const bool is_started =
      other_jobs_.try_add_job([this, tasks = loop_.get_task_queue(), disk = disk_, files = files_,
                               listed_id = listed_directory_id_, is_destroyed = is_destroyed_] {
        bool is_uncached = true;
        for (const auto& [attempt, file] : files) {
          if (*is_destroyed) return;
          const StoredBackup& backup = file.backup;
          const FileCheck check = disk.probe_file(backup, file.probe_offset_bytes, is_uncached);
          is_uncached = check.status != SlotStatus::kComplete;
          tasks->post_task([this, backup, check] {
            read_timer_.set_timeout(timing_.read_timeout);
            apply_probe(backup.attempt, check);
          });
        }
        try {
          if (!listed_id || *listed_id != disk.find_directory_id()) {
            tasks->post_task(std::bind_front(&BackupStore::apply_listing, this, disk.list_files()));
          }
        } catch (const std::system_error&) {  // The next check repeats it.
        }
        tasks->post_task([this] { finish_check(); });
      });
  if (!is_started) finish_check();
}

void BackupStore::finish_check() {
  is_checking_ = false;
  read_timer_.set_deadline(kNever);
  std::erase_if(deletions_, [](const auto& entry) { return entry.second; });
  for (const StoredBackup& backup : std::exchange(undeleted_backups_, {})) {
    if (files_.contains(backup.attempt)) continue;
    add_file(backup, {});
    // The log would list a file that is claimed, so it must be read first.
    apply_read(backup.attempt, {SlotStatus::kUnreadable, "its deletion has failed"});
  }
  // Also without a file: a disk that is mounted later may have some. Each check starts a thread, so
  // these become rarer, and prolong the disk's absence by a fixed part.
  const TimePoint now = loop_.get_time();
  if (!files_.empty() || !listed_directory_id_) activity_time_ = now;
  schedule_check(std::clamp((now - activity_time_) / kBackoffDivisor, timing_.check_period,
                            kMaxIdleCheckFactor * timing_.check_period));
  scrub_next_file();
}

void BackupStore::apply_listing(const DirectoryListing& listing) {
  listed_directory_id_ = listing.directory_id;
  activity_time_ = loop_.get_time();
  if (listing.has_unreadable_file) listed_directory_id_.reset();
  if (listing.other_file_count > std::exchange(other_file_count_, listing.other_file_count)) {
    log_warning("other_backup_files", {{"directory", disk_.get_directories().front().string()},
                                       {"file_count", listing.other_file_count}});
  }
  for (const std::filesystem::path& path : listing.partial_paths) {
    write_jobs_.add_job([path] {
      std::error_code ignored;
      remove(path, ignored);
    });
  }
  for (const StoredBackup& backup : listing.backups) {
    if (!deletions_.contains(backup.attempt)) add_file(backup, listing.directory_id);
  }
}

void BackupStore::add_file(const StoredBackup& backup, std::optional<DirectoryId> directory_id) {
  const File file{backup, SlotStatus::kComplete, directory_id, 0, true};
  // find_backup has the wrong name if a recovery has lost the file's token.
  if (const auto known = files_.find(backup.attempt);
      known != files_.end() && known->second.backup.frame_digest == backup.frame_digest &&
      backup.frame_digest != FrameDigest{}) {
    known->second.backup = backup;
  }
  if (is_writing(backup.attempt) || !files_.emplace(backup.attempt, file).second) return;
  callbacks_.on_stored_backup(backup);
}

// An absent file is shown to be deleted only by the directory in which this process has seen it.
void BackupStore::apply_check(AttemptId attempt, const FileCheck& check) {
  const auto entry = files_.find(attempt);
  if (entry == files_.end()) return;
  File& file = entry->second;
  if (file.backup.is_corrupt && check.status == SlotStatus::kNotFound) {
    file.backup.is_corrupt = false;
    return callbacks_.on_stored_backup(StoredBackup(file.backup));
  }
  if (file.status == SlotStatus::kMissing || file.status == SlotStatus::kFailed) return;
  const bool is_deleted = check.status == SlotStatus::kNotFound && check.directory_id &&
                          check.directory_id == file.directory_id;
  const SlotStatus status = is_deleted ? SlotStatus::kMissing : check.status;
  if (status == SlotStatus::kComplete && check.directory_id) file.directory_id = check.directory_id;
  if (std::exchange(file.is_checked, true) && file.status == status) return;
  file.status = status;
  if (status == SlotStatus::kMissing) ++counters_.lost_file_count;
  if (status >= SlotStatus::kUnreadable) ++counters_.read_error_count;
  if (status != SlotStatus::kComplete) {
    log_error(status == SlotStatus::kMissing ? "backup_lost" : "backup_not_read",
              {{"path", disk_.get_path(file.backup).string()}, {"cause", check.cause}});
  }
  file.backup.is_corrupt = check.status == SlotStatus::kMissing;
  const StoredBackup backup = file.backup;  // The callbacks may delete the file.
  callbacks_.on_status(attempt, status, backup.frame_digest);
  if (backup.is_corrupt) callbacks_.on_stored_backup(backup);
}

void BackupStore::apply_probe(AttemptId attempt, const FileCheck& check) {
  const auto entry = files_.find(attempt);
  if (entry == files_.end()) return;
  File& file = entry->second;
  const bool is_readable = check.status == SlotStatus::kComplete;
  if (!is_readable || file.status != SlotStatus::kComplete) {
    file.scrub_time = is_readable ? kLongAgo : kNever;
  }
  if (!is_readable || !file.has_failed_read) apply_check(attempt, check);
}

void BackupStore::apply_read(AttemptId attempt, const FileCheck& check) {
  const auto entry = files_.find(attempt);
  if (entry == files_.end()) return;
  File& file = entry->second;
  const bool has_failed = check.status != SlotStatus::kComplete;
  file.probe_offset_bytes = check.offset_bytes;
  if (std::exchange(file.has_failed_read, has_failed) || has_failed) apply_check(attempt, check);
}

void BackupStore::handle_read_timeout() {
  for (const auto& [attempt, file] : files_) {
    apply_check(attempt, {SlotStatus::kUnreadable, "a read of the disk is blocked"});
  }
}

void BackupStore::scrub_next_file() {
  if (is_scrubbing_) return;
  const auto is_due = [&](const auto& candidate) {
    const File& file = candidate.second;
    return (file.status == SlotStatus::kComplete ||
            (file.has_failed_read && file.status != SlotStatus::kMissing)) &&
           file.scrub_time <= loop_.get_time();
  };
  auto entry = std::find_if(files_.upper_bound(scrubbed_attempt_), files_.end(), is_due);
  if (entry == files_.end()) entry = std::ranges::find_if(files_, is_due);
  if (entry == files_.end()) return;
  scrubbed_attempt_ = entry->first;
  is_scrubbing_ =
      other_jobs_.try_add_job([this, tasks = loop_.get_task_queue(), disk = disk_,
                               backup = entry->second.backup, is_destroyed = is_destroyed_] {
        const FileCheck check =
            disk.read_file(backup, /*is_uncached=*/true, [&](ByteView) { return !*is_destroyed; });
        tasks->post_task([this, backup, check] {
          is_scrubbing_ = false;
          apply_read(backup.attempt, check);
          scrub_next_file();
        });
      });
  if (is_scrubbing_) entry->second.scrub_time = loop_.get_time() + kScrubPeriod;
}

BackupCounters BackupStore::get_counters() const {
  BackupCounters counters = counters_;
  for (const auto& [attempt, file] : files_) {
    counters.file_count += file.status == SlotStatus::kComplete ? 1 : 0;
    counters.unreadable_count += file.is_checked && file.status >= SlotStatus::kUnreadable ? 1 : 0;
  }
  return counters;
}

}  // namespace tfb
