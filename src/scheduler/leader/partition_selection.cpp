#include "scheduler/leader/partition_selection.h"

#include <fmt/format.h>

#include <set>

#include "protocol/node_matcher.h"

namespace tfb {

std::vector<SenderId> select_senders(const ReplicaOptions& options, const NodeSelector& selector) {
  const NodeMatcher matcher(selector);
  std::vector<SenderId> senders;
  for (std::size_t index = 0; index < options.senders.size(); ++index) {
    const SenderProfile& profile = options.senders[index];
    if (matcher.matches_node(profile.name, profile.labels)) {
      senders.push_back(static_cast<SenderId>(index));
    }
  }
  return senders;
}

// A start makes a provisional end in its partition final, so it takes such a partition only
// together with its senders.
PartitionIndex select_partition(const ClusterState& state, const std::vector<SenderId>& senders) {
  if (senders.empty()) return state.get_default_partition().get_index();
  std::set<PartitionIndex> followed_indexes;
  for (const SenderId id : senders) {
    const PartitionState& partition = state.get_partition(id);
    if (state.owns_sender(partition, id)) return partition.get_index();
    if (!partition.is_in_use()) followed_indexes.insert(partition.get_index());
  }
  if (!followed_indexes.empty()) return *followed_indexes.begin();
  for (const PartitionState& partition : state.partitions) {
    const bool is_table_full = state.partitions.size() == kMaxPartitionCount;
    if (!partition.is_in_use() && (partition.provisional_runs.empty() || is_table_full))
      return partition.get_index();
  }
  return static_cast<PartitionIndex>(state.partitions.size());
}

std::optional<PartitionIndex> select_partition(const ClusterState& state,
                                               std::optional<RunId> run_id) {
  if (run_id.value_or(0) == 0) {
    if (std::ranges::count_if(state.partitions, &PartitionState::is_in_use) > 1)
      return std::nullopt;
    return state.get_default_partition().get_index();
  }
  for (const PartitionState& partition : state.partitions) {
    if (partition.pending_run && partition.pending_run->run.run_id == run_id)
      return partition.get_index();
  }
  const PartitionState* partition = state.find_partition(*run_id);
  return (partition != nullptr ? *partition : state.get_default_partition()).get_index();
}

std::optional<PartitionIndex> select_partition(const ClusterState& state,
                                               const ReplicaOptions& options,
                                               const OperatorCommand& command) {
  if (const auto* start = std::get_if<StartRunRequest>(&command.request))
    return select_partition(state, select_senders(options, start->senders));
  if (const auto* stop = std::get_if<StopRunRequest>(&command.request))
    return select_partition(state, stop->run_id);
  if (const auto* continuation = std::get_if<ContinueRunRequest>(&command.request))
    return select_partition(state, continuation->previous_run_id);
  return std::nullopt;
}

std::string describe_ambiguity(const ClusterState& state, const char* option) {
  std::set<RunId> run_ids;
  for (const PartitionState& partition : state.partitions) {
    if (partition.is_in_use()) run_ids.insert(partition.run.run_id);
  }
  return fmt::format("the runs {} are active: select one with {}", fmt::join(run_ids, ", "),
                     option);
}

}  // namespace tfb
