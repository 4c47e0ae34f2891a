// Decides which bytes a sender writes next, without I/O or clock.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "protocol/attempt.h"
#include "transfer/pacing/echo_prober.h"
#include "transfer/pacing/frame_group.h"
#include "transfer/pacing/send_window.h"
#include "transfer/pacing/wire.h"

namespace tfb {

// The bytes from offset_bytes up to end_bytes of one piece.
struct PieceWrite {
  ReceiverId receiver_id{};
  AttemptId attempt{};
  std::uint64_t offset_bytes = 0;
  std::uint64_t end_bytes = 0;
  std::uint64_t piece_bytes = 0;
  bool is_first = false;     // Of the piece on this connection.
  bool is_followed = false;  // The connection's next piece is due too, and may share a packet.
  // Unless 0, the write is one kPackedPieces chunk of end_bytes, with this many whole pieces.
  std::uint32_t packed_count = 0;
};

struct SendBacklog {
  // The pieces with bytes that are due, and that wait for the sender's own link, window or threads.
  // Those that wait for their receiver's connection do not count.
  std::size_t piece_count = 0;
  Duration longest_wait{};
  std::uint64_t delivered_bytes = 0;  // All payload that receivers have acknowledged so far.
};

// Bytes are due by their PieceSchedule or by a grant. Of those that are due, the oldest frame's go
// first, within the SendWindow. A connection carries its pieces one after another, in the order of
// add_piece. The pieces of a FrameGroup are scheduled as one, and cut only between two of them.
// Methods ignore an unknown receiver or attempt.
class SendScheduler {
 public:
  // link_bytes_per_s, or 0 if it is not declared, only limits the size of a write. max_write_count
  // limits the writes in progress that are blocked, or whose piece has kCacheBlockBytes or more.
  SendScheduler(std::uint64_t link_bytes_per_s, std::size_t max_write_count,
                SocketBacklogReader read_backlog);

  // Replaces any earlier connection. Every piece for this incarnation is sent again, except for
  // greeting.partial_piece. `round_trip` is that of the handshake.
  void connect_receiver(const DataGreeting& greeting, TimePoint now, Duration round_trip = {});
  // Also ends the receiver's write.
  void disconnect_receiver(ReceiverId receiver_id);
  // A transfer.frame_bytes of 0 stands for the size of the latest other frame.
  void add_piece(const Transfer& transfer, std::uint64_t size_bytes, TimePoint now);
  // A write of this piece that is in progress still needs end_write.
  void remove_piece(ReceiverId receiver_id, AttemptId attempt, TimePoint now);
  // The receiver's connection has lost a packet.
  void record_loss(ReceiverId receiver_id) {
    window_.set_round_trip(receiver_id, prober_.get_min_round_trip(receiver_id));
  }
  // Returns false if feedback.kind is invalid.
  bool apply_feedback(ReceiverId receiver_id, const Feedback& feedback, TimePoint now);

  // Call it after each of the other methods and at get_next_deadline, until it returns nullopt.
  std::optional<PieceWrite> begin_write(TimePoint now);
  // The socket is full. If it stays so for kQueueDelay, the write no longer delays others.
  void mark_blocked(ReceiverId receiver_id, TimePoint now);
  // The socket has taken the whole write.
  void end_write(ReceiverId receiver_id, TimePoint now);
  bool is_writing(ReceiverId receiver_id) const;
  // The connections that have bytes due, and no write in progress.
  std::size_t count_ready_flows() const { return ready_.size(); }
  TimePoint get_next_deadline() const;

  // The connections that need a tail probe. Call it after begin_write has returned nullopt.
  std::vector<ReceiverId> take_probe_targets() { return window_.take_probe_targets(); }
  // Call it at the same times.
  std::vector<EchoRequest> take_echo_requests(TimePoint now);
  QueueReport create_queue_report(TimePoint now) const;
  SendBacklog get_backlog(TimePoint now) const;
  // The pieces that are not completely written.
  std::size_t count_queued_pieces() const;

 private:
  // One piece, or the packed pieces of a group with their headers.
  struct Piece {
    AttemptId get_attempt() const { return group.get_attempt(0); }
    bool contains_attempt(AttemptId attempt) const {
      return group.contains_attempt(attempt) && (open_mask >> group.find_index(attempt) & 1) != 0;
    }
    std::uint64_t get_unwritten_mask() const { return open_mask & ~written_mask; }
    bool is_written() const { return get_unwritten_mask() == 0; }

    FrameGroup group;
    Incarnation incarnation{};
    FrameId frame_id = 0;
    std::uint64_t size_bytes = 0;
    TimePoint publish_time;
    WireInterval interval;
    std::uint64_t offset_bytes = 0;  // The end of its latest write.
    // By index in the group: the pieces that are not removed, and those that are written.
    std::uint64_t open_mask = 1;
    std::uint64_t written_mask = 0;
    std::vector<std::uint32_t> end_offsets{};  // Of the packed pieces.
    bool is_begun = false;
  };
  enum class FlowState : std::uint8_t { kDisconnected, kIdle, kWaiting, kReady, kWriting };
  struct Flow {
    FlowState state = FlowState::kDisconnected;
    bool requires_grants = false;
    DataGreeting greeting;
    Feedback grant;
    TimePoint permission_time;  // Of the connection, the latest feedback, or a write's end.
    boost::container::small_vector<Piece, 1> pieces;
    bool was_write_counted = false;  // The latest write has had an entry in writing_.
  };
  struct Entry {
    ReceiverId receiver_id{};
    // In waiting_, when it may be released. In ready_, the publish time. In writing_, when it stops
    // counting against max_write_count.
    TimePoint time;
    TimePoint due_time{};
    TimePoint release_deadline{};  // In waiting_.
  };

  Flow* find_flow(ReceiverId receiver_id);
  Flow& obtain_flow(ReceiverId receiver_id);
  bool add_packed_piece(Flow& flow, const Transfer& transfer, std::uint64_t size_bytes,
                        TimePoint now);
  // These two mark up to max_bytes as written. The second rounds up to the end of a piece.
  static PieceWrite take_chunk(Piece& piece, std::uint64_t max_bytes);
  static PieceWrite take_packed_pieces(Piece& piece, std::uint64_t max_bytes);
  static Piece* find_next_piece(Flow& flow);
  static void skip_received_bytes(const Flow& flow, Piece& piece);
  static PieceSchedule create_schedule(const Flow& flow, const Piece& piece);
  static std::uint64_t get_granted_bytes(const Flow& flow, const Piece& piece);
  static TimePoint get_due_time(const Flow& flow, const Piece& piece);
  static std::uint64_t get_due_bytes(const Flow& flow, const Piece& piece, TimePoint now);
  std::uint64_t get_link_limit(const Flow& flow) const;
  Flow* select_flow(TimePoint now);
  std::optional<ReceiverId> find_writable_receiver() const;
  void dequeue_flow(Flow& flow);
  void update_flow(Flow& flow, TimePoint now);
  void mark_ready(Flow& flow, TimePoint due_time);
  void plan_release(const Entry& entry);
  void release_waiting_flows(TimePoint now);

  const std::uint64_t link_bytes_per_s_;  // As declared, or 0.
  const std::uint64_t max_write_bytes_;
  const std::size_t max_write_count_;
  TimePoint input_time_ = kLongAgo;  // Of the latest connection or feedback.
  std::vector<Flow> flows_;          // Indexed by ReceiverId.
  std::vector<Entry> waiting_;
  std::vector<Entry> ready_;  // Newest first.
  std::vector<Entry> writing_;
  std::vector<ReceiverId> grown_receivers_;  // A group has grown since their update_flow.
  TimePoint release_time_ = kNever;          // From then on, a wake-up releases from waiting_.
  TimePoint release_deadline_ = kNever;      // None in waiting_ is earlier.
  TimePoint latest_release_time_ = kLongAgo;
  SendWindow window_;
  EchoProber prober_;
  std::optional<ReceiverId> follower_id_;  // Of the latest write, if it had is_followed.
  std::uint64_t latest_frame_bytes_ = 0;
};

}  // namespace tfb
