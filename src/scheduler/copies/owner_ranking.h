// Which receivers may become the owner of a saved frame. See journal/saved-frame-owners.md.
#pragma once

#include <array>
#include <span>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// A receiver's relation to a run, in the order of preference.
enum class OwnerRank : std::uint8_t {
  kOwnRun,      // It is in the run, or was at its stop.
  kActiveRun,   // It is in another run, which is active.
  kStoppedRun,  // Another run has selected it, and has stopped.
  kNone,
};

// For the frames of one run. A frame goes only to the best rank that has a usable receiver for it:
// one that is in service, is not known to be down, and fits the frame once it has a free slot.
// The object is valid until a run starts or stops, and has the usable receivers of its creation.
class OwnerRanking {
 public:
  OwnerRanking(const ClusterState& state, const FarmMonitor& farm, RunId run_id, TimePoint now);

  OwnerRank get_rank(ReceiverId receiver_id) const;
  // Returns kNone if every usable receiver is in `excluded_ids`.
  OwnerRank find_best_rank(std::uint64_t frame_bytes,
                           std::span<const ReceiverId> excluded_ids = {}) const;
  bool is_eligible(ReceiverId receiver_id, OwnerRank best_rank) const {
    return best_rank != OwnerRank::kNone && get_rank(receiver_id) <= best_rank;
  }
  // Requires a rank other than kNone.
  std::span<const ReceiverId> get_usable_ids(OwnerRank rank) const {
    return usable_receivers_.at(to_integer(rank)).ids;
  }
  // Those that have a rank, and are down.
  std::span<const ReceiverId> get_down_ids() const { return down_ids_; }
  bool is_run_active() const { return is_run_active_; }

 private:
  struct UsableReceivers {
    std::vector<ReceiverId> ids;
    std::uint64_t max_slot_bytes = 0;
  };

  const ClusterState& state_;
  RunId run_id_;
  const PartitionState* partition_;  // Null once it has been reused for another series.
  bool is_run_active_;
  std::array<UsableReceivers, to_integer(OwnerRank::kNone)> usable_receivers_;  // By rank.
  std::vector<ReceiverId> down_ids_;
};

}  // namespace tfb
