#include "client/consumer_events.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/cancellation_guard.h"

namespace tfb {

ConsumerEvents::ConsumerEvents(int shared_descriptor)
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      own_signal_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  for (const int descriptor : {shared_descriptor, own_signal_.get()}) {
    epoll_event event{.events = EPOLLIN};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
}

void ConsumerEvents::send_own_signal() noexcept {
  eventfd_write(own_signal_.get(), 1);
  has_own_signal_ = true;
}

void ConsumerEvents::clear_own_signal() noexcept {
  if (!has_own_signal_.exchange(false)) return;
  const CancellationGuard guard;
  eventfd_t count = 0;
  eventfd_read(own_signal_.get(), &count);
}

}  // namespace tfb
