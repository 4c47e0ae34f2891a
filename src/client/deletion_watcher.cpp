#include "client/deletion_watcher.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/cancellation_guard.h"
#include "base/mapped_file.h"

namespace tfb {

namespace {

// A thread that starts meanwhile inherits the mask, and so takes none of the program's signals.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace

class DeletionWatcher::Implementation {
 public:
  Implementation(const std::vector<OpenFile>& files, std::function<void()> send_signal,
                 std::function<bool()> has_other_event)
      : send_signal_(std::move(send_signal)), has_other_event_(std::move(has_other_event)) {
    for (const OpenFile& file : files) files_.emplace_back(file.descriptor, file.path);
    const SignalBlocker blocker;
    thread_ = std::jthread([this](const std::stop_token& token) { check_until_stopped(token); });
  }

  std::atomic<bool> has_found_deletion;

 private:
  void check_until_stopped(const std::stop_token& token) {
    std::unique_lock lock(mutex_);
    while (!stopped_.wait_for(lock, token, kCheckPeriod, [&] { return token.stop_requested(); })) {
      has_found_deletion = std::ranges::any_of(files_, &FileIdentity::is_deleted);
      if (has_found_deletion || (has_other_event_ && has_other_event_())) send_signal_();
    }
  }

  const std::function<void()> send_signal_;
  const std::function<bool()> has_other_event_;
  std::vector<FileIdentity> files_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

DeletionWatcher::DeletionWatcher(const std::vector<OpenFile>& files,
                                 std::function<void()> send_signal,
                                 std::function<bool()> has_other_event)
    : implementation_(std::make_unique<Implementation>(files, std::move(send_signal),
                                                       std::move(has_other_event))) {}

DeletionWatcher::~DeletionWatcher() {
  // A forked child does not have the thread, and would wait for it forever.
  if (!owner_.is_current()) std::ignore = implementation_.release();
  const CancellationGuard guard;
  implementation_.reset();
}

bool DeletionWatcher::has_found_deletion() const { return implementation_->has_found_deletion; }

}  // namespace tfb
