#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Measures for how long each sender has cost at least its auto_exclude_loss_fraction of the frames.
// Its evidence is the ledger's: the drops that name a sender as their cause.
class SenderCostMonitor {
 public:
  // `loss_fractions` is by sender name, and outlives the object.
  SenderCostMonitor(const ClusterState& state, const PartitionState& partition,
                    const std::map<std::string, double>& loss_fractions)
      : state_(state), partition_(partition), loss_fractions_(loss_fractions) {}

  // Returns the senders that have cost a frame since the previous call, with that duration.
  std::map<SenderId, Duration> update_costs(TimePoint now);

 private:
  // It begins with a drop, and ends when the sender's share since then is below its fraction.
  struct LossPeriod {
    TimePoint start_time;
    std::uint64_t frame_count = 0;
    std::uint64_t drop_count = 0;
  };

  const ClusterState& state_;
  const PartitionState& partition_;
  const std::map<std::string, double>& loss_fractions_;
  std::map<SenderId, LossPeriod> periods_;
  // The state's values at the previous call.
  RunId run_id_ = 0;
  std::uint64_t frame_count_ = 0;
  std::vector<std::uint64_t> drop_counts_;
};

}  // namespace tfb
