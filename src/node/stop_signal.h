#pragma once

#include "net/event_loop.h"

namespace tfb {

// For the exit of any node. A receiver gets its drain timeout first.
inline constexpr std::chrono::seconds kExitTimeout = 5s;

// From now on, SIGHUP only causes a log line, which the next StopSignal writes.
void ignore_hangup_signal();

// Handles SIGTERM and SIGINT for the whole process, and wakes `loop`. If the process still runs
// `exit_timeout` after the first signal, for example on a hung disk, it exits with status 1.
// At most one exists at a time.
class StopSignal {
 public:
  StopSignal(EventLoop& loop, std::chrono::seconds exit_timeout);
  ~StopSignal();

  std::uint64_t get_signal_count() const { return signal_count_; }

 private:
  FileDescriptor event_;
  Watch watch_;
  std::uint64_t signal_count_ = 0;
};

// While one exists, the exit timeout ends no process, and it begins again afterwards. For work that
// an exit would leave without the only copy of some data. At most one exists at a time.
class ExitTimeoutSuspension {
 public:
  ExitTimeoutSuspension();
  ~ExitTimeoutSuspension();
  ExitTimeoutSuspension(const ExitTimeoutSuspension&) = delete;
  ExitTimeoutSuspension& operator=(const ExitTimeoutSuspension&) = delete;
};

}  // namespace tfb
