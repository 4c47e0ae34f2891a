// A receiver's connection to one sender: it routes each piece to its slot, or discards it.
#pragma once

#include <map>

#include "transfer/chunk_reader.h"
#include "transfer/frame_assembly.h"
#include "transfer/grant_scheduler.h"
#include "transfer/link_estimator.h"
#include "transfer/piece_receiver.h"
#include "transfer/worker_pool.h"

namespace tfb {

struct SlotAssembly {
  FrameAssembly frame;
  std::span<std::uint8_t> slot;
  TimePoint begin_time;
  TimePoint progress_time;
  TimePoint probe_time;
  std::uint64_t closed_connection_count = 0;  // The receiver's counter when the assembly began.
  std::size_t probe_round_count = 0;
  // Both are of the latest probe round.
  std::optional<SenderId> dialed_sender;
  std::optional<SenderId> probed_sender;
  bool is_path_fast = false;
  bool is_first_piece_reported = false;
  bool is_completion_reported = false;
};

// What the connections of one receiver share.
struct ReceiverContext {
  EventLoop& loop;
  WorkerPool workers;
  LinkEstimator link;
  // The connection has work for process_input.
  std::function<void(SenderId sender_id)> schedule_input;
  EventLoop socket_loop;  // Nested in `loop`, so that all data sockets can be muted at once.
  GrantScheduler grants;
  std::map<AttemptId, std::shared_ptr<SlotAssembly>> assemblies;
  LogPosition log_position = 0;
  PieceReceiverCounters counters;
};

enum class InputState : std::uint8_t {
  kIdle,        // schedule_input follows when there is more to do.
  kMoreInput,   // Call process_input again.
  kOvertaking,  // The next piece is ahead of the log position.
  kFailed,      // Destroy the connection.
};

class IncomingConnection final : private Job {
 public:
  IncomingConnection(ReceiverContext& context, SenderId sender_id, FileDescriptor socket);
  ~IncomingConnection() override;

  SenderId get_sender_id() const { return sender_id_; }
  InputState process_input();
  // On return, nothing writes to that attempt's slot any longer.
  void abandon_attempt(AttemptId attempt);
  void send_grant(std::uint64_t limit_bytes);
  void send_feedback(const Feedback& feedback);

  // Asks for an overdue piece. Returns false instead if the connection has just delivered, or waits
  // for this receiver.
  bool send_probe(AttemptId attempt, Duration silence, bool is_path_fast);
  // For a probe that TCP would repeat only after a long time.
  void close_if_in_backoff();
  // True if nothing has arrived since a probe that is at least this old.
  bool is_stalled(Duration probe_age) const;
  bool has_unacknowledged_feedback() const;
  bool has_unacknowledged_probe(Duration min_age) const;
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
  bool complete_piece();
  void release_piece();
  void update_low_water_mark();
  InputState reject_input(std::string_view cause);

  ReceiverContext& context_;
  const SenderId sender_id_;
  FileDescriptor socket_;
  Watch watch_;
  bool has_event_ = true;
  bool is_hung_up_ = false;
  bool has_failed_ = false;
  int low_water_bytes_ = 1;
  TimePoint input_time_;
  TimePoint probe_time_ = kNever;             // Of the first probe since input_time_.
  TimePoint unacknowledged_time_ = kLongAgo;  // Of the oldest probe that may be unacknowledged.

  SlotAssembly* assembly_ = nullptr;  // Of the piece in progress, unless that is discarded.
  bool is_announced_ = false;
  std::uint64_t granted_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;

  // While is_job_pending_, a worker owns the two members that follow it.
  bool is_job_pending_ = false;
  ChunkReader reader_;
  std::optional<ReadResult> job_result_;
};

}  // namespace tfb
