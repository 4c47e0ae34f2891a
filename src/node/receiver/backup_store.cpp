#include "node/receiver/backup_store.h"

#include <cinttypes>

#include "base/log.h"
#include "base/mapped_file.h"
#include "tfb/recording.h"

namespace tfb {
namespace {

// Each file's checksums are verified at the start, and then this often.
constexpr Duration kScrubPeriod = 10min;
// A file gets its name when it is complete.
constexpr const char* kPartialFileName = "backup.new";

}  // namespace

BackupStore::BackupStore(EventLoop& loop, std::filesystem::path directory, StatusCallback on_status,
                         Duration check_period)
    : loop_(loop),
      directory_(std::move(directory)),
      on_status_(std::move(on_status)),
      check_period_(check_period),
      check_timer_(loop, [this] { check_files(); }) {
  std::error_code error;
  remove(directory_ / kPartialFileName, error);
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    FrameKey key;
    LogPosition attempt = 0;
    // NOLINTNEXTLINE(cert-err34-c): the comparison of the paths rejects what was misread.
    std::sscanf(entry.path().filename().c_str(), "run-%" SCNu64 "-frame-%" SCNu64 "-%" SCNu64,
                &key.run_id, &key.frame_id, &attempt);
    if (entry.path() == get_path({key, AttemptId{attempt}})) files_[AttemptId{attempt}] = key;
  }
  check_files();
}

std::vector<AttemptKey> BackupStore::list_backups() const {
  std::vector<AttemptKey> backups;
  backups.reserve(files_.size());
  for (const auto& [attempt, key] : files_) backups.push_back({key, attempt});
  return backups;
}

std::optional<AttemptKey> BackupStore::find_backup(FrameKey key) const {
  for (const auto& [attempt, stored_key] : files_) {
    if (stored_key == key) return AttemptKey{key, attempt};
  }
  return std::nullopt;
}

std::span<std::uint8_t> BackupStore::allocate_memory(const Assembly& assembly) {
  static constexpr std::align_val_t kAlignment{kPieceAlignmentBytes};
  auto* const memory = static_cast<std::uint8_t*>(operator new(assembly.frame_bytes, kAlignment));
  buffers_[assembly.attempt].reset(memory, [](void* block) { operator delete(block, kAlignment); });
  return {memory, assembly.frame_bytes};
}

// The jobs free the memory, which would block the loop for 0.1 s per GB.
void BackupStore::write_backup(const AttemptKey& backup,
                               const std::vector<PieceLocation>& locations) {
  on_status_(backup.attempt, SlotStatus::kWriting);
  jobs_.add_job([this, backup, locations, memory = std::move(buffers_.at(backup.attempt))] {
    std::vector<PieceView> pieces;
    pieces.reserve(locations.size());
    for (const PieceLocation& piece : locations) {
      pieces.push_back({to_integer(piece.sender_id),
                        {memory.get() + piece.offset_bytes, piece.size_bytes},
                        piece.checksum});
    }
    std::ranges::sort(pieces, {}, &PieceView::sender_id);
    bool is_written = false;
    try {
      create_synced_directories(directory_);
      remove(directory_ / kPartialFileName);
      RecordingWriter writer(directory_ / kPartialFileName);
      writer.write_frame({backup.key.run_id, backup.key.frame_id, pieces});
      writer.sync_file();
      rename(directory_ / kPartialFileName, get_path(backup));
      sync_directory(directory_);
      is_written = true;
    } catch (const std::runtime_error& error) {
      log_error("backup_not_written", {{"cause", error.what()}});
      std::error_code ignored;
      remove(directory_ / kPartialFileName, ignored);
    }
    loop_.get_task_queue()->post_task(
        std::bind_front(&BackupStore::finish_write, this, backup, is_written));
  });
}

void BackupStore::finish_write(const AttemptKey& backup, bool is_written) {
  ++(is_written ? counters_.written_count : counters_.write_error_count);
  if (buffers_.erase(backup.attempt) == 0) return;
  if (is_written) files_[backup.attempt] = backup.key;
  on_status_(backup.attempt, is_written ? SlotStatus::kComplete : SlotStatus::kFailed);
  if (!std::exchange(is_checking_, true)) check_timer_.set_timeout(check_period_);
}

void BackupStore::delete_backup(const AttemptKey& backup) {
  jobs_.add_job([path = get_path(backup), memory = std::move(buffers_[backup.attempt])] {
    std::error_code error;
    remove(path, error);
    if (error)
      log_warning("backup_not_deleted", {{"path", path.string()}, {"cause", error.message()}});
  });
  buffers_.erase(backup.attempt);
  files_.erase(backup.attempt);
}

void BackupStore::read_backup(const AttemptKey& backup,
                              const std::function<void(const FrameView&)>& use_frame) {
  std::optional<RecordingReader> reader;
  std::optional<FrameView> frame;
  try {
    frame = reader.emplace(get_path(backup)).read_frame();
  } catch (const std::system_error& error) {
    // Other errors, such as a lack of descriptors, say nothing about the file.
    if (error.code() != std::errc::no_such_file_or_directory) {
      return log_warning("backup_not_read", {{"cause", error.what()}});
    }
  } catch (const std::runtime_error& error) {
    return report_loss(backup, error.what());
  }
  if (!frame || FrameKey{frame->run_id, frame->frame_id} != backup.key) {
    return report_loss(backup, "the file does not exist, or lacks its frame");
  }
  use_frame(*frame);
}

// Thread-safe.
void BackupStore::report_loss(const AttemptKey& backup, const std::string& cause) {
  loop_.get_task_queue()->post_task([this, backup, cause] {
    if (files_.erase(backup.attempt) == 0) return;
    ++counters_.lost_file_count;
    log_error("backup_lost", {{"path", get_path(backup).string()}, {"cause", cause}});
    on_status_(backup.attempt, SlotStatus::kMissing);
  });
}

void BackupStore::check_files() {
  is_checking_ = !files_.empty();
  if (!is_checking_) return;
  const bool is_scrub_due = loop_.get_time() >= scrub_time_;
  if (is_scrub_due) scrub_time_ = loop_.get_time() + kScrubPeriod;
  jobs_.add_job([this, backups = list_backups(), is_scrub_due] {
    for (const AttemptKey& backup : backups) {
      std::error_code error;
      if (is_scrub_due || !exists(get_path(backup), error)) {
        read_backup(backup, [](const FrameView&) {});
      }
    }
    loop_.get_task_queue()->post_task([this] { check_timer_.set_timeout(check_period_); });
  });
}

BackupCounters BackupStore::get_counters() const {
  BackupCounters counters = counters_;
  counters.file_count = files_.size();
  return counters;
}

std::filesystem::path BackupStore::get_path(const AttemptKey& backup) const {
  return directory_ / fmt::format("run-{}-frame-{}-{}.tfb", backup.key.run_id, backup.key.frame_id,
                                  to_integer(backup.attempt));
}

}  // namespace tfb
