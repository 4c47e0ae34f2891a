#pragma once

#include <atomic>

#include "base/file_descriptor.h"

namespace tfb {

// The event descriptor of one consumer. It joins the pipe of all workers, which any of them clears,
// and a signal that only this consumer clears.
class ConsumerEvents {
 public:
  // `shared_descriptor` outlives the object. Throws std::system_error.
  explicit ConsumerEvents(int shared_descriptor);

  int get_descriptor() const { return epoll_.get(); }
  // It is thread-safe.
  void send_own_signal() noexcept;
  // It makes no system call unless there is a signal.
  void clear_own_signal() noexcept;

 private:
  FileDescriptor epoll_;
  FileDescriptor own_signal_;
  std::atomic<bool> has_own_signal_ = false;
};

}  // namespace tfb
