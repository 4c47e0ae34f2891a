#include "node/scheduler/step_monitor.h"

#include <pthread.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"

namespace tfb {
namespace {

// Check periods from a heartbeat to the first check. The next heartbeat is due after two.
constexpr int kOverduePeriodCount = 3;

clockid_t get_own_cpu_clock() {
  clockid_t clock{};
  check_invariant(pthread_getcpuclockid(pthread_self(), &clock) == 0, "a thread has a CPU clock");
  return clock;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

timespec to_timespec(Duration duration) { return {duration / 1s, (duration % 1s).count()}; }

}  // namespace

StepMonitor::StepMonitor(Duration heartbeat_period, std::function<void()> on_long_step)
    : check_period_(heartbeat_period / 2),
      on_long_step_(std::move(on_long_step)),
      cpu_clock_(get_own_cpu_clock()),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      thread_([this] { run_checks(); }) {}

StepMonitor::~StepMonitor() {
  is_stopping_ = true;
  set_timer(1ns);
  thread_.join();
}

void StepMonitor::record_heartbeat(TimePoint heartbeat_time, Duration max_step_time) {
  if (std::exchange(heartbeat_time_, heartbeat_time) == heartbeat_time) return;
  step_deadline_ = heartbeat_time + max_step_time;
  set_timer(kOverduePeriodCount * check_period_);
}

void StepMonitor::set_timer(Duration delay) {
  const itimerspec setting{.it_interval = to_timespec(check_period_),
                           .it_value = to_timespec(delay)};
  timerfd_settime(timer_.get(), 0, &setting, nullptr);
}

void StepMonitor::run_checks() {
  TimePoint deadline = kLongAgo;
  TimePoint check_time = kLongAgo;
  Duration cpu_time{};
  while (!is_stopping_) {
    std::uint64_t expiration_count = 0;
    if (read(timer_.get(), &expiration_count, sizeof(expiration_count)) < 0) continue;
    const TimePoint previous_time = std::exchange(check_time, std::chrono::steady_clock::now());
    const Duration previous_cpu_time = std::exchange(cpu_time, read_clock(cpu_clock_));
    // The first check of a step only reads the clocks: the thread may have blocked since it began.
    const TimePoint previous_deadline = std::exchange(deadline, step_deadline_.load());
    if (deadline != previous_deadline || check_time >= deadline) continue;
    // A thread that mostly waits, as for swapped pages, uses some CPU time too.
    if (2 * (cpu_time - previous_cpu_time) >= check_time - previous_time) on_long_step_();
  }
}

}  // namespace tfb
