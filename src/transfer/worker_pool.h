// Threads that move chunks. All other state of the data plane belongs to the event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/transport_tuning.h"
#include "net/event_loop.h"

namespace tfb {

// A system call costs as much as a copy of kCacheBlockBytes / kJobsPerBatch, so this many jobs of
// any size are worth waking a thread.
inline constexpr std::size_t kJobsPerBatch = 16;

class Job {
 public:
  virtual ~Job() = default;
  // Runs on a worker thread. It never blocks.
  virtual void run_job() = 0;
  // Runs afterwards on the event loop. It may destroy the job.
  virtual void finish_job() = 0;
};

// Starts a thread only when a job finds none idle. Its methods are called from the event loop.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, std::size_t max_thread_count);
  ~WorkerPool();

  bool is_enabled() const { return max_thread_count_ > 0; }
  // Jobs of less than kCacheBlockBytes share a thread, and its wake-up of the event loop.
  void queue_job(Job& job, std::uint64_t byte_count);
  // Call it after the last queue_job of a round.
  void start_jobs();
  void submit_job(Job& job) {
    queue_job(job, kCacheBlockBytes);
    start_jobs();
  }
  // Waits if the job is running. finish_job is not called.
  void withdraw_job(Job& job);

 private:
  struct QueuedJob {
    Job* job;
    std::uint64_t byte_count;
  };

  void run_worker();
  void run_next_job(std::unique_lock<std::mutex>& lock);
  void finish_jobs();

  const std::size_t max_thread_count_;
  FileDescriptor event_;
  Watch watch_;
  std::vector<std::thread> threads_;
  std::uint64_t unstarted_bytes_ = 0;  // Each job counts for at most one batch.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_submitted_;
  std::condition_variable job_ended_;
  std::deque<QueuedJob> queued_jobs_;
  std::vector<Job*> running_jobs_;
  std::deque<Job*> ended_jobs_;
  bool is_loop_signalled_ = false;
  bool is_stopping_ = false;
};

}  // namespace tfb
