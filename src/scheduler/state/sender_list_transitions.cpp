#include <set>

#include "scheduler/state/sender_ids.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

// Builds the new list of senders, and maps the former ids to it by name.
class SenderRenumbering {
 public:
  SenderRenumbering(const std::vector<SenderRecord>& former, const std::vector<std::string>& names)
      : former_(former) {
    for (const std::string& name : names) add_sender({.profile = {name}});
    // A version 1 state can have a name at several ids. The latest registration counts.
    for (const SenderRecord& record : former) {
      const auto entry = ids_.find(record.profile.name);
      if (entry == ids_.end()) continue;
      SenderRecord& listed = senders[to_integer(entry->second)];
      if (record.incarnation > listed.incarnation || listed.incarnation == Incarnation{})
        listed = record;
    }
  }

  // A sender that is no longer listed is appended, so that frames can still refer to it.
  SenderId map_id(SenderId former_id) {
    const SenderRecord& record = former_.at(to_integer(former_id));
    if (!ids_.contains(record.profile.name)) add_sender({.profile = record.profile});
    return ids_.at(record.profile.name);
  }

  void map_ids(std::vector<SenderId>& ids) {
    for (SenderId& id : ids) id = map_id(id);
    std::ranges::sort(ids);
  }

  void map_ids(SenderSets& sets) {
    for (std::vector<SenderId>& list : sets.lists) map_ids(list);
  }

  std::vector<SenderRecord> senders;

 private:
  void add_sender(SenderRecord record) {
    ids_[record.profile.name] = static_cast<SenderId>(senders.size());
    senders.push_back(std::move(record));
  }

  const std::vector<SenderRecord>& former_;
  std::map<std::string, SenderId> ids_;
};

}  // namespace

bool has_sender_list(const ClusterState& state, const std::vector<std::string>& names) {
  const auto get_name = [](const SenderRecord& record) { return record.profile.name; };
  return std::ranges::equal(std::span(state.senders).first(state.listed_sender_count), names, {},
                            get_name);
}

bool Transition::operator()(const ListSenders& command) {
  const std::vector<std::string>& names = command.names;
  const auto keeps_id = [&](SenderId id) {
    const std::size_t index = to_integer(id);
    return index < names.size() && names[index] == state_.senders.at(index).profile.name;
  };
  const auto is_unaffected = [&](const RunInfo& run) {
    return !run.is_active() || std::ranges::all_of(state_.run_senders.at(run.run_id), keeps_id);
  };
  if (names.empty() || names.size() > kMaxSenderCount || has_sender_list(state_, names) ||
      std::set(names.begin(), names.end()).size() != names.size() ||
      !std::ranges::all_of(state_.partitions, is_unaffected, &PartitionState::run) ||
      !std::ranges::all_of(state_.run_catalog.stopping_runs, is_unaffected)) {
    return false;
  }
  // A summary lacks the order of such a change among the sender changes of concurrent runs.
  if (state_.partitions.size() > 1 && state_.has_active_run() &&
      !state_.decision_loss.is_restoring()) {
    for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
      if (!keeps_id(static_cast<SenderId>(index))) return false;
    }
  }
  for (const PartitionState& partition : state_.partitions) {
    const auto& pending_run = partition.pending_run;
    if (pending_run && !std::ranges::all_of(pending_run->run.senders, keeps_id)) return false;
  }
  // The ledger could not name a removed sender in later records.
  const auto stays_listed = [&](SenderId id) {
    return std::ranges::count(names, state_.senders.at(to_integer(id)).profile.name) > 0;
  };
  const auto loses_sender = [&](const ProvisionalRun& provisional) {
    return !std::ranges::all_of(provisional.run.list_all_senders(), stays_listed);
  };
  for (PartitionState& partition : state_.partitions) {
    if (std::ranges::any_of(partition.provisional_runs, loses_sender)) confirm_run_end(partition);
  }
  // Version 1 had ascending run ids and no catalog. Its snapshots and its log must give equal
  // states.
  if (state_.listed_sender_count == 0)
    state_.run_catalog = {.forgotten_run_id = state_.partitions[0].run.run_id};
  SenderRenumbering renumbering(state_.senders, names);
  for (auto& [run_id, senders] : state_.run_senders) {
    const auto stored = state_.run_piece_ids.extract(run_id);
    std::vector<SenderId> piece_ids = stored ? stored.mapped() : senders;
    std::multimap<SenderId, SenderId> piece_ids_by_sender;
    for (std::size_t index = 0; index < senders.size(); ++index) {
      piece_ids_by_sender.emplace(renumbering.map_id(senders[index]), piece_ids[index]);
    }
    for (std::size_t index = 0; const auto& [sender_id, piece_id] : piece_ids_by_sender) {
      senders[index] = sender_id;
      piece_ids[index++] = piece_id;
    }
    if (piece_ids != senders) state_.run_piece_ids[run_id] = std::move(piece_ids);
    if (PartitionState* partition = find_partition(run_id))
      renumbering.map_ids(partition->run.senders);
  }
  for (auto& [run_id, sets] : state_.run_sender_sets) renumbering.map_ids(sets);
  for (PartitionState& partition : state_.partitions) {
    if (format_version_ < 5) renumbering.map_ids(partition.run.sender_sets);
    for (ProvisionalRun& provisional : partition.provisional_runs) {
      renumbering.map_ids(provisional.run.senders);
      renumbering.map_ids(provisional.run.sender_sets);
      renumbering.map_ids(provisional.down_senders);
    }
  }
  state_.senders = std::move(renumbering.senders);
  state_.listed_sender_count = names.size();
  if (format_version_ >= 5) {
    map_stopped_runs(state_);
    state_.path_test.senders.clear();
  }
  state_.operator_state.latest_drops.clear();
  state_.operator_state.sender_drop_counts.clear();
  return emit_sender_list();
}

bool Transition::emit_sender_list() {
  if (state_.listed_sender_count == 0) return true;  // A version 1 log is being replayed.
  SendersListed event;
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    event.senders.push_back({static_cast<SenderId>(index), state_.senders[index].profile.name});
  }
  return emit_event(std::move(event));
}

}  // namespace tfb
