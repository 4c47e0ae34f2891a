// Applies committed entries to the application, and compacts the log.
#pragma once

#include <optional>

#include "consensus/raft_instance.h"

namespace tfb {

class LogApplier {
 public:
  LogApplier(const ConsensusOptions& options, const RaftLog& log,
             ReplicatedApplication& application)
      : options_(options), log_(log), application_(application) {}

  EntryId get_applied_entry() const { return applied_entry_; }
  // Call for a leader that is current after this process started. Only the first call counts.
  void record_leader(std::uint64_t term, std::uint64_t commit_index) {
    if (!catch_up_entry_) catch_up_entry_ = {term, commit_index};
  }
  // That leader's commit index, an entry of its term and a membership with `own_id` are applied.
  bool has_current_state() const { return catch_up_record_count_.has_value(); }
  // The log is durable up to that point.
  bool has_current_log() const {
    return has_current_state() && log_.get_durable_entry() >= *catch_up_entry_;
  }
  // The ledger is durable up to that point. Once true, it stays true.
  bool is_caught_up() const { return is_caught_up_; }

  // True for some entries before a snapshot is created.
  bool is_snapshot_imminent() const {
    return !pending_snapshot_ && get_interval_fraction() >= 0.99;
  }

  void apply_committed_entries(RaftInstance& raft, RaftId own_id);
  // Call once in each heartbeat period.
  void extend_snapshot();

 private:
  struct PendingSnapshot {
    Snapshot snapshot;
    std::uint64_t record_count = 0;
    std::optional<Bytes> partial_data;  // Until it is complete, and moves to `snapshot`.
  };

  // How much of the snapshot interval has been applied.
  double get_interval_fraction() const;
  void restore_snapshot();
  void apply_next_entry(RaftInstance& raft);
  void update_caught_up(RaftId own_id);
  void advance_compaction(RaftInstance& raft);

  const ConsensusOptions& options_;
  const RaftLog& log_;
  ReplicatedApplication& application_;
  EntryId applied_entry_;
  Membership applied_membership_;
  std::uint64_t bytes_since_snapshot_ = 0;
  std::optional<PendingSnapshot> pending_snapshot_;  // Waits for the ledger and the log.
  std::optional<EntryId> catch_up_entry_;
  std::optional<std::uint64_t> catch_up_record_count_;
  bool is_caught_up_ = false;
};

}  // namespace tfb
