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

constexpr std::size_t kMinActiveCount = 8;
// One flush writes about this much on the event loop, then lets other events run.
constexpr std::uint64_t kMaxFlushBytes = 2 << 20;

}  // namespace

class PieceSender::Implementation {
 public:
  Implementation(EventLoop& loop, const Credentials& credentials, PieceSenderOptions options)
      : context_{loop,
                 SendScheduler(std::max(kMinActiveCount, 2 * options.max_thread_count)),
                 WorkerPool(loop, options.max_thread_count),
                 {},
                 [this](ReceiverId receiver_id) { close_connection(receiver_id); }},
        flush_timer_(loop, [] {}),
        listener_(loop, credentials,
                  {.endpoint = std::move(options.endpoint), .tune_socket = tune_data_socket},
                  [this](FileDescriptor socket, const Peer& peer) {
                    add_connection(std::move(socket), peer);
                  }) {}

  void start_transfer(const Transfer& transfer, std::span<const ByteView> segments) {
    const auto [entry, is_new] =
        pieces_.try_emplace(transfer.attempt, OutgoingPiece{transfer, segments});
    if (!is_new) return;
    OutgoingPiece& piece = entry->second;
    for (const ByteView segment : segments) piece.size_bytes += segment.size();
    if (auto* connection = find_connection(transfer)) connection->add_piece(piece);
  }

  void end_transfer(AttemptId attempt) {
    auto node = pieces_.extract(attempt);
    if (node.empty()) return;
    OutgoingPiece& piece = node.mapped();
    // The connection's memory is cold, and most transfers end without it.
    if (!piece.needs_connection(context_.loop.get_time())) return;
    if (auto* connection = find_connection(piece.transfer)) connection->remove_piece(piece);
  }

  void flush_transfers() {
    for (std::uint64_t byte_count = 0; byte_count < kMaxFlushBytes;) {
      const auto receiver_id = context_.scheduler.begin_turn(context_.loop.get_time());
      if (!receiver_id) break;
      byte_count += connections_[to_integer(*receiver_id)]->write_next();
    }
    flush_timer_.set_deadline(context_.scheduler.get_next_deadline());
  }

  std::uint16_t get_port() const { return listener_.get_port(); }

  PieceSenderCounters get_counters() const {
    PieceSenderCounters counters = context_.counters;
    for (const auto& entry : pieces_) {
      if (entry.second.write_time == kNever) ++counters.queued_piece_count;
    }
    return counters;
  }

 private:
  OutgoingConnection* find_connection(const Transfer& transfer) const {
    const std::size_t index = to_integer(transfer.receiver_id);
    OutgoingConnection* connection =
        index < connections_.size() ? connections_[index].get() : nullptr;
    return connection != nullptr && connection->get_incarnation() == transfer.receiver_incarnation
               ? connection
               : nullptr;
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
    for (auto& [attempt, piece] : pieces_) {
      if (piece.transfer.receiver_id == greeting->receiver_id && find_connection(piece.transfer)) {
        connection->add_piece(piece);
      }
    }
  }

  void close_connection(ReceiverId receiver_id) {
    ++context_.counters.closed_connection_count;
    connections_[to_integer(receiver_id)].reset();
    for (auto& [attempt, piece] : pieces_) {
      if (piece.transfer.receiver_id == receiver_id) piece.write_time = kNever;
    }
  }

  SenderContext context_;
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

void PieceSender::start_transfer(const Transfer& transfer, std::span<const ByteView> segments) {
  implementation_->start_transfer(transfer, segments);
}

void PieceSender::end_transfer(AttemptId attempt) { implementation_->end_transfer(attempt); }

void PieceSender::flush_transfers() { implementation_->flush_transfers(); }

std::uint16_t PieceSender::get_port() const { return implementation_->get_port(); }

PieceSenderCounters PieceSender::get_counters() const { return implementation_->get_counters(); }

}  // namespace tfb
