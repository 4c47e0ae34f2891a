#pragma once

#include <bitset>
#include <deque>

#include "consensus/consensus.h"
#include "consensus/membership.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// From this frame rate, the views and their acknowledgements would be a tenth of each replica's
// packets. Below it, three copies of a view are worth the 30 ms that they save after a fault.
inline constexpr double kMinViewFilterRateHz = 0.75 * kMinGroupingRateHz;
// The share of its slots that late views may cost a receiver without frame groups.
inline constexpr double kMaxIdleSlotFraction = 0.01;
// A replica whose views cost a larger share of the slots says so, and the next one sends them too.
inline constexpr double kSlowPathIdleSlotFraction = 0.1;

// The share of a receiver's slots that are idle at its capacity if each view is `view_delay` late.
double get_idle_slot_fraction(const ReceiverRecord& record, Duration view_delay);

// Decides which changes of a view this replica withholds from a receiver at a high frame rate:
// those that another replica sends, and the releases of frame groups, which the next view contains.
// A withheld view is sent once the receiver is known to lack it. See journal/view-filter.md.
class ViewFilter {
 public:
  ViewFilter(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Without this call, or without a leader, only releases are withheld.
  void set_replicas(const ConsensusOptions& options, std::optional<ReplicaIndex> leader);
  // Call after the entry that has changed the view. Returns false if the view must be sent now.
  bool withhold_change(ReceiverId receiver_id, bool is_release, TimePoint now);
  // Call after withhold_change if the receiver must report at once on the current view.
  void expect_answer(ReceiverId receiver_id, TimePoint now);
  // Returns true if the receiver's view must be sent now.
  bool record_report(const ReceiverReport& report, TimePoint now);
  // Returns a receiver that has not answered an assignment, a revocation or a probe within
  // replica_timeout.
  std::optional<ReceiverId> take_unanswered_receiver(TimePoint now);
  // Call when a snapshot has replaced the state.
  void forget_changes();
  TimePoint get_next_deadline() const { return answers_.empty() ? kNever : answers_.front().time; }

 private:
  struct WithheldChange {
    LogPosition position = 0;  // 0 if there is none.
    TimePoint due_time;        // From then on, a report that lacks it is answered with the view.
  };
  struct Receiver {
    std::bitset<kMaxReplicaCount>
        echoed_replicas;  // Over fast paths, by its latest report with any echo.
    LogPosition known_position =
        0;  // Of the latest view that it has reported or this replica sent.
    std::uint64_t assignment_count = 0;  // At the previous change, like the next.
    LogPosition probe_position = 0;
    WithheldChange release;
    WithheldChange other_change;
  };
  struct ExpectedAnswer {
    TimePoint time;
    ReceiverId receiver_id{};
    LogPosition position = 0;
  };

  Receiver& get_receiver(ReceiverId receiver_id);
  bool is_filtered(ReceiverId receiver_id) const;
  bool has_frame_groups(const ReceiverRecord& record) const;
  bool has_preferred_replica(ReceiverId receiver_id);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  ReplicaIndex replica_index_ = 0;
  std::uint32_t replica_count_ = 1;
  std::optional<ReplicaIndex> leader_;
  std::vector<Receiver> receivers_;     // Indexed by ReceiverId.
  std::deque<ExpectedAnswer> answers_;  // Of the entries within replica_timeout, oldest first.
};

}  // namespace tfb
