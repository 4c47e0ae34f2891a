#pragma once

#include <algorithm>
#include <ctime>
#include <utility>

#include "net/event_loop.h"

namespace tfb {

// Measures how much of its thread's capacity a loop uses: its CPU time, and its waits for a CPU up
// to half of that. A thread that waits longer gets more CPU when it has more work, so less work
// would only cost frames. See journal/leader-load.md.
class BusyMeter {
 public:
  explicit BusyMeter(const EventLoop& loop) : loop_(loop) {}

  // Call in each iteration, after the loop's update_time. Returns the time since the previous call.
  Duration take_busy_time() {
    const Duration total_cpu_time = get_thread_cpu_time();
    const Duration cpu_time = total_cpu_time - std::exchange(total_cpu_time_, total_cpu_time);
    const TimePoint active_time = loop_.get_time() - loop_.get_idle_duration();
    const Duration wait_time =
        std::max(active_time - std::exchange(active_time_, active_time) - cpu_time, 0ns);
    wait_budget_ = std::min(wait_budget_ + cpu_time / 2, kMaxWaitBudget);
    const Duration counted_time = std::min(wait_time, wait_budget_);
    wait_budget_ -= counted_time;
    return cpu_time + counted_time;
  }

 private:
  static constexpr Duration kMaxWaitBudget = 10ms;  // A few of the kernel's time slices.

  static Duration get_thread_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  const EventLoop& loop_;
  Duration wait_budget_{};
  Duration total_cpu_time_ = get_thread_cpu_time();
  // On a clock that stops while the loop waits for events.
  TimePoint active_time_ = loop_.get_time() - loop_.get_idle_duration();
};

}  // namespace tfb
