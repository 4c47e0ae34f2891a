#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace tfb {

// Runs blocking jobs off the event loop, on threads that exist only while there is work.
class JobPool {
 public:
  explicit JobPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  JobPool(const JobPool&) = delete;
  JobPool& operator=(const JobPool&) = delete;
  // Waits for every job, unless abandon_jobs was called.
  ~JobPool();

  // `job` does not throw. The caller bounds the number of waiting jobs. Returns false, and
  // discards `job`, if no thread runs and none can start.
  [[nodiscard]] bool try_add_job(std::function<void()> job) { return queue_job(job); }
  // The same, but it then runs `job` on the calling thread.
  void add_job(std::function<void()> job);
  // Waits at most `timeout`, and then discards the waiting jobs. The running ones may outlive this
  // object.
  void abandon_jobs(std::chrono::nanoseconds timeout = {});

 private:
  // Shared, because a thread still unlocks the mutex after the destructor has seen it finish.
  struct State {
    std::mutex mutex;
    std::condition_variable thread_finished;
    std::deque<std::function<void()>> jobs;
    std::size_t thread_count = 0;
  };
  // Leaves `job` unchanged if it returns false.
  bool queue_job(std::function<void()>& job);
  static void run_jobs(const std::shared_ptr<State>& state);

  std::size_t max_thread_count_;
  bool is_abandoned_ = false;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tfb
