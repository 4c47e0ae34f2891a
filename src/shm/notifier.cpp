#include "shm/notifier.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <array>
#include <tuple>

#include "base/cancellation_guard.h"
#include "shm/buffer_file.h"

namespace tfb {

// With O_RDWR, Linux neither waits for a peer nor reports its exit.
Notifier::Notifier(const std::filesystem::path& path)
    : path_(absolute(path)), descriptor_(open_file(path, O_RDWR | O_NONBLOCK)) {}

Notifier Notifier::create_pipe(const std::filesystem::path& path) {
  if (is_fifo(path) && eaccess(path.c_str(), R_OK | W_OK) != 0) remove(path);
  const std::string operation = "cannot create the named pipe " + path.string();
  const int result = mkfifo(path.c_str(), 0660);
  if (result == 0 || errno != EEXIST) check_system_call(result, operation);
  if (!is_fifo(path)) throw std::runtime_error(operation + ": another kind of file has that name");
  return Notifier(path);
}

Notifier Notifier::open_pipe(const std::filesystem::path& path, Duration timeout) {
  wait_for_node_file(path, timeout, [&] { return is_fifo(path); });
  return Notifier(path);
}

bool Notifier::is_deleted() const { return is_file_deleted(get_descriptor(), path_); }

void Notifier::send_signal() const noexcept {
  const CancellationGuard guard;
  // The only possible error is a full pipe, which is signalled already.
  std::ignore = write(get_descriptor(), "", 1);
}

void Notifier::clear_signal() const noexcept {
  const CancellationGuard guard;
  std::array<char, 4096> discarded;
  std::ignore = read(get_descriptor(), discarded.data(), discarded.size());
}

bool Notifier::wait_for_signal(Duration timeout) const {
  timeout = std::max<Duration>(timeout, 0s);
  pollfd request{.fd = get_descriptor(), .events = POLLIN};
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  return ppoll(&request, 1, &limit, nullptr) > 0;
}

}  // namespace tfb
