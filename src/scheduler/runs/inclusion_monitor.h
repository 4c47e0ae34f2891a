#pragma once

#include "scheduler/assignment/frame_tracker.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Measures for how long each automatically excluded sender has been healthy: it is up, receivers
// reach it, and its readout publishes the pieces of the frames that are saved without it.
class InclusionMonitor {
 public:
  // Each consecutive exclusion doubles auto_include_after_s, up to this factor.
  static constexpr std::uint32_t kMaxBackoffFactor = 64;

  // The maps are by sender name, and outlive the object.
  InclusionMonitor(const ClusterState& state, const FrameTracker& tracker, const FarmMonitor& farm,
                   const std::map<std::string, Duration>& delays,
                   const std::map<std::string, double>& loss_fractions, TimePoint now)
      : state_(state),
        tracker_(tracker),
        farm_(farm),
        delays_(delays),
        loss_fractions_(loss_fractions),
        start_time_(now) {}

  // Call every stall_timeout. Returns the senders whose inclusion is due, ascending.
  std::vector<SenderId> update_health(TimePoint now);
  // For RunInfo::auto_exclusion_counts. The count begins again once the sender has stayed in the
  // run for the longest backoff, within this term.
  std::uint32_t count_next_exclusion(SenderId id, TimePoint now) const;

 private:
  struct HealthyPeriod {
    Incarnation incarnation{};
    OmissionCounts start_counts;
    OmissionCounts latest_counts;
    TimePoint latest_time;  // When those counts changed.
    Duration duration{};
  };

  Duration update_period(SenderId id, const std::string& name, TimePoint now);

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const PartitionState& partition_ = tracker_.get_partition();
  const FarmMonitor& farm_;
  const std::map<std::string, Duration>& delays_;
  const std::map<std::string, double>& loss_fractions_;
  TimePoint start_time_;
  std::map<SenderId, HealthyPeriod> periods_;
  std::map<SenderId, TimePoint> excluded_times_;  // When each was last seen to be excluded.
};

}  // namespace tfb
