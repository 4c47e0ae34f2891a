// The part of the replicated state that only operator requests, the status and the metrics read.
#pragma once

#include "protocol/operator_command.h"

namespace tfb {

struct ClusterState;

// The leader starts it when the latest run has stopped.
struct PendingRun {
  RunInfo run;
  bool is_start_open = false;
};

struct SetPendingRun {
  std::optional<PendingRun> pending_run;  // Empty: cancels it.
  PartitionIndex partition_index = 0;
};

// Follows the commands of an operator's request, in the same entry.
struct RecordRequest {
  std::uint64_t request_token = 0;
  std::string message;  // As in CommandResult, like the next.
  WaitRequest wait;
};

struct LatestDrop {
  FramesDropped drop;
  std::optional<std::chrono::microseconds> unix_time;  // Of its entry, once that is applied.
};

// Entries of the format versions 1 to 3 leave it empty, like the snapshots of those versions.
struct OperatorState {
  // A client retries within seconds, and a replica has at most 64 operator connections.
  static constexpr std::size_t kMaxRequestCount = 256;

  const RecordRequest* find_request(std::uint64_t request_token) const;
  // `state` is that after the command that has emitted `event`. Its partitions have further fields.
  void record_event(const LedgerEvent& event, ClusterState& state);
  // Call after the commands of each entry.
  void record_entry_time(std::chrono::microseconds unix_time);

  std::vector<RecordRequest> requests;         // The latest, oldest first.
  OutcomeCounts total_outcome_counts{};        // Of all runs.
  std::map<Outcome, LatestDrop> latest_drops;  // Since the latest change of the sender list.
  // Since then too: the frames that each sender has cost by its own fault. Indexed by SenderId.
  std::vector<std::uint64_t> sender_drop_counts;
};

}  // namespace tfb
