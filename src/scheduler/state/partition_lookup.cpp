// The methods of ClusterState that relate runs, senders and receivers to partitions.
#include "scheduler/state/cluster_state.h"

namespace tfb {

const PartitionState* ClusterState::find_partition(RunId run_id) const {
  const auto find_by_latest_run = [&](RunId latest_id) -> const PartitionState* {
    for (const PartitionState& partition : partitions) {
      if (partition.run.run_id == latest_id) return &partition;
    }
    return nullptr;
  };
  const PartitionState* partition = find_by_latest_run(run_id);
  return partition ? partition : find_by_latest_run(run_catalog.find_last_of_series(run_id));
}

const PartitionState& ClusterState::get_partition(SenderId id) const {
  if (partitions.size() == 1) return partitions[0];
  for (const PartitionState& partition : partitions) {
    if (owns_sender(partition, id)) return partition;
  }
  // A restoration does not know the order in which the runs have taken the sender.
  for (const PartitionState& partition : partitions) {
    if (!partition.provisional_runs.empty() && partition.run.contains_sender(id)) return partition;
  }
  return partitions[to_integer(id) < senders.size() ? senders[to_integer(id)].partition_index : 0];
}

const PartitionState& ClusterState::get_serving_partition(RunId run_id) const {
  if (partitions.size() == 1) return partitions[0];
  const PartitionState* partition = find_partition(run_id);
  if (partition != nullptr) return *partition;
  const RunHistory::Entry* entry = run_history.find_entry(run_id);
  const bool is_known = entry != nullptr && entry->run.partition_index < partitions.size();
  return is_known ? partitions[entry->run.partition_index] : get_latest_partition();
}

bool ClusterState::owns_sender(const PartitionState& partition, SenderId id) const {
  if (to_integer(id) >= senders.size()) return false;
  const auto may_need_sender = [&](const RunInfo& run) {
    return run.contains_sender(id) ||
           run.auto_exclusion_counts.contains(senders[to_integer(id)].profile.name);
  };
  if (partition.pending_run && may_need_sender(partition.pending_run->run)) return true;
  const RunInfo& latest = partition.run;
  if (!latest.is_active()) return false;
  if (may_need_sender(latest)) return true;
  const auto awaits_piece = [&](const RunInfo& run) {
    const FrameId end = run.end_frame_id.value_or(kMaxFrameId + 1);
    if (end <= run.first_frame_id) return false;
    return std::ranges::any_of(run.split_by_senders({run.first_frame_id, end - 1}),
                               [&](const SenderSets::Part& part) {
                                 const auto& [range, set] = part;
                                 return std::ranges::binary_search(*set, id) &&
                                        !history.ranges.find_holes(run.run_id, range).empty();
                               });
  };
  return awaits_piece(latest) || std::ranges::any_of(list_stopping_runs(partition), awaits_piece);
}

const PartitionState* ClusterState::find_owner(const ReceiverRecord& receiver) const {
  const PartitionState& partition =
      partitions[receiver.next_partition_index.value_or(receiver.partition_index)];
  const bool is_owned = receiver.is_selected || receiver.next_partition_index;
  return is_owned && !receiver.has_left && partition.is_in_use() ? &partition : nullptr;
}

RunId ClusterState::find_unused_run_id(RunId previous_run_id) const {
  RunId run_id = run_catalog.find_unused_run_id(previous_run_id);
  const auto is_reserving = [&](const PartitionState& partition) {
    return partition.pending_run && partition.pending_run->run.run_id == run_id &&
           partition.run.run_id != previous_run_id;
  };
  for (std::size_t count = 0;
       count < partitions.size() && std::ranges::any_of(partitions, is_reserving); ++count)
    run_id = run_catalog.find_unused_run_id(run_id);
  return run_id;
}

const PartitionState& ClusterState::get_default_partition() const {
  if (get_latest_partition().is_in_use()) return get_latest_partition();
  for (auto entry = run_history.entries.rbegin(); entry != run_history.entries.rend(); ++entry) {
    const PartitionState* partition = find_partition(entry->run.run_id);
    if (partition != nullptr && partition->is_in_use()) return *partition;
  }
  return get_latest_partition();
}

std::vector<RunInfo> ClusterState::list_stopping_runs(const PartitionState& partition) const {
  std::vector<RunInfo> runs;
  for (const RunInfo& run : run_catalog.stopping_runs) {
    if (run.partition_index == partition.get_index()) runs.push_back(run);
  }
  return runs;
}

const RunInfo* ClusterState::find_active_run(RunId run_id) const {
  for (const PartitionState& partition : partitions) {
    if (partition.run.run_id == run_id) return partition.run.is_active() ? &partition.run : nullptr;
  }
  const auto run = std::ranges::find(run_catalog.stopping_runs, run_id, &RunInfo::run_id);
  return run == run_catalog.stopping_runs.end() ? nullptr : &*run;
}

std::vector<SenderId> ClusterState::list_run_senders() const {
  std::vector<SenderId> ids;
  for (const PartitionState& partition : partitions)
    ids.insert(ids.end(), partition.run.senders.begin(), partition.run.senders.end());
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

}  // namespace tfb
