#include "node/stop_signal.h"

#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

#include "base/log.h"

namespace tfb {
namespace {

std::atomic<int> event_descriptor = -1;
std::atomic<unsigned> exit_timeout_s = 0;  // 0 once the alarm is set.
std::atomic<std::uint64_t> stop_signal_count = 0;
std::atomic<bool> has_unlogged_hangup = false;
std::atomic<bool> is_exit_timeout_suspended = false;

void handle_exit_timeout(int /*number*/) {
  if (!is_exit_timeout_suspended) std::_Exit(EXIT_FAILURE);
}

void handle_signal(int number) {
  const int saved_errno = errno;
  if (number == SIGHUP) {
    has_unlogged_hangup = true;
  } else {
    if (const unsigned timeout_s = exit_timeout_s.exchange(0)) alarm(timeout_s);
    ++stop_signal_count;
  }
  eventfd_write(event_descriptor, 1);
  errno = saved_errno;
}

}  // namespace

void ignore_hangup_signal() { std::signal(SIGHUP, handle_signal); }

StopSignal::StopSignal(EventLoop& loop, std::chrono::seconds exit_timeout)
    : event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      watch_(loop, event_.get(), EPOLLIN, [this](std::uint32_t) {
        eventfd_t count = 0;
        eventfd_read(event_.get(), &count);
        signal_count_ = stop_signal_count;
        if (has_unlogged_hangup.exchange(false)) {
          log_warning("signal_ignored", {{"signal", "SIGHUP"},
                                         {"cause", "only a restart reads the cluster file again"}});
        }
      }) {
  event_descriptor = event_.get();
  exit_timeout_s = exit_timeout.count();
  eventfd_write(event_.get(), 1);  // For the signals from before this instance.
  std::signal(SIGTERM, handle_signal);
  std::signal(SIGINT, handle_signal);
  std::signal(SIGALRM, handle_exit_timeout);
  std::signal(SIGPIPE, SIG_IGN);
}

StopSignal::~StopSignal() { event_descriptor = -1; }

ExitTimeoutSuspension::ExitTimeoutSuspension() { is_exit_timeout_suspended = true; }

ExitTimeoutSuspension::~ExitTimeoutSuspension() {
  if (stop_signal_count > 0) alarm(kExitTimeout.count());
  is_exit_timeout_suspended = false;
}

}  // namespace tfb
