// A sender's connection to one receiver: its queue of pieces, and the receiver's feedback.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "protocol/attempt.h"
#include "transfer/chunk_writer.h"
#include "transfer/path_delay_detector.h"
#include "transfer/piece_sender.h"
#include "transfer/send_scheduler.h"
#include "transfer/worker_pool.h"

namespace tfb {

// A transfer between start_transfer and its end.
struct OutgoingPiece {
  // True if the connection still refers to the piece, or should check it for packet loss.
  bool needs_connection(TimePoint now) const;

  Transfer transfer;
  std::span<const ByteView> segments;
  std::uint64_t size_bytes = 0;
  // When it was last written completely, on the current connection; otherwise kNever.
  TimePoint write_time = kNever;
  bool was_begun = false;  // On any connection.
  bool is_corked = false;  // It shares its packets with the next piece.
};

// What the connections of one sender share.
struct SenderContext {
  EventLoop& loop;
  SendScheduler scheduler;
  WorkerPool workers;
  PieceSenderCounters counters;
  // Destroys the connection.
  std::function<void(ReceiverId receiver_id)> close_connection;
  PathDelayDetector delay_detector;
};

// Any non-const method but add_piece may close the connection, and so destroy this object.
class OutgoingConnection final : private Job {
 public:
  OutgoingConnection(SenderContext& context, FileDescriptor socket, const DataGreeting& greeting);
  ~OutgoingConnection() override;

  Incarnation get_incarnation() const { return greeting_.incarnation; }
  // `piece` lives until remove_piece or this object's destruction.
  void add_piece(OutgoingPiece& piece);
  void remove_piece(OutgoingPiece& piece);
  // Takes the turn that the SendScheduler gave. Returns the bytes written on the calling thread.
  std::uint64_t write_next();

 private:
  void handle_events(std::uint32_t events);
  bool read_feedback();
  bool apply_feedback(const Feedback& feedback);
  bool answer_probe(const Feedback& probe);
  void begin_next_piece();
  void run_job() override;
  void finish_job() override;
  void end_piece();
  void detect_loss(const OutgoingPiece& piece);
  void queue_notice(ChunkKind kind, AttemptId attempt);
  void update_readiness();

  SenderContext& context_;
  DataGreeting greeting_;
  FileDescriptor socket_;
  Watch watch_;
  Bytes feedback_prefix_;  // An incomplete record.
  bool is_blocked_ = false;
  std::uint32_t lost_segment_count_ = 0;
  AttemptId replied_attempt_{};  // Of the latest probe that got a reply.
  bool is_piece_small_ = false;  // The latest one that was begun.

  boost::container::small_vector<OutgoingPiece*, 4> queue_;  // Oldest first.
  OutgoingPiece* piece_ = nullptr;                           // In progress.
  std::uint64_t granted_bytes_ = 0;
  std::uint64_t burst_bytes_ = 0;  // Of the frames of consecutive corked pieces, and this one.
  bool is_skipped_ = false;

  // While is_job_pending_, a worker owns the four members that follow it.
  bool is_job_pending_ = false;
  ChunkWriter writer_;
  std::optional<std::uint64_t> job_limit_bytes_;  // Empty: only complete the pending record.
  bool is_job_corked_ = false;
  WriteResult job_result_{};
};

}  // namespace tfb
