#include "cli/standard_streams.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>

#include "base/file_descriptor.h"

namespace tfb {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // open() returns the lowest free descriptor. Reads and writes of this one still fail.
    if (fcntl(descriptor, F_GETFD) < 0) check_system_call(open("/", O_PATH), "open /");
  }
}

void print_diagnostic(std::string_view text) {
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  while (!text.empty() && poll(&request, 1, /*timeout_ms=*/1000) > 0) {
    const ssize_t written_bytes =
        write(STDERR_FILENO, text.data(), std::min<std::size_t>(text.size(), PIPE_BUF));
    if (written_bytes <= 0) break;
    text.remove_prefix(written_bytes);
  }
  std::signal(SIGPIPE, previous_handler);
}

}  // namespace tfb
