// Finds the broken connections among those on which a receiver's pieces are overdue. A sender that
// is only slow looks the same, and hundreds of receivers may wait for it, so probes come from
// budgets. Lost packets are the senders' concern (SendWindow).
#pragma once

#include "transfer/sender_connections.h"

namespace tfb {

class PathRepair {
 public:
  PathRepair(const ReceiverContext& context, SenderConnections& connections)
      : context_(context), connections_(connections) {}

  // Call it every kOverdueDelay while the assembly is open, and after a connection event. A
  // group's last frame probes for the others, whose pieces precede its own.
  void probe_overdue_senders(SlotAssembly& assembly);
  void record_connection_event(SenderId sender_id, ConnectionEvent event);
  void record_completion(const SlotAssembly& assembly);
  // Call it before the GrantScheduler forgets the attempt.
  void record_cancellation(SlotAssembly& assembly);

 private:
  std::vector<SenderId> list_overdue_senders(const SlotAssembly& assembly) const;
  void race_connection(const FrameAssembly& frame, SenderId sender_id);
  Duration get_probe_timeout(const FrameAssembly& frame) const;
  bool is_probe_expired(SenderId sender_id, Duration timeout) const;
  bool is_piece_missing(AttemptId attempt, SenderId sender_id) const;
  bool has_unacknowledged_probe(SenderId sender_id) const;
  void send_probe(SlotAssembly& assembly, SenderId sender_id);

  struct Suspect {
    AttemptId attempt{};     // In which the sender was overdue; kept while its piece is missing.
    TimePoint overdue_time;  // Since when it is overdue in that attempt.
    TimePoint probe_time;
  };

  const ReceiverContext& context_;
  SenderConnections& connections_;
  // The senders that were probed, and have been overdue in every attempt since.
  std::map<SenderId, Suspect> suspects_;
  std::optional<SenderId> raced_sender_id_;  // Of the latest early replacement dial.
};

}  // namespace tfb
