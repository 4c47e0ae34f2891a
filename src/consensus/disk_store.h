// The on-disk store of one replica: the file consensus.log in its data directory.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "consensus/storage.h"

namespace tfb {

// The caller holds the lock of the data directory for everything in this header. Errors are
// exceptions that name the file and the cause.

// Stores make_bootstrap_state(). Refuses a directory that has log entries, a damaged log, or data
// in a subdirectory, such as a ledger that the new cluster would overwrite.
void bootstrap_disk_store(const std::filesystem::path& data_directory);

// Applies prepare_forced_recovery to the store of a stopped replica. Returns its last entry.
EntryId force_disk_store_recovery(const std::filesystem::path& data_directory,
                                  const ForcedRecoveryOptions& options = {});

// Makes writes durable in order on its own thread, with one fdatasync for all that are waiting.
// Its methods belong to one thread, and only the constructor and the destructor wait for the disk.
class DiskStore {
 public:
  // Loads the store. A directory without one is an empty disk, not a new cluster.
  explicit DiskStore(const std::filesystem::path& data_directory);
  // Completes the submitted writes.
  ~DiskStore();

  // The state at construction. Call it once.
  StoredConsensusState take_loaded_state();
  // Describes the torn or corrupt part that loading discarded; empty if there was none.
  const std::string& get_load_warning() const;

  // Sequences increase. Consensus bounds the writes that are waiting.
  void submit_write(std::uint64_t sequence, StorageWrite write);
  // An eventfd that is readable when collect_durable_sequence has news.
  int get_completion_descriptor() const;
  // Clears the descriptor and returns the argument for Consensus::complete_writes. Throws if a
  // write failed, for example on a full disk; the process must then exit.
  std::uint64_t collect_durable_sequence();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
