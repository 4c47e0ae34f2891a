#pragma once

#include <condition_variable>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <set>

namespace tfb {

// Makes concurrent syncs of one open file share their errors. The kernel reports a write error to
// only one of them, whichever pages it concerns. Thread-safe.
class SyncTracker {
 public:
  // Calls `sync`, and waits for the calls that overlap it. Throws the first error of any call.
  void run_sync(const std::function<void()>& sync);

 private:
  std::mutex mutex_;
  std::condition_variable call_ended_;
  std::uint64_t call_count_ = 0;
  std::set<std::uint64_t> running_calls_;
  std::exception_ptr error_;
};

}  // namespace tfb
