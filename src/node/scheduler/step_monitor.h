#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace tfb {

// Tells a long step of the constructing thread from a failure, by that thread's CPU time. While its
// heartbeat is overdue and it is computing, the monitor's own thread calls `on_long_step` twice in
// each heartbeat period. Otherwise that thread sleeps. See journal/leader-threads.md.
class StepMonitor {
 public:
  StepMonitor(Duration heartbeat_period, std::function<void()> on_long_step);
  ~StepMonitor();

  // A thread that still computes `max_step_time` after its heartbeat counts as stuck, and causes no
  // more calls. A repeated `heartbeat_time` is ignored.
  void record_heartbeat(TimePoint heartbeat_time, Duration max_step_time);

 private:
  void set_timer(Duration delay);
  void run_checks();

  const Duration check_period_;
  const std::function<void()> on_long_step_;
  const clockid_t cpu_clock_;
  const FileDescriptor timer_;
  TimePoint heartbeat_time_ = kLongAgo;
  std::atomic<TimePoint> step_deadline_ = kLongAgo;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tfb
