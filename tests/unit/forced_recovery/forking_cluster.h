// The production state machines on the simulator's hosts and network. Unlike the simulator's own
// cluster, it assumes no single ledger: it only records what the clients see.
#pragma once

#include "network.h"
#include "protocol/buffer_content.h"
#include "protocol/messages.h"
#include "scheduler/replica.h"

namespace tfb::simulation {

struct ForkingCluster;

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

 private:
  std::unique_ptr<Process> create_process() override;
};

class ForkingSender final : public ForkingHost {
 public:
  ForkingSender(ForkingCluster& owner, SenderId sender_id, std::size_t journal_bytes)
      : ForkingHost(owner, fmt::format("sender-{}", to_integer(sender_id))),
        id(sender_id),
        journal(journal_bytes) {}

  void publish_piece(FrameKey key);
  bool is_sending(AttemptId attempt) const;

  SenderId id;
  Bytes journal;
  Bytes stored_state;
  std::map<PieceHandle, PublishedPiece> pieces;

 private:
  std::unique_ptr<Process> create_process() override;
};

// A restart loses the frames of its slots, and keeps the journal. Every backup fails.
class ForkingReceiver final : public ForkingHost {
 public:
  static constexpr std::uint32_t kSlotCount = 4;

  using ForkingHost::ForkingHost;

  Bytes journal = Bytes(kReceiverJournalBytes);
  Duration processing_time = 10ms;
  bool has_worker = true;

 private:
  std::unique_ptr<Process> create_process() override;
};

// What the clients have seen of one frame id. No id is used twice.
struct ClientRecord {
  std::set<Outcome> outcomes;  // At the readouts.
  std::uint32_t delivery_count = 0;
  std::uint32_t unmarked_delivery_count = 0;
};

struct ForkingCluster {
  ForkingCluster(std::uint64_t seed, std::size_t sender_journal_bytes);

  Environment environment;
  Network network{environment, {}};
  std::deque<ForkingReplica> replicas;
  std::deque<ForkingSender> senders;
  std::deque<ForkingReceiver> receivers;
  std::map<FrameId, ClientRecord> frames;
};

}  // namespace tfb::simulation
