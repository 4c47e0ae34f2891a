#include "scheduler/cluster_summary.h"

#include <algorithm>

#include "scheduler/orphaned_backups.h"
#include "scheduler/run_supervisor.h"
#include "scheduler/waiting_frames.h"

namespace tfb {

namespace {

// The log lacks these copies, and a receiver identifies them only by a view that follows the loss.
void add_orphaned_copies(const ClusterState& state, const ReceiverReport& report,
                         ReceiverSummary& summary) {
  summary.saved_count += report.orphaned_frame_count;
  summary.backup_count += find_orphaned_backups(report, state).attempts.size();
  const DecisionLoss& loss = state.decision_loss;
  const bool is_report_current = report.incarnation == summary.incarnation &&
                                 report.view_position >= loss.command_position &&
                                 state.has_position(report.view_position);
  // A receiver that is not down may still present a loss that the log has not recorded.
  summary.may_have_unreported_frames =
      !is_report_current && (loss.command_count != 0 || summary.liveness != Liveness::kDown);
}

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
  }
  const auto is_needed = [&](SenderId sender_id) {
    return farm.is_sender_up(sender_id, now) &&
           (!state.run.is_active() || state.run.contains_sender(sender_id));
  };
  summary.is_ready = summary.is_up && record.is_selected && record.accepts_frames() &&
                     std::none_of(summary.disconnected_senders.begin(),
                                  summary.disconnected_senders.end(), is_needed);
  for (const FrameKey key : record.frames) {
    ++(state.frames.at(key).is_saved ? summary.saved_count : summary.building_count);
  }
  for (const auto& entry : state.moves) {
    summary.building_count += entry.second.receiver_id == receiver_id ? 1 : 0;
  }
  summary.backup_count = record.backups.size();
  summary.liveness = farm.get_receiver_liveness(state, receiver_id, now);
  summary.may_have_unreported_frames = record.is_retirement_uncertain;
  // A retired receiver's copies count as destroyed, and no report replaces its last one.
  if (!record.is_retired)
    add_orphaned_copies(state, farm.get_receiver(receiver_id).report, summary);
  return summary;
}

}  // namespace

ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now) {
  ClusterStatus status{
      .ledger_record_count = state.record_count, .run = state.run, .counters = state.counters};
  status.total_release_counts = state.total_release_counts;
  status.next_run_id = state.run_catalog.find_unused_run_id(state.run.run_id);
  for (const RunInfo& run : state.run_catalog.stopping_runs) {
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
    status.senders.back().is_discarding = status.senders.back().is_up && state.run.is_active() &&
                                          record.discards.is_discarding &&
                                          record.discards.run_id == state.run.run_id;
    status.senders.back().liveness = farm.get_sender_liveness(sender_id, now);
    status.senders.back().is_removed =
        state.listed_sender_count > 0 && index >= state.listed_sender_count;
  }
  for (std::size_t index = 0; index < state.receivers.size(); ++index) {
    status.receivers.push_back(
        summarize_receiver(state, farm, static_cast<ReceiverId>(index), now));
  }
  status.waiting_frames = list_waiting_frames(state, farm, now);
  return status;
}

}  // namespace tfb
