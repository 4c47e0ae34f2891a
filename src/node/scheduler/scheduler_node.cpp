#include "node/scheduler/scheduler_node.h"

#include <future>
#include <set>

#include "base/log.h"
#include "consensus/disk_store.h"
#include "net/job_pool.h"
#include "net/listener.h"
#include "node/data_directory.h"
#include "node/scheduler/block_cache.h"
#include "node/scheduler/busy_meter.h"
#include "node/scheduler/moderated_loop.h"
#include "node/scheduler/node_connections.h"
#include "node/scheduler/outcome_service.h"
#include "node/scheduler/process_tuning.h"
#include "node/scheduler/release_service.h"
#include "node/scheduler/replica_index_file.h"
#include "node/scheduler/replica_mesh.h"
#include "node/scheduler/restart_record_store.h"
#include "node/scheduler/scheduler_metrics.h"
#include "node/scheduler/step_monitor.h"
#include "operator/client/ledger_peers.h"
#include "operator/service.h"
#include "scheduler/recovery/committed_prefix.h"

namespace tfb {
namespace {

constexpr Duration kLeadershipTransferTimeout = 1s;

// The statuses of a round must reach the leader in the first half of the batch period. See
// journal/event-loop.md and journal/speed.md.
Duration choose_node_poll_period(const ClusterConfig& config) {
  const Duration batch_period =
      BatchPacer(config.timing.batch_period).get_period(count_nodes(config, NodeRole::kSender));
  return std::clamp<Duration>(batch_period * 3 / 20, 750us, 1500us);
}

ReplicaOptions make_replica_options(const NodeContext& context, const Ledger& ledger,
                                    const RestartRecord& restart_record) {
  ReplicaOptions options{
      .consensus = {.replica_index = context.node.index,
                    .replica_count = count_nodes(context.config, NodeRole::kScheduler),
                    .random_seed = create_process_token(),
                    .timing = context.config.timing,
                    .restart_record = restart_record},
      .initial_record_count = ledger.get_contiguous_record_count()};
  for (const NodeConfig& sender : list_nodes(context.config, NodeRole::kSender)) {
    options.senders.push_back({sender.name, sender.settings.labels});
    if (const double delay_s = sender.settings.auto_exclude_after_s; delay_s > 0) {
      options.auto_exclusion_delays[sender.name] = convert_seconds(delay_s);
    }
    if (const double fraction = sender.settings.auto_exclude_loss_fraction; fraction > 0) {
      options.auto_exclusion_loss_fractions[sender.name] = fraction;
    }
    if (const double delay_s = sender.settings.auto_include_after_s; delay_s > 0) {
      options.auto_inclusion_delays[sender.name] = convert_seconds(delay_s);
    }
  }
  for (const NodeConfig& receiver : list_nodes(context.config, NodeRole::kReceiver)) {
    options.receivers.push_back(make_receiver_profile(receiver));
  }
  return options;
}

std::set<std::string> list_sender_handshake_names(const ClusterConfig& config) {
  std::set<std::string> names;
  for (const NodeConfig& sender : list_nodes(config, NodeRole::kSender)) {
    names.insert(get_handshake_name(sender));
  }
  return names;
}

LedgerOptions make_ledger_options(const NodeContext& context) {
  return {.data_directory = context.node.data_directory,
          .peers = make_ledger_peers(
              context.config, context.node.index,
              std::bind_front(&ReplicaDirectory::get_endpoint, &context.replica_directory))};
}

// Replica traffic, the disk and the timers are on the main loop. Senders, receivers, handshakes and
// metrics are on the moderated loop, and their output is written in slices.
class SchedulerNode final : ReplicaOutput {
 public:
  SchedulerNode(NodeContext& context, Ledger& ledger)
      : context_(context),
        ledger_(ledger),
        store_(context.node.data_directory),
        store_watch_(context.loop, store_.get_completion_descriptor(), EPOLLIN,
                     [this](std::uint32_t) {
                       replica_.complete_writes(store_.collect_durable_sequence(), get_time());
                     }),
        node_loop_(context.loop, choose_node_poll_period(context.config)),
        mesh_(context, make_mesh_callbacks()),
        nodes_(node_loop_.get_loop(), context.replica_directory, make_node_callbacks()),
        replica_(make_replica_options(context, ledger, restart_store_.load_record()),
                 take_stored_state(), *this, std::chrono::steady_clock::now()),
        operator_service_(context.loop, replica_, ledger_),
        listener_(node_loop_.get_loop(), context.credentials, {context.node.listen_endpoint},
                  std::bind_front(&SchedulerNode::adopt_socket, this)),
        metrics_server_(
            context.start_metrics_server(node_loop_.get_loop(), [this](MetricsPage& page) {
              ClusterStatus status = replica_.get_status(get_time());
              if (const auto waits = std::exchange(scanned_waits_, {})) status.waits = *waits;
              add_scheduler_metrics(context_, status, ledger_.get_state(), page);
              add_state_check_metrics(replica_.get_state_check_counters(), page);
              add_scrub_metrics(ledger_.get_scrub_counters(), page);
            })) {
    if (metrics_server_) metrics_server_->set_preparation([this] { prepare_metrics(); });
    context.replica_directory.set_change_callback([this] {
      mesh_.update_addresses();
      nodes_.send_addresses();
      check_own_address();
    });
    // The stored address may be outdated by a move back, which only a peer can tell.
    if (count_nodes(context.config, NodeRole::kScheduler) == 1) check_own_address();
  }

  ~SchedulerNode() override { context_.replica_directory.set_change_callback({}); }

  StopCause run_until_stopped() {
    if (!store_.get_load_warning().empty()) {
      log_warning("log_damaged", {{"cause", store_.get_load_warning()}});
    }
    log_info("started", {{"address", format_endpoint(context_.node.listen_endpoint)}});
    while (context_.stop_signal.get_signal_count() == 0 && !is_moved_) run_iteration(kNever);
    hand_over_leadership();
    return is_moved_ ? StopCause::kSuperseded : StopCause::kSignal;
  }

 private:
  StoredConsensusState take_stored_state() {
    StoredConsensusState state = store_.take_loaded_state();
    if (state.get_last_entry().index > 0) check_replica_index(context_.node);
    ledger_.set_own_record_count(count_log_records(state));
    if (state.metadata.is_forced_recovery_pending) ledger_.trust_stored_records();
    return state;
  }

  // Only the leader reports the waiting frames.
  void prepare_metrics() {
    if (!replica_.is_leader()) return metrics_server_->complete_preparation();
    operator_service_.get_scanner().add_query({}, [this](std::shared_ptr<const WaitReport> waits) {
      scanned_waits_ = std::move(waits);
      metrics_server_->complete_preparation();
    });
  }

  TimePoint get_time() const { return context_.loop.get_time(); }

  // Messages carry ages, so the time of the wake-up would backdate those read late in a long step.
  TimePoint update_time() {
    context_.loop.update_time();
    return get_time();
  }

  // While CPUs are short, the input of one iteration can outlast the election timeout.
  TimePoint begin_message() {
    if (replica_.send_overdue_heartbeat(update_time())) flush_replica_messages();
    return get_time();
  }

  void flush_replica_messages() {
    mesh_.flush_messages();
    step_monitor_.record_heartbeat(replica_.get_heartbeat_time(), replica_.get_max_step_time());
  }

  void run_iteration(TimePoint deadline) {
    if (nodes_.has_unflushed_messages()) deadline = get_time();
    context_.loop.run_once(
        std::min({deadline, replica_.get_next_deadline(), node_loop_.get_next_deadline()}));
    mesh_.flush_messages();
    node_loop_.poll_if_due(replica_.get_sender_status_time());
    update_time();
    replica_.add_busy_time(busy_meter_.take_busy_time());
    replica_.set_input_backlog(node_loop_.has_backlog());
    replica_.set_durable_record_count(ledger_.get_durable_record_count());
    replica_.advance_time(get_time(), std::chrono::duration_cast<std::chrono::microseconds>(
                                          std::chrono::system_clock::now().time_since_epoch()));
    flush_replica_messages();
    nodes_.flush_slice();
    context_.replica_directory.merge_addresses(replica_.get_replica_addresses());
    log_state_change();
  }

  // Waits for the successor too: it may need this replica's vote.
  void hand_over_leadership() {
    if (!replica_.is_leader() || count_nodes(context_.config, NodeRole::kScheduler) == 1) return;
    const TimePoint deadline = get_time() + kLeadershipTransferTimeout;
    while (get_time() < deadline &&
           replica_.get_leader_index().value_or(context_.node.index) == context_.node.index) {
      replica_.transfer_leadership(get_time());
      mesh_.flush_messages();
      run_iteration(deadline);
    }
  }

  void log_state_change() {
    if (!std::exchange(was_caught_up_, replica_.is_caught_up()) && was_caught_up_) {
      log_info("caught_up");
      // A slow disk must not stall the replica. After an error, the next start repeats the write.
      index_write_ = std::async(std::launch::async, store_replica_index, context_.node);
    }
    const std::uint64_t mismatch_count = replica_.get_state_check_counters().mismatch_count;
    if (std::exchange(logged_mismatch_count_, mismatch_count) != mismatch_count) {
      log_error("state_mismatch", {{"cause", "another replica has a different state"}});
    }
    const RecoveryWaitReason wait_reason = replica_.get_recovery_wait_reason();
    if (std::exchange(logged_wait_reason_, wait_reason) != wait_reason &&
        wait_reason > RecoveryWaitReason::kSurveying) {
      log_error("recovery_waiting", {{"cause", get_name(wait_reason)}});
    }
    const std::optional<ReplicaIndex> leader = replica_.get_leader_index();
    if (!leader || std::exchange(logged_term_, replica_.get_term()) == replica_.get_term()) return;
    log_info("leader_changed",
             {{"leader", get_node(context_.config, NodeRole::kScheduler, *leader).name},
              {"term", logged_term_}});
  }

  void check_own_address() {
    const Endpoint endpoint = context_.replica_directory.get_endpoint(context_.node.index);
    if (endpoint == context_.node.endpoint) return;
    is_moved_ = true;
    log_error("replica_replaced",
              {{"new_address", format_endpoint(endpoint)},
               {"cluster_file_address", format_endpoint(context_.node.endpoint)}});
  }

  void adopt_socket(FileDescriptor socket, const Peer& peer) {
    if (peer.role != PeerRole::kReceiver) shorten_retransmission_timeout(socket.get());
    if (peer.role == PeerRole::kScheduler) {
      mesh_.adopt_accepted_socket(std::move(socket), peer.name);
    } else if (peer.role == PeerRole::kSender && !sender_names_.contains(peer.name)) {
      log_error("unknown_sender", {{"peer", peer.name}});
    } else if (peer.role == PeerRole::kSender || peer.role == PeerRole::kReceiver) {
      nodes_.adopt_socket(std::move(socket), peer.name);
    } else {
      operator_service_.adopt_connection(std::move(socket), peer);
    }
  }

  ReplicaMesh::Callbacks make_mesh_callbacks() {
    return {[this](ReplicaIndex peer, ByteView message) {
              // A peer sends its addresses before any other message.
              if (!std::exchange(has_heard_peer_, true)) check_own_address();
              return replica_.receive_replica_message(peer, message, begin_message());
            },
            [this](ReplicaIndex peer) { replica_.receive_busy_notice(peer, begin_message()); },
            [this](ReplicaIndex peer) { replica_.handle_replica_disconnect(peer, get_time()); },
            [this](const std::string& peer_name) {
              log_error("replica_duplicate", {{"reported_by", peer_name}});
              is_moved_ = true;
            },
            [this] { return replica_.is_leader(); }};
  }

  NodeConnections::Callbacks make_node_callbacks() {
    return {[this](ConnectionId connection, ByteView message) {
              return replica_.receive_node_message(connection, message, begin_message());
            },
            [this](ConnectionId connection) {
              replica_.handle_node_disconnect(connection, get_time());
            }};
  }

  void send_to_node(ConnectionId connection, ByteView message) override {
    nodes_.queue_message(connection, message);
  }
  bool is_node_congested(ConnectionId connection) const override {
    return nodes_.is_congested(connection);
  }
  void send_to_replica(ReplicaIndex peer, ByteView message) override {
    mesh_.queue_message(peer, message);
  }
  void write_storage(std::uint64_t sequence, StorageWrite write) override {
    store_.submit_write(sequence, std::move(write));
  }
  void store_restart_record(const RestartRecord& record) override {
    restart_store_.store_record(record);
  }
  void append_to_ledger(std::uint64_t first_record_index,
                        std::span<const LedgerRecord> records) override {
    ledger_.append_records(first_record_index, records);
  }
  void look_up_outcomes(ConnectionId connection, const OutcomeRequest& request,
                        std::uint64_t record_count) override {
    outcome_service_.add_request(connection, request, record_count);
  }
  void look_up_releases(const ReleaseLookup& lookup) override {
    release_service_.add_lookup(lookup, [this](const ReleaseLookup& result) {
      replica_.complete_release_lookup(result, context_.loop.get_time());
    });
  }
  void run_in_background(std::function<void()> job) override { jobs_.add_job(std::move(job)); }
  void complete_command(std::uint64_t request_id, const CommandResult& result) override {
    operator_service_.complete_command(request_id, result);
  }

  NodeContext& context_;
  Ledger& ledger_;
  const std::set<std::string> sender_names_ = list_sender_handshake_names(context_.config);
  RestartRecordStore restart_store_{fmt::format("{} {} {}", context_.config.cluster_id,
                                                context_.node.name,
                                                format_endpoint(context_.node.endpoint))};
  DiskStore store_;
  Watch store_watch_;
  ModeratedLoop node_loop_;
  ReplicaMesh mesh_;
  NodeConnections nodes_;
  JobPool jobs_{1};
  Replica replica_;
  OperatorService operator_service_;
  OutcomeService outcome_service_{context_.loop, ledger_, *this};
  ReleaseService release_service_{context_.loop, ledger_};
  Listener listener_;
  std::unique_ptr<MetricsServer> metrics_server_;
  std::shared_ptr<const WaitReport> scanned_waits_;  // For the next metrics page.
  BusyMeter busy_meter_{context_.loop};
  StepMonitor step_monitor_{context_.config.timing.heartbeat_period,
                            [this] { mesh_.send_busy_notices(); }};
  bool was_caught_up_ = false;
  std::uint64_t logged_term_ = 0;
  std::uint64_t logged_mismatch_count_ = 0;
  RecoveryWaitReason logged_wait_reason_{};
  std::future<void> index_write_;
  bool has_heard_peer_ = false;
  bool is_moved_ = false;
};

}  // namespace

StopCause run_scheduler_node(ClusterConfig config, const std::string& name) {
  release_large_blocks_on_free();
  enable_block_cache();
  NodeContext context(std::move(config), NodeRole::kScheduler, name, kExitTimeout);
  // A restart would serve the same state until the next comparison.
  const std::filesystem::path divergence_path = context.node.data_directory / "diverged";
  if (exists(divergence_path)) throw std::runtime_error(read_small_file(divergence_path));
  Ledger ledger(make_ledger_options(context));
  raise_priority();  // After the ledger's threads have started.
  try {
    return SchedulerNode(context, ledger).run_until_stopped();
  } catch (const StateDivergedError& error) {
    log_error("state_diverged", {{"cause", error.what()}});
    replace_small_file(divergence_path, error.what());
    throw;
  }
}

}  // namespace tfb
