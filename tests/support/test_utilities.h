#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include "base/mapped_file.h"

namespace tfb {

// Matches a callable that throws an exception whose message contains `text`.
inline auto throws_message(const std::string& text) {
  return testing::ThrowsMessage<std::exception>(testing::HasSubstr(text));
}

inline bool is_readable(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, 0) == 1;
}

inline ByteView get_text_bytes(std::string_view text) { return get_array_bytes<char>(text); }

inline std::string convert_to_text(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

inline void overwrite_file_bytes(const std::filesystem::path& path, std::uint64_t offset_bytes,
                                 ByteView bytes) {
  write_at_offset(open_file(path, O_WRONLY).get(), offset_bytes, bytes);
}

// Runs a function in a forked process. The destructor kills the process and waits for it.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& run_child)
      : process_id_(check_system_call(fork(), "fork")) {
    if (process_id_ != 0) return;
    [&]() noexcept { run_child(); }();
    _exit(0);
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    if (process_id_ == 0) return;
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  // Waits until the process stops or exits, and returns its status as waitpid does.
  int wait_for_status() {
    int status = 0;
    check_system_call(waitpid(process_id_, &status, WUNTRACED), "waitpid");
    if (!WIFSTOPPED(status)) process_id_ = 0;
    return status;
  }

 private:
  pid_t process_id_;
};

}  // namespace tfb
