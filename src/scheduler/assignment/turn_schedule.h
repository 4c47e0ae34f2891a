#pragma once

#include <deque>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

std::size_t count_unsaved_attempts(const ReceiverRecord& receiver);

// When each receiver's next turn is due, and when it may start. A missed turn stays due, whatever
// delayed it, unless the receiver was absent or full. The log has the turns, so a failover forfeits
// none. See journal/late-turns.md.
class TurnSchedule {
 public:
  TurnSchedule(const ClusterState& state, const PartitionState& partition)
      : state_(state), partition_(partition) {
    set_utilisation(1);
  }

  // The virtual time advances by this much per unit of real time. 0, for unknown, is ignored.
  void set_utilisation(double utilisation);
  void record_event(const LedgerEvent& event);
  // The receiver forfeits the turns that are over `max_delay` late at its next assignment.
  void limit_delay(ReceiverId receiver_id, VirtualTime max_delay);
  // Forfeits the receiver's next turn, unless that is overdue.
  void skip_turn(ReceiverId receiver_id);

  // The earliest turn that the receiver has neither taken nor forfeited.
  VirtualTime get_turn(ReceiverId receiver_id) const;
  // Later than get_turn while the receiver makes up turns, so that it gets no burst.
  VirtualTime get_start_time(ReceiverId receiver_id) const;
  // False once a further wait would endanger the receiver's share.
  bool can_defer_turn(ReceiverId receiver_id) const;
  // True if the receiver's latest turn was so late that its loss would endanger its share.
  bool has_late_attempt(ReceiverId receiver_id) const { return get_entry(receiver_id).is_late; }

 private:
  struct Entry {
    // The virtual times of its assignments in the last burst_span_, and of the latest one.
    std::deque<VirtualTime> start_times;
    VirtualTime paced_time =
        0;                     // When its assignments would end, if they were a paced stride long.
    VirtualTime min_turn = 0;  // The earlier turns were skipped.
    std::optional<VirtualTime> max_delay;  // Set by an absence, which P5 excuses.
    bool is_late = false;                  // Its latest turn, without such an absence.
  };

  VirtualTime get_paced_stride(const ReceiverRecord& receiver) const;
  Entry& get_entry(ReceiverId receiver_id);
  const Entry& get_entry(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const PartitionState& partition_;
  std::vector<Entry> entries_;  // Indexed by ReceiverId.
  VirtualTime max_delay_ = 0;
  VirtualTime safe_delay_ = 0;
  VirtualTime burst_span_ = 0;
};

}  // namespace tfb
