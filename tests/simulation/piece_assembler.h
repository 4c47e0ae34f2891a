// The receiving side of the simulated piece transport, around the production GrantScheduler.
#pragma once

#include "cluster_context.h"
#include "piece_message.h"
#include "transfer/pacing/grant_scheduler.h"
#include "transfer/pacing/wire.h"

namespace tfb::simulation {

class PieceAssembler {
 public:
  struct Handlers {
    std::function<void(SenderId, bool)> set_sender_connected;
    std::function<void(const Assembly&, FrameDigest)> handle_complete;
  };

  PieceAssembler(ClusterContext& context, Process& process, Handlers handlers);

  // As in ReceiverOutput. `greeting` needs only its receiver_id and incarnation.
  void connect_to_senders(DataGreeting greeting);
  void begin_assembly(const Assembly& assembly);
  void set_log_position(LogPosition position);
  AssemblyProgress get_progress(AttemptId attempt);
  void cancel_assembly(AttemptId attempt);

 private:
  void poll_modelled_assembly(const Assembly& assembly);
  Dialer& get_dialer(SenderId sender_id) { return dialers_.at(to_integer(sender_id)); }
  void set_sender_connected(SenderId sender_id, bool is_connected);
  void replace_stalled_connections(const std::vector<SenderId>& senders);
  void process_chunks();
  // Returns false if the chunk must wait for its assignment.
  bool receive_chunk(SenderId sender_id, const ChunkMessage& chunk);
  // Returns false if the transport discards the chunk.
  bool record_chunk(FrameAssembly& frame, SenderId sender_id, const ChunkMessage& chunk) const;
  void poll_partial_chunks(FrameAssembly& frame);
  void complete_piece(FrameAssembly& frame, SenderId sender_id, std::uint64_t checksum);
  bool has_known_size(const Assembly& assembly) const;
  void send_grants();
  void send_feedback(SenderId sender_id, const Feedback& feedback);

  ClusterContext& context_;
  Process& process_;
  std::set<AttemptId> modelled_attempts_;  // Open ones, without Scenario::has_piece_transport.
  Handlers handlers_;
  std::deque<Dialer> dialers_;
  std::map<AttemptId, FrameAssembly> frames_;
  DataGreeting greeting_;
  std::optional<GrantScheduler> grants_;  // Present from connect_to_senders on.
  bool requires_grants_ = false;          // What the senders have been told.
  TimePoint overdue_check_time_ = kNever;
  std::vector<std::pair<SenderId, ChunkMessage>> unread_chunks_;
  LogPosition log_position_ = 0;
};

}  // namespace tfb::simulation
