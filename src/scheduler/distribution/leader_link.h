#pragma once

#include "protocol/messages.h"
#include "scheduler/distribution/replica_interface.h"
#include "scheduler/distribution/survey_messages.h"

namespace tfb {

struct ConsensusPayload {
  Bytes message;
};

struct ForwardedReports {
  std::vector<NodeReport> reports;
  bool needs_receipt = false;
};

struct ForwardReceipt {
  LogPosition position = 0;  // What the leader has applied.
};

// The leader has just sent a round of batches to its senders.
struct BatchRound {};

using ReplicaMessage = std::variant<ConsensusPayload, ForwardedReports, ForwardReceipt,
                                    SurveyRequest, SurveyReply, BatchRound>;

// A follower's path to the leader: it forwards the nodes' reports, and tests the round trip. A
// follower serves senders only while that works, so that they leave a useless one.
class LeaderLink {
 public:
  LeaderLink(const Timing& timing, ReplicaOutput& output) : timing_(timing), output_(output) {}

  // Reports are repeated by their nodes, so they are discarded while there is no leader. A
  // receiver's report waits for the next message to the leader, at most replica_timeout / 4: it
  // usually has a link to the leader too.
  void forward_report(NodeReport report);
  void receive_receipt(const ForwardReceipt& receipt, LogPosition applied_position, TimePoint now);
  void advance_time(std::optional<ReplicaIndex> leader, TimePoint now);
  TimePoint get_next_deadline() const;
  bool is_working(TimePoint now) const { return now - receipt_time_ < timing_.replica_timeout; }

 private:
  Timing timing_;
  ReplicaOutput& output_;
  std::optional<ReplicaIndex> leader_;
  std::vector<NodeReport> reports_;
  bool has_urgent_report_ = false;
  TimePoint request_time_ = kLongAgo;
  TimePoint receipt_time_ = kLongAgo;
  LogPosition required_position_ = 0;  // A follower that stays below it is lagging.
};

}  // namespace tfb
