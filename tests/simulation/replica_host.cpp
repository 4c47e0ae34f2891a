#include "replica_host.h"

#include "base/codec.h"
#include "receiver_host.h"
#include "sender_host.h"

namespace tfb::simulation {

namespace {

// The hello of a connection to a replica; a sender or receiver has no index.
using PeerIndex = std::optional<ReplicaIndex>;

ReplicaOptions make_options(const ClusterContext& context, ReplicaIndex index,
                            const RestartRecord& restart_record) {
  const Scenario& scenario = context.scenario;
  ReplicaOptions options;
  options.consensus.replica_index = index;
  options.consensus.replica_count = scenario.replica_count;
  options.consensus.random_seed = context.get_random().draw_bits();
  options.consensus.snapshot_interval_entries = scenario.snapshot_interval_entries;
  options.consensus.restart_record = restart_record;
  options.initial_record_count = context.replicas[index]->get_ledger_record_count();
  for (const SenderHost* sender : context.senders) options.senders.push_back(sender->get_profile());
  for (const SenderProfile& sender : options.senders) {
    if (!scenario.has_run_series) continue;
    options.auto_exclusion_delays[sender.name] = kAutoExclusionDelay;
    options.auto_exclusion_loss_fractions[sender.name] = kAutoExclusionLossFraction;
    options.auto_inclusion_delays[sender.name] = kAutoExclusionDelay;
  }
  for (const ReceiverHost* receiver : context.receivers) {
    const ReceiverProfile profile = receiver->get_profile();
    if (!profile.is_job) options.receivers.push_back(profile);
  }
  return options;
}

}  // namespace

class ReplicaProcess : public Process, private ReplicaOutput {
 public:
  explicit ReplicaProcess(ReplicaHost& host)
      : Process(host),
        context_(host.context_),
        host_(host),
        replica_(make_options(context_, host.index_, host.restart_record_), host.disk_.consensus,
                 *this, get_local_time()),
        accepted_peers_(context_.scenario.replica_count),
        written_record_count_(host.disk_.ledger_record_count) {
    replica_.set_durable_record_count(written_record_count_);
    for (ReplicaIndex peer = 0; peer < host.index_; ++peer) {
      const auto set_connected = [this, peer](bool is_connected) {
        if (!is_connected) replica_.handle_replica_disconnect(peer, get_local_time());
      };
      const auto handle_message = [this, peer](ByteView message) { receive_from(peer, message); };
      dialers_.emplace_back(context_.network, *this, *context_.replicas[peer],
                            encode(PeerIndex(host.index_)),
                            Dialer::Handlers{set_connected, handle_message});
    }
  }

  const Replica& get_replica() const { return replica_; }

  void submit_command(const OperatorCommand& command, CommandCallback on_result) {
    const std::uint64_t request_id = ++request_count_;
    commands_.emplace(request_id, std::move(on_result));
    post_input([=, this] { replica_.submit_command(request_id, command, get_local_time()); });
  }

  void request_shutdown() override {
    post_input([this] { replica_.transfer_leadership(get_local_time()); });
    post_input_after(100ms, [this] { exit_process(); });
  }

  void accept_connection(Socket& socket, ByteView hello) override {
    if (const PeerIndex peer = decode<PeerIndex>(hello).value()) return accept_peer(socket, *peer);
    const ConnectionId connection{node_sockets_.size() + 1};
    node_sockets_.push_back(&socket);
    socket.handle_message = [this, connection, &socket](ByteView message) {
      trace_message(socket.get_remote_host(), host_, MessageKind::kToReplica, message);
      require_property(replica_.receive_node_message(connection, message, get_local_time()),
                       "{} rejects a node's message as malformed", host_.get_name());
    };
    socket.handle_close = [this, connection] {
      replica_.handle_node_disconnect(connection, get_local_time());
    };
  }

 private:
  void accept_peer(Socket& socket, ReplicaIndex peer) {
    if (Socket* previous = std::exchange(accepted_peers_[peer], &socket)) {
      previous->close_connection();
    }
    socket.handle_message = [this, peer](ByteView message) { receive_from(peer, message); };
    socket.handle_close = [this, peer] {
      replica_.handle_replica_disconnect(peer, get_local_time());
    };
  }

  void receive_from(ReplicaIndex peer, ByteView message) {
    require_property(replica_.receive_replica_message(peer, message, get_local_time()),
                     "{} rejects a message of replica-{} as malformed", host_.get_name(), peer);
  }

  TimePoint advance_state_machine() override {
    const Duration unix_time = 500000h + get_environment().get_time() + host_.wall_clock_offset;
    replica_.advance_time(get_local_time(),
                          std::chrono::duration_cast<std::chrono::microseconds>(unix_time));
    require_property(replica_.get_state_check_counters().mismatch_count == 0,
                     "the state of {} differs from that of a peer", get_host().get_name());
    return replica_.get_next_deadline();
  }

  void add_busy_time(Duration duration) override { replica_.add_busy_time(duration); }

  // A random prefix of the writes that were not synced reaches the disk.
  void handle_exit() override {
    Random& random = context_.get_random();
    if (random.draw_bool(0.5)) store_writes(random.draw_bits() % (pending_writes_.size() + 1));
  }

  void send_to_node(ConnectionId connection, ByteView message) override {
    if (begin_output()) node_sockets_.at(to_integer(connection) - 1)->send_message(message);
  }

  void send_to_replica(ReplicaIndex peer, ByteView message) override {
    if (!begin_output()) return;
    if (peer < host_.index_) {
      dialers_[peer].send_message(message);
    } else if (accepted_peers_.at(peer) != nullptr) {
      accepted_peers_[peer]->send_message(message);
    }
  }

  void write_storage(std::uint64_t sequence, StorageWrite write) override {
    if (!begin_output()) return;
    pending_writes_.emplace_back(sequence, std::move(write));
    if (pending_writes_.size() == 1) begin_log_sync();
  }

  void store_restart_record(const RestartRecord& record) override {
    if (begin_output()) host_.restart_record_ = record;
  }

  void begin_log_sync() {
    post_input_after(context_.draw_sync_time(host_), [this, write_count = pending_writes_.size()] {
      const std::uint64_t sequence = pending_writes_[write_count - 1].first;
      store_writes(write_count);
      if (!pending_writes_.empty()) begin_log_sync();
      replica_.complete_writes(sequence, get_local_time());
    });
  }

  void store_writes(std::size_t write_count) {
    for (; write_count > 0; --write_count, pending_writes_.pop_front()) {
      StorageWrite& write = pending_writes_.front().second;
      require_property(can_apply_storage_write(host_.disk_.consensus, write),
                       "a write of {} does not fit its stored log", host_.get_name());
      apply_storage_write(host_.disk_.consensus, std::move(write));
    }
  }

  void append_to_ledger(std::uint64_t first_record_index,
                        std::span<const LedgerRecord> records) override {
    // Also if the process crashed within this step: other nodes may have learned of the records.
    context_.ledger_checker.check_records(host_, first_record_index, records);
    if (!begin_output()) return;
    if (first_record_index > std::max(applied_record_count_, written_record_count_)) {
      gap_end_index_ = first_record_index;
    }
    applied_record_count_ = first_record_index + records.size();
    begin_ledger_sync();
  }

  void look_up_releases(const ReleaseLookup& request) override {
    if (!begin_output()) return;
    ReleaseLookup lookup = request;
    for (const FrameReleased& release : context_.ledger_checker.get_releases())
      lookup.add_event(release);
    post_input_after(context_.draw_sync_time(host_),
                     [=, this] { replica_.complete_release_lookup(lookup, get_local_time()); });
  }

  void begin_ledger_sync() {
    if (is_ledger_syncing_ || host_.disk_.ledger_record_count >= applied_record_count_) return;
    is_ledger_syncing_ = true;
    if (written_record_count_ < gap_end_index_) copy_ledger_gap();
    if (written_record_count_ >= gap_end_index_) written_record_count_ = applied_record_count_;
    const Duration delay = context_.get_random().draw_duration(1ms, 50ms);
    post_input_after(delay + context_.draw_sync_time(host_), [this] {
      is_ledger_syncing_ = false;
      host_.disk_.ledger_record_count = written_record_count_;
      replica_.set_durable_record_count(written_record_count_);
      begin_ledger_sync();
    });
  }

  void copy_ledger_gap() {
    for (const ReplicaHost* peer : context_.replicas) {
      const Process* process = peer->get_process();
      if (process != nullptr && !process->is_paused() &&
          context_.network.is_reachable(host_, *peer)) {
        written_record_count_ = std::max(written_record_count_,
                                         std::min(gap_end_index_, peer->get_ledger_record_count()));
      }
    }
  }

  void complete_command(std::uint64_t request_id, const CommandResult& result) override {
    const auto command = commands_.extract(request_id);
    require_property(!command.empty(), "{} completes request {} twice", host_.get_name(),
                     request_id);
    if (!begin_output()) return;
    get_environment().schedule_after(100us,
                                     [=, on_result = command.mapped()] { on_result(result); });
  }

  ClusterContext& context_;
  ReplicaHost& host_;
  Replica replica_;
  std::deque<Dialer> dialers_;  // To the replicas with a lower index.
  std::vector<Socket*> accepted_peers_;
  std::vector<Socket*> node_sockets_;  // Indexed by ConnectionId, less 1.
  std::deque<std::pair<std::uint64_t, StorageWrite>> pending_writes_;
  std::uint64_t written_record_count_;
  std::uint64_t applied_record_count_ = 0;
  std::uint64_t gap_end_index_ = 0;  // The records below it come from a peer.
  bool is_ledger_syncing_ = false;
  std::uint64_t request_count_ = 0;
  std::map<std::uint64_t, CommandCallback> commands_;
};

ReplicaHost::ReplicaHost(ClusterContext& context, ReplicaIndex index)
    : Host(context.environment, fmt::format("replica-{}", index),
           context.scenario.max_wake_latency),
      context_(context),
      index_(index),
      disk_{make_bootstrap_state()},
      disk_copy_(disk_) {
  cpu_factor = context.scenario.replica_cpu_factor;
}

std::unique_ptr<Process> ReplicaHost::create_process() {
  return std::make_unique<ReplicaProcess>(*this);
}

// In half of the cases, the machine reboots for it.
void ReplicaHost::replace_disk(const ReplicaDisk& disk) {
  disk_ = disk;
  if (context_.get_random().draw_bool(0.5)) handle_power_loss();
}

ReplicaProcess* ReplicaHost::get_replica_process() const {
  return static_cast<ReplicaProcess*>(get_process());
}

bool ReplicaHost::is_leader() const {
  return get_process() != nullptr && get_replica_process()->get_replica().is_leader();
}

bool ReplicaHost::is_voter() const {
  if (get_process() == nullptr) return false;
  const ClusterStatus status = get_replica_process()->get_replica().get_status(get_local_time());
  return status.is_caught_up && status.replicas.at(index_).is_voter;
}

RecoveryWaitReason ReplicaHost::get_recovery_wait_reason() const {
  if (get_process() == nullptr) return RecoveryWaitReason::kNone;
  return get_replica_process()->get_replica().get_recovery_wait_reason();
}

void ReplicaHost::submit_command(const OperatorCommand& command, CommandCallback on_result) const {
  if (get_process() != nullptr)
    get_replica_process()->submit_command(command, std::move(on_result));
}

void dial_replicas(ClusterContext& context, Process& process, MessageKind message_kind,
                   ReplicaDialers& dialers,
                   const std::function<void(ReplicaIndex, bool)>& set_connected,
                   const std::function<bool(ReplicaIndex, ByteView)>& receive_message) {
  for (ReplicaIndex replica = 0; replica < context.replicas.size(); ++replica) {
    const auto handle_message = [=, &context, &process](ByteView message) {
      trace_message(*context.replicas[replica], process.get_host(), message_kind, message);
      require_property(receive_message(replica, message),
                       "{} rejects a message of replica-{} as malformed",
                       process.get_host().get_name(), replica);
    };
    dialers.emplace_back(
        context.network, process, *context.replicas[replica], encode(PeerIndex()),
        Dialer::Handlers{[=](bool is_connected) { set_connected(replica, is_connected); },
                         handle_message});
  }
}

}  // namespace tfb::simulation
