#include "base/overloaded.h"
#include "recovery/node_machine.h"
#include "scheduler/recovery/committed_prefix.h"
#include "scheduler/state/sender_ids.h"

namespace tfb::simulation {
namespace {

constexpr Duration kLedgerWritePeriod = 50ms;

ReplicaOptions make_options(ForkingReplica& host) {
  ReplicaOptions options{.consensus = {.replica_index = host.index,
                                       .replica_count = kReplicaCount,
                                       .random_seed = host.cluster.draw_token(),
                                       .snapshot_interval_entries = 512},
                         .initial_record_count = host.ledger.size()};
  for (const std::string& name : host.cluster.list_sender_names())
    options.senders.push_back({name});
  for (const auto& receiver : host.cluster.receivers) {
    if (!receiver.shape.is_job) options.receivers.push_back(receiver.get_profile());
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
    require_property(replica.get_state_check_counters().mismatch_count == 0,
                     "the state of {} differs from another replica's", host_.get_name());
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
    host_.cluster.observe_records(host_, first_index, records);
    host_.applied_records.insert(host_.applied_records.end(), records.begin(), records.end());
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

  // As OutcomeService.
  void look_up_outcomes(ConnectionId connection, const OutcomeRequest& request,
                        std::uint64_t record_count) override {
    if (host_.ledger.size() < record_count) return;
    OutcomeRanges outcomes;
    const Overloaded add_outcome{[&](const FrameSaved& save) {
                                   if (save.is_copy) return;
                                   outcomes.fill_range(save.key.run_id,
                                                       {save.key.frame_id, save.key.frame_id},
                                                       Outcome::kSaved);
                                 },
                                 [&](const FramesDropped& drop) {
                                   outcomes.fill_range(drop.run_id, drop.range, drop.reason);
                                 },
                                 [&](const auto& event) {
                                   if constexpr (requires {
                                                   event.range;
                                                   event.outcome;
                                                 }) {
                                     outcomes.fill_range(event.run_id, event.range, event.outcome);
                                   }
                                 }};
    for (const LedgerRecord& record : std::span(host_.ledger).first(record_count)) {
      std::visit(add_outcome, record.event);
    }
    OutcomeReply reply;
    for (const FrameId frame_id : request.frame_ids) {
      const auto outcome = outcomes.find_outcome({request.run_id, frame_id});
      reply.outcomes.fill_range(request.run_id, {frame_id, frame_id},
                                outcome.value_or(Outcome::kOutsideRun));
    }
    send_to_node(connection, encode(SenderMessage{reply}));
  }

  // As ReleaseService.
  void look_up_releases(const ReleaseLookup& request) override {
    post_input_after(2 * kLedgerWritePeriod, [this, request] {
      ReleaseLookup lookup = request;
      if (host_.ledger.size() < lookup.record_count || !batches_.empty()) {
        lookup.coverage = ReleaseLookup::Coverage::kUnavailable;
      } else {
        for (const LedgerRecord& record : std::span(host_.ledger).first(lookup.record_count))
          lookup.add_event(record.event);
      }
      replica.complete_release_lookup(lookup, get_local_time());
    });
  }

  // The replicas have equal states, so one is enough.
  void observe_state(const ClusterState& state) override {
    if (host_.index != 0 || state.listed_sender_count == 0) return;
    const std::optional<std::string> error = find_stale_sender_id(state);
    require_property(!error, "stale sender id: {}", error.value_or(""));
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

}  // namespace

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
  applied_records.clear();
  return std::make_unique<ReplicaMachine>(*this);
}

}  // namespace tfb::simulation
