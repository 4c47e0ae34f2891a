#include "node/stop_signal.h"

#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

namespace tfb {
namespace {

std::atomic<int> event_descriptor = -1;
std::atomic<unsigned> exit_timeout_s = 0;  // 0 once the alarm is set.
std::atomic<bool> has_received_signal = false;

void handle_stop_signal(int) {
  const int saved_errno = errno;
  if (const unsigned timeout_s = exit_timeout_s.exchange(0)) alarm(timeout_s);
  has_received_signal = true;
  eventfd_write(event_descriptor, 1);
  errno = saved_errno;
}

}  // namespace

StopSignal::StopSignal(EventLoop& loop, std::chrono::seconds exit_timeout)
    : event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      watch_(loop, event_.get(), EPOLLIN, [this](std::uint32_t) {
        eventfd_t count = 0;
        eventfd_read(event_.get(), &count);
        signal_count_ += count;
      }) {
  event_descriptor = event_.get();
  exit_timeout_s = exit_timeout.count();
  if (has_received_signal) eventfd_write(event_.get(), 1);  // It went to an earlier instance.
  std::signal(SIGTERM, handle_stop_signal);
  std::signal(SIGINT, handle_stop_signal);
  std::signal(SIGALRM, [](int) { std::_Exit(EXIT_FAILURE); });
  std::signal(SIGPIPE, SIG_IGN);
}

StopSignal::~StopSignal() { event_descriptor = -1; }

}  // namespace tfb
