// How format version 4 related a stopped run to a partition.
#include "scheduler/state/transition.h"

namespace tfb {

const PartitionState& Transition::get_version4_serving_partition(RunId run_id) const {
  const PartitionState& partition = state_.get_serving_partition(run_id);
  if (state_.partitions.size() == 1 ||
      (partition.run.is_active() && state_.find_partition(run_id) == &partition)) {
    return partition;
  }
  const auto is_usable = [&](const ReceiverRecord& receiver) {
    return partition.has_receiver(receiver) && !receiver.is_retired;
  };
  return std::ranges::any_of(state_.receivers, is_usable) ? partition
                                                          : state_.get_latest_partition();
}

}  // namespace tfb
