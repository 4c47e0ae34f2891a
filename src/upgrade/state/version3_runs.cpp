// Frozen: gives a state of format version 3 or earlier the descriptors of its runs.
#include "scheduler/state/transition.h"

namespace tfb {
namespace {

RunDescriptor describe_run(const ClusterState& state, RunInfo run) {
  const std::vector<SenderId>& senders = state.run_senders.at(run.run_id);
  const bool is_renumbered = state.run_piece_ids.contains(run.run_id);
  run.senders = is_renumbered ? state.run_piece_ids.at(run.run_id) : senders;
  std::vector<std::string> names;
  if (!is_renumbered) names = state.list_sender_names();
  for (std::size_t index = 0; index < senders.size(); ++index) {
    if (to_integer(senders[index]) >= state.senders.size()) continue;
    const std::size_t piece_id = to_integer(run.senders[index]);
    names.resize(std::max(names.size(), piece_id + 1));
    names[piece_id] = state.senders[to_integer(senders[index])].profile.name;
  }
  return {std::move(run), std::move(names)};
}

}  // namespace

// The state has the range of only the latest series.
void Transition::describe_version3_runs() {
  std::vector<RunInfo> runs = state_.run_catalog.stopping_runs;
  runs.push_back(state_.partitions[0].run);
  for (const auto& entry : state_.run_senders) {
    if (std::ranges::count(runs, entry.first, &RunInfo::run_id) == 0) {
      runs.insert(runs.begin(), {.run_id = entry.first});
    }
  }
  for (const RunInfo& run : runs) {
    if (state_.run_senders.contains(run.run_id) && !state_.run_history.find_entry(run.run_id)) {
      state_.run_history.record_descriptor(describe_run(state_, run));
    }
  }
}

}  // namespace tfb
