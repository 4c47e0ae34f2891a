#pragma once

#include <utility>

#include "scheduler/state/cluster_state.h"

namespace tfb {

// One method per command. Each checks all its conditions before it changes anything.
class Transition {
 public:
  Transition(ClusterState& state, Effects& effects)
      : state_(state), effects_(effects), position_(state.position + 1) {}

  bool operator()(const BeginTerm& command);
  bool operator()(const RegisterSender& command);
  bool operator()(const RegisterReceiver& command);
  bool operator()(const AssignFrame& command);
  bool operator()(const CompleteFrame& command);
  bool operator()(const RefetchFrame& command);
  bool operator()(const RevokeAttempt& command);
  bool operator()(const SaveFrame& command);
  bool operator()(const DropFrames& command);
  bool operator()(const ReleaseFrame& command);
  bool operator()(const ShutDownReceiver& command);
  bool operator()(const ProbeReceiver& command);
  bool operator()(const TestPaths& command);
  bool operator()(const RunChanged& command);
  bool operator()(const ContinueRun& command);
  bool operator()(const SetRunStart& command);
  bool operator()(const ReachRunEnd& command);
  bool operator()(const FramesInherited& command);
  bool operator()(const OpenRunEnd& command);
  bool operator()(const ConfirmRunEnd& command);
  bool operator()(const ListSenders& command);
  bool operator()(const ReceiverChanged& command);
  bool operator()(const OperatorCommandLogged& command) { return emit_event(command); }
  bool operator()(const MoveReplica& command);
  bool operator()(const ConditionObserved& command);
  bool operator()(const DiscardReport& command);
  bool operator()(const AssignBackup& command);
  bool operator()(const SaveBackup& command);
  bool operator()(const RestoreBackup& command);
  bool operator()(const DiscardBackup& command);
  bool operator()(const RelocateBackup& command);
  bool operator()(const ChangeCopyAddress& command);
  bool operator()(const ReleasePieces& command);
  bool operator()(const ChangeSource& command);
  bool operator()(const AbandonFrame& command);
  bool operator()(const BeginMove& command);
  bool operator()(const FinishMove& command);
  bool operator()(const CancelMove& command);
  bool operator()(const AllowQuarantine& command);
  bool operator()(const RecordDeliveries& command);
  bool operator()(const DeferDelivery& command);
  bool operator()(const SetWorkerFault& command);
  bool operator()(const RecordLoss& command);
  bool operator()(const SettleFrames& command);
  bool operator()(const RestoreOwner& command);
  bool operator()(const RestoreFrame& command);
  bool operator()(const RecordLostRun& command);
  bool operator()(const ReinstateRun& command);

 private:
  bool emit_event(LedgerEvent event) {
    effects_.events.push_back(std::move(event));
    ++state_.record_count;
    return true;
  }
  void count_releases(RunId run_id, ReleaseResult result, std::uint64_t frame_count) {
    state_.total_release_counts.at(to_integer(result)) += frame_count;
    if (run_id != state_.run.run_id) return;
    state_.counters.release_counts.at(to_integer(result)) += frame_count;
  }
  bool has_receiver(ReceiverId id) const { return to_integer(id) < state_.receivers.size(); }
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
  void discard_backups(ReceiverId holder_id, BackupDiscardCause cause);
  void add_receiver(const ReceiverProfile& profile);
  void set_capacity(ReceiverRecord& receiver, double capacity_hz) const;
  void end_attempt(FrameKey key, RevocationCause cause, const std::vector<SenderId>& senders);
  void end_attempts(ReceiverId receiver_id, RevocationCause cause);
  void record_first_save(FrameKey key, FrameRecord& frame);
  void record_outcome(RunFrames frames, Outcome outcome);
  void drop_range(RunFrames frames, Outcome reason, const std::vector<SenderId>& senders,
                  std::optional<ReceiverId> receiver_id = {});
  RunInfo* find_active_run(RunId run_id);
  bool start_run(const RunInfo& run);
  bool stop_run(RunInfo run, FrameId end_frame_id);
  bool change_run(RunInfo run);
  void confirm_run_end(const ConfirmRunEnd& command = {});
  std::vector<FrameKey> list_unsaved_frames(RunId run_id, FrameId first_frame_id) const;
  bool has_undecided_frames(const RunInfo& run) const;
  bool emit_sender_list();
  void set_worker_fault(ReceiverId receiver_id, WorkerFault fault);
  void cancel_move(FrameKey key);
  // Those from and to the receiver.
  void cancel_moves(ReceiverId receiver_id);
  void reset_delivery_counts(FrameKey key);
  void attribute_failures(FrameKey key, ReceiverId owner_id, ReleaseResult result);
  void skip_positions(LogPosition base_position, LogPosition position_offset);
  bool may_have_lost_outcomes(RunFrames frames) const;
  void add_unrecorded_frames(RunFrames frames);
  bool raise_presumed_end(RunId run_id, FrameId end);
  void settle_range(RunFrames frames, Outcome outcome);

  ClusterState& state_;
  Effects& effects_;
  LogPosition position_;  // Of the command.
};

}  // namespace tfb
