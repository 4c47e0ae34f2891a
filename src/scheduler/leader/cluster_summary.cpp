#include "scheduler/leader/cluster_summary.h"

#include <algorithm>

#include "scheduler/copies/waiting_frames.h"
#include "scheduler/leader/run_controller.h"
#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

// Each takes at most about 1 us.
constexpr std::size_t kMaxScannedFrameCount = 2048;

// The log lacks these copies, and a receiver identifies them only by a view that follows the loss.
void add_claimed_copies(const ClusterState& state, const ReceiverReport& report,
                        ReceiverSummary& summary) {
  for (const CopyClaim& claim : report.claims) {
    ++(claim.is_slot() ? summary.saved_count : summary.backup_count);
  }
  summary.unlisted_backup_count = report.unlisted_backup_count;
  const DecisionLoss& loss = state.decision_loss;
  const bool is_report_current = report.incarnation == summary.incarnation &&
                                 report.view_position >= loss.command_position &&
                                 report.view_position <= state.position;
  // A receiver that is not down may still present a loss that the log has not recorded.
  summary.may_have_unreported_frames =
      !is_report_current && (loss.command_count != 0 || summary.liveness != Liveness::kDown);
}

void add_run_membership(const ClusterState& state, SenderId id, SenderSummary& summary) {
  const std::vector<std::uint64_t>& drop_counts = state.operator_state.sender_drop_counts;
  if (to_integer(id) < drop_counts.size()) summary.drop_count = drop_counts[to_integer(id)];
  const PartitionState& partition = state.get_partition(id);
  const RunInfo& run = partition.run;
  if (!run.is_active()) return;
  summary.run_id = run.run_id;
  const DiscardReport& discards = state.senders[to_integer(id)].discards;
  summary.is_discarding = summary.is_up && discards.is_discarding && discards.run_id == run.run_id;
  summary.is_auto_excluded =
      !run.contains_sender(id) && run.auto_exclusion_counts.contains(summary.profile.name);
  summary.saved_frame_count = partition.sender_save_counts.get_count(
      run, id, partition.counters.outcome_counts[to_integer(Outcome::kSaved)]);
}

}  // namespace

ReceiverSummary summarize_receiver(const ClusterState& state, const FarmMonitor& farm,
                                   ReceiverId receiver_id, TimePoint now) {
  const ReceiverRecord& record = state.get_receiver(receiver_id);
  ReceiverSummary summary{
      .profile = record.profile,
      .incarnation = record.incarnation,
      .is_up = farm.is_receiver_up(state, receiver_id, now),
      .is_draining = record.is_draining || record.worker_fault == WorkerFault::kFailing,
      .is_retired = record.is_retired,
      .condition = record.condition};
  summary.profile.capacity_hz = record.capacity_hz;
  if (summary.is_up) {
    // After its exit, a receiver that nobody has drained is down.
    summary.is_draining |= record.is_shutting_down;
    summary.disconnected_senders = farm.get_receiver(receiver_id).report.disconnected_senders;
    summary.closed_senders = farm.get_receiver(receiver_id).report.closed_senders;
    summary.hung_workers = farm.get_receiver(receiver_id).report.workers.hung_workers;
    summary.measured_capacity_hz =
        farm.get_receiver(receiver_id).report.workers.measured_capacity_hz;
  }
  const PartitionState& partition = state.get_partition(receiver_id);
  if (const PartitionState* owner = state.find_owner(record)) summary.run_id = owner->run.run_id;
  summary.is_moving = record.next_partition_index.has_value();
  const auto is_needed = [&](SenderId sender_id) {
    return farm.is_sender_up(sender_id, now) &&
           (!partition.run.is_active() || partition.run.contains_sender(sender_id));
  };
  // A job keeps the cluster file of its start, which may lack a sender.
  const std::size_t needed_sender_count =
      partition.run.is_active() && !partition.run.senders.empty()
          ? to_integer(partition.run.senders.back()) + 1U
          : state.listed_sender_count;
  summary.is_ready = summary.is_up && record.is_selected &&
                     farm.get_receiver(receiver_id).report.sender_count >= needed_sender_count &&
                     (summary.run_id != 0 || !state.has_active_run()) && record.accepts_frames() &&
                     std::none_of(summary.disconnected_senders.begin(),
                                  summary.disconnected_senders.end(), is_needed);
  summary.building_count = std::ranges::count(record.open_attempts, false, &OpenAttempt::is_saved);
  summary.saved_count = record.frames.size() - summary.building_count;
  for (const auto& entry : state.moves) {
    summary.building_count += entry.second.receiver_id == receiver_id ? 1 : 0;
  }
  summary.backup_count = record.backups.size();
  summary.has_left = record.has_left;
  if (record.profile.is_job) summary.job_address = record.copy_address;
  summary.liveness = farm.get_receiver_liveness(state, receiver_id, now);
  summary.may_have_unreported_frames = record.is_retirement_uncertain;
  // A retired receiver's copies count as destroyed, and no report replaces its last one.
  if (!record.is_retired) add_claimed_copies(state, farm.get_receiver(receiver_id).report, summary);
  return summary;
}

ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now) {
  const PartitionState& partition = state.get_default_partition();
  ClusterStatus status{.ledger_record_count = state.record_count,
                       .run = partition.run,
                       .counters = partition.counters};
  status.total_release_counts = state.total_release_counts;
  status.total_outcome_counts = state.operator_state.total_outcome_counts;
  if (const auto& pending = partition.pending_run) status.pending_run_id = pending->run.run_id;
  status.is_end_planned =
      partition.run.state == RunState::kStopping && !partition.is_run_end_reached;
  status.next_run_id = state.find_unused_run_id(state.get_latest_partition().run.run_id);
  for (const PartitionState& other : state.partitions) {
    if (!other.is_in_use()) continue;
    const bool is_end_planned = other.run.state == RunState::kStopping && !other.is_run_end_reached;
    status.runs.push_back({other.run, other.counters, is_end_planned});
    if (other.pending_run) status.runs.back().pending_run_id = other.pending_run->run.run_id;
  }
  std::ranges::sort(status.runs, {}, [](const ActiveRun& active) { return active.run.run_id; });
  for (const RunInfo& run : state.list_stopping_runs(partition)) {
    status.stopping_run_ids.push_back(run.run_id);
  }
  status.has_other_sender_list = !has_sender_list(state, make_sender_list(options).names);
  for (std::size_t index = 0; index < state.senders.size(); ++index) {
    const auto sender_id = static_cast<SenderId>(index);
    const SenderRecord& record = state.senders[index];
    // Labels are those of the cluster file, also before the sender has registered.
    const bool is_in_file =
        index < options.senders.size() && options.senders[index].name == record.profile.name;
    const SenderHealth& health = farm.get_sender(sender_id);
    status.senders.push_back(
        {is_in_file ? options.senders[index] : record.profile, record.incarnation,
         record.incarnation != Incarnation{} && farm.is_sender_up(sender_id, now), record.condition,
         health.held_piece_count, health.held_bytes});
    status.senders.back().is_unreachable =
        farm.get_reachability(state, sender_id, now) == Liveness::kDown;
    add_run_membership(state, sender_id, status.senders.back());
    status.senders.back().is_removed =
        state.listed_sender_count > 0 && index >= state.listed_sender_count;
  }
  const std::uint64_t mean_frame_bytes = get_mean_extent_bytes(state);
  for (std::size_t index = 0; index < state.receivers.size(); ++index) {
    status.receivers.push_back(
        summarize_receiver(state, farm, static_cast<ReceiverId>(index), now));
    const ReceiverRecord& receiver = state.receivers[index];
    status.receivers.back().unusable_slot_count =
        receiver.profile.slot_count - count_usable_slots(receiver, mean_frame_bytes);
  }
  WaitScan scan({});
  if (state.frames.size() <= kMaxScannedFrameCount &&
      scan.visit_frames(state, farm, kMaxScannedFrameCount, now)) {
    status.waits = scan.take_report();
  }
  return status;
}

}  // namespace tfb
