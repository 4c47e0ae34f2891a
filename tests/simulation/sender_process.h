#pragma once

#include "piece_transmitter.h"
#include "replica_host.h"
#include "sender_host.h"

namespace tfb::simulation {

// The I/O layer around one Sender. It checks the contract of SenderOutput.
class SenderProcess : public Process, private SenderOutput {
 public:
  explicit SenderProcess(SenderHost& host);

  bool is_registered() const { return sender_.is_registered(); }
  void accept_connection(Socket& socket, ByteView hello) override;

 private:
  struct PieceUse {
    std::optional<Outcome> outcome;
    std::uint32_t transfer_count = 0;
  };

  TimePoint advance_state_machine() override;
  void read_published_pieces();
  PieceUse& get_piece_use(PieceHandle piece);

  void send_to_replica(ReplicaIndex replica, ByteView message) override;
  void start_transfer(const Transfer& transfer) override;
  void end_transfer(AttemptId attempt) override;
  QueueReport create_queue_report() const override { return transmitter_.create_queue_report(); }
  Duration get_queue_delay() const override { return transmitter_.get_backlog().longest_wait; }
  void report_outcome(PieceHandle piece, Outcome outcome) override;
  void release_piece(PieceHandle piece) override;
  void announce_run(const RunInfo& run) override;
  void store_state(ByteView state) override;

  ClusterContext& context_;
  SenderHost& host_;
  PieceTransmitter transmitter_;
  Sender sender_;
  ReplicaDialers dialers_;
  std::map<AttemptId, Transfer> transfers_;
  std::unordered_map<PieceHandle, PieceUse> piece_uses_;
};

}  // namespace tfb::simulation
