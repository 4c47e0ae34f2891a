// What a replica and its parts need from their environment.
#pragma once

#include <functional>

#include "consensus/consensus.h"
#include "protocol/messages.h"
#include "protocol/operator_command.h"
#include "protocol/release_lookup.h"
#include "protocol/replica_address.h"

namespace tfb {

struct ClusterState;

// Identifies one authenticated connection of a sender or receiver. Never reused.
enum class ConnectionId : std::uint64_t {};

// Implemented by the scheduler node and by the simulator. Methods never call back.
class ReplicaOutput {
 public:
  virtual ~ReplicaOutput() = default;
  // Messages on one connection arrive in order, or the connection is closed.
  virtual void send_to_node(ConnectionId connection, ByteView message) = 0;
  // True while the node is so far behind in reading that a message which can wait should.
  virtual bool is_node_congested(ConnectionId /*connection*/) const { return false; }
  // Discards the message if the peer is not connected.
  virtual void send_to_replica(ReplicaIndex peer, ByteView message) = 0;
  // See ConsensusOutput::write_storage.
  virtual void write_storage(std::uint64_t sequence, StorageWrite write) = 0;
  // See ConsensusOutput::store_restart_record. Without it, every process takes a new Raft id.
  virtual void store_restart_record(const RestartRecord& /*record*/) {}
  // Records are numbered from 0. `first_record_index` is below the stored count when the log is
  // replayed (skip the stored records), and above it after a snapshot (copy the gap from a peer).
  // `records` is empty after a snapshot.
  virtual void append_to_ledger(std::uint64_t first_record_index,
                                std::span<const LedgerRecord> records) = 0;
  // Sends an OutcomeReply later, from the first `record_count` records of the ledger. Like any
  // message, the request may be lost, as it is in an environment without a ledger.
  virtual void look_up_outcomes(ConnectionId /*connection*/, const OutcomeRequest& /*request*/,
                                std::uint64_t /*record_count*/) {}
  // Adds the first `lookup.record_count` records of the ledger, and later passes the result to
  // Replica::complete_release_lookup. Without a ledger, the claims that need it get no verdict.
  virtual void look_up_releases(const ReleaseLookup& /*lookup*/) {}
  // Called after each committed command, so that a test can check the state's invariants.
  virtual void observe_state(const ClusterState& /*state*/) {}
  // Runs `job`, which shares no data with the replica, on another thread if the environment has
  // one.
  virtual void run_in_background(std::function<void()> job) { std::exchange(job, {})(); }
  virtual void complete_command(std::uint64_t request_id, const CommandResult& result) = 0;
};

struct ReplicaOptions {
  ConsensusOptions consensus;
  std::vector<SenderProfile> senders;  // From the cluster file, indexed by SenderId.
  // From the cluster file: the receivers that a run start expects. Others may register too.
  std::vector<ReceiverProfile> receivers;
  std::uint64_t initial_record_count = 0;  // In the ledger when this process started.
  // By sender name: auto_exclude_after_s, auto_exclude_loss_fraction and auto_include_after_s.
  std::map<std::string, Duration> auto_exclusion_delays;
  std::map<std::string, double> auto_exclusion_loss_fractions;
  std::map<std::string, Duration> auto_inclusion_delays;
};

}  // namespace tfb
