// A replicated log without I/O or clock: the Raft adapter, replica recovery and membership.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "consensus/restart_record.h"
#include "consensus/sender_service.h"
#include "consensus/storage.h"
#include "protocol/ids.h"
#include "protocol/timing.h"

namespace tfb {

// The network and disk of one replica. Methods only enqueue; they never call back.
class ConsensusOutput {
 public:
  virtual ~ConsensusOutput() = default;
  // A message may be lost, and delayed past those of a later connection.
  virtual void send_consensus_message(ReplicaIndex peer, ByteView message) = 0;
  // Writes become durable in order. Report that with Consensus::complete_writes(sequence).
  virtual void write_storage(std::uint64_t sequence, StorageWrite write) = 0;
  // Replaces the record atomically, before it returns, for ConsensusOptions::restart_record.
  virtual void store_restart_record(const RestartRecord& record) = 0;
};

// The state machine that the log drives. Methods do not call back into Consensus.
class ReplicatedApplication {
 public:
  virtual ~ReplicatedApplication() = default;
  // Called once for each committed entry that was passed to submit_entry, in log order.
  virtual void apply_entry(ByteView entry) = 0;
  // Follows restore_snapshot and each committed entry, of any type.
  virtual void record_applied_entry(EntryId /*entry*/) {}
  // Begins a snapshot of the state as it is applied now, and returns its first bytes, if any.
  virtual Bytes create_snapshot() = 0;
  // Called at once, and then in each heartbeat period, until it returns true or restore_snapshot is
  // called. Appends a bounded part of that snapshot, and returns true if it is complete.
  virtual bool extend_snapshot(Bytes& /*snapshot*/) { return true; }
  virtual void restore_snapshot(ByteView snapshot) = 0;
  // For how long this leader may be silent beyond the election timeout. If `is_copy_imminent`, the
  // application is about to create a snapshot or to start as a leader.
  virtual Duration get_busy_time(bool is_copy_imminent) const = 0;
  // The ledger is stored beside the log. A snapshot may be stored, and the log compacted, only when
  // the durable count has reached the applied count that it had when the snapshot was created. A
  // recovering replica becomes a voter only when the same holds for the point where it caught up.
  virtual std::uint64_t get_applied_record_count() const = 0;
  virtual std::uint64_t get_durable_record_count() const = 0;
  // No replica can commit, and this one has the most complete log, which may lack committed entries
  // and ends with `unapplied_entries`. `check_id` differs from that of every earlier check in the
  // cluster. The logs of a majority have the first `quorum_entry_count` of them; it is empty if
  // they lack applied entries.
  virtual void begin_recovery_check(std::uint64_t check_id,
                                    std::span<const ByteView> unapplied_entries,
                                    std::optional<std::size_t> quorum_entry_count) = 0;
  // Called in each heartbeat period from then on. Returns true if that log may continue.
  virtual bool advance_recovery_check() = 0;
};

struct ConsensusOptions {
  ReplicaIndex replica_index = 0;
  std::uint32_t replica_count = 3;
  std::uint64_t random_seed = 0;  // Different at every process start; also the source of Raft ids.
  Timing timing;
  std::uint32_t snapshot_interval_entries = 8192;
  RestartRecord restart_record;  // The latest that an earlier process stored, if it is known.
};

struct ConsensusMember {
  bool is_voter = false;
  bool is_reachable = false;
  std::uint64_t lag_entry_count = 0;
  bool is_disk_blocked = false;
};

// Methods throw std::runtime_error if the log cannot be continued; the process must then exit.
class Consensus {
 public:
  // Calls neither `output` nor `application` before the first non-const method.
  Consensus(const ConsensusOptions& options, StoredConsensusState stored, ConsensusOutput& output,
            ReplicatedApplication& application, TimePoint now);
  ~Consensus();

  // Returns false if `message` is malformed.
  [[nodiscard]] bool receive_message(ReplicaIndex peer, ByteView message, TimePoint now);
  // The peer is computing, and sends no heartbeat. For the timeouts, this repeats its last message.
  void receive_busy_notice(ReplicaIndex peer, TimePoint now);
  // The peer closed or reset its connection: a hint to elect at once if it was the leader.
  void handle_peer_disconnect(ReplicaIndex peer, TimePoint now);
  // Every write up to and including `sequence` is durable.
  void complete_writes(std::uint64_t sequence, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;
  // For a caller that is too busy with other input to call advance_time. Repeats the heartbeat and
  // returns true if that is overdue. No timer advances: the peers' messages may be unread too.
  bool send_overdue_heartbeat(TimePoint now);
  // Of the latest heartbeat that this replica has sent, or kLongAgo.
  TimePoint get_heartbeat_time() const;

  // Requires is_leader(). The entry is committed after all earlier ones, unless leadership ends.
  void submit_entry(Bytes entry, TimePoint now);
  // Steps down and lets another voter campaign, if this replica leads and reaches a quorum.
  void transfer_leadership(TimePoint now);
  // The running replicas of this leader's forced recovery keep the highest value in memory only, so
  // replicas that return after all of them had stopped do not have it.
  void record_sender_service(SenderService service);

  // True once this leader has applied an entry of its own term, hence all earlier entries. Once it
  // turns false, it is true again only in a higher term.
  bool is_leader() const;
  std::uint64_t get_term() const;
  // The first term after the latest forced recovery, or 0.
  std::uint64_t get_forced_recovery_term() const;
  // The same for the latest recovery of any kind. Only a recovery can lose committed entries.
  std::uint64_t get_recovery_term() const;
  // A random id of the latest recovery in this replica's log, committed or not, or 0.
  std::uint64_t get_recovery_id() const;
  // The leader, if this replica leads and is in contact with a quorum, or is in two-way contact
  // with the leader. Contact ends after the election timeout. Blocked disks form no quorum.
  std::optional<ReplicaIndex> get_leader_index() const;
  // How much longer than usual the leader, also this replica, may stall for its lack of CPU.
  Duration get_leader_stall_time() const;
  // True once the applied state is known to be current as of some time after this process started.
  bool has_current_state() const;
  // True once the ledger is durable up to that state too.
  bool is_caught_up() const;
  // Submitted entries that are not applied yet.
  std::uint64_t get_uncommitted_entry_count() const;
  // Indexed by ReplicaIndex. Only the leader knows the lag.
  std::vector<ConsensusMember> get_members() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
