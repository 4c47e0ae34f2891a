// A sender's connection to one receiver: it performs the SendScheduler's writes, and reads
// feedback.
#pragma once

#include <optional>

#include "transfer/loop_budget.h"
#include "transfer/pacing/send_scheduler.h"
#include "transfer/packed_pieces.h"
#include "transfer/piece_sender.h"
#include "transfer/worker_pool.h"

namespace tfb {

// What the connections of one sender share.
struct SenderContext {
  EventLoop& loop;
  SendScheduler scheduler;
  WorkerPool workers;
  PieceSenderCounters counters;
  // Destroys the connection.
  std::function<void(ReceiverId receiver_id)> close_connection;
  LoopBudget budget{};
  // In this round, workers also write the pieces below kCacheBlockBytes.
  bool delegates_small_pieces = false;
};

// Any non-const method may close the connection, and so destroy this object.
class OutgoingConnection final : private Job {
 public:
  OutgoingConnection(SenderContext& context, FileDescriptor socket, const DataGreeting& greeting);
  ~OutgoingConnection() override;

  Incarnation get_incarnation() const { return incarnation_; }
  SocketBacklog read_backlog() const;
  // What `source` refers to lives until abandon_piece or the end of the piece's last write.
  // Returns the bytes written on the calling thread.
  std::uint64_t begin_write(const PieceWrite& write, const PieceSource& source);
  // The same for packed pieces. `payload` has write.end_bytes, which is less than kMaxChunkBytes.
  std::uint64_t begin_packed_write(const PieceWrite& write, UninitializedBytes payload);
  // On return, nothing reads the attempt's piece.
  void abandon_piece(AttemptId attempt);
  // The acknowledgement of new data makes TCP repeat lost packets before its timeout.
  void send_tail_probe();
  void send_echo_request(std::uint64_t timestamp);

 private:
  void handle_events(std::uint32_t events);
  bool read_feedback();
  bool apply_feedback(const Feedback& feedback);
  // The first write of a resumed piece also reads the bytes before its offset.
  std::uint64_t get_write_bytes() const {
    return write_->end_bytes - (write_->is_first ? 0 : write_->offset_bytes);
  }
  bool needs_worker() const;
  // Returns true if a worker continues the write.
  bool continue_write();
  void run_job() override;
  void finish_job() override;
  void end_write();
  bool can_send_message() const { return !write_ && writer_.is_between_chunks(); }
  void send_message(const ChunkHeader& header);
  void answer_loss_query();

  SenderContext& context_;
  const ReceiverId receiver_id_;
  const Incarnation incarnation_;
  FileDescriptor socket_;
  Watch watch_;
  Bytes feedback_prefix_;  // An incomplete record.
  std::optional<PieceWrite> write_;
  UninitializedBytes packed_buffer_;  // Only during a write of packed pieces.
  ByteView packed_payload_;
  std::optional<AttemptId> loss_query_;  // Unanswered while a write is in progress.
  std::uint32_t lost_packet_count_ = 0;  // Of the latest answer.

  // While is_job_pending_, a worker owns the two members that follow it.
  bool is_job_pending_ = false;
  ChunkWriter writer_;
  WriteResult job_result_{};
};

}  // namespace tfb
