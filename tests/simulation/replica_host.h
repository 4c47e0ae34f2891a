// A scheduler machine: the production Replica with a simulated log store and ledger.
#pragma once

#include "cluster_context.h"
#include "message_trace.h"
#include "scheduler/replica.h"

namespace tfb::simulation {

using CommandCallback = std::function<void(const CommandResult&)>;

struct ReplicaDisk {
  StoredConsensusState consensus;
  std::uint64_t ledger_record_count = 0;  // LedgerChecker has verified their contents.
};

class ReplicaProcess;

class ReplicaHost : public Host {
 public:
  ReplicaHost(ClusterContext& context, ReplicaIndex index);

  void wipe_disk() override { replace_disk({}); }
  void restore_disk_copy() override { replace_disk(disk_copy_); }
  void save_disk_copy() override { disk_copy_ = disk_; }

  bool is_leader() const;
  // True if the process has caught up and votes.
  bool is_voter() const;
  RecoveryWaitReason get_recovery_wait_reason() const;
  std::uint64_t get_ledger_record_count() const { return disk_.ledger_record_count; }
  // `on_result` is not called if the process exits first.
  void submit_command(const OperatorCommand& command, CommandCallback on_result) const;

 private:
  friend class ReplicaProcess;

  std::unique_ptr<Process> create_process() override;
  // Any exit loses the writes that are not synced.
  void handle_power_loss() override { restart_record_ = {}; }
  void replace_disk(const ReplicaDisk& disk);
  ReplicaProcess* get_replica_process() const;

  ClusterContext& context_;
  ReplicaIndex index_;
  ReplicaDisk disk_;
  ReplicaDisk disk_copy_;
  RestartRecord restart_record_;
};

using ReplicaDialers = std::deque<Dialer>;

// Connects a sender or receiver process to every replica. `receive_message` returns false for a
// malformed message, which is a violation.
void dial_replicas(ClusterContext& context, Process& process, MessageKind message_kind,
                   ReplicaDialers& dialers,
                   const std::function<void(ReplicaIndex, bool)>& set_connected,
                   const std::function<bool(ReplicaIndex, ByteView)>& receive_message);

}  // namespace tfb::simulation
