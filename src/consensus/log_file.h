// The file consensus.log: a checkpoint of the state, then the writes since, then zeros.
#pragma once

#include <filesystem>
#include <future>

#include "base/file_descriptor.h"
#include "consensus/storage.h"

namespace tfb {

struct LoadedLog {
  StoredConsensusState state;
  std::string warning;  // Empty unless the file is damaged.
};

// Changes no file. A missing one gives an empty state, and a damaged one the state before the
// damage.
LoadedLog load_log_file(const std::filesystem::path& data_directory);

// Every method waits for the disk, but not for a checkpoint. After an exception, only destroy it.
class LogFile {
 public:
  // Replaces the file by one that holds `log.state`. A damaged one is kept as
  // consensus.log.damaged.
  LogFile(std::filesystem::path data_directory, const LoadedLog& log);

  // Returns when `writes` are durable. A CompactionWrite only starts a new checkpoint.
  void store_writes(std::vector<StorageWrite> writes);

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    std::size_t checkpoint_bytes = 0;
    std::size_t record_bytes = 0;
    std::size_t record_capacity_bytes = 0;
  };

  static OpenFile create_file(const std::filesystem::path& path, const StoredConsensusState& state,
                              std::size_t record_capacity_bytes);
  void start_checkpoint();
  void finish_checkpoint(bool is_previous_damaged = false);

  std::filesystem::path data_directory_;
  StoredConsensusState state_;
  OpenFile file_;
  bool is_checkpoint_due_ = false;
  std::future<OpenFile> next_file_;  // Written on another thread, under a temporary name.
  Bytes next_file_records_;
  std::future<void> previous_file_closure_;
};

}  // namespace tfb
