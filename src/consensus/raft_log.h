// The log in memory, and the storage writes that follow it.
#pragma once

#include <deque>

#include "consensus/consensus.h"

namespace tfb {

// Unlike the stored log, it keeps some entries before the snapshot, for followers that lag.
class RaftLog {
 public:
  RaftLog(StoredConsensusState stored, ConsensusOutput& output);

  const ConsensusMetadata& get_metadata() const { return metadata_; }
  const Snapshot& get_snapshot() const { return snapshot_; }
  std::uint64_t get_first_index() const { return first_index_; }
  EntryId get_last_entry() const;
  // Requires get_first_index() <= index <= get_last_entry().index.
  const LogEntry& get_entry(std::uint64_t index) const;
  // The term is 0 if the entry is neither in memory nor the snapshot's last.
  EntryId get_entry_id(std::uint64_t index) const;
  // Committed or not. It reads the entries from the end.
  Membership find_latest_membership() const;
  CommittedLineage get_committed_lineage() const;
  const LogLineage& get_lineage() const { return lineage_; }  // Committed or not.

  // The log, as it is now, is on disk up to this index.
  std::uint64_t get_durable_index() const { return durable_index_; }
  // The last entry that was durable and has not been replaced by a conflicting one.
  EntryId get_durable_entry() const { return durable_entry_; }
  bool has_pending_writes() const { return !pending_writes_.empty(); }

  void set_metadata(const ConsensusMetadata& metadata);
  // Does nothing unless `term` is higher. Throws std::runtime_error at kTermLimit.
  void raise_term(std::uint64_t term);
  // Replaces the entries from `first_index` on.
  void append_entries(std::uint64_t first_index, std::vector<LogEntry> entries);
  // Keeps the last `trailing_count` of the entries that `snapshot` covers.
  void compact_entries(Snapshot snapshot, std::uint64_t trailing_count);
  void install_snapshot(Snapshot snapshot);
  void complete_writes(std::uint64_t sequence);

 private:
  struct PendingWrite {
    std::uint64_t sequence = 0;
    std::uint64_t durable_index = 0;  // The value of durable_index_ once it completes.
  };

  // Derives lineage_ from the snapshot and the entries.
  void update_lineage();
  void submit_write(StorageWrite write);
  void limit_durable_index(std::uint64_t index);

  ConsensusOutput& output_;
  ConsensusMetadata metadata_;
  Snapshot snapshot_;
  LogLineage lineage_;
  std::deque<LogEntry> entries_;
  std::uint64_t first_index_;
  std::uint64_t durable_index_;
  EntryId durable_entry_;
  std::uint64_t last_sequence_ = 0;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace tfb
