// Knows when a receiver's missing bytes are due, and grants them while its link is congested.
// No I/O or clock.
#pragma once

#include "transfer/pacing/frame_assembly.h"
#include "transfer/pacing/link_estimator.h"
#include "transfer/pacing/wire.h"

namespace tfb {

struct Grant {
  SenderId sender_id{};
  AttemptId attempt{};
  std::uint64_t limit_bytes = 0;  // The offset up to which the piece may be sent.
  bool operator==(const Grant&) const = default;
};

// Senders normally follow their PieceSchedule, and the receiver sends nothing. After congestion
// they wait for grants, which keep one window of bytes in flight: frames in the order of add_frame,
// and senders in an order that rotates with the frame id. Methods ignore an unknown attempt.
class GrantScheduler {
 public:
  explicit GrantScheduler(const ReceiverLink& link) : link_(link), estimator_(link) {}

  // `assembly` lives until remove_frame. Its owner records the progress there.
  void add_frame(const FrameAssembly& assembly, TimePoint now);
  // The frame is complete or cancelled.
  void remove_frame(AttemptId attempt, TimePoint now);
  // A piece of the attempt has lost a packet. Call it at most once per piece.
  void record_loss(AttemptId attempt, TimePoint now);

  // Each sender must be told of a change, with FeedbackKind::kGrantMode.
  bool requires_grants() const { return estimator_.requires_grants(); }
  // Call it after input, and at get_next_overdue_time.
  std::vector<Grant> issue_grants(TimePoint now);

  // The senders whose next byte was due at least kOverdueDelay ago; ascending.
  std::vector<SenderId> list_overdue_senders(AttemptId attempt, TimePoint now) const;
  AssemblyProgress get_progress(const FrameAssembly& assembly, TimePoint now) const;
  // For the greeting of a new connection to the sender.
  PartialPiece find_partial_piece(SenderId sender_id) const;
  // For a missing piece on a new connection.
  bool is_overdue(AttemptId attempt, SenderId sender_id, TimePoint now) const;
  // When another piece becomes overdue if nothing arrives; kNever if none does.
  TimePoint get_next_overdue_time(TimePoint now) const;
  // The least time in which the link can complete a frame, or use up the grants; 0 if unknown.
  Duration get_min_idle_time() const;
  const LinkEstimator& get_estimator() const { return estimator_; }

 private:
  struct Piece {
    std::uint64_t granted_bytes = 0;
    TimePoint grant_time = kLongAgo;
    TimePoint earlier_input_time = kLongAgo;  // On its connection, for frames that have ended.
    Duration first_delay{};                   // The latest for its first byte, whatever its size.
  };
  struct Frame {
    const FrameAssembly* assembly;
    std::uint64_t frame_bytes = 0;
    WireInterval interval;
    std::vector<Piece> pieces;  // In the order of Assembly::senders.
    std::size_t loss_count = 0;
  };

  std::size_t find_frame(AttemptId attempt) const;
  TimePoint get_overdue_time(const Frame& frame, std::size_t index) const;
  TimePoint get_input_time(const Frame& frame, std::size_t index) const;
  static std::uint64_t get_outstanding_bytes(const Frame& frame, std::size_t index);
  std::uint64_t count_bytes_in_flight(TimePoint now) const;
  bool is_behind_earlier_piece(const Frame& frame, SenderId sender_id, TimePoint now) const;
  void update_estimator(TimePoint now);

  const ReceiverLink link_;
  LinkEstimator estimator_;
  std::vector<Frame> frames_;
  std::uint64_t latest_frame_bytes_ = 0;  // Stands for the size of an incomplete frame.
  // Since when there have been frames, and the bytes of those that were removed since.
  TimePoint busy_time_;
  std::uint64_t removed_bytes_ = 0;
};

}  // namespace tfb
