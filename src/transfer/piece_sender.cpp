#include "transfer/piece_sender.h"

#include <algorithm>
#include <memory_resource>
#include <unordered_map>

#include "base/codec.h"
#include "net/listener.h"
#include "transfer/data_socket.h"
#include "transfer/outgoing_connection.h"

namespace tfb {

namespace {

// A transfer between start_transfer and its end.
struct OutgoingPiece {
  ReceiverId receiver_id{};
  PieceSource source;
  bool was_begun = false;  // On any connection.
};

}  // namespace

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
    if (!pieces_.try_emplace(transfer.attempt, OutgoingPiece{transfer.receiver_id, source})
             .second) {
      return;
    }
    std::uint64_t size_bytes = 0;
    for (const ByteView segment : source.segments) size_bytes += segment.size();
    context_.scheduler.add_piece(transfer, size_bytes, context_.loop.get_time());
  }

  void end_transfer(AttemptId attempt) {
    const auto node = pieces_.extract(attempt);
    if (node.empty()) return;
    const ReceiverId receiver_id = node.mapped().receiver_id;
    // The connection's memory is cold, and most transfers end without it.
    if (context_.scheduler.is_writing(receiver_id)) {
      find_connection(receiver_id)->abandon_piece(attempt);
    }
    context_.scheduler.remove_piece(receiver_id, attempt, context_.loop.get_time());
  }

  void flush_transfers() {
    // Other events run after each chunk's worth of writes on this thread.
    for (std::uint64_t byte_count = 0; byte_count < kMaxChunkBytes;) {
      const auto write = context_.scheduler.begin_write(context_.loop.get_time());
      if (!write) break;
      OutgoingPiece& piece = pieces_.at(write->attempt);
      if (write->offset_bytes == 0 && std::exchange(piece.was_begun, true)) {
        ++context_.counters.resent_piece_count;
      }
      byte_count += find_connection(write->receiver_id)->begin_write(*write, piece.source);
    }
    for (const ReceiverId receiver_id : context_.scheduler.take_probe_targets()) {
      if (auto* connection = find_connection(receiver_id)) connection->send_tail_probe();
    }
    flush_timer_.set_deadline(context_.scheduler.get_next_deadline());
  }

  std::uint16_t get_port() const { return listener_.get_port(); }

  SendBacklog get_backlog() const {
    return context_.scheduler.get_backlog(context_.loop.get_time());
  }

  PieceSenderCounters get_counters() const {
    PieceSenderCounters counters = context_.counters;
    counters.queued_piece_count = context_.scheduler.count_queued_pieces();
    return counters;
  }

 private:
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
    connection = std::make_unique<OutgoingConnection>(context_, std::move(socket), *greeting);
    context_.scheduler.connect_receiver(*greeting, context_.loop.get_time());
  }

  void close_connection(ReceiverId receiver_id) {
    ++context_.counters.closed_connection_count;
    connections_[to_integer(receiver_id)].reset();
    context_.scheduler.disconnect_receiver(receiver_id);
  }

  SenderContext context_;
  const MappedFile* const buffer_file_;
  // Keeps the pieces on few pages, which the heap, with its connections in between, would not.
  std::pmr::unsynchronized_pool_resource piece_memory_;
  std::pmr::unordered_map<AttemptId, OutgoingPiece> pieces_{&piece_memory_};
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

PieceSenderCounters PieceSender::get_counters() const { return implementation_->get_counters(); }

}  // namespace tfb
