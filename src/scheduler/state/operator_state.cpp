#include "scheduler/state/operator_state.h"

#include "base/overloaded.h"
#include "scheduler/state/transition.h"

namespace tfb {
namespace {

// The cause of an overflow may be downstream, and that of a stalled path at its receiver. A fault
// that most senders share is not theirs.
bool is_fault_of_senders(const FramesDropped& drop, const ClusterState& state,
                         const PartitionState& partition) {
  const bool has_evidence =
      drop.attribution == Attribution::kNone
          ? drop.reason == Outcome::kMissingPiece || drop.reason == Outcome::kSchedulerUnavailable
          : drop.attribution != Attribution::kPath && !drop.receiver_id;
  return has_evidence &&
         2 * drop.senders.size() <= state.get_senders(partition, drop.range.first).size();
}

}  // namespace

const RecordRequest* OperatorState::find_request(std::uint64_t request_token) const {
  const auto request = std::ranges::find(requests, request_token, &RecordRequest::request_token);
  return request == requests.end() ? nullptr : &*request;
}

void OperatorState::record_event(const LedgerEvent& event, ClusterState& state) {
  const auto get_partition = [&](RunId run_id) -> PartitionState& {
    const PartitionState* partition = state.find_partition(run_id);
    return state.partitions[partition ? partition->get_index() : state.latest_partition_index];
  };
  const auto record_save = [&](const FrameSaved& save) {
    if (save.is_copy) return;
    ++total_outcome_counts[to_integer(Outcome::kSaved)];
    ++get_partition(save.key.run_id).outcome_count;
  };
  const auto record_drop = [&](const FramesDropped& drop) {
    const std::uint64_t frame_count = drop.range.last - drop.range.first + 1;
    total_outcome_counts.at(to_integer(drop.reason)) += frame_count;
    PartitionState& partition = get_partition(drop.run_id);
    partition.outcome_count += frame_count;
    if (state.decision_loss.is_restoring()) return;
    latest_drops[drop.reason] = {drop};
    if (!is_fault_of_senders(drop, state, partition)) return;
    sender_drop_counts.resize(state.senders.size());
    for (const SenderId id : drop.senders) sender_drop_counts.at(to_integer(id)) += frame_count;
  };
  const auto record_run_change = [&](const RunChanged& change) {
    if (change.is_restored) return;
    PartitionState& partition = state.partitions.at(change.run.partition_index);
    if (change.run.state == RunState::kRunning) partition.pending_run.reset();
    if (!change.run.is_active()) partition.stopped_run = change.run;
  };
  std::visit(Overloaded{record_save, record_drop, record_run_change, [](const auto&) {}}, event);
}

void OperatorState::record_entry_time(std::chrono::microseconds unix_time) {
  for (auto& [reason, drop] : latest_drops) drop.unix_time = drop.unix_time.value_or(unix_time);
}

bool Transition::operator()(const SetPendingRun& command) {
  if (command.partition_index >= state_.partitions.size()) return false;
  PartitionState& partition = state_.partitions[command.partition_index];
  std::optional<PendingRun>& pending_run = partition.pending_run;
  if (command.pending_run.has_value() == pending_run.has_value()) return false;
  if (command.pending_run && (partition.run.state == RunState::kRunning ||
                              state_.run_catalog.has_started(command.pending_run->run.run_id))) {
    return false;
  }
  pending_run = command.pending_run;
  return true;
}

bool Transition::operator()(const RecordRequest& command) {
  if (command.request_token == 0) return false;
  std::vector<RecordRequest>& requests = state_.operator_state.requests;
  if (requests.size() == OperatorState::kMaxRequestCount) requests.erase(requests.begin());
  requests.push_back(command);
  return true;
}

}  // namespace tfb
