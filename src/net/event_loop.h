// A single-threaded epoll loop with deadlines. One wake-up costs one system call.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace tfb {

class Timer;

// Runs callbacks on an event loop at the request of other threads. Thread-safe, and valid after
// the loop's destruction, from when on tasks are never run.
class TaskQueue {
 public:
  TaskQueue();
  void post_task(std::function<void()> task);

 private:
  friend class EventLoop;
  void run_tasks();

  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

class Watch;

// The loop outlives its watches and timers. A callback may destroy any of them, its own included,
// provided that it does not use its captures afterwards.
class EventLoop {
 public:
  static constexpr std::size_t kMaxEventCount = 256;

  EventLoop();
  ~EventLoop();

  // Waits for an event, a timer or `deadline`, then runs the callbacks of all that are due.
  // Returns the number of events, at most `max_event_count`, which is 1 to kMaxEventCount.
  std::size_t run_once(TimePoint deadline = kNever, std::size_t max_event_count = kMaxEventCount);
  // The time of the latest wake-up.
  TimePoint get_time() const { return time_; }
  // The total time for which run_once has waited.
  Duration get_idle_duration() const { return idle_duration_; }
  // For use after blocking work outside the loop.
  void update_time() { time_ = std::chrono::steady_clock::now(); }
  const std::shared_ptr<TaskQueue>& get_task_queue() const { return task_queue_; }
  // Readable while an event is pending, so that another loop can watch this one.
  int get_descriptor() const { return epoll_.get(); }
  // The earliest timer, or kNever.
  TimePoint get_next_deadline() const;

 private:
  friend class Timer;
  friend class Watch;
  using TimerQueue = std::multimap<TimePoint, Timer*>;

  void run_timers();

  FileDescriptor epoll_;
  TimePoint time_;
  Duration idle_duration_{};
  std::array<epoll_event, kMaxEventCount> events_{};
  std::span<epoll_event> pending_events_;
  TimerQueue timers_;
  std::shared_ptr<TaskQueue> task_queue_;
  std::unique_ptr<Watch> task_watch_;
};

// Calls `callback` with the ready epoll events of a descriptor, which must outlive the watch.
// Level-triggered, unless `events` has EPOLLET.
class Watch {
 public:
  using Callback = std::function<void(std::uint32_t events)>;

  Watch(EventLoop& loop, int descriptor, std::uint32_t events, Callback callback);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  // Makes no system call if `events` is unchanged.
  void set_events(std::uint32_t events);

 private:
  friend class EventLoop;
  EventLoop& loop_;
  int descriptor_;
  std::uint32_t events_;
  Callback callback_;
};

// Calls `callback` once for each deadline that is reached. It makes no system call.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { set_deadline(kNever); }

  // Replaces the previous deadline. kNever cancels it.
  void set_deadline(TimePoint deadline);
  void set_timeout(Duration timeout) { set_deadline(loop_.get_time() + timeout); }
  TimePoint get_deadline() const { return deadline_; }

 private:
  friend class EventLoop;
  EventLoop& loop_;
  std::function<void()> callback_;
  TimePoint deadline_ = kNever;
  EventLoop::TimerQueue::iterator position_;  // Valid unless deadline_ is kNever.
};

}  // namespace tfb
