#include "scheduler/copies/owner_ranking.h"

namespace tfb {

OwnerRanking::OwnerRanking(const ClusterState& state, const FarmMonitor& farm, RunId run_id,
                           TimePoint now)
    : state_(state),
      run_id_(run_id),
      partition_(state.find_partition(run_id)),
      is_run_active_(partition_ != nullptr && partition_->run.is_active()) {
  for (std::uint32_t index = 0; index < state.receivers.size(); ++index) {
    const ReceiverId id{index};
    const ReceiverRecord& receiver = state.receivers[index];
    const OwnerRank rank = get_rank(id);
    if (rank == OwnerRank::kNone) continue;
    const bool is_down = farm.get_receiver_liveness(state, id, now) == Liveness::kDown;
    if (is_down) down_ids_.push_back(id);
    if (is_down || !receiver.accepts_frames()) continue;
    UsableReceivers& usable = usable_receivers_.at(to_integer(rank));
    usable.ids.push_back(id);
    usable.max_slot_bytes = std::max(usable.max_slot_bytes, receiver.profile.slot_bytes);
  }
}

OwnerRank OwnerRanking::get_rank(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const bool must_become_empty =
      receiver.next_partition_index || (receiver.is_assigned && !receiver.is_selected);
  if (receiver.is_retired || must_become_empty) return OwnerRank::kNone;
  if ((partition_ != nullptr && partition_->has_receiver(receiver)) ||
      (!is_run_active_ && std::ranges::binary_search(receiver.stopped_run_ids, run_id_))) {
    return OwnerRank::kOwnRun;
  }
  if (!receiver.is_selected) return OwnerRank::kNone;
  return state_.get_partition(receiver_id).is_in_use() ? OwnerRank::kActiveRun
                                                       : OwnerRank::kStoppedRun;
}

OwnerRank OwnerRanking::find_best_rank(std::uint64_t frame_bytes,
                                       std::span<const ReceiverId> excluded_ids) const {
  const auto can_take_frame = [&](ReceiverId id) {
    return frame_bytes <= state_.get_receiver(id).profile.slot_bytes &&
           std::ranges::count(excluded_ids, id) == 0;
  };
  const auto best = std::ranges::find_if(usable_receivers_, [&](const UsableReceivers& usable) {
    return !usable.ids.empty() && frame_bytes <= usable.max_slot_bytes &&
           (excluded_ids.empty() || std::ranges::any_of(usable.ids, can_take_frame));
  });
  return static_cast<OwnerRank>(best - usable_receivers_.begin());
}

}  // namespace tfb
