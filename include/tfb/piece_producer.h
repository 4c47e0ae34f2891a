// Passes pieces to the local sender through shared memory, without a copy.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tfb/outcome.h"

#pragma GCC visibility push(default)
namespace tfb {

struct PieceId {
  std::uint64_t run_id = 0;
  std::uint64_t frame_id = 0;  // At most 2^64 - 2.
  std::uint64_t tag = 0;       // Any value; it comes back in the piece's events.
};

// A range of bytes in the producer's region.
struct Segment {
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
  bool operator==(const Segment&) const = default;
};

enum class PublishResult : std::uint8_t {
  kQueued,  // Two events follow: the piece's outcome, then its release.
  // The buffer holds too many pieces or segments. No event follows, and the memory is free. The
  // sender is told, and the frame is dropped: do not publish it again.
  kOverflow,
};

struct PieceEvent {
  enum class Kind : std::uint8_t {
    kOutcome,   // The sender may still read the piece.
    kReleased,  // The piece's memory is free.
  };
  Kind kind{};
  PieceId id;
  Outcome outcome{};  // Set in both kinds.
};

struct HeldPiece {
  PieceId id;
  std::vector<Segment> segments;
};

// The latest run that the sender knows of.
struct RunAnnouncement {
  std::uint64_t run_id = 0;  // 0 before the first run.
  // If the operator gave none, this moves up once to the first frame that all readouts published.
  std::uint64_t first_frame_id = 0;
  std::optional<std::uint64_t> end_frame_id;  // One past the last frame id; set by the stop.
  bool is_active = false;                     // The run is not stopped, and includes this sender.
};

// XXH3-64 with seed 0, which is also PieceView::checksum.
std::uint64_t compute_piece_checksum(std::span<const std::uint8_t> payload);

class LoanAllocator;

// Writable memory for one piece. Destroying an unpublished loan frees it. A loan must not outlive
// its producer.
class PieceLoan {
 public:
  std::span<std::uint8_t> get_payload() const { return payload_; }
  // Shortens the piece. Throws std::invalid_argument if size_bytes exceeds the current size.
  void shrink_payload(std::size_t size_bytes);

 private:
  friend class PieceProducer;
  struct Deleter {
    std::uint64_t offset_bytes;
    void operator()(LoanAllocator* allocator) const;
  };
  PieceLoan() = default;

  std::unique_ptr<LoanAllocator, Deleter> allocator_;
  std::span<std::uint8_t> payload_;
};

// A sender has one producer at a time. Not thread-safe. Only the constructor, prefault_region and
// wait_for_events block; publishing and polling make no system call.
//
// The buffer outlives both processes. Publishing continues while the sender restarts, and each
// event still arrives once. A restarted producer inherits the pieces that are not released, and
// receives both events of each.
//
// If the buffer is deleted or resized, publishing and waiting throw std::runtime_error, and the
// event descriptor becomes readable; a thread of the producer checks for that every 0.1 s. Destroy
// the producer then, and create a new one, which gets the events that were not polled.
//
// In a forked child, loaning, publishing, polling and waiting throw std::logic_error.
//
// A program either manages the region itself (publish_piece) or uses loans (loan_buffer,
// publish_loan). Using one while memory of the other is held throws std::logic_error.
class PieceProducer {
 public:
  static constexpr std::size_t kMaxSegmentCount = 1024;

  // Waits up to `timeout` for the sender to create its buffer in `data_directory`. Throws
  // std::runtime_error on a timeout, an incompatible buffer, or a second producer.
  explicit PieceProducer(const std::filesystem::path& data_directory,
                         std::chrono::nanoseconds timeout = std::chrono::seconds(60));
  PieceProducer(PieceProducer&&) noexcept;
  PieceProducer& operator=(PieceProducer&&) noexcept;
  ~PieceProducer();

  // Page-aligned, and at one address for the life of the producer.
  std::span<std::uint8_t> get_region() const;
  // Maps every page now, so that no write takes a page fault.
  void prefault_region();
  // The pieces that are not released, inherited ones included. Do not write to their segments.
  std::vector<HeldPiece> get_held_pieces() const;

  // Publishes the concatenation of `segments`; none means an empty piece. The bytes must not change
  // until the release. Segments may overlap, also across pieces. Throws std::invalid_argument for a
  // segment outside the region, more than kMaxSegmentCount of them, or an invalid frame id.
  [[nodiscard]] PublishResult publish_piece(PieceId id, std::span<const Segment> segments);
  // `checksum` is compute_piece_checksum of the whole piece. The sender then does not read the
  // bytes to compute it. If it is wrong, the piece is corrupt: its frame is dropped as
  // missing_piece.
  [[nodiscard]] PublishResult publish_piece(PieceId id, std::span<const Segment> segments,
                                            std::optional<std::uint64_t> checksum);

  // Returns 64-byte aligned memory, or nullopt if the region has no such free range. Loans return
  // to the region in poll_event.
  [[nodiscard]] std::optional<PieceLoan> loan_buffer(std::size_t size_bytes);
  [[nodiscard]] PublishResult publish_loan(PieceId id, PieceLoan loan);
  [[nodiscard]] PublishResult publish_loan(PieceId id, PieceLoan loan,
                                           std::optional<std::uint64_t> checksum);

  // Says that the frame will have no piece, which drops it at once as missing_piece.
  [[nodiscard]] PublishResult skip_frame(PieceId id);
  // Says that there was no memory for the piece, which drops the frame as sender_overflow.
  [[nodiscard]] PublishResult report_overflow(PieceId id);
  // Optional. Says that this readout has published its last piece of the run, so that a planned end
  // does not wait for later ids. It does not stop the run. A later piece with `run_id` and a higher
  // frame id withdraws it. Throws std::invalid_argument if an id is out of range.
  void finish_run(std::uint64_t run_id, std::uint64_t last_frame_id);

  // Returns the next event. Events of different pieces come in any order. Poll regularly: a piece
  // occupies its descriptor until its release is polled.
  std::optional<PieceEvent> poll_event();
  // Returns true when an event or a new run announcement may be pending, or false after `timeout`
  // or a signal.
  bool wait_for_events(std::chrono::nanoseconds timeout);
  // For an event loop: if prepare_to_wait returns true, the descriptor becomes readable at the next
  // event or run announcement. If it returns false, one is pending already.
  [[nodiscard]] bool prepare_to_wait();
  int get_event_descriptor() const;

  RunAnnouncement get_run() const;
  // True if a sender process has this buffer open. Throws std::runtime_error if the buffer was
  // deleted or replaced; create a new producer then.
  bool is_sender_running() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
#pragma GCC visibility pop
