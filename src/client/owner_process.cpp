#include "client/owner_process.h"

#include <fmt/format.h>
#include <pthread.h>

#include <stdexcept>

#include "base/check.h"

namespace tfb {

namespace {

// It changes only in a new child, which has one thread.
std::uint64_t process_fork_count = 0;

}  // namespace

OwnerProcess::OwnerProcess() : fork_count_(process_fork_count) {
  static const int error_number = pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; });
  check_invariant(error_number == 0, "pthread_atfork succeeds");
}

bool OwnerProcess::is_current() const { return fork_count_ == process_fork_count; }

void OwnerProcess::check_is_current(std::string_view operation) const {
  if (is_current()) return;
  throw std::logic_error(fmt::format(
      "{}: this client belongs to the parent process: create it after the fork", operation));
}

}  // namespace tfb
