#pragma once

#include <utility>

#include "scheduler/state/cluster_state.h"

namespace tfb {

// One method per command. Each checks all its conditions before it changes anything.
class Transition {
 public:
  Transition(ClusterState& state, Effects& effects, std::uint32_t format_version)
      : state_(state),
        effects_(effects),
        position_(state.position + 1),
        format_version_(format_version) {}

  bool operator()(const BeginTerm& command);
  bool operator()(const RegisterSender& command);
  bool operator()(const RegisterReceiver& command);
  bool operator()(const AssignFrame& command);
  bool operator()(const CompleteFrame& command);
  // apply_command expands these before it creates a Transition.
  bool operator()(const AssignFrameRange& /*command*/) { return false; }
  bool operator()(const SaveFrameRange& /*command*/) { return false; }
  bool operator()(const ReleaseFrameRange& /*command*/) { return false; }
  bool operator()(const RefetchFrame& command);
  bool operator()(const RevokeAttempt& command);
  bool operator()(const SaveFrame& command);
  bool operator()(const RecordDigest& command);
  bool operator()(const DropFrames& command);
  bool operator()(const ReleaseFrame& command);
  bool operator()(const ShutDownReceiver& command);
  bool operator()(const RemoveReceiver& command);
  bool operator()(const RetireJob& command);
  bool operator()(const RenewLease& command);
  bool operator()(const RecordSilence& command);
  bool operator()(const ProbeReceiver& command);
  bool operator()(const TestPaths& command);
  bool operator()(const RunChanged& command);
  bool operator()(const ContinueRun& command);
  bool operator()(const ChangeSenders& command);
  bool operator()(const RestoreSenderSets& command);
  bool operator()(const SetRunStart& command);
  bool operator()(const ReachRunEnd& command);
  bool operator()(const FramesInherited& command);
  bool operator()(const OpenRunEnd& command);
  bool operator()(const ConfirmRunEnd& command);
  bool operator()(const ListSenders& command);
  bool operator()(const AssignReceivers& command);
  bool operator()(const ReceiverChanged& command);
  bool operator()(const OperatorCommandLogged& command) { return emit_event(command); }
  bool operator()(const SetPendingRun& command);
  bool operator()(const RecordRequest& command);
  bool operator()(const OutageObserved& command) { return emit_event(command); }
  bool operator()(const MoveReplica& command);
  bool operator()(const ConditionObserved& command);
  bool operator()(const DiscardReport& command);
  bool operator()(const DiscardEarlyPieces& command);
  bool operator()(const AssignBackup& command);
  bool operator()(const SaveBackup& command);
  bool operator()(const RestoreBackup& command);
  bool operator()(const DiscardBackup& command);
  bool operator()(const AttachCopy& command);
  bool operator()(const AdoptFrame& command);
  bool operator()(const DisownFrame& command);
  bool operator()(const SetVerdicts& command);
  bool operator()(const RelocateBackup& command);
  bool operator()(const ChangeCopyAddress& command);
  bool operator()(const ReleasePieces& command);
  bool operator()(const RetainPieces& command);
  bool operator()(const ChangeSource& command);
  bool operator()(const AbandonFrame& command);
  bool operator()(const BeginMove& command);
  bool operator()(const FinishMove& command);
  bool operator()(const CancelMove& command);
  bool operator()(const AllowQuarantine& command);
  bool operator()(const RecordDeliveries& command);
  bool operator()(const RequeueFrame& command);
  bool operator()(const DeferDelivery& command);
  bool operator()(const SetWorkerFault& command);
  bool operator()(const RecordLoss& command);
  bool operator()(const SettleFrames& command);
  bool operator()(const BeginRestoration& command);
  bool operator()(const ExtendLineage& command);
  bool operator()(const MergeSummary& command);
  bool operator()(const RecordConflicts& command);
  bool operator()(const EndRestoration& command);
  bool operator()(const RestoreOwner& command);
  bool operator()(const RestoreFrame& command);
  bool operator()(const RecordLostRun& command);
  bool operator()(const ReinstateRun& command);

  // Call after each command, with the size of Effects::changed_receivers before it.
  void finish_receiver_moves(std::size_t first_index);

 private:
  bool emit_event(LedgerEvent event) {
    effects_.events.push_back(std::move(event));
    ++state_.record_count;
    return true;
  }
  // A late frame counts for no run.
  void count_releases(std::optional<RunId> run_id, ReleaseResult result,
                      std::uint64_t frame_count) {
    state_.total_release_counts.at(to_integer(result)) += frame_count;
    if (PartitionState* partition = run_id ? find_partition(*run_id) : nullptr)
      partition->counters.release_counts.at(to_integer(result)) += frame_count;
  }
  // Returns nullptr unless `run_id` is a partition's latest run.
  PartitionState* find_partition(RunId run_id) {
    for (PartitionState& partition : state_.partitions) {
      if (partition.run.run_id == run_id) return &partition;
    }
    return nullptr;
  }
  // Requires an active run.
  PartitionState& get_partition(RunId run_id) {
    return state_.partitions.at(state_.find_active_run(run_id)->partition_index);
  }
  bool has_receiver(ReceiverId id) const {
    return to_integer(id) < state_.receivers.size() && !get_receiver(id).has_left;
  }
  bool has_incarnation(ReceiverId id, Incarnation incarnation) const {
    return has_receiver(id) && get_receiver(id).incarnation == incarnation;
  }
  const ReceiverRecord& get_receiver(ReceiverId id) const { return state_.get_receiver(id); }
  ReceiverRecord& change_receiver(ReceiverId id) {
    effects_.changed_receivers.push_back(id);
    return state_.receivers.at(to_integer(id));
  }
  FrameRecord* find_attempt(FrameKey key, AttemptId attempt);
  FrameRecord* find_saved_frame(FrameKey key, Incarnation incarnation);
  FrameRecord* find_saved_frame(FrameKey key);
  bool begin_refetch(FrameKey key, FrameRecord& frame, std::optional<ReceiverId> source_id);
  void release_frame(FrameKey key, ReceiverId owner_id, ReleaseResult result);
  static std::optional<ReceiverId> choose_source(const FrameRecord& frame);
  bool add_backup(FrameKey key, const BackupRecord& backup);
  // From their holders, before the frame is erased.
  void remove_backups(FrameKey key);
  bool can_hold_copy(const AttachCopy& copy) const;
  bool attach_slot(ReceiverId receiver_id, const CopyClaim& claim);
  bool attach_backup(ReceiverId holder_id, const CopyClaim& claim);
  void remove_owner(FrameKey key, ReturnCause cause);
  // Call when the partition's latest run has stopped. See ReceiverRecord::stopped_run_ids.
  void record_run_receivers(const PartitionState& partition);
  const PartitionState& get_version4_serving_partition(RunId run_id) const;
  void discard_backups(ReceiverId holder_id, BackupDiscardCause cause);
  void adopt_base_state(const Bytes& encoded_state);
  void upgrade_version4_runs();
  bool add_receiver(const RegisterReceiver& registration);
  std::optional<ReceiverId> take_reusable_id();
  // Call when a frame has lost its owner, unless it is requeued.
  void record_former_owner(FrameKey key, ReceiverId owner_id);
  void index_version4_former_owners();
  void list_version4_retired_jobs();
  void set_capacity(ReceiverRecord& receiver, double capacity_hz) const;
  // The only writer of FrameRecord::attempt. Call it again if the frame's size changes.
  void set_attempt(FrameKey key, FrameRecord& frame, AttemptId attempt);
  void end_attempt(FrameKey key, RevocationCause cause, const std::vector<SenderId>& senders);
  void end_attempts(ReceiverId receiver_id, RevocationCause cause);
  void record_first_save(FrameKey key, FrameRecord& frame);
  void record_outcome(RunFrames frames, Outcome outcome);
  void drop_range(RunFrames frames, Outcome reason, const std::vector<SenderId>& senders,
                  std::optional<ReceiverId> receiver_id = {}, Attribution attribution = {},
                  const std::optional<FrameSize>& size = {});
  bool drop_frames_of_set(const DropFrames& command, RunFrames frames,
                          const std::vector<SenderId>& set);
  void inherit_drops(RunFrames frames);
  RunInfo* find_active_run(RunId run_id);
  bool start_run(const RunInfo& run);
  // False if another partition owns one of `senders`. A restoration repeats what was checked.
  bool can_take_senders(PartitionIndex index, const std::vector<SenderId>& senders) const;
  bool can_take_receivers(const RunInfo& run) const;
  // No sender answers for the provisional end of a partition that it has left.
  void take_senders(PartitionIndex index, const std::vector<SenderId>& senders);
  void select_receivers(const PartitionState& partition, bool is_continuation);
  // By the selectors, unless an operator has assigned the receiver.
  void select_partition(ReceiverId id);
  void move_receiver(ReceiverId id, PartitionIndex index, bool awaits_releases);
  bool stop_run(RunInfo run, FrameId end_frame_id);
  bool change_run(RunInfo run);
  void confirm_run_end(PartitionState& partition, const ConfirmRunEnd& command = {});
  std::vector<FrameKey> list_unsaved_frames(RunId run_id, FrameId first_frame_id,
                                            FrameId last_frame_id = kMaxFrameId) const;
  bool has_undecided_frames(const RunInfo& run) const;
  bool emit_sender_list();
  // `next` is the latest run with other sets, which differ from `first_frame_id` on.
  bool apply_sender_sets(RunInfo next, FrameId first_frame_id, bool is_automatic);
  // Requires the run's entries in run_senders and run_piece_ids.
  void map_sender_sets(const RunInfo& run);
  // The log of `descriptor` has saved the frame, perhaps with other senders than this one has.
  void restore_frame_senders(const RunDescriptor& descriptor, FrameId frame_id);
  void set_worker_fault(ReceiverId receiver_id, WorkerFault fault);
  // No saved frame of its former runs reaches a receiver that AssignReceivers gives to `partition`,
  // or to none. Returns false if nothing changes.
  bool leave_former_runs(ReceiverId id, const PartitionState* partition);
  void cancel_move(FrameKey key);
  // Those from and to the receiver.
  void cancel_moves(ReceiverId receiver_id);
  // Call it before a frame gets an owner or is erased. Returns false if it was not requeued.
  bool end_requeue(FrameKey key);
  void reset_delivery_counts(FrameKey key, bool keeps_refetch_count = false);
  void attribute_failures(FrameKey key, ReceiverId owner_id, ReleaseResult result);
  void skip_positions(LogPosition base_position, LogPosition position_offset);
  bool may_have_lost_outcomes(RunFrames frames) const;
  void add_unrecorded_frames(RunFrames frames);
  bool raise_presumed_end(RunId run_id, FrameId end);
  void settle_range(RunFrames frames, Outcome outcome,
                    ReleaseResult result = ReleaseResult::kUnknown);
  void record_release(RunFrames frames, ReleaseResult result);
  void begin_epoch(EpochId epoch_id, LogPosition min_position, LogPosition position_offset);
  void begin_version3_term(const BeginTerm& command);
  void describe_version3_runs();
  // Returns false, and changes nothing, if the run's id is used by another run. Otherwise the run
  // can have frames. An unknown run is added as stopped; without an end, its range is empty.
  // Without senders it is only reserved, and a later descriptor or start completes it.
  bool add_run(const RunDescriptor& descriptor);
  void end_reservation(RunId run_id);
  void merge_span(const RunInfo& run, const MergeSummary::Span& span);
  void merge_span_beyond_end(const RunInfo& run, const MergeSummary::Span& span);
  void add_stopped_run(RunDescriptor descriptor);
  void map_run_senders(const RunDescriptor& descriptor);
  // Adds a saved frame without an owner. Requires its run, and that no saved frame has `key`.
  void restore_frame(FrameKey key, const UnreleasedFrame& restored);

  ClusterState& state_;
  Effects& effects_;
  LogPosition position_;  // Of the command.
  // Of its batch. An entry of an earlier release must replay to the same ledger records.
  std::uint32_t format_version_;
};

}  // namespace tfb
