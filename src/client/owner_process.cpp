#include "client/owner_process.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/random.h>
#include <unistd.h>

#include <stdexcept>
#include <tuple>

#include "base/check.h"

namespace tfb {

namespace {

// They change only before the first client, and in a new child, which has one thread.
std::uint64_t process_fork_count = 0;
std::uint32_t process_random_id = 0;

void generate_random_id() {
  process_random_id = static_cast<std::uint32_t>(getpid());  // It stays if getrandom fails.
  std::ignore = getrandom(&process_random_id, sizeof(process_random_id), GRND_NONBLOCK);
}

}  // namespace

OwnerProcess::OwnerProcess() : fork_count_(process_fork_count) {
  static const int error_number = [] {
    generate_random_id();
    return pthread_atfork(nullptr, nullptr, [] {
      ++process_fork_count;
      generate_random_id();
    });
  }();
  random_id_ = process_random_id;
  check_invariant(error_number == 0, "pthread_atfork succeeds");
}

bool OwnerProcess::is_current() const { return fork_count_ == process_fork_count; }

void OwnerProcess::check_is_current(std::string_view operation) const {
  if (is_current()) return;
  throw std::logic_error(fmt::format(
      "{}: this client belongs to the parent process: create it after the fork", operation));
}

}  // namespace tfb
