// One sender, without I/O or clock: it holds pieces, reports them, and follows the decision log.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "protocol/buffer_content.h"
#include "protocol/discards.h"
#include "protocol/history_summary.h"
#include "protocol/last_frame.h"
#include "protocol/queue_report.h"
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
  // On return, no thread reads the piece. The kernel may still send its pages, which the receiver
  // discards with the ended attempt, or by their checksum.
  virtual void end_transfer(AttemptId attempt) = 0;
  virtual QueueReport create_queue_report() const { return {}; }
  // Called with that report, as each status has it.
  virtual void record_queue_report(const QueueReport& /*report*/) {}
  // The longest time for which bytes that are due have been waiting for this host's link or CPU.
  virtual Duration get_queue_delay() const { return {}; }
  virtual bool has_readout() const { return true; }
  // See BufferMonitor.
  virtual bool is_ring_nearly_full() const { return false; }
  // A hint that other calls for this held piece follow soon, so that their cache misses overlap.
  virtual void prefetch_piece(PieceHandle /*piece*/) const {}
  // The checksum with which this held piece was sent completely, if its bytes have that checksum.
  // It reads them, unless this process has computed it.
  virtual std::optional<std::uint64_t> find_checksum(PieceHandle /*piece*/) const { return {}; }
  // Called once for each handle in this process, before release_piece.
  virtual void report_outcome(PieceHandle piece, Outcome outcome) = 0;
  virtual void release_piece(PieceHandle piece) = 0;
  // Stores a held piece as a file, because the log may be unable to deliver its frame.
  virtual void quarantine_piece(PieceHandle /*piece*/, const FrameIdentity& /*frame*/) {}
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
  // Equal for the processes whose times can be compared, which ends at a reboot; 0 if unknown.
  std::uint64_t clock_id = 0;
  Bytes stored_state;
  // stored_state may be absent or old, so any frame may be saved already.
  bool may_have_lost_state = false;
  std::span<std::uint8_t> journal_memory;  // It outlives the process; see get_sender_journal_bytes.
  std::vector<std::string> sender_names;   // Of the cluster file, by sender id.
  std::span<std::uint8_t> outcome_journal_memory;  // See kOutcomeJournalBytes.
  bool is_included_automatically = false;          // It has auto_include_after_s.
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
  // The readout's current declaration by PieceProducer::finish_run, if it has one.
  void set_last_frame(const std::optional<LastFrame>& last_frame);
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
