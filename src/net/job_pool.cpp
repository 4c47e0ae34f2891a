#include "net/job_pool.h"

#include <thread>

namespace tfb {

JobPool::~JobPool() {
  if (is_abandoned_) return;
  std::unique_lock lock(state_->mutex);
  state_->thread_finished.wait(lock, [this] { return state_->thread_count == 0; });
}

void JobPool::add_job(std::function<void()> job) {
  if (!queue_job(job)) job();
}

bool JobPool::queue_job(std::function<void()>& job) {
  const std::lock_guard lock(state_->mutex);
  state_->jobs.push_back(std::move(job));
  if (state_->thread_count == max_thread_count_) return true;
  try {
    std::thread(run_jobs, state_).detach();
    ++state_->thread_count;
  } catch (const std::system_error&) {  // At the process's task limit, the running threads suffice.
    if (state_->thread_count > 0) return true;
    job = std::move(state_->jobs.back());
    state_->jobs.pop_back();
    return false;
  }
  return true;
}

void JobPool::abandon_jobs(std::chrono::nanoseconds timeout) {
  is_abandoned_ = true;
  std::unique_lock lock(state_->mutex);
  state_->thread_finished.wait_for(lock, timeout, [this] { return state_->thread_count == 0; });
  state_->jobs.clear();
}

void JobPool::run_jobs(const std::shared_ptr<State>& state) {
  std::unique_lock lock(state->mutex);
  while (!state->jobs.empty()) {
    auto job = std::move(state->jobs.front());
    state->jobs.pop_front();
    lock.unlock();
    job();
    job = nullptr;  // Freeing what it has captured must not block add_job.
    lock.lock();
  }
  --state->thread_count;
  state->thread_finished.notify_all();
}

}  // namespace tfb
