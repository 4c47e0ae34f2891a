#include "transfer/piece_sender.h"

#include <algorithm>

#include "base/codec.h"
#include "net/listener.h"
#include "protocol/frame_map.h"
#include "transfer/data_socket.h"
#include "transfer/outgoing_connection.h"

namespace tfb {

class PieceSender::Implementation {
 public:
  Implementation(EventLoop& loop, const Credentials& credentials, PieceSenderOptions options)
      : context_{loop,
                 SendScheduler(
                     options.link_bytes_per_s,
                     // A thread that ends a write finds the next one queued.
                     kQueueMargin * std::max(kParallelFlowCount, options.max_thread_count),
                     [this](ReceiverId receiver_id) {
                       return find_connection(receiver_id)->read_backlog();
                     }),
                 WorkerPool(loop, options.max_thread_count),
                 {},
                 [this](ReceiverId receiver_id) { close_connection(receiver_id); }},
        buffer_file_(options.buffer_file),
        flush_timer_(loop, [] {}),
        listener_(loop, credentials,
                  {.endpoint = std::move(options.endpoint), .tune_socket = tune_data_socket},
                  [this](FileDescriptor socket, const Peer& peer) {
                    add_connection(std::move(socket), peer);
                  }) {}

  void start_transfer(const Transfer& transfer, PieceSource source) {
    source.file = buffer_file_;
    if (pieces_.contains(transfer.attempt)) return;
    pieces_[transfer.attempt] = {source, transfer.receiver_id};
    std::uint64_t size_bytes = 0;
    for (const ByteView segment : source.segments) size_bytes += segment.size();
    context_.scheduler.add_piece(transfer, size_bytes, context_.loop.get_time());
  }

  void end_transfer(AttemptId attempt) {
    const auto entry = pieces_.find(attempt);
    if (entry == pieces_.end()) return;
    const ReceiverId receiver_id = entry->second.receiver_id;
    pieces_.erase(attempt);
    // The connection's memory is cold, and most transfers end without it.
    if (context_.scheduler.is_writing(receiver_id)) {
      find_connection(receiver_id)->abandon_piece(attempt);
    }
    context_.scheduler.remove_piece(receiver_id, attempt, context_.loop.get_time());
  }

  void flush_transfers() {
    context_.budget.advance_time(context_.loop.get_time(), context_.loop.get_idle_duration());
    // Other events run after each chunk's worth of writes on this thread.
    for (std::uint64_t byte_count = 0; byte_count < kMaxChunkBytes;) {
      const auto write = context_.scheduler.begin_write(context_.loop.get_time());
      if (!write) break;
      context_.delegates_small_pieces |=
          !context_.budget.has_time() && context_.scheduler.count_ready_flows() >= kJobsPerBatch;
      OutgoingConnection& connection = *find_connection(write->receiver_id);
      byte_count += write->packed_count > 0
                        ? connection.begin_packed_write(*write, pack_pieces(*write))
                        : connection.begin_write(*write, read_source(write->attempt, *write));
    }
    context_.delegates_small_pieces = false;
    context_.workers.start_jobs();
    for (const ReceiverId receiver_id : context_.scheduler.take_probe_targets()) {
      if (auto* connection = find_connection(receiver_id)) connection->send_tail_probe();
    }
    for (const auto [id, timestamp] :
         context_.scheduler.take_echo_requests(context_.loop.get_time()))
      find_connection(id)->send_echo_request(timestamp);
    flush_timer_.set_deadline(context_.scheduler.get_next_deadline());
  }

  std::uint16_t get_port() const { return listener_.get_port(); }

  SendBacklog get_backlog() const {
    return context_.scheduler.get_backlog(context_.loop.get_time());
  }

  QueueReport create_queue_report() const {
    return context_.scheduler.create_queue_report(context_.loop.get_time());
  }

  PieceSenderCounters get_counters() const {
    PieceSenderCounters counters = context_.counters;
    counters.queued_piece_count = context_.scheduler.count_queued_pieces();
    return counters;
  }

 private:
  struct OutgoingPiece {
    PieceSource source;
    ReceiverId receiver_id{};
    bool was_begun = false;  // On any connection.
  };

  const PieceSource& read_source(AttemptId attempt, const PieceWrite& write) {
    OutgoingPiece& piece = pieces_.at(attempt);
    if (write.offset_bytes == 0 && std::exchange(piece.was_begun, true))
      ++context_.counters.resent_piece_count;
    return piece.source;
  }

  UninitializedBytes pack_pieces(const PieceWrite& write) {
    for (std::uint32_t index = 0; index < write.packed_count; ++index)
      prefetch_piece(pieces_.at(AttemptId{to_integer(write.attempt) + index}).source);
    UninitializedBytes payload = allocate_bytes(write.end_bytes);
    std::span rest(payload.get(), write.end_bytes);
    for (std::uint32_t index = 0; index < write.packed_count; ++index)
      rest = pack_piece(read_source(AttemptId{to_integer(write.attempt) + index}, write), rest);
    return payload;
  }

  OutgoingConnection* find_connection(ReceiverId receiver_id) const {
    const std::size_t index = to_integer(receiver_id);
    return index < connections_.size() ? connections_[index].get() : nullptr;
  }

  void add_connection(FileDescriptor socket, const Peer& peer) {
    const auto greeting = decode<DataGreeting>(peer.greeting);
    if (peer.role == PeerRole::kObserver) return;  // `tfb host check` needs only the handshake.
    if (peer.role != PeerRole::kReceiver || !greeting ||
        to_integer(greeting->receiver_id) >= kMaxReceiverCount) {
      ++context_.counters.malformed_input_count;
      return;
    }
    const std::size_t index = to_integer(greeting->receiver_id);
    connections_.resize(std::max(connections_.size(), index + 1));
    auto& connection = connections_[index];
    if (connection) {
      if (greeting->incarnation < connection->get_incarnation()) return;
      close_connection(greeting->receiver_id);
    }
    const Duration round_trip = get_min_round_trip(socket.get());
    connection = std::make_unique<OutgoingConnection>(context_, std::move(socket), *greeting);
    context_.scheduler.connect_receiver(*greeting, context_.loop.get_time(), round_trip);
  }

  void close_connection(ReceiverId receiver_id) {
    ++context_.counters.closed_connection_count;
    connections_[to_integer(receiver_id)].reset();
    context_.scheduler.disconnect_receiver(receiver_id);
  }

  SenderContext context_;
  const MappedFile* const buffer_file_;
  FrameMap<OutgoingPiece, AttemptId> pieces_;  // From start_transfer to end_transfer.
  std::vector<std::unique_ptr<OutgoingConnection>> connections_;  // By ReceiverId.
  Timer flush_timer_;  // Only wakes the loop, whose owner then calls flush_transfers.
  Listener listener_;
};

PieceSender::PieceSender(EventLoop& loop, const Credentials& credentials,
                         PieceSenderOptions options)
    : implementation_(std::make_unique<Implementation>(loop, credentials, std::move(options))) {}

PieceSender::~PieceSender() = default;

void PieceSender::start_transfer(const Transfer& transfer, std::span<const ByteView> segments,
                                 ChecksumRecord* checksum_record) {
  implementation_->start_transfer(transfer, {segments, checksum_record});
}

void PieceSender::end_transfer(AttemptId attempt) { implementation_->end_transfer(attempt); }

void PieceSender::flush_transfers() { implementation_->flush_transfers(); }

std::uint16_t PieceSender::get_port() const { return implementation_->get_port(); }

SendBacklog PieceSender::get_backlog() const { return implementation_->get_backlog(); }

QueueReport PieceSender::create_queue_report() const {
  return implementation_->create_queue_report();
}

PieceSenderCounters PieceSender::get_counters() const { return implementation_->get_counters(); }

}  // namespace tfb
