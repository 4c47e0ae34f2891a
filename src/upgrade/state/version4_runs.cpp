// Frozen: repairs and completes what a state of format version 4 or earlier has about its runs.
#include "scheduler/state/sender_ids.h"
#include "scheduler/state/transition.h"

namespace tfb {

void Transition::upgrade_version4_runs() {
  // A retired receiver has not registered since, so it may still have copies that the log lacks.
  for (ReceiverRecord& receiver : state_.receivers) {
    if (receiver.is_retired && receiver.retirement_position == 0)
      receiver.retirement_position = position_;
  }
  for (const PartitionState& partition : state_.partitions) {
    if (!partition.run.is_active()) record_run_receivers(partition);
  }
  if (state_.listed_sender_count == 0) return;  // Version 1 has no sender list.
  for (ReceiverRecord& receiver : state_.receivers) {
    if (receiver.is_assigned && !receiver.is_selected && !receiver.next_partition_index)
      receiver.former_partition_indexes = {receiver.partition_index};
  }
  // That version has not renumbered the senders of a stopped run without frames.
  map_stopped_runs(state_);
  state_.path_test.senders.clear();
  for (const auto& [run_id, entry] : state_.run_catalog.entries) {
    if (state_.run_history.find_entry(run_id) != nullptr) continue;
    for (SenderRecord& sender : std::span(state_.senders).first(state_.listed_sender_count)) {
      if (std::ranges::count(sender.excluded_run_ids, run_id) == 0)
        sender.version3_run_ids.push_back(run_id);
    }
  }
  // It lacks the order of the inclusions, so the latest start with the sender stands for them.
  for (const RunHistory::Entry& entry : state_.run_history.entries) {
    const PartitionState* partition = find_partition(entry.run.run_id);
    if (partition == nullptr) continue;
    for (const SenderId id : partition->run.list_all_senders())
      state_.senders.at(to_integer(id)).partition_index = partition->get_index();
  }
  for (std::size_t index = 0; index < state_.senders.size(); ++index) {
    state_.senders[index].partition_index =
        state_.get_partition(static_cast<SenderId>(index)).get_index();
  }
}

}  // namespace tfb
