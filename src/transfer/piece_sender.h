// The sending side of the data plane: it accepts the receivers' connections and pushes pieces.
#pragma once

#include <memory>
#include <span>

#include "base/checksum_record.h"
#include "base/mapped_file.h"
#include "base/transport_tuning.h"
#include "net/endpoint.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "transfer/pacing/send_scheduler.h"

namespace tfb {

struct PieceSenderOptions {
  Endpoint endpoint;  // Port 0 selects a free port.
  // Limit of the threads that send large pieces, and small ones for which the loop has no time.
  // They start on demand.
  std::size_t max_thread_count = kParallelFlowCount;
  std::uint64_t link_bytes_per_s = 0;  // Of the egress link; 0 if unknown.
  // Optional: the file in whose mapping every segment lies. The process must ignore SIGPIPE.
  const MappedFile* buffer_file = nullptr;
};

struct PieceSenderCounters {
  std::uint64_t connected_receiver_count = 0;
  std::uint64_t queued_piece_count = 0;  // Started, and not yet completely written.
  std::uint64_t sent_piece_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t resent_piece_count = 0;
  std::uint64_t tail_probe_count = 0;
  std::uint64_t closed_connection_count = 0;
  std::uint64_t malformed_input_count = 0;
};

// Used from the thread of `loop` only.
class PieceSender {
 public:
  // Listens at once; throws like Listener. `credentials` outlives this object.
  PieceSender(EventLoop& loop, const Credentials& credentials, PieceSenderOptions options);
  ~PieceSender();

  // SenderOutput::start_transfer. The piece is the concatenation of `segments`, which stay
  // valid, like the span and checksum_record, until end_transfer. Nothing is sent before
  // flush_transfers.
  void start_transfer(const Transfer& transfer, std::span<const ByteView> segments,
                      ChecksumRecord* checksum_record = nullptr);
  // SenderOutput::end_transfer. On return, no thread reads the piece. The kernel may still send
  // pages of buffer_file, which the receiver discards with the ended attempt, or by their checksum.
  void end_transfer(AttemptId attempt);
  // Sends the bytes that are due. Call it at the end of each loop iteration.
  void flush_transfers();

  std::uint16_t get_port() const;
  SendBacklog get_backlog() const;
  QueueReport create_queue_report() const;
  PieceSenderCounters get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
