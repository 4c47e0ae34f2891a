// The sending side of the simulated piece transport, around the production SendScheduler.
#pragma once

#include <unordered_map>

#include "piece_message.h"
#include "scenario.h"
#include "transfer/pacing/send_scheduler.h"

namespace tfb::simulation {

class PieceTransmitter {
 public:
  PieceTransmitter(const Scenario& scenario, Process& process);

  void accept_connection(Socket& socket, ByteView hello);
  // `payload_key` is the frame that the readout published the piece for.
  void start_transfer(const Transfer& transfer, FrameKey payload_key, std::uint64_t size_bytes);
  void end_transfer(const Transfer& transfer);
  // Call it at the end of every step. Returns the deadline of the next call.
  TimePoint flush_transfers();
  SendBacklog get_backlog() const { return scheduler_.get_backlog(process_.get_local_time()); }
  QueueReport create_queue_report() const {
    return scheduler_.create_queue_report(process_.get_local_time());
  }

 private:
  Socket& get_socket(ReceiverId receiver_id) const;
  void send_chunk(const PieceWrite& write);

  struct Connection {
    Incarnation incarnation{};
    Socket* socket = nullptr;
  };

  Process& process_;
  SendScheduler scheduler_;
  std::vector<Connection> connections_;  // Indexed by ReceiverId.
  std::unordered_map<AttemptId, PieceContent> pieces_;
};

}  // namespace tfb::simulation
