// Threads that move large chunks. All other state of the data plane belongs to the event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "net/event_loop.h"

namespace tfb {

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
  void submit_job(Job& job);
  // Waits if the job is running. finish_job is not called.
  void withdraw_job(Job& job);

 private:
  void run_worker();
  void finish_jobs();

  const std::size_t max_thread_count_;
  FileDescriptor event_;
  Watch watch_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_submitted_;
  std::condition_variable job_ended_;
  std::deque<Job*> queued_jobs_;
  std::vector<Job*> running_jobs_;
  std::deque<Job*> ended_jobs_;
  bool is_stopping_ = false;
};

}  // namespace tfb
