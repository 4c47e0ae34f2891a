#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace tfb {

// A wake-up signal between processes, through a named pipe. It carries no data: after a wake-up,
// clear it and then read the shared state.
class Notifier {
 public:
  // For a node. Only it creates the pipe, so no client's owner or umask can lock it out. An
  // existing pipe is kept if the node has access to it.
  static Notifier create_pipe(const std::filesystem::path& path);
  // For a client: waits up to `timeout` for the node to create the pipe.
  static Notifier open_pipe(const std::filesystem::path& path, Duration timeout);

  bool is_deleted() const;
  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_.get(); }
  void send_signal() const noexcept;
  void clear_signal() const noexcept;
  // Returns false after `timeout`, or if a signal handler ran.
  bool wait_for_signal(Duration timeout) const;

 private:
  explicit Notifier(const std::filesystem::path& path);

  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

}  // namespace tfb
