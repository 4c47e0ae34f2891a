#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "shm/run_table_file.h"

namespace tfb {

// Follows the receiver's RunTable for one consumer. `checksum` is the frame buffer's current
// run_table_checksum, which is 0 until the receiver has published a table.
class RunFollower {
 public:
  using SenderNames = std::shared_ptr<const std::vector<std::string>>;

  explicit RunFollower(const std::filesystem::path& data_directory)
      : data_directory_(absolute(data_directory)) {}

  // Call it before a frame is acquired. Returns the run's names by piece id, or null. Throws
  // std::runtime_error if take_ended_run has returned `run_id`.
  SenderNames add_run(RunId run_id, std::uint64_t checksum);
  // Returns one of the added runs that has ended. Each is returned once.
  std::optional<RunId> take_ended_run(std::uint64_t checksum);
  // True if take_ended_run has been called, but not with this table. It is thread-safe.
  bool is_outdated(std::uint64_t checksum) const {
    return awaits_run_end_ && checksum != 0 && examined_checksum_ != checksum;
  }

 private:
  void load_table(std::uint64_t checksum);

  std::filesystem::path data_directory_;
  std::shared_ptr<const StoredRunTable> stored_;
  std::set<RunId> added_run_ids_;  // Without the ended ones.
  std::set<RunId> ended_run_ids_;
  std::atomic<bool> awaits_run_end_ = false;
  std::atomic<std::uint64_t> examined_checksum_ = 0;
};

}  // namespace tfb
