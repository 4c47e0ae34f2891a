#pragma once

#include <deque>

#include "protocol/messages.h"
#include "scheduler/distribution/replica_interface.h"
#include "scheduler/distribution/survey_messages.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

struct ConsensusPayload {
  Bytes message;
};

// The follower has this report from the receiver itself.
struct ReportNotice {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
};

struct ForwardedReports {
  std::vector<NodeReport> reports;
  bool needs_receipt = false;
  std::uint64_t sequence = 0;
  std::vector<ReportNotice> notices{};  // Only with needs_receipt.
};

struct ForwardReceipt {
  LogPosition position = 0;     // What the leader has applied.
  std::uint64_t gap_count = 0;  // In the sequence of that follower's ForwardedReports.
  std::uint64_t sequence = 0;   // Of the ForwardedReports that it answers.
  std::vector<ReceiverId> missing_reports{};  // The follower answers with the latest of each.
};

// The leader has just sent a round of batches to its senders.
struct BatchRound {
  std::vector<LeaderEstimates> estimates;  // Of each partition.
  std::vector<PositionAge> position_ages{};
};

struct StateChecksum {
  EntryId entry;  // The last one applied.
  std::uint64_t value = 0;
};

struct StateChecksums {
  std::vector<StateChecksum> checksums;
};

using ReplicaMessage = std::variant<ConsensusPayload, ForwardedReports, ForwardReceipt,
                                    SurveyRequest, SurveyReply, BatchRound, StateChecksums>;

// A follower's path to the leader: it forwards the nodes' reports, and tests the round trip. A
// follower serves senders only while that works, so that they leave a useless one.
class LeaderLink {
 public:
  LeaderLink(const Timing& timing, ReplicaOutput& output) : timing_(timing), output_(output) {}

  // Reports are discarded while there is no leader; the senders repeat theirs after a gap.
  void forward_report(NodeReport report);
  // A receiver usually has a link to the leader too. So its report is forwarded only if the leader
  // asks for it, after a notice that waits for at most replica_timeout / 4.
  void announce_report(const ReceiverReport& report);
  // On the leader. The report of a receiver with a direct path has until the first call after
  // record_input_drain to arrive, or for a bounded number of calls.
  std::vector<ReceiverId> list_missing_reports(ReplicaIndex follower,
                                               const std::vector<ReportNotice>& notices,
                                               const FarmMonitor& farm);
  // This replica has read every message that its nodes had sent.
  void record_input_drain();
  void receive_receipt(const ForwardReceipt& receipt, LogPosition applied_position, TimePoint now);
  // On the leader, for each message of a follower.
  ForwardReceipt create_receipt(ReplicaIndex follower, std::uint64_t sequence,
                                LogPosition applied_position);
  std::uint64_t get_gap_count() const { return gap_count_; }
  // See Consensus::get_leader_stall_time.
  void set_leader_stall_time(Duration time) { leader_stall_time_ = time; }
  void advance_time(std::optional<ReplicaIndex> leader, TimePoint now);
  TimePoint get_next_deadline() const;
  // The age of the oldest request that has no receipt yet, or 0.
  Duration get_round_trip_time(TimePoint now) const {
    return requests_.empty() ? 0ns : now - requests_.front().time;
  }
  bool is_working(TimePoint now) const {
    return now - receipt_time_ < timing_.replica_timeout + leader_stall_time_;
  }

 private:
  struct Follower {
    std::uint64_t sequence = 0;
    std::uint64_t gap_count = 0;
    std::vector<ReportNotice> awaited_reports;
    int deferral_count = 0;  // Of further calls that those may stay unread for.
  };

  struct Request {
    std::uint64_t sequence = 0;
    TimePoint time;
  };

  Timing timing_;
  ReplicaOutput& output_;
  std::optional<ReplicaIndex> leader_;
  std::vector<NodeReport> reports_;
  std::vector<ReportNotice> notices_;
  std::map<ReplicaIndex, Follower> followers_;
  std::deque<Request> requests_;  // Without a receipt, within one sender timeout of the first.
  std::uint64_t sequence_ = 0;
  std::uint64_t gap_count_ = 0;
  Duration leader_stall_time_{};
  TimePoint request_time_ = kLongAgo;
  TimePoint receipt_time_ = kLongAgo;
  LogPosition required_position_ = 0;  // A follower that stays below it is lagging.
};

}  // namespace tfb
