#include "node/receiver/receiver_node.h"

#include "base/log.h"
#include "node/cpu_wait_log.h"
#include "node/receiver/fault_injector.h"
#include "node/receiver/file_directories.h"
#include "node/receiver/frame_copier.h"
#include "node/receiver/receiver_metrics.h"
#include "node/receiver/slot_writer.h"
#include "node/replica_links.h"
#include "protocol/buffer_limits.h"
#include "protocol/frame_digest.h"
#include "receiver/pause_meter.h"
#include "shm/journal_file.h"

namespace tfb {
namespace {

// Without frames, only the schedulers' confirmation is missing, and they may have stopped already.
constexpr Duration kEmptyDrainTimeout = 1s;
// A faster receiver can get most of its slots filled in the first second of a run.
constexpr double kMinPrefaultCapacityHz = 1;

PieceReceiverOptions make_transport_options(const NodeContext& context) {
  const NodeSettings& settings = context.node.settings;
  PieceReceiverOptions options{
      .source_address = context.node.data_source_address,
      .idle_redial_delay = kIdleDialGap * count_expected_nodes(context.config, NodeRole::kReceiver),
      .link_bytes_per_s = settings.link_mbit_s * 1e6 / 8,
      .link_queue_bytes = settings.link_queue_kib * 1024};
  if (settings.io_thread_count != 0) options.max_thread_count = settings.io_thread_count;
  const std::uint32_t sender_count = count_nodes(context.config, NodeRole::kSender);
  for (std::uint32_t index = 0; index < sender_count; ++index) {
    const NodeConfig sender = get_node(context.config, NodeRole::kSender, index);
    options.senders.push_back({get_handshake_name(sender), sender.endpoint});
  }
  return options;
}

std::vector<std::string> list_sender_names(const ClusterConfig& config) {
  std::vector<std::string> names;
  for (const NodeConfig& sender : list_nodes(config, NodeRole::kSender))
    names.push_back(sender.name);
  return names;
}

class ReceiverNode final : ReceiverOutput {
 public:
  ReceiverNode(NodeContext& context, const ReceiverNodeOptions& options)
      : context_(context),
        loop_(context.loop),
        fault_injector_(options.fault_file, context.node.index),
        store_(
            {.data_directory = context.node.data_directory,
             .slot_count = context.node.settings.slot_count,
             .slot_bytes = context.node.settings.slot_bytes,
             .sender_count = count_nodes(context.config, NodeRole::kSender),
             .prefaults_small_slots = context.node.settings.capacity_hz >= kMinPrefaultCapacityHz,
             .spare_piece_count =
                 count_spare_pieces(count_nodes(context.config, NodeRole::kSender)),
             .buffer_bytes = context.node.settings.buffer_bytes}),
        store_watch_(loop_, store_.get_event_descriptor(), EPOLLIN,
                     [this](std::uint32_t) { poll_workers(); }),
        slot_writer_(loop_, store_, context.node.settings.slot_count,
                     choose_quarantine_directory(context, options, store_.is_sync_required())),
        copier_(context, store_, transport_,
                choose_backup_directories(context, options, store_.is_sync_required()),
                make_copier_callbacks()),
        transport_(loop_, context.credentials, make_transport_options(context),
                   make_transport_callbacks()),
        links_(context, make_link_callbacks()),
        receiver_(make_receiver_options(), *this),
        metrics_server_(context.start_metrics_server(loop_, [this](MetricsPage& page) {
          links_.add_metrics(page);
          copier_.add_metrics(page);
          add_receiver_metrics(context_.node.settings, receiver_, transport_, page);
        })) {}

  StopCause run_until_stopped(Duration drain_timeout) {
    log_info("started", {{"stored_frame_count", store_.get_stored_slots().size()}});
    for (const SlotIndex slot_index : store_.get_damaged_slots()) {
      log_error("slot_damaged", {{"slot_index", slot_index}});
    }
    while (context_.stop_signal.get_signal_count() == 0 && !receiver_.is_superseded()) {
      if (has_deleted_file_) exit_without_buffer(drain_timeout);
      run_iteration(kNever);
    }
    if (receiver_.is_superseded() && !receiver_.is_handed_over()) log_warning("handing_over");
    while (context_.stop_signal.get_signal_count() == 0 && !receiver_.is_handed_over()) {
      run_iteration(kNever);
    }
    // A process that never registered has been assigned no frame. A job's registration may be on
    // its way, and would stay in the log.
    if (receiver_.is_registered() || receiver_.is_superseded() || is_job())
      drain_slots(drain_timeout);
    return receiver_.is_superseded() ? StopCause::kSuperseded : StopCause::kSignal;
  }

 private:
  bool is_job() const { return context_.node.settings.is_job; }

  void run_iteration(TimePoint deadline) {
    const TimePoint start_time = loop_.get_time();
    deadline = std::min(
        {deadline, receiver_.get_next_deadline(), pause_meter_.get_next_deadline(start_time)});
    // After a check at this wake-up, the next one can share the wake-up at `deadline`.
    if (deadline > worker_check_time_ && deadline <= start_time + FrameStore::kWorkerCheckPeriod)
      worker_check_time_ = start_time;
    deadline = std::min(deadline, worker_check_time_);
    transport_.limit_poll_time(deadline);
    loop_.run_once(deadline);
    const Duration pause = PauseMeter::measure_pause(start_time, deadline, loop_.get_time());
    if (pause > 0s && receiver_.is_registered()) receiver_.record_pause(pause, loop_.get_time());
    // Half a period early, the check shares a wake-up that happens anyway.
    if (loop_.get_time() >= worker_check_time_ - FrameStore::kWorkerCheckPeriod / 2) poll_workers();
    receiver_.advance_time(loop_.get_time());
  }

  // The attached workers first finish their frames, which a restart would deliver again.
  [[noreturn]] void exit_without_buffer(Duration drain_timeout) {
    log_error("buffer_deleted", {{"data_directory", context_.node.data_directory.string()}});
    if (receiver_.is_registered()) drain_slots(drain_timeout);
    throw std::runtime_error(
        fmt::format("the buffer files in {} were deleted: restart the receiver",
                    context_.node.data_directory.string()));
  }

  void drain_slots(Duration timeout) {
    if (receiver_.is_handed_over()) return;
    log_info("draining");
    const TimePoint start_time = loop_.get_time();
    receiver_.begin_shutdown();
    receiver_.advance_time(start_time);
    while (!receiver_.is_drained() && !receiver_.is_handed_over()) {
      const std::uint32_t frame_count =
          context_.node.settings.slot_count - receiver_.get_counters().free_slot_count;
      const bool is_idle = (frame_count == 0 && !receiver_.is_awaiting_removal()) ||
                           (has_deleted_file_ && store_.get_worker_status().held_slots.empty());
      const TimePoint deadline =
          start_time + (is_idle ? std::min(timeout, kEmptyDrainTimeout) : timeout);
      if (loop_.get_time() >= deadline || context_.stop_signal.get_signal_count() > 1) {
        return log_warning("drain_incomplete", {{"frame_count", frame_count}});
      }
      run_iteration(deadline);
    }
  }

  void poll_workers() {
    worker_check_time_ = loop_.get_time() + FrameStore::kWorkerCheckPeriod;
    if (loop_.get_time() >= file_check_time_) {
      file_check_time_ = loop_.get_time() + FrameStore::kWorkerCheckPeriod / 2;
      has_deleted_file_ = store_.has_deleted_file();
    }
    for (const SlotEvent& event : store_.poll_events()) {
      if (event.kind == SlotEvent::Kind::kWorkerLost) {
        log_warning("worker_lost", {{"slot_index", event.slot_index}});
      }
      if (const auto interval = store_.find_processing_interval(event.slot_index)) {
        receiver_.record_processing(*interval);
      }
      event.apply_to(receiver_);
    }
    receiver_.set_worker_status(store_.get_worker_status());
  }

  void discard_corrupt_slot(SlotIndex slot_index) {
    log_error("frame_corrupt", {{"slot_index", slot_index}});
    receiver_.discard_corrupt_slot(slot_index);
  }

  PieceReceiverCallbacks make_transport_callbacks() {
    return {[this](SenderId sender_id, ConnectionEvent event) {
              if (event == ConnectionEvent::kClosed)
                return receiver_.handle_sender_disconnect(sender_id);
              receiver_.set_sender_reachable(sender_id, event == ConnectionEvent::kConnected);
            },
            std::bind_front(&FrameCopier::complete_assembly, &copier_),
            [this](AttemptId) { fault_injector_.reach_point(FaultPoint::kBuilding); },
            [this] { receiver_.complete_path_test(); }};
  }

  FrameCopier::Callbacks make_copier_callbacks() {
    return {[this](const Assembly& assembly, const std::vector<PieceLocation>& pieces) {
              // The log lacks the senders of this frame's run. The attempt stalls.
              if (pieces.size() > store_.get_max_piece_count()) {
                return log_error("backup_not_loaded", {{"piece_count", pieces.size()}});
              }
              store_.seal_slot(assembly.slot_index, assembly.key, pieces);
              // The offer of a refetched frame depends on a current WorkerStatus::is_absent.
              if (assembly.is_saved) worker_check_time_ = loop_.get_time();
              slot_writer_.sync_slot(
                  assembly.slot_index,
                  std::bind_front(&Receiver::complete_assembly, &receiver_, assembly.attempt,
                                  compute_frame_digest(assembly.key, pieces)));
            },
            {std::bind_front(&Receiver::set_backup_status, &receiver_),
             std::bind_front(&Receiver::add_stored_backup, &receiver_)},
            [this](FrameKey key) {
              if (!receiver_.discard_corrupt_frame(key)) return;
              log_error("frame_corrupt", {{"run_id", key.run_id}, {"frame_id", key.frame_id}});
            },
            std::bind_front(&Receiver::find_listed_backup, &receiver_)};
  }

  ReplicaLinks::Callbacks make_link_callbacks() {
    return {[this](ReplicaIndex replica, bool is_connected) {
              receiver_.set_copy_address(copier_.start_server(replica, links_.get_local_host()));
              pause_meter_.record_link_change(loop_.get_time());
              receiver_.set_replica_connected(replica, is_connected);
            },
            [this](ReplicaIndex, ByteView message) {
              return receiver_.receive_message(message, loop_.get_time());
            }};
  }

  ReceiverOptions make_receiver_options() const {
    return {.profile = make_receiver_profile(context_.node),
            .sender_count = count_nodes(context_.config, NodeRole::kSender),
            .replica_count = count_nodes(context_.config, NodeRole::kScheduler),
            .process_token = create_process_token(),
            .max_delivery_count = context_.config.max_delivery_count,
            .timing = context_.config.timing,
            .stored_slots = store_.get_stored_slots(),
            .link_bytes_per_s =
                static_cast<std::uint64_t>(context_.node.settings.link_mbit_s * 1e6 / 8),
            .journal_memory = journal_file_.get_memory(),
            .max_piece_count = store_.get_max_piece_count(),
            .sender_names = list_sender_names(context_.config),
            .host = context_.node.host,
            .can_test_paths = true};
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    links_.send_message(replica, message);
  }
  void test_paths(const std::vector<SenderId>& senders) override { transport_.test_paths(senders); }

  void record_queue_report(const QueueReport& report) override {
    cpu_wait_log_.record_report(report, loop_.get_time());
  }
  void connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) override {
    log_info("registered", {{"incarnation", to_integer(incarnation)}});
    transport_.connect_to_senders(receiver_id, incarnation);
  }
  void begin_assembly(const Assembly& assembly) override {
    store_.reserve_extent(assembly.slot_index, assembly.extent);
    copier_.begin_assembly(assembly);
  }
  void set_log_position(LogPosition position) override { transport_.set_log_position(position); }
  AssemblyProgress get_progress(AttemptId attempt) override {
    return copier_.get_progress(attempt);
  }
  void resume_assembly(AttemptId attempt) override { transport_.resume_assembly(attempt); }
  void cancel_assembly(AttemptId attempt) override { copier_.cancel_assembly(attempt); }
  // A worker that has exited may have damaged the slot, or have exited because of a damage.
  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery) override {
    if (!is_possible_redelivery) return store_.offer_slot(slot_index, false);
    slot_writer_.verify_slot(
        slot_index, [this, slot_index] { store_.offer_slot(slot_index, true); },
        std::bind_front(&ReceiverNode::discard_corrupt_slot, this, slot_index));
  }
  bool withdraw_slot(SlotIndex slot_index) override {
    slot_writer_.cancel_verification(slot_index);
    return store_.withdraw_slot(slot_index);
  }
  void set_offer_deadline(TimePoint deadline) override { store_.set_offer_deadline(deadline); }
  void set_redelivery_time(TimePoint time) override { store_.set_redelivery_time(time); }
  void publish_runs(const RunTable& table) override { store_.publish_runs(table); }
  void clear_slot(SlotIndex slot_index) override {
    slot_writer_.cancel_quarantine(slot_index);
    store_.clear_slot(slot_index);
  }
  void quarantine_slot(SlotIndex slot_index) override {
    slot_writer_.quarantine_slot(
        slot_index, [this, slot_index] { receiver_.complete_quarantine(slot_index); },
        std::bind_front(&ReceiverNode::discard_corrupt_slot, this, slot_index));
  }
  void list_backups(std::uint64_t copy_token) override { copier_.list_backups(copy_token); }
  void find_backup(const StoredBackup& backup) override { copier_.find_backup(backup); }
  void begin_backup(const Assembly& assembly) override { copier_.begin_backup(assembly); }
  void delete_backup(const AttemptKey& backup) override { copier_.delete_backup(backup); }
  void reach_fault_point(FaultPoint point) override { fault_injector_.reach_point(point); }

  NodeContext& context_;
  EventLoop& loop_;
  FaultInjector fault_injector_;
  FrameStore store_;
  Watch store_watch_;
  TimePoint worker_check_time_;
  TimePoint file_check_time_;
  bool has_deleted_file_ = false;
  PauseMeter pause_meter_;
  CpuWaitLog cpu_wait_log_{context_.config.timing};
  SlotWriter slot_writer_;
  FrameCopier copier_;
  PieceReceiver transport_;
  JournalFile journal_file_{context_.node.data_directory,
                            get_receiver_journal_bytes(context_.node.settings.slot_count)};
  ReplicaLinks links_;
  Receiver receiver_;
  std::unique_ptr<MetricsServer> metrics_server_;
};

}  // namespace

StopCause run_receiver_node(ClusterConfig config, const std::string& name,
                            const ReceiverNodeOptions& options) {
  const std::chrono::seconds drain_timeout(options.drain_timeout_s);
  NodeContext context(std::move(config), NodeRole::kReceiver, name, drain_timeout + kExitTimeout);
  return ReceiverNode(context, options).run_until_stopped(drain_timeout);
}

}  // namespace tfb
