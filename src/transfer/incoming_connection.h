// A receiver's connection to one sender: it routes each piece to its slot, or discards it.
#pragma once

#include <map>

#include "transfer/chunk_reader.h"
#include "transfer/data_socket.h"
#include "transfer/pacing/frame_assembly.h"
#include "transfer/pacing/grant_scheduler.h"
#include "transfer/packed_pieces.h"
#include "transfer/piece_receiver.h"
#include "transfer/worker_pool.h"

namespace tfb {

// Linux's first receive window is 64 KiB. It then holds the pieces of two frames.
inline constexpr std::uint64_t kMaxUnreadPieceBytes = 32 << 10;

struct SlotAssembly {
  FrameAssembly frame;
  std::span<std::uint8_t> slot;
  bool is_suspended = false;  // It waits for a sender that is down.
  std::size_t probe_budget = kProbeBudget;
  bool is_first_piece_reported = false;
};

// What the connections of one receiver share.
struct ReceiverContext {
  EventLoop& loop;
  WorkerPool workers;
  GrantScheduler grants;
  // The connection has work for process_input.
  std::function<void(SenderId sender_id)> schedule_input;
  double link_bytes_per_s = 0;  // As declared.
  EventLoop socket_loop;        // Nested in `loop`, so that all data sockets can be muted at once.
  std::map<AttemptId, std::shared_ptr<SlotAssembly>> assemblies;
  // An assembly moves here with the report of its completion, so that no round visits it.
  std::map<AttemptId, std::shared_ptr<SlotAssembly>> completed_assemblies;
  LogPosition log_position = 0;
  PieceReceiverCounters counters;
  // Since all frames were complete. The pieces of one packed chunk count as one.
  std::uint64_t max_piece_bytes = 0;
  bool has_large_pieces = false;    // Of kCacheBlockBytes or more, since all frames were complete.
  bool has_partial_chunks = false;  // A connection may have input below its low-water mark.
  // Each sender's latest large piece with a wrong checksum, until the sender repeats it.
  std::map<SenderId, std::pair<AttemptId, FrameId>> unconfirmed_mismatches;
};

enum class InputState : std::uint8_t {
  kIdle,        // schedule_input follows when there is more to do.
  kMoreInput,   // Call process_input again.
  kEarlyPiece,  // The next piece is ahead of the log position.
  kFailed,      // Destroy the connection.
};

class IncomingConnection final : private Job {
 public:
  IncomingConnection(ReceiverContext& context, SenderId sender_id, FileDescriptor socket);
  ~IncomingConnection() override;

  // Starts to load what process_input uses, so that the cache misses of all connections overlap.
  void prefetch_state() const;
  InputState process_input();
  // On return, nothing writes to that attempt's slot any longer.
  void abandon_attempt(AttemptId attempt);
  void send_feedback(const Feedback& feedback);
  bool has_unacknowledged_feedback() const;
  Duration get_round_trip() const { return get_min_round_trip(socket_.get()); }
  // True if the sender's host has acknowledged all feedback, or any within the last `duration`.
  bool has_answered(Duration duration) const;
  // Makes process_input read what has arrived below the socket's low-water mark.
  void poll_partial_chunk();

 private:
  void handle_events(std::uint32_t events);
  void run_job() override;
  void finish_job() override;
  ReadResult read_input();
  void record_progress();
  InputState accept_header();
  InputState begin_piece(const ChunkHeader& header);
  InputState begin_packed_pieces(const ChunkHeader& header);
  void prefetch_pieces(const ChunkHeader& header) const;
  // These return false if the connection must be closed.
  bool complete_piece();
  bool complete_packed_pieces();
  bool store_packed_piece(SlotAssembly& assembly, const PackedPiece& piece);
  InputState handle_unplaced_piece(const SlotAssembly& assembly);
  bool verify_checksum(SlotAssembly& assembly, std::uint64_t checksum,
                       std::uint64_t expected_checksum);
  void confirm_mismatch(AttemptId attempt);
  void count_checksum_error(FrameId frame_id);
  bool is_early(AttemptId attempt) const;
  void finish_pieces();
  void handle_loss_report(const ChunkHeader& report);
  std::uint64_t get_read_batch_bytes() const;
  void update_low_water_mark();
  InputState reject_input(std::string_view cause);

  ReceiverContext& context_;
  const SenderId sender_id_;
  FileDescriptor socket_;
  Watch watch_;
  bool has_event_ = true;
  bool is_hung_up_ = false;
  bool has_failed_ = false;
  bool has_reserve_ = false;  // See reserve_receive_space.
  int low_water_bytes_ = 1;
  TimePoint echo_time_ = kLongAgo;              // Of the latest echo request.
  std::optional<AttemptId> completed_attempt_;  // Of the latest piece, until the socket is drained.
  InputStatistics statistics_;
  std::uint64_t lost_packet_count_ = 0;  // Of the latest final kLossReport.
  bool is_loss_query_repeated_ = false;

  SlotAssembly* assembly_ = nullptr;  // Of the piece in progress, unless that is discarded.
  std::uint64_t received_bytes_ = 0;
  UninitializedBytes packed_buffer_;  // Only while a chunk of packed pieces is read.
  AttemptId first_packed_attempt_{};

  // While is_job_pending_, a worker owns the two members that follow it.
  bool is_job_pending_ = false;
  ChunkReader reader_;
  std::optional<ReadResult> job_result_;
};

}  // namespace tfb
