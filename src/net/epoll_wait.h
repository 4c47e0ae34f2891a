#pragma once

#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <span>

namespace tfb {

// epoll_pwait2, for which glibc 2.34 has no wrapper. A null `timeout` means none.
inline int wait_for_epoll_events(int descriptor, std::span<epoll_event> events,
                                 const timespec* timeout) {
  return static_cast<int>(
      syscall(SYS_epoll_pwait2, descriptor, events.data(), events.size(), timeout, nullptr, 0));
}

}  // namespace tfb
