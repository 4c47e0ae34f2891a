#include "consensus/disk_store.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "consensus/log_file.h"

namespace tfb {

void bootstrap_disk_store(const std::filesystem::path& data_directory) {
  const LoadedLog log = load_log_file(data_directory);
  if (log.state.get_last_entry().index > 0 || !log.warning.empty()) {
    throw std::runtime_error(
        fmt::format("cannot bootstrap: data_directory={} already has a consensus log",
                    data_directory.string()));
  }
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    if (entry.is_directory() && entry.path().filename() != "lost+found" && !is_empty(entry)) {
      throw std::runtime_error(fmt::format("cannot bootstrap: {} holds data of an earlier cluster",
                                           entry.path().string()));
    }
  }
  const LogFile file(data_directory, {make_bootstrap_state()});
}

EntryId force_disk_store_recovery(const std::filesystem::path& data_directory,
                                  const ForcedRecoveryOptions& options) {
  LoadedLog log = load_log_file(data_directory);
  prepare_forced_recovery(log.state, options);
  const LogFile file(data_directory, log);
  return log.state.get_last_entry();
}

class DiskStore::Implementation {
 public:
  explicit Implementation(const std::filesystem::path& data_directory)
      : loaded_log_(load_log_file(data_directory)),
        file_(data_directory, loaded_log_),
        completion_event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
        writer_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

  LoadedLog& get_loaded_log() { return loaded_log_; }
  int get_completion_descriptor() const { return completion_event_.get(); }

  void submit_write(std::uint64_t sequence, StorageWrite write) {
    {
      const std::scoped_lock lock(mutex_);
      submitted_sequence_ = sequence;
      queued_writes_.push_back(std::move(write));
    }
    submission_signal_.notify_one();
  }

  std::uint64_t collect_durable_sequence() {
    eventfd_t event_count = 0;
    eventfd_read(completion_event_.get(), &event_count);  // Fails only if there is no news.
    const std::scoped_lock lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    return durable_sequence_;
  }

 private:
  void run_writer(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (!error_ &&
           submission_signal_.wait(lock, stop_token, [&] { return !queued_writes_.empty(); })) {
      const std::uint64_t sequence = submitted_sequence_;
      std::vector<StorageWrite> writes = std::exchange(queued_writes_, {});
      lock.unlock();
      try {
        file_.store_writes(std::move(writes));
        lock.lock();
        durable_sequence_ = sequence;
      } catch (const std::exception&) {
        lock.lock();
        error_ = std::current_exception();
      }
      lock.unlock();
      eventfd_write(completion_event_.get(), 1);
      lock.lock();
    }
  }

  LoadedLog loaded_log_;
  LogFile file_;  // Only the writer thread uses it.
  FileDescriptor completion_event_;

  std::mutex mutex_;
  std::condition_variable_any submission_signal_;
  std::vector<StorageWrite> queued_writes_;
  std::uint64_t submitted_sequence_ = 0;
  std::uint64_t durable_sequence_ = 0;
  std::exception_ptr error_;

  std::jthread writer_;  // Last, so that it stops first.
};

DiskStore::DiskStore(const std::filesystem::path& data_directory)
    : implementation_(std::make_unique<Implementation>(data_directory)) {}

DiskStore::~DiskStore() = default;

StoredConsensusState DiskStore::take_loaded_state() {
  return std::move(implementation_->get_loaded_log().state);
}
const std::string& DiskStore::get_load_warning() const {
  return implementation_->get_loaded_log().warning;
}
void DiskStore::submit_write(std::uint64_t sequence, StorageWrite write) {
  implementation_->submit_write(sequence, std::move(write));
}
int DiskStore::get_completion_descriptor() const {
  return implementation_->get_completion_descriptor();
}
std::uint64_t DiskStore::collect_durable_sequence() {
  return implementation_->collect_durable_sequence();
}

}  // namespace tfb
