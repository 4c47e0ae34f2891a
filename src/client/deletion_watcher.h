#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/owner_process.h"
#include "shm/notifier.h"

namespace tfb {

// A thread that checks whether a client's files are still in the data directory. No node can tell
// the client of a deletion that took place while it was down, and inotify allows a user only 128
// instances.
class DeletionWatcher {
 public:
  static constexpr Duration kCheckPeriod = 100ms;

  struct OpenFile {
    std::filesystem::path path;
    int descriptor = -1;  // It may be closed after the constructor.
  };

  // The thread calls `send_signal` at each check that finds a file deleted, or at which
  // `has_other_event` returns true.
  DeletionWatcher(const std::vector<OpenFile>& files, std::function<void()> send_signal,
                  std::function<bool()> has_other_event = {});
  ~DeletionWatcher();

  // The result of the latest check. It makes no system call.
  bool has_found_deletion() const;

 private:
  class Implementation;
  OwnerProcess owner_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
