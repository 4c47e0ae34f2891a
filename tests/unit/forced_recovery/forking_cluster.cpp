#include "forking_cluster.h"

#include "base/codec.h"
#include "receiver/receiver.h"
#include "scheduler/committed_prefix.h"
#include "sender/sender.h"

namespace tfb::simulation {
namespace {

constexpr std::uint32_t kReplicaCount = 3;
constexpr std::uint32_t kSenderCount = 3;
constexpr std::uint32_t kReceiverCount = 4;
constexpr std::uint64_t kPieceBytes = 64;
constexpr Duration kSyncTime = 300us;
constexpr Duration kLedgerWritePeriod = 50ms;

// The hello of a connection to a replica; a sender or receiver has no index.
using PeerIndex = std::optional<ReplicaIndex>;

ReceiverProfile make_profile(const ForkingReceiver& host) {
  return {.name = host.get_name(),
          .slot_count = ForkingReceiver::kSlotCount,
          .slot_bytes = 4096,
          .capacity_hz = 1};
}

std::uint64_t draw_token(ForkingCluster& cluster) {
  return cluster.environment.get_random().draw_bits() | 1U;
}

ReplicaOptions make_options(ForkingReplica& host) {
  ReplicaOptions options{.consensus = {.replica_index = host.index,
                                       .replica_count = kReplicaCount,
                                       .random_seed = draw_token(host.cluster),
                                       .snapshot_interval_entries = 512},
                         .initial_record_count = host.ledger.size()};
  for (const auto& sender : host.cluster.senders) options.senders.push_back({sender.get_name()});
  for (const auto& receiver : host.cluster.receivers) {
    options.receivers.push_back(make_profile(receiver));
  }
  return options;
}

class ReplicaMachine final : public Process, ReplicaOutput {
 public:
  explicit ReplicaMachine(ForkingReplica& host)
      : Process(host), replica(make_options(host), host.log, *this, get_local_time()), host_(host) {
    for (ReplicaIndex peer = 0; peer < host.index; ++peer) {
      const auto set_connected = [this, peer](bool is_connected) {
        if (!is_connected) replica.handle_replica_disconnect(peer, get_local_time());
      };
      dialers_.emplace_back(
          host.cluster.network, *this, host.cluster.replicas[peer], encode(PeerIndex(host.index)),
          Dialer::Handlers{set_connected,
                           std::bind_front(&ReplicaMachine::receive_from, this, peer)});
    }
  }

  void accept_connection(Socket& socket, ByteView hello) override {
    if (const PeerIndex peer = decode<PeerIndex>(hello).value()) {
      if (Socket* previous = std::exchange(peers_[*peer], &socket)) previous->close_connection();
      socket.handle_message = std::bind_front(&ReplicaMachine::receive_from, this, *peer);
      socket.handle_close = [=, this] {
        replica.handle_replica_disconnect(*peer, get_local_time());
      };
      return;
    }
    nodes_.push_back(&socket);
    const ConnectionId connection{nodes_.size()};
    socket.handle_message = [=, this](ByteView message) {
      require_property(replica.receive_node_message(connection, message, get_local_time()),
                       "a node's message is malformed");
    };
    socket.handle_close = [=, this] {
      replica.handle_node_disconnect(connection, get_local_time());
    };
  }

  Replica replica;
  std::vector<std::shared_ptr<std::optional<CommandResult>>> results;  // By request id.

 private:
  void receive_from(ReplicaIndex peer, ByteView message) {
    require_property(replica.receive_replica_message(peer, message, get_local_time()),
                     "a replica's message is malformed");
  }

  TimePoint advance_state_machine() override {
    replica.advance_time(get_local_time(), to_microseconds(get_environment().get_time()));
    return replica.get_next_deadline();
  }

  void send_to_node(ConnectionId connection, ByteView message) override {
    nodes_.at(to_integer(connection) - 1)->send_message(message);
  }

  void send_to_replica(ReplicaIndex peer, ByteView message) override {
    if (peer < host_.index) return dialers_[peer].send_message(message);
    if (peers_[peer] != nullptr) peers_[peer]->send_message(message);
  }

  void write_storage(std::uint64_t sequence, StorageWrite write) override {
    post_input_after(kSyncTime, [=, this] {
      apply_storage_write(host_.log, write);
      replica.complete_writes(sequence, get_local_time());
    });
  }

  void append_to_ledger(std::uint64_t first_index, std::span<const LedgerRecord> records) override {
    post_input_after(kLedgerWritePeriod,
                     [=, this, batch = std::vector(records.begin(), records.end())] {
                       batches_.emplace_back(first_index, batch);
                       write_ledger();
                     });
  }

  // A gap is copied from a peer, and a record that differs ends the stored ones.
  void write_ledger() {
    std::vector<LedgerRecord>& ledger = host_.ledger;
    for (; !batches_.empty(); batches_.pop_front()) {
      auto [index, records] = batches_.front();
      for (const ForkingReplica& peer : host_.cluster.replicas) {
        if (ledger.size() < index && peer.ledger.size() >= index) {
          ledger.assign(peer.ledger.begin(),
                        peer.ledger.begin() + static_cast<std::ptrdiff_t>(index));
        }
      }
      if (ledger.size() < index)
        return post_input_after(kLedgerWritePeriod, [this] { write_ledger(); });
      for (const LedgerRecord& record : records) {
        if (index < ledger.size() && encode(ledger[index]) != encode(record)) ledger.resize(index);
        if (index++ == ledger.size()) ledger.push_back(record);
      }
      replica.set_durable_record_count(index);
    }
  }

  // Only a frame whose records are lost is missing from these short histories.
  void look_up_outcomes(ConnectionId connection, const OutcomeRequest& /*request*/,
                        std::uint64_t /*record_count*/) override {
    OutcomeReply reply;
    for (const LedgerRecord& record : host_.ledger) {
      if (const auto* loss = std::get_if<FrameRecordsLost>(&record.event)) {
        reply.outcomes.fill_range(loss->run_id, loss->range, loss->outcome);
      }
    }
    send_to_node(connection, encode(SenderMessage{reply}));
  }

  void complete_command(std::uint64_t request_id, const CommandResult& result) override {
    *results.at(request_id) = result;
  }

  ForkingReplica& host_;
  std::deque<Dialer> dialers_;  // To the replicas with a lower index.
  std::array<Socket*, kReplicaCount> peers_{};
  std::vector<Socket*> nodes_;
  std::deque<std::pair<std::uint64_t, std::vector<LedgerRecord>>> batches_;
};

// Connects a sender or a receiver to every replica.
class NodeMachine : public Process {
 protected:
  explicit NodeMachine(ForkingHost& host) : Process(host) {
    for (ForkingReplica& replica : host.cluster.replicas) {
      const auto handle_message = [this, index = replica.index](ByteView message) {
        require_property(receive_message(index, message), "a message to a node is malformed");
      };
      dialers_.emplace_back(
          host.cluster.network, *this, replica, encode(PeerIndex()),
          Dialer::Handlers{std::bind_front(&NodeMachine::set_connected, this, replica.index),
                           handle_message});
    }
  }

  void send_message(ReplicaIndex replica, ByteView message) {
    dialers_.at(replica).send_message(message);
  }

 private:
  virtual void set_connected(ReplicaIndex replica, bool is_connected) = 0;
  virtual bool receive_message(ReplicaIndex replica, ByteView message) = 0;

  std::deque<Dialer> dialers_;
};

class SenderMachine final : public NodeMachine, SenderOutput {
 public:
  explicit SenderMachine(ForkingSender& host)
      : NodeMachine(host),
        sender({.sender_id = host.id,
                .profile = {host.get_name()},
                .process_token = draw_token(host.cluster),
                .stored_state = host.stored_state,
                .journal_memory = host.journal},
               *this),
        host_(host) {
    for (auto [handle, piece] : std::map(host.pieces)) {
      piece.is_recovered = true;
      sender.add_piece(piece, get_local_time());
    }
  }

  Sender sender;
  std::set<AttemptId> transfers;

 private:
  void set_connected(ReplicaIndex replica, bool is_connected) override {
    sender.set_replica_connected(replica, is_connected);
  }
  bool receive_message(ReplicaIndex replica, ByteView message) override {
    return sender.receive_message(replica, message, get_local_time());
  }
  TimePoint advance_state_machine() override {
    sender.advance_time(get_local_time());
    require_property(!sender.is_superseded(), "{} is superseded", host_.get_name());
    return sender.get_next_deadline();
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    send_message(replica, message);
  }
  void start_transfer(const Transfer& transfer) override { transfers.insert(transfer.attempt); }
  void end_transfer(AttemptId attempt) override { transfers.erase(attempt); }
  void report_outcome(PieceHandle piece, Outcome outcome) override {
    host_.cluster.frames.at(to_integer(piece)).outcomes.insert(outcome);
  }
  void release_piece(PieceHandle piece) override { host_.pieces.erase(piece); }
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView state) override {
    host_.stored_state.assign(state.begin(), state.end());
  }

  ForkingSender& host_;
};

class ReceiverMachine final : public NodeMachine, ReceiverOutput {
 public:
  explicit ReceiverMachine(ForkingReceiver& host)
      : NodeMachine(host), host_(host), receiver_(make_receiver_options(host), *this) {
    for (const ForkingSender& sender : host.cluster.senders) {
      receiver_.set_sender_reachable(sender.id, true);
    }
    run_worker();
  }

 private:
  static ReceiverOptions make_receiver_options(ForkingReceiver& host) {
    ReceiverOptions options{.profile = make_profile(host),
                            .sender_count = kSenderCount,
                            .process_token = draw_token(host.cluster),
                            .journal_memory = host.journal,
                            .host = host.get_name()};
    for (const auto& sender : host.cluster.senders)
      options.sender_names.push_back(sender.get_name());
    return options;
  }

  void set_connected(ReplicaIndex replica, bool is_connected) override {
    receiver_.set_replica_connected(replica, is_connected);
  }
  bool receive_message(ReplicaIndex /*replica*/, ByteView message) override {
    return receiver_.receive_message(message, get_local_time());
  }
  TimePoint advance_state_machine() override {
    receiver_.advance_time(get_local_time());
    require_property(!receiver_.is_superseded(), "{} is superseded", host_.get_name());
    return receiver_.get_next_deadline();
  }

  // A frame is reconstructed in one step, at the end of each processing time.
  void run_worker() {
    if (host_.has_worker && !offers_.empty()) {
      const auto [slot_index, is_marked] = offers_.front();
      offers_.pop_front();
      ClientRecord& record = host_.cluster.frames.at(slot_keys_[slot_index].frame_id);
      ++record.delivery_count;
      record.unmarked_delivery_count += is_marked ? 0 : 1;
      receiver_.release_slot(slot_index);
    }
    post_input_after(host_.processing_time, [this] { run_worker(); });
  }

  std::vector<SenderId> list_missing_senders(const Assembly& assembly) const {
    std::vector<SenderId> sender_ids = assembly.senders;
    std::erase_if(sender_ids, [&](SenderId id) {
      const ForkingSender& sender = host_.cluster.senders[to_integer(id)];
      return sender.is_sending(assembly.attempt) &&
             host_.cluster.network.is_reachable(sender, host_);
    });
    return sender_ids;
  }

  void poll_assembly(AttemptId attempt) {
    post_input_after(3ms, [=, this] {
      if (!assemblies_.contains(attempt)) return;
      if (!list_missing_senders(assemblies_.at(attempt)).empty()) return poll_assembly(attempt);
      assemblies_.erase(attempt);
      receiver_.complete_assembly(attempt);
    });
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    send_message(replica, message);
  }
  void begin_assembly(const Assembly& assembly) override {
    assemblies_[assembly.attempt] = assembly;
    slot_keys_[assembly.slot_index] = assembly.key;
    poll_assembly(assembly.attempt);
  }
  AssemblyProgress get_progress(AttemptId attempt) override {
    if (!assemblies_.contains(attempt)) return {};
    return {.missing_senders = list_missing_senders(assemblies_.at(attempt))};
  }
  void cancel_assembly(AttemptId attempt) override { assemblies_.erase(attempt); }
  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery) override {
    offers_.emplace_back(slot_index, is_possible_redelivery);
  }
  bool withdraw_slot(SlotIndex slot_index) override {
    std::erase_if(offers_, [&](const auto& offer) { return offer.first == slot_index; });
    return true;
  }
  void begin_backup(const Assembly& assembly) override {
    post_input([=, this] { receiver_.set_backup_status(assembly.attempt, SlotStatus::kFailed); });
  }
  void quarantine_slot(SlotIndex /*slot_index*/) override {
    require_property(false, "{} quarantines a frame", host_.get_name());
  }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void set_log_position(LogPosition /*position*/) override {}
  void resume_assembly(AttemptId /*attempt*/) override {}
  void clear_slot(SlotIndex /*slot_index*/) override {}
  void reach_fault_point(FaultPoint /*point*/) override {}
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const AttemptKey& /*backup*/) override {}
  void delete_backup(const AttemptKey& /*backup*/) override {}

  ForkingReceiver& host_;
  Receiver receiver_;
  std::map<AttemptId, Assembly> assemblies_;
  std::array<FrameKey, ForkingReceiver::kSlotCount> slot_keys_;
  std::deque<std::pair<SlotIndex, bool>> offers_;
};

}  // namespace

ForkingHost::ForkingHost(ForkingCluster& owner, std::string name)
    : Host(owner.environment, std::move(name), 50us), cluster(owner) {}

void ForkingReplica::wipe_disk() {
  log = {};
  ledger.clear();
}

void ForkingReplica::force_recovery() {
  const auto unix_time = to_microseconds(cluster.environment.get_time());
  prepare_forced_recovery(log, make_forced_recovery_options(log, ledger.size(), unix_time));
}

const Replica* ForkingReplica::find_replica() const {
  return get_process() != nullptr ? &static_cast<ReplicaMachine*>(get_process())->replica : nullptr;
}

void ForkingReplica::submit_command(const OperatorCommand& command,
                                    std::shared_ptr<std::optional<CommandResult>> result) const {
  auto* machine = static_cast<ReplicaMachine*>(get_process());
  machine->results.push_back(std::move(result));
  machine->post_input([=, request_id = machine->results.size() - 1] {
    machine->replica.submit_command(request_id, command, machine->get_local_time());
  });
}

std::unique_ptr<Process> ForkingReplica::create_process() {
  return std::make_unique<ReplicaMachine>(*this);
}

void ForkingSender::publish_piece(FrameKey key) {
  const PublishedPiece piece{PieceHandle{key.frame_id}, key, PieceKind::kData, kPieceBytes,
                             get_local_time()};
  pieces[piece.handle] = piece;
  if (auto* machine = static_cast<SenderMachine*>(get_process())) {
    machine->post_input([=] { machine->sender.add_piece(piece, machine->get_local_time()); });
  }
}

bool ForkingSender::is_sending(AttemptId attempt) const {
  const auto* machine = static_cast<const SenderMachine*>(get_process());
  return machine != nullptr && machine->transfers.contains(attempt);
}

std::unique_ptr<Process> ForkingSender::create_process() {
  return std::make_unique<SenderMachine>(*this);
}

std::unique_ptr<Process> ForkingReceiver::create_process() {
  return std::make_unique<ReceiverMachine>(*this);
}

ForkingCluster::ForkingCluster(std::uint64_t seed, std::size_t sender_journal_bytes)
    : environment(seed, TraceLevel::kNone) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) replicas.emplace_back(*this, index);
  for (std::uint32_t index = 0; index < kSenderCount; ++index) {
    senders.emplace_back(*this, static_cast<SenderId>(index), sender_journal_bytes);
  }
  for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
    receivers.emplace_back(*this, fmt::format("receiver-{}", index));
  }
  for (Host& host : replicas) host.start_process();
  for (Host& host : senders) host.start_process();
  for (Host& host : receivers) host.start_process();
}

}  // namespace tfb::simulation
