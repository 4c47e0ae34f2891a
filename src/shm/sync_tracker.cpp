#include "shm/sync_tracker.h"

#include "base/condition_wait.h"

namespace tfb {

void SyncTracker::run_sync(const std::function<void()>& sync) {
  std::unique_lock lock(mutex_);
  const auto call = running_calls_.insert(call_count_++).first;
  lock.unlock();
  std::exception_ptr error;
  try {
    sync();
  } catch (const std::exception&) {
    error = std::current_exception();
  }
  lock.lock();
  if (!error_) error_ = error;
  running_calls_.erase(call);
  call_ended_.notify_all();
  wait_without_timeout(call_ended_, lock, [this, begun_count = call_count_] {
    return error_ || running_calls_.empty() || *running_calls_.begin() >= begun_count;
  });
  if (error_) std::rethrow_exception(error_);
}

}  // namespace tfb
