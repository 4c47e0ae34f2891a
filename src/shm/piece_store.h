// The sender's side of the piece buffer, which it shares with one PieceProducer.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/checksum_record.h"
#include "base/mapped_file.h"
#include "protocol/buffer_content.h"
#include "protocol/last_frame.h"
#include "protocol/registration.h"
#include "tfb/outcome.h"

namespace tfb {

struct PieceStoreOptions {
  std::filesystem::path data_directory;  // Exists, and is locked by the caller.
  std::uint64_t region_bytes = 0;        // Payload capacity.
  // Limit on the pieces held at once. They have four segments each on average, at most.
  std::uint32_t descriptor_count = 32768;
};

struct OverflowRange {
  RunId run_id = 0;
  FrameRange frames;
};

// Nothing that the producer writes is trusted: a descriptor is copied, then validated. An invalid
// or damaged one is counted and becomes a skipped piece with is_corrupt set. Not thread-safe. Only
// the methods for deleted files block.
class PieceStore {
 public:
  // Opens the buffer, or creates it and reserves its space. A buffer of another boot is
  // replaced unless its sender had an orderly exit. Throws std::runtime_error with the cause.
  explicit PieceStore(const PieceStoreOptions& options);
  ~PieceStore();

  // Returns the next piece in the order of publication, for Sender::add_piece. The pieces that an
  // earlier process did not release come first, with is_recovered set. `now` is not after
  // the current time.
  std::optional<PublishedPiece> poll_piece(TimePoint now);
  // For Sender::add_overflow_range. Call it after poll_piece has returned nullopt.
  std::optional<OverflowRange> poll_overflow_range();
  // For Sender::set_last_frame.
  std::optional<LastFrame> find_last_frame() const;

  // The payload, without empty segments. The result stays valid, and any thread may read it, until
  // release_piece.
  std::span<const ByteView> get_segments(PieceHandle piece) const;
  // The file in whose mapping all segments lie.
  const MappedFile& get_file() const;
  // Valid until release_piece. The checksum is stored in the buffer.
  ChecksumRecord& get_checksum_record(PieceHandle piece);
  // For SenderOutput::find_checksum.
  std::optional<std::uint64_t> find_checksum(PieceHandle piece) const;
  // For SenderOutput::prefetch_piece.
  void prefetch_piece(PieceHandle piece) const;
  // Call it before each transfer, with the run of the piece's frame. A later process then gets
  // that id instead of the stamped one, which the run catalog may have forgotten by then.
  void record_run_id(PieceHandle piece, RunId run_id);
  // For Sender::mark_piece_corrupt: the pieces whose bytes have changed since their first read, or
  // do not have the readout's checksum.
  std::vector<FrameKey> take_corrupt_pieces();

  // Unless `run_uid` is 0, the piece must be written to a file before its release. A later process
  // then gets it from poll_piece whatever its outcome.
  void set_quarantine_run_uid(PieceHandle piece, RunUid run_uid);
  RunUid get_quarantine_run_uid(PieceHandle piece) const;
  bool has_outcome(PieceHandle piece) const;

  // The producer sees only the first outcome of a piece, also across sender processes.
  void report_outcome(PieceHandle piece, Outcome outcome);
  void release_piece(PieceHandle piece);
  void announce_run(const RunInfo& run, SenderId sender_id);
  // Wakes the producer if it waits and has new events. Call it once per event loop iteration.
  void notify_producer();
  // True if a producer has the buffer open. It makes a system call.
  bool has_producer() const;

  // Atomic if the process is killed; not synced. The producer does not map this state.
  void store_state(ByteView state);
  Bytes load_state() const;
  // True if the state may be older than what an earlier process has told a producer.
  bool may_have_lost_state() const;

  bool has_deleted_files() const;
  // Asks the producer to close a deleted buffer. Returns false while the pieces have no space
  // until it does. The store stays usable.
  bool prepare_restoration();
  // Writes the deleted files again, and tells the producer. No thread may read a piece any longer,
  // and only destruction may follow.
  void restore_deleted_files();

  std::uint64_t get_invalid_descriptor_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
