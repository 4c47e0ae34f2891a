// One sender, without I/O or clock: it holds pieces, reports them, and follows the decision log.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "protocol/buffer_content.h"
#include "protocol/discards.h"
#include "protocol/registration.h"
#include "protocol/timing.h"
#include "tfb/outcome.h"

namespace tfb {

// Implemented by the sender node and by the simulator. Methods never call back.
class SenderOutput {
 public:
  virtual ~SenderOutput() = default;
  // Discards the message if the replica is not connected.
  virtual void send_to_replica(ReplicaIndex replica, ByteView message) = 0;
  // Pushes the piece, and again after each reconnect of that receiver incarnation, until
  // end_transfer.
  virtual void start_transfer(const Transfer& transfer) = 0;
  // On return, neither the transport nor the kernel reads the piece.
  virtual void end_transfer(AttemptId attempt) = 0;
  // The longest time for which bytes that are due have been waiting for this host's link or CPU.
  virtual Duration get_queue_delay() const { return {}; }
  // See RingMonitor.
  virtual bool is_ring_nearly_full() const { return false; }
  // Called once for each handle in this process, before release_piece.
  virtual void report_outcome(PieceHandle piece, Outcome outcome) = 0;
  virtual void release_piece(PieceHandle piece) = 0;
  virtual void announce_run(const RunInfo& run) = 0;
  // Stores at most kMaxSenderStateBytes, atomically, for SenderOptions::stored_state.
  virtual void store_state(ByteView state) = 0;
};

struct SenderOptions {
  SenderId sender_id{};
  SenderProfile profile;
  std::uint32_t replica_count = 3;
  std::uint64_t process_token = 0;  // Random and non-zero at every process start.
  bool release_on_saved = false;    // Gives up the second copy of a saved frame.
  Timing timing;
  Bytes stored_state;
  // stored_state may be absent or old, so any frame may be saved already.
  bool may_have_lost_state = false;
  // Set if the buffer may be an older copy, whose pieces may have been sent although they have no
  // checksum. Only those up to this frame of its series of runs can then be repeats.
  std::optional<FrameKey> restored_key;
  // The highest keys of the saved pieces that were released from the buffer, in ascending order.
  std::vector<FrameKey> released_keys;
  std::span<std::uint8_t> journal_memory;  // It outlives the process; see kSenderJournalBytes.
  std::vector<std::string> sender_names;   // Of the cluster file, by sender id.
};

struct SenderCounters {
  std::uint64_t held_piece_count = 0;
  std::uint64_t held_bytes = 0;
  std::uint64_t replica_change_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t expired_piece_count = 0;
  // Pieces past the deadline that wait for a scheduler majority to learn their outcome.
  std::uint64_t overdue_piece_count = 0;
  std::array<std::uint64_t, static_cast<std::size_t>(Outcome::kCount)> outcome_counts{};
  DiscardCounts discard_counts{};
};

// The caller passes in a batch of inputs, adds every newly published piece, then calls
// advance_time. It adds all stored pieces, in the order of publication, before anything else.
// A replica sends a batch every Timing::batch_period, so the caller needs no wake-up per piece.
class Sender {
 public:
  Sender(SenderOptions options, SenderOutput& output);
  ~Sender();

  void add_piece(const PublishedPiece& piece, TimePoint now);
  // The readout could not publish these frames, and had no descriptor to say so.
  void add_overflow_range(RunId run_id, FrameRange range);
  // The bytes of this held piece have changed since their first read.
  void mark_piece_corrupt(FrameKey key);
  void set_replica_connected(ReplicaIndex replica, bool is_connected);
  // Returns false if the message is malformed: close that connection.
  [[nodiscard]] bool receive_message(ReplicaIndex replica, ByteView message, TimePoint now);

  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  bool is_registered() const;
  // Another process has this name: this one does nothing more, and must exit.
  bool is_superseded() const;
  SenderCounters get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
