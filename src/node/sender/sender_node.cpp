#include "node/sender/sender_node.h"

#include <thread>

#include "base/log.h"
#include "net/acceptor.h"
#include "node/cpu_wait_log.h"
#include "node/replica_links.h"
#include "node/sender/piece_quarantine.h"
#include "node/sender/sender_metrics.h"
#include "sender/buffer_monitor.h"
#include "shm/journal_file.h"
#include "shm/machine_clock.h"
#include "shm/piece_layout.h"

namespace tfb {
namespace {

constexpr Duration kFileCheckPeriod = 100ms;

BufferLimits make_buffer_limits(const NodeSettings& settings) {
  return {.region_bytes = settings.buffer_bytes,
          .piece_count = settings.max_piece_count,
          .segment_count = settings.max_piece_count * kSegmentsPerDescriptor,
          .ring_duration = convert_seconds(settings.ring_duration_s)};
}

class SenderNode final : SenderOutput {
 public:
  SenderNode(NodeContext& context, PieceStore& store)
      : context_(context),
        loop_(context.loop),
        store_(store),
        transport_(loop_, context.credentials, make_transport_options()),
        links_(context, make_link_callbacks()),
        sender_(make_sender_options(), *this),
        metrics_server_(context.start_metrics_server(loop_, [this](MetricsPage& page) {
          links_.add_metrics(page);
          add_sender_metrics(context_.node.settings, sender_, store_, transport_, page);
        })) {}

  // Returns nullopt if the node's files were deleted.
  std::optional<StopCause> run_until_stopped() {
    log_info("started", {{"address", format_endpoint(context_.node.listen_endpoint)}});
    loop_.update_time();  // Opening a large buffer takes seconds.
    while (context_.stop_signal.get_signal_count() == 0) {
      if (has_deleted_files()) return std::nullopt;
      check_readout();
      add_published_pieces();
      discard_corrupt_pieces();
      if (const auto piece = quarantine_.retry_write(loop_.get_time())) release_piece(*piece);
      sender_.advance_time(loop_.get_time());
      if (sender_.is_superseded()) break;
      transport_.flush_transfers();
      store_.notify_producer();
      loop_.run_once(sender_.get_next_deadline());
    }
    return sender_.is_superseded() ? StopCause::kSuperseded : StopCause::kSignal;
  }

 private:
  PieceSenderOptions make_transport_options() const {
    PieceSenderOptions options{.endpoint = context_.node.listen_endpoint,
                               .link_bytes_per_s = static_cast<std::uint64_t>(
                                   context_.node.settings.link_mbit_s * 1e6 / 8),
                               .buffer_file = &store_.get_file()};
    if (const auto count = context_.node.settings.io_thread_count) options.max_thread_count = count;
    return options;
  }

  ReplicaLinks::Callbacks make_link_callbacks() {
    return {[this](ReplicaIndex replica, bool is_connected) {
              sender_.set_replica_connected(replica, is_connected);
            },
            [this](ReplicaIndex replica, ByteView message) {
              return sender_.receive_message(replica, message, loop_.get_time());
            }};
  }

  SenderOptions make_sender_options() const {
    std::vector<std::string> sender_names;
    for (const NodeConfig& sender : list_nodes(context_.config, NodeRole::kSender)) {
      sender_names.push_back(sender.name);
    }
    return {.sender_id = static_cast<SenderId>(context_.node.index),
            .profile = {context_.node.name, context_.node.settings.labels},
            .replica_count = count_nodes(context_.config, NodeRole::kScheduler),
            .process_token = create_process_token(),
            .release_on_saved = context_.config.release_on_saved,
            .timing = context_.config.timing,
            .clock_id = MachineClock().compute_id(),
            .stored_state = store_.load_state(),
            .may_have_lost_state = store_.may_have_lost_state(),
            .journal_memory = journal_file_.get_memory(),
            .sender_names = std::move(sender_names),
            .outcome_journal_memory = outcome_file_.get_memory(),
            .is_included_automatically = context_.node.settings.auto_include_after_s > 0};
  }

  // Two checks must agree, so that a recursive deletion can finish first.
  bool has_deleted_files() {
    if (loop_.get_time() - file_check_time_ < kFileCheckPeriod) return false;
    file_check_time_ = loop_.get_time();
    if (!std::exchange(had_deleted_files_, store_.has_deleted_files()) || !had_deleted_files_)
      return false;
    if (store_.prepare_restoration()) return true;
    // It serves the pieces from the deleted file meanwhile.
    if (!std::exchange(is_restoration_deferred_, true))
      log_error("restoration_deferred",
                {{"data_directory", context_.node.data_directory.string()}});
    return false;
  }

  void check_readout() {
    if (loop_.get_time() - readout_check_time_ < kFileCheckPeriod) return;
    readout_check_time_ = loop_.get_time();
    has_readout_ = store_.has_producer();
  }

  void discard_corrupt_pieces() {
    for (const FrameKey key : store_.take_corrupt_pieces()) {
      log_error("piece_corrupt", {{"run_id", key.run_id}, {"frame_id", key.frame_id}});
      sender_.mark_piece_corrupt(key);
    }
  }

  // The limit covers a full buffer, and keeps a producer that never pauses from holding the loop.
  void add_published_pieces() {
    const TimePoint now = loop_.get_time();
    for (std::uint32_t count = 0; count <= context_.node.settings.max_piece_count; ++count) {
      if (const auto piece = store_.poll_piece(now)) {
        buffer_monitor_.add_piece(*piece);
        if (!piece->is_recovered || !quarantine_.recover_piece(*piece))
          sender_.add_piece(*piece, now);
      } else if (const auto range = store_.poll_overflow_range()) {
        sender_.add_overflow_range(range->run_id, range->frames);
      } else {
        sender_.set_last_frame(store_.find_last_frame());
        return;
      }
    }
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    links_.send_message(replica, message);
  }
  void start_transfer(const Transfer& transfer) override {
    store_.record_run_id(transfer.piece, transfer.key.run_id);
    transport_.start_transfer(transfer, store_.get_segments(transfer.piece),
                              &store_.get_checksum_record(transfer.piece));
  }
  void end_transfer(AttemptId attempt) override { transport_.end_transfer(attempt); }
  QueueReport create_queue_report() const override { return transport_.create_queue_report(); }
  void record_queue_report(const QueueReport& report) override {
    cpu_wait_log_.record_report(report, loop_.get_time());
  }
  Duration get_queue_delay() const override { return transport_.get_backlog().longest_wait; }
  bool is_ring_nearly_full() const override { return buffer_monitor_.is_nearly_full(); }
  bool has_readout() const override { return has_readout_; }
  void prefetch_piece(PieceHandle piece) const override {
    buffer_monitor_.prefetch_piece(piece);
    store_.prefetch_piece(piece);
  }
  std::optional<std::uint64_t> find_checksum(PieceHandle piece) const override {
    return store_.find_checksum(piece);
  }
  void report_outcome(PieceHandle piece, Outcome outcome) override {
    store_.report_outcome(piece, outcome);
  }
  void release_piece(PieceHandle piece) override {
    if (quarantine_.defer_release(piece)) return;
    buffer_monitor_.remove_piece(piece);
    store_.release_piece(piece);
  }
  void announce_run(const RunInfo& run) override {
    store_.announce_run(run, static_cast<SenderId>(context_.node.index));
  }
  // An exception ends the process, which keeps the piece and its journal for the next one.
  void quarantine_piece(PieceHandle piece, const FrameIdentity& frame) override {
    quarantine_.add_piece(piece, frame);
  }
  void store_state(ByteView state) override { store_.store_state(state); }

  NodeContext& context_;
  EventLoop& loop_;
  PieceStore& store_;
  BufferMonitor buffer_monitor_{make_buffer_limits(context_.node.settings)};
  PieceQuarantine quarantine_{context_.node.data_directory, store_};
  PieceSender transport_;
  JournalFile journal_file_{context_.node.data_directory,
                            get_sender_journal_bytes(count_farm_slots(context_.config))};
  JournalFile outcome_file_{context_.node.data_directory, kOutcomeJournalBytes,
                            JournalFile::kOutcomesName};
  ReplicaLinks links_;
  Sender sender_;
  std::unique_ptr<MetricsServer> metrics_server_;
  CpuWaitLog cpu_wait_log_{context_.config.timing};
  TimePoint file_check_time_ = kLongAgo;
  TimePoint readout_check_time_ = kLongAgo;
  bool had_deleted_files_ = false;
  bool is_restoration_deferred_ = false;
  bool has_readout_ = false;
};

// A running sender whose directory was deleted would take a new, empty buffer for its own.
void check_port_before_creating_buffer(NodeContext& context) {
  if (exists(context.node.data_directory / kPieceBufferName)) return;
  const Acceptor acceptor(context.loop, context.node.listen_endpoint,
                          context.credentials.cluster_key.has_value(), {}, [](auto&&...) {});
}

}  // namespace

StopCause run_sender_node(const ClusterConfig& config, const std::string& name) {
  while (true) {
    NodeContext context(config, NodeRole::kSender, name, kExitTimeout);
    check_port_before_creating_buffer(context);
    log_info("opening_buffer", {{"buffer_bytes", context.node.settings.buffer_bytes}});
    PieceStore store({.data_directory = context.node.data_directory,
                      .region_bytes = context.node.settings.buffer_bytes,
                      .descriptor_count = context.node.settings.max_piece_count});
    const auto cause = SenderNode(context, store).run_until_stopped();
    if (cause && !store.has_deleted_files()) return *cause;
    const ExitTimeoutSuspension suspension;  // The deleted file ends with this process.
    if (cause)
      std::this_thread::sleep_for(kFileCheckPeriod);  // A recursive deletion can finish first.
    log_error("files_deleted", {{"data_directory", context.node.data_directory.string()}});
    store.restore_deleted_files();
    if (cause) return *cause;
  }
}

}  // namespace tfb
