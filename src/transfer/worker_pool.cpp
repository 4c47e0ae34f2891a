#include "transfer/worker_pool.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

namespace tfb {

WorkerPool::WorkerPool(EventLoop& loop, std::size_t max_thread_count)
    : max_thread_count_(max_thread_count),
      event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      watch_(loop, event_.get(), EPOLLIN | EPOLLET, [this](std::uint32_t) { finish_jobs(); }) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_submitted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::queue_job(Job& job, std::uint64_t byte_count) {
  unstarted_bytes_ += std::clamp(byte_count, kCacheBlockBytes / kJobsPerBatch, kCacheBlockBytes);
  const std::lock_guard lock(mutex_);
  queued_jobs_.push_back({&job, byte_count});
}

void WorkerPool::start_jobs() {
  if (unstarted_bytes_ == 0) return;
  std::size_t count = (std::exchange(unstarted_bytes_, 0) - 1) / kCacheBlockBytes + 1;
  std::unique_lock lock(mutex_);
  count = std::min(count, queued_jobs_.size());
  const std::size_t thread_count =
      std::min(queued_jobs_.size() + running_jobs_.size(), max_thread_count_);
  lock.unlock();
  for (; count > 0; --count) {
    if (threads_.size() >= thread_count) {
      job_submitted_.notify_one();
      continue;
    }
    try {
      threads_.emplace_back([this] { run_worker(); });
    } catch (const std::system_error&) {  // At a limit of the process, the caller runs the jobs.
      lock.lock();
      while (!queued_jobs_.empty()) run_next_job(lock);
      return;
    }
  }
}

void WorkerPool::withdraw_job(Job& job) {
  std::unique_lock lock(mutex_);
  std::erase_if(queued_jobs_, [&](const QueuedJob& queued) { return queued.job == &job; });
  job_ended_.wait(lock, [&] { return std::ranges::count(running_jobs_, &job) == 0; });
  std::erase(ended_jobs_, &job);
}

void WorkerPool::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_submitted_.wait(lock, [&] { return is_stopping_ || !queued_jobs_.empty(); });
    if (is_stopping_) return;
    run_next_job(lock);
  }
}

// If it does not signal the event loop, the caller keeps the lock and runs another job.
void WorkerPool::run_next_job(std::unique_lock<std::mutex>& lock) {
  const auto [job, byte_count] = queued_jobs_.front();
  queued_jobs_.pop_front();
  running_jobs_.push_back(job);
  lock.unlock();
  job->run_job();
  lock.lock();
  std::erase(running_jobs_, job);
  ended_jobs_.push_back(job);
  job_ended_.notify_all();
  const bool is_batch_open = byte_count < kCacheBlockBytes && !queued_jobs_.empty() &&
                             queued_jobs_.front().byte_count < kCacheBlockBytes;
  if (is_batch_open || std::exchange(is_loop_signalled_, true)) return;
  lock.unlock();
  eventfd_write(event_.get(), 1);
  lock.lock();
}

// Takes one job at a time, because finish_job may withdraw another.
void WorkerPool::finish_jobs() {
  std::unique_lock lock(mutex_);
  for (std::size_t count = ended_jobs_.size(); count > 0 && !ended_jobs_.empty(); --count) {
    Job* const job = ended_jobs_.front();
    ended_jobs_.pop_front();
    lock.unlock();
    job->finish_job();
    lock.lock();
  }
  is_loop_signalled_ = !ended_jobs_.empty();
  if (is_loop_signalled_) eventfd_write(event_.get(), 1);
}

}  // namespace tfb
