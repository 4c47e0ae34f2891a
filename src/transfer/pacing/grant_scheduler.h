// Knows when a receiver's missing bytes are due, and grants them while its link is congested.
// No I/O or clock.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "transfer/pacing/frame_assembly.h"
#include "transfer/pacing/frame_group.h"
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
// and senders in an order that rotates with the frame id. A FrameGroup counts as one frame. Methods
// ignore an unknown attempt.
class GrantScheduler {
 public:
  explicit GrantScheduler(const ReceiverLink& link) : link_(link), estimator_(link) {}

  // Of a connection's handshake. The least counts: a later one may have waited in a queue.
  void record_round_trip(SenderId sender_id, Duration round_trip);
  // `assembly` lives until remove_frame. Its owner records the progress there.
  void add_frame(const FrameAssembly& assembly, TimePoint now);
  // The frame is complete or cancelled.
  void remove_frame(AttemptId attempt, TimePoint now);
  // A piece of the attempt has lost a packet. Call it at most once per piece, also after
  // remove_frame.
  void record_loss(AttemptId attempt, TimePoint now);

  // Each sender must be told of a change, with FeedbackKind::kGrantMode.
  bool requires_grants() const { return estimator_.requires_grants(); }
  // Call it after input, and at get_next_overdue_time.
  std::vector<Grant> issue_grants(TimePoint now);

  // The senders whose next byte was due at least kOverdueDelay ago; ascending.
  std::vector<SenderId> list_overdue_senders(AttemptId attempt, TimePoint now) const;
  // Of the frames that are not removed.
  bool is_last_of_group(AttemptId attempt) const;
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
  struct Group {
    // A connection delivers the pieces of this frame last, so it shows the group's progress.
    const FrameAssembly& get_last_frame() const { return *frames.back(); }

    TimePoint get_input_time(SenderId sender_id) const {
      return std::max(frames.front()->get_input_time(sender_id),
                      frames.back()->get_input_time(sender_id));
    }

    FrameGroup extent;
    boost::container::small_vector<const FrameAssembly*, 1> frames;  // Not removed; never empty.
    WireInterval interval;
    std::vector<Piece> pieces;  // In the order of Assembly::senders.
    bool has_grant = false;
  };

  // The one grant whose answer is being timed.
  struct TimedGrant {
    AttemptId attempt{};
    std::size_t index = 0;
    std::uint64_t offset_bytes = 0;  // Of the first byte that it releases.
    TimePoint time;
    std::uint64_t received_bytes = 0;  // count_received_bytes at that time.
  };

  struct LossAllowance {
    AttemptId first_attempt{};
    std::ptrdiff_t loss_count = 0;
  };

  bool add_packed_frame(const FrameAssembly& assembly, TimePoint now);
  // Returns groups_.size() and null for an unknown attempt.
  std::pair<std::size_t, const FrameAssembly*> find_frame(AttemptId attempt) const;
  // Returns the limit of the piece's next grant, or nullopt if it needs none.
  std::optional<std::uint64_t> choose_grant_bytes(const Group& group, std::size_t index) const;
  Duration get_round_trip(SenderId sender_id) const;
  void check_timed_grant(TimePoint now);
  // How many times the window of the piece's path exceeds that of a path without delay.
  double get_window_factor(const Group& group, std::size_t index) const;
  TimePoint get_scheduled_time(const Group& group, std::size_t index) const;
  // It disregards the input for this and earlier groups, which can only delay it.
  TimePoint get_min_overdue_time(const Group& group, const FrameAssembly& frame,
                                 std::size_t index) const;
  bool is_piece_overdue(const Group& group, const FrameAssembly& frame, std::size_t index,
                        TimePoint now) const;
  // Calls visit(group, index, overdue_time) for each piece of each group's last frame.
  void visit_overdue_times(const auto& visit) const;
  static std::uint64_t get_outstanding_bytes(const Group& group, std::size_t index);
  double count_bytes_in_flight(TimePoint now) const;
  bool is_behind_earlier_piece(const Group& group, SenderId sender_id, TimePoint now) const;
  std::uint64_t count_received_bytes() const;
  void update_estimator(TimePoint now);

  const ReceiverLink link_;
  LinkEstimator estimator_;
  std::vector<Group> groups_;
  std::vector<std::optional<Duration>> round_trips_;  // Indexed by SenderId.
  std::optional<TimedGrant> timed_grant_;
  // The losses that the latest groups may still have without a congestion, by their last attempts.
  // Reports of losses can follow an attempt's end.
  std::map<AttemptId, LossAllowance> loss_allowances_;
  std::uint64_t latest_frame_bytes_ = 0;  // Stands for the size of an incomplete frame.
  // Since when there have been frames, and the bytes of those that were removed since.
  TimePoint busy_time_;
  std::uint64_t removed_bytes_ = 0;
};

}  // namespace tfb
