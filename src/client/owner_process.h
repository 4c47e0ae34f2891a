#pragma once

#include <cstdint>
#include <string_view>

namespace tfb {

// The process that created a client. A forked child has a copy of the client's private state and
// shares its locks, so it must change neither the buffer nor a lock. No method makes a system call.
class OwnerProcess {
 public:
  OwnerProcess();

  bool is_current() const;
  // Throws std::logic_error that names `operation` in a forked child.
  void check_is_current(std::string_view operation) const;

 private:
  std::uint64_t fork_count_;
};

}  // namespace tfb
