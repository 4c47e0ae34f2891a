// The production state machines on the simulator's hosts and network. Unlike the simulator's own
// cluster, it assumes no single ledger: it only records what the clients see.
#pragma once

#include "network.h"
#include "protocol/buffer_content.h"
#include "protocol/messages.h"
#include "protocol/receiver_journal.h"
#include "recovery/copy_checker.h"
#include "run_end_checker.h"
#include "scenario.h"
#include "scheduler/replica.h"

namespace tfb::simulation {

inline constexpr std::uint32_t kReplicaCount = 3;
inline constexpr Duration kSyncTime = 300us;

struct ForkingShape {
  struct Receiver {
    std::string machine_name;  // Receivers with an equal one share a host. Default: its own name.
    std::uint32_t slot_count = 4;
    bool is_job = false;
  };

  std::uint32_t sender_count = 3;
  std::uint32_t listed_sender_count = 3;  // In the first cluster file.
  std::size_t sender_journal_bytes = kSenderJournalBytes;
  std::vector<Receiver> receivers{4};
  std::uint64_t buffer_bytes = 0;  // Of each receiver, or 0.
  bool loses_decisions = true;     // Otherwise all logs agree, which allows stricter checks.
};

ForkingShape make_recovery_shape(std::uint64_t seed, std::size_t sender_journal_bytes,
                                 Profile profile);

// A machine whose process restarts on the same disk.
class ForkingHost : public Host {
 public:
  ForkingHost(ForkingCluster& owner, std::string name);

  void wipe_disk() override {}
  void restore_disk_copy() override {}
  void save_disk_copy() override {}

  ForkingCluster& cluster;

 protected:
  void handle_power_loss() override {}
};

class ForkingReplica final : public ForkingHost {
 public:
  ForkingReplica(ForkingCluster& owner, ReplicaIndex replica_index)
      : ForkingHost(owner, fmt::format("replica-{}", replica_index)), index(replica_index) {}

  void wipe_disk() override;
  // As `tfb replica recover --force`. Requires that no process is alive.
  void force_recovery();
  // Null unless a process is alive.
  const Replica* find_replica() const;
  // Requires a process. `result` is set later, unless the process exits.
  void submit_command(const OperatorCommand& command,
                      std::shared_ptr<std::optional<CommandResult>> result) const;

  ReplicaIndex index;
  StoredConsensusState log = make_bootstrap_state();
  std::vector<LedgerRecord> ledger;
  std::vector<LedgerRecord> applied_records;  // By the latest process. `ledger` gets them later.

 private:
  std::unique_ptr<Process> create_process() override;
};

class ForkingSender final : public ForkingHost {
 public:
  ForkingSender(ForkingCluster& owner, std::size_t index, std::size_t journal_bytes)
      : ForkingHost(owner, fmt::format("sender-{}", index)), journal(journal_bytes) {}

  void publish_piece(FrameKey key, FrameSerial serial);
  std::optional<FrameSerial> find_sent_piece(const Assembly& assembly) const;

  Bytes journal;
  Bytes stored_state;
  std::map<PieceHandle, PublishedPiece> pieces;  // A handle is a FrameSerial.
  std::set<FrameSerial> quarantined_pieces;
  std::size_t ring_piece_count = SIZE_MAX;  // From this many pieces on, its buffer is nearly full.
  std::optional<Duration> ring_full_time;   // Of the latest status that has said so.

 private:
  std::unique_ptr<Process> create_process() override;
};

class ForkingReceiver final : public ForkingHost {
 public:
  struct Slot {
    FrameCopy copy;
    RunUid run_uid{};
    Extent extent;
    bool was_offered = false;
    bool is_released = false;
  };

  struct Backup {
    FrameCopy copy;
    RunUid run_uid{};
    BackupOrigin origin;
    bool is_journaled = true;  // False after a loss of the journal.
  };

  ForkingReceiver(ForkingCluster& owner, std::size_t index, ForkingShape::Receiver receiver_shape);

  ReceiverProfile get_profile() const;
  // Matches the names of all its jobs.
  std::string get_name_pattern() const { return get_name() + (shape.is_job ? "-job-*" : ""); }
  std::vector<const FrameCopy*> list_copies() const;
  bool has_copy(FrameSerial serial) const {
    return std::ranges::count(list_copies(), serial, &FrameCopy::get_serial) > 0;
  }
  // Kills the process, and starts one with a new name and an empty disk.
  void start_next_job();

  ForkingShape::Receiver shape;
  Bytes journal = Bytes(get_receiver_journal_bytes(shape.slot_count));
  std::map<SlotIndex, Slot> slots;  // The sealed ones.
  std::map<AttemptId, Backup> backups;
  ClusterUid cluster_uid{};  // Of the latest view.
  Duration processing_time = 10ms;
  bool has_worker = true;
  bool reports_absent_worker = false;  // Otherwise the receiver takes it for a slow one.
  bool has_been_retired = false;       // By the operator.
  std::uint32_t job_number = 0;
  RunEndChecker run_ends;

 private:
  std::unique_ptr<Process> create_process() override;
};

struct ForkingCluster {
  ForkingCluster(std::uint64_t seed, ForkingShape cluster_shape, TraceLevel trace_level);
  ForkingCluster(std::uint64_t seed, std::size_t sender_journal_bytes)
      : ForkingCluster(seed, {.sender_journal_bytes = sender_journal_bytes}, TraceLevel::kNone) {}

  std::uint64_t draw_token() { return environment.get_random().draw_bits() | 1U; }
  SenderId get_sender_id(const ForkingSender& sender) const;
  bool is_listed(const Host& sender) const;
  std::vector<std::string> list_sender_names() const;
  // Without `readouts`, every sender gets a piece.
  void publish_frame(FrameKey key, FrameSerial serial,
                     const std::set<std::string>* readouts = nullptr);
  void observe_records(const ForkingReplica& replica, std::uint64_t first_index,
                       std::span<const LedgerRecord> records);
  // This and the next two require a process on every replica's host.
  ClusterStatus get_status() const;
  bool are_all_replicas_voters() const;
  // Repeats the command until it is done, or until `timeout`.
  CommandResult execute_command(const OperatorCommand& command, Duration timeout);

  const ForkingShape shape;
  std::map<std::string, std::uint64_t> event_counts;
  Environment environment;
  Network network{environment, {}};
  std::deque<ForkingReplica> replicas;
  std::deque<ForkingSender> senders;
  std::deque<ForkingReceiver> receivers;
  SenderOrder sender_order;  // A process reads it at its start.
  CopyChecker checker{*this};
};

}  // namespace tfb::simulation
