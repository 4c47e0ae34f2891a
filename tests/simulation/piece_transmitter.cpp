#include "piece_transmitter.h"

#include <cstring>

#include "base/codec.h"
#include "base/transport_tuning.h"

namespace tfb::simulation {

namespace {

std::uint64_t get_declared_bytes_per_s(const std::optional<LinkPlan>& links) {
  return links ? static_cast<std::uint64_t>(links->declared_ratio * links->sender_bytes_per_s) : 0;
}

std::size_t get_max_write_count(const std::optional<LinkPlan>& links) {
  return kQueueMargin * kParallelFlowCount * (links ? links->machines_per_sender : 1);
}

}  // namespace

PieceTransmitter::PieceTransmitter(const Scenario& scenario, Process& process)
    : process_(process),
      scheduler_(
          get_declared_bytes_per_s(scenario.links), get_max_write_count(scenario.links),
          [this](ReceiverId receiver_id) { return get_socket(receiver_id).read_backlog(); }) {}

void PieceTransmitter::accept_connection(Socket& socket, ByteView hello) {
  const auto greeting = decode<DataGreeting>(hello).value();
  const ReceiverId receiver_id = greeting.receiver_id;
  connections_.resize(std::max<std::size_t>(connections_.size(), to_integer(receiver_id) + 1));
  Connection& connection = connections_[to_integer(receiver_id)];
  if (greeting.incarnation < connection.incarnation) return socket.close_connection();
  if (connection.socket != nullptr) connection.socket->close_connection();
  connection = {greeting.incarnation, &socket};
  socket.handle_message = [this, receiver_id](ByteView message) {
    Feedback feedback;
    std::memcpy(&feedback, message.data(), sizeof feedback);
    require_property(scheduler_.apply_feedback(receiver_id, feedback, process_.get_local_time()),
                     "{} rejects feedback as malformed", process_.get_host().get_name());
  };
  socket.handle_close = [this, receiver_id] { scheduler_.disconnect_receiver(receiver_id); };
  socket.handle_writable = [this, receiver_id] {
    scheduler_.end_write(receiver_id, process_.get_local_time());
  };
  scheduler_.connect_receiver(greeting, process_.get_local_time());
}

void PieceTransmitter::start_transfer(const Transfer& transfer, FrameKey payload_key,
                                      std::uint64_t size_bytes) {
  pieces_.emplace(transfer.attempt, PieceContent{payload_key, size_bytes});
  scheduler_.add_piece(transfer, size_bytes, process_.get_local_time());
}

// What the socket has taken is still sent.
void PieceTransmitter::end_transfer(const Transfer& transfer) {
  pieces_.erase(transfer.attempt);
  scheduler_.remove_piece(transfer.receiver_id, transfer.attempt, process_.get_local_time());
}

TimePoint PieceTransmitter::flush_transfers() {
  while (const auto write = scheduler_.begin_write(process_.get_local_time())) send_chunk(*write);
  scheduler_.take_probe_targets();  // A simulated loss always costs a retransmission timeout.
  for (const auto [id, timestamp] : scheduler_.take_echo_requests(process_.get_local_time()))
    get_socket(id).send_message(encode(ChunkMessage{.echo_timestamp = timestamp}));
  return scheduler_.get_next_deadline();
}

Socket& PieceTransmitter::get_socket(ReceiverId receiver_id) const {
  return *connections_[to_integer(receiver_id)].socket;
}

void PieceTransmitter::send_chunk(const PieceWrite& write) {
  Socket& socket = get_socket(write.receiver_id);
  ChunkMessage chunk{write.attempt, pieces_.at(write.attempt).payload_key, write.offset_bytes,
                     write.end_bytes, write.piece_bytes};
  for (std::uint32_t index = 0; index < write.packed_count; ++index)
    chunk.packed_pieces.push_back(pieces_.at(AttemptId{to_integer(write.attempt) + index}));
  socket.send_payload(write.end_bytes - write.offset_bytes, encode(chunk));
  if (socket.is_writable()) {
    scheduler_.end_write(write.receiver_id, process_.get_local_time());
  } else {
    scheduler_.mark_blocked(write.receiver_id, process_.get_local_time());
  }
}

}  // namespace tfb::simulation
