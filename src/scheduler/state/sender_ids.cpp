#include "scheduler/state/sender_ids.h"

#include <fmt/format.h>

#include <set>

namespace tfb {
namespace {

using SenderIdsByName = std::map<std::string_view, SenderId>;

SenderIdsByName index_senders(const ClusterState& state) {
  SenderIdsByName ids;
  for (std::size_t index = 0; index < state.senders.size(); ++index)
    ids.emplace(state.senders[index].profile.name, static_cast<SenderId>(index));
  return ids;
}

// Returns nullopt if the log lacks the names of the run's senders.
std::optional<RunInfo> map_descriptor(const ClusterState& state, const SenderIdsByName& ids,
                                      RunId run_id) {
  std::optional<RunDescriptor> descriptor = state.run_history.find_descriptor(run_id);
  if (!descriptor || !descriptor->has_sender_names()) return std::nullopt;
  const auto map_list = [&](std::vector<SenderId>& list) {
    for (const SenderId piece_id : std::exchange(list, {})) {
      const auto entry = ids.find(descriptor->sender_names[to_integer(piece_id)]);
      if (entry != ids.end()) list.push_back(entry->second);
    }
    std::ranges::sort(list);
  };
  map_list(descriptor->run.senders);
  std::ranges::for_each(descriptor->run.sender_sets.lists, map_list);
  return std::move(descriptor->run);
}

class SenderIdChecker {
 public:
  explicit SenderIdChecker(const ClusterState& state) : state_(state) {}

  void check_range(std::string_view member, const std::vector<SenderId>& ids) {
    for (const SenderId id : ids) {
      if (error || to_integer(id) < state_.senders.size()) continue;
      error = fmt::format("{} has sender_id={}: expected less than {}", member, to_integer(id),
                          state_.senders.size());
    }
  }

  // A list may lack a sender of the descriptor only if the cluster file does.
  void check_list(std::string_view member, RunId run_id, const std::vector<SenderId>& ids,
                  const std::vector<SenderId>& expected_ids) {
    const auto is_missing = [&](SenderId id) {
      return to_integer(id) < state_.listed_sender_count && !std::ranges::binary_search(ids, id);
    };
    if (error || (std::ranges::is_sorted(ids) && std::ranges::includes(expected_ids, ids) &&
                  std::ranges::none_of(expected_ids, is_missing))) {
      return;
    }
    error = fmt::format("{} of run_id={} has the sender ids [{}]: expected [{}]", member, run_id,
                        format_ids(ids), format_ids(expected_ids));
  }

  void check_sets(std::string_view member, const RunInfo& expected, const SenderSets& sets) {
    if (sets.is_empty()) return;
    for (const auto& [range, senders] : sets.split_range({0, kMaxFrameId})) {
      // A restoration can give a single frame other senders than a copy of its run has.
      if (senders->empty() || state_.decision_loss.command_count != 0) continue;
      for (const auto& [part, expected_senders] : expected.split_by_senders(range))
        check_list(member, expected.run_id, *senders, *expected_senders);
    }
  }

  void check_run(std::string_view member, const RunInfo& run) {
    check_range(member, run.list_all_senders());
    if (const auto expected = map_descriptor(state_, ids_, run.run_id)) {
      check_list(member, run.run_id, run.senders, expected->senders);
      check_sets(member, *expected, run.sender_sets);
    }
  }

  // `senders` are those of all sets that the run has had, also of a forgotten one.
  void check_run_senders(RunId run_id, const std::vector<SenderId>& senders) {
    check_range("run_senders", senders);
    const auto expected = map_descriptor(state_, ids_, run_id);
    if (error || !expected) return;
    const std::vector<std::string>& names =
        state_.run_history.sender_lists[state_.run_history.find_entry(run_id)->list_index];
    const auto renumbered = state_.run_piece_ids.find(run_id);
    const auto& piece_ids = renumbered == state_.run_piece_ids.end() ? senders : renumbered->second;
    std::vector<SenderId> expected_ids = expected->list_all_senders();
    for (std::size_t index = 0; index < senders.size(); ++index) {
      const std::size_t piece_id = to_integer(piece_ids.at(index));
      const std::string& name = state_.senders[to_integer(senders[index])].profile.name;
      if (piece_id >= names.size() || names[piece_id] == name) {
        expected_ids.push_back(senders[index]);
      } else if (!error) {
        error = fmt::format("run_piece_ids of run_id={} gives piece_id={} to {}: expected {}",
                            run_id, piece_id, name, names[piece_id]);
      }
    }
    std::ranges::sort(expected_ids);
    check_list("run_senders", run_id, senders, expected_ids);
    if (const auto sets = state_.run_sender_sets.find(run_id); sets != state_.run_sender_sets.end())
      check_sets("run_sender_sets", *expected, sets->second);
  }

  std::optional<std::string> error;

 private:
  static std::string format_ids(const std::vector<SenderId>& ids) {
    std::vector<std::size_t> numbers;
    for (const SenderId id : ids) numbers.push_back(to_integer(id));
    return fmt::format("{}", fmt::join(numbers, ", "));
  }

  const ClusterState& state_;
  const SenderIdsByName ids_ = index_senders(state_);
};

}  // namespace

void map_stopped_runs(ClusterState& state) {
  const SenderIdsByName ids = index_senders(state);
  for (PartitionState& partition : state.partitions) {
    for (RunInfo* run : {&partition.run, &partition.stopped_run}) {
      if (run->is_active()) continue;
      std::optional<RunInfo> source = map_descriptor(state, ids, run->run_id);
      for (const ProvisionalRun& provisional : partition.provisional_runs) {
        if (!source && provisional.run.run_id == run->run_id) source = provisional.run;
      }
      if (const auto senders = state.run_senders.find(run->run_id);
          !source && senders != state.run_senders.end()) {
        source = {.senders = senders->second};
      }
      run->senders = source ? source->senders : std::vector<SenderId>();
      run->sender_sets = source ? source->sender_sets : SenderSets();
    }
  }
}

std::pair<std::vector<RunId>, std::vector<RunId>> list_run_memberships(const ClusterState& state,
                                                                       SenderId id) {
  const SenderRecord& sender = state.senders.at(to_integer(id));
  std::set excluded_ids(sender.excluded_run_ids.begin(), sender.excluded_run_ids.end());
  std::set included_ids(sender.version3_run_ids.begin(), sender.version3_run_ids.end());
  std::vector<std::optional<SenderId>> piece_ids;  // For each list of names.
  for (const std::vector<std::string>& names : state.run_history.sender_lists) {
    const auto name = std::ranges::find(names, sender.profile.name);
    auto& piece_id = piece_ids.emplace_back();
    if (name != names.end()) piece_id = static_cast<SenderId>(name - names.begin());
  }
  for (const RunHistory::Entry& entry : state.run_history.entries) {
    const RunInfo& run = entry.run;
    excluded_ids.erase(run.run_id);
    included_ids.erase(run.run_id);
    const std::optional<SenderId> piece_id = piece_ids[entry.list_index];
    const auto has_sender = [&](const std::vector<SenderId>& set) {
      return piece_id && std::ranges::binary_search(set, *piece_id);
    };
    // A forgotten set is empty, and a restored run may lack the names.
    const std::vector<std::string>& names = state.run_history.sender_lists[entry.list_index];
    const auto lacks_sender = [&](const std::vector<SenderId>& set) {
      return !set.empty() && to_integer(set.back()) < names.size() && !has_sender(set);
    };
    if (has_sender(run.senders) && std::ranges::all_of(run.sender_sets.lists, has_sender))
      included_ids.insert(run.run_id);
    if (lacks_sender(run.senders) && std::ranges::all_of(run.sender_sets.lists, lacks_sender))
      excluded_ids.insert(run.run_id);
  }
  return {{excluded_ids.begin(), excluded_ids.end()}, {included_ids.begin(), included_ids.end()}};
}

std::optional<std::string> find_stale_sender_id(const ClusterState& state) {
  SenderIdChecker checker(state);
  for (const PartitionState& partition : state.partitions) {
    checker.check_run("run", partition.run);
    checker.check_run("stopped_run", partition.stopped_run);
    if (partition.pending_run)
      checker.check_range("pending_run", partition.pending_run->run.senders);
    for (const ProvisionalRun& provisional : partition.provisional_runs) {
      checker.check_run("provisional_runs", provisional.run);
      checker.check_range("down_senders", provisional.down_senders);
    }
  }
  for (const RunInfo& run : state.run_catalog.stopping_runs)
    checker.check_run("stopping_runs", run);
  for (const auto& [run_id, senders] : state.run_senders)
    checker.check_run_senders(run_id, senders);
  checker.check_range("path_test", state.path_test.senders);
  for (const auto& [reason, latest] : state.operator_state.latest_drops)
    checker.check_range("latest_drops", latest.drop.senders);
  if (const std::size_t count = state.operator_state.sender_drop_counts.size(); count > 0)
    checker.check_range("sender_drop_counts", {static_cast<SenderId>(count - 1)});
  return checker.error;
}

}  // namespace tfb
