// The content of the decision log. Stored format: append alternatives at the end only.
#pragma once

#include "protocol/messages.h"
#include "protocol/operator_command.h"
#include "scheduler/state/backup_commands.h"
#include "scheduler/state/claim_commands.h"
#include "scheduler/state/decision_loss.h"
#include "scheduler/state/frame_moves.h"
#include "scheduler/state/operator_state.h"
#include "upgrade/version3_commands.h"

namespace tfb {

// Stride scheduling's clock. A receiver's turns are 1e9 / capacity_hz apart on it.
using VirtualTime = std::uint64_t;

struct BeginTerm {
  static constexpr std::size_t kVersion2FieldCount = 2;
  static constexpr std::size_t kVersion3FieldCount = 4;

  std::uint64_t term = 0;
  ReplicaIndex replica_index = 0;
  std::uint64_t copy_token = 0;  // Only in format version 3.
  // Random, so that two logs that continue one copy seldom repeat an attempt or an incarnation.
  LogPosition position_offset = 0;
  EpochId epoch_id{};
  // The leader's encoded ClusterState, unless that has_common_base. Every replica adopts it.
  Bytes base_state;
};

struct AssignFrame {
  static constexpr std::size_t kVersion1FieldCount = 10;
  static constexpr std::size_t kVersion3FieldCount = 11;

  FrameKey key;
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::uint64_t number = 0;
  std::uint64_t credit_limit = 0;
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  VirtualTime turn = 0;          // The receiver's turn that this assignment uses.
  VirtualTime virtual_time = 0;  // The earliest turn that was available.
  std::chrono::microseconds age{};
  // It repeats a lost decision. The receiver's return to service may be lost too.
  bool is_restored = false;
  std::uint64_t extent_offset = 0;  // On a receiver with buffer_bytes.
};

// Opens an attempt that copies a saved frame into the slot that its receiver has reserved.
struct RefetchFrame {
  static constexpr std::size_t kVersion1FieldCount = 2;
  FrameKey key;
  Incarnation incarnation{};
  // Of the report that lists the frame as missing. A save after it makes the report obsolete.
  LogPosition view_position = UINT64_MAX;
};

struct RevokeAttempt {
  FrameKey key;
  AttemptId attempt{};
  RevocationCause cause{};
  std::vector<SenderId> missing_senders;
};

struct SaveFrame {
  static constexpr std::size_t kVersion3FieldCount = 3;

  FrameKey key;
  AttemptId attempt{};
  std::chrono::microseconds age{};
  FrameDigest frame_digest{};
};

// The digest of a frame that format version 3 or earlier has saved, from its owner's slot.
struct RecordDigest {
  FrameKey key;
  Incarnation incarnation{};
  FrameDigest frame_digest{};
};

// Drops the frames in `range` that have no outcome.
struct DropFrames {
  static constexpr std::size_t kVersion2FieldCount = 4;
  static constexpr std::size_t kVersion3FieldCount = 5;
  RunId run_id = 0;
  FrameRange range;
  Outcome reason{};
  std::vector<SenderId> senders;
  // Without an attribution, a transfer_timeout names the frame's own receiver if it has one.
  std::optional<ReceiverId> receiver_id;
  Attribution attribution{};
  std::optional<FrameSize> size{};  // Only for frame_too_large.
};

struct ReleaseFrame {
  FrameKey key;
  Incarnation incarnation{};
  ReleaseResult result{};
};

// The receiver's current process takes no more frames.
struct ShutDownReceiver {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
};

// Forgets a job that has shut down or is retired, and has no frame or backup.
struct RemoveReceiver {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
};

// Retires a job whose lease has expired. See FrameCopies::unlisted_holder_names.
struct RetireJob {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
};

// The job may offer frames for most of its retire_after from the time of `lease_token`.
struct RenewLease {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  LeaseToken lease_token{};
};

// Asks a receiver for a report, through every replica that can reach it.
struct ProbeReceiver {
  ReceiverId receiver_id{};
};

// Adds `duration` to ReceiverRecord::unheard_duration of `receiver_ids`, and resets that of the
// others.
struct RecordSilence {
  std::vector<ReceiverId> receiver_ids;  // Ascending.
  std::chrono::milliseconds duration{};
};

// Every sender has now reported its piece of a frame that was assigned with kUnknownBytes.
struct CompleteFrame {
  FrameKey key;
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
};

// The senders of the leader's cluster file. It applies unless it moves a sender of an active run.
struct ListSenders {
  std::vector<std::string> names;  // Indexed by SenderId.
};

// Ends the running run at `run.first_frame_id`, and starts `run` there.
struct ContinueRun {
  static constexpr std::size_t kVersion3FieldCount = 3;

  RunId previous_run_id = 0;
  RunInfo run;
  bool is_automatic = false;
  // As in RunCatalog::Entry. A restoration sets it, because `run` may have later sender sets.
  std::optional<bool> changes_senders;
};

// Gives the frames of the latest run from `first_frame_id` on other senders.
struct ChangeSenders {
  RunId run_id = 0;
  FrameId first_frame_id = 0;
  std::vector<SenderId> senders;
  bool is_automatic = false;
  std::map<std::string, std::uint32_t> auto_exclusion_counts;  // As in RunInfo.
};

// Repeats the lost ChangeSenders commands that have led to `descriptor`.
struct RestoreSenderSets {
  RunDescriptor descriptor;
};

// Without a value: SetRunStart will follow, once the readouts' frame ids are known.
struct SetRunStart {
  RunId run_id = 0;
  std::optional<FrameId> first_frame_id;
};

// The readouts will publish no more frames below the end of the stopping run.
struct ReachRunEnd {
  RunId run_id = 0;
};

// Precedes a stop while `senders`, which are most of the run's, are down.
struct OpenRunEnd {
  static constexpr std::size_t kVersion3FieldCount = 2;

  RunId run_id = 0;
  std::vector<SenderId> senders;
  std::uint64_t term = 0;
};

// Makes the provisional end of the stopped run final, and raises it to `min_end_frame_id`.
struct ConfirmRunEnd {
  static constexpr std::size_t kVersion3FieldCount = 3;

  RunId run_id = 0;
  FrameId min_end_frame_id = 0;
  FrameId first_frame_id = 0;  // For a run that has stopped with an open start and no frame.
  FrameId first_unordered_id = UINT64_MAX;  // As in StopReport. Their outcome is kUnknown.
};

// Gives receivers to an active run, or with run_id 0 to none. Each first releases its frames of
// another partition.
struct AssignReceivers {
  RunId run_id = 0;
  std::vector<ReceiverId> receiver_ids;
};

// The readouts of `senders` have jumped to these ids, which the others have not reached. The frames
// get no outcome, so the run can still build them.
struct DiscardEarlyPieces {
  RunId run_id = 0;
  FrameRange range;
  std::vector<SenderId> senders;
};

struct TestPaths {
  std::vector<SenderId> senders;  // As in PathTest, like the next.
  std::uint32_t group_count = 1;
};

// The next three stand for the commands of consecutive frames; see range_commands.h.
struct AssignFrameRange {
  struct Frame {
    static constexpr bool kIsPositional = true;

    std::uint64_t frame_bytes = 0;
    std::uint64_t payload_bytes = 0;
    std::chrono::microseconds age{};
    std::uint64_t extent_offset = 0;
  };

  AssignFrame first;
  VirtualTime stride = 0;
  std::vector<Frame> next_frames;
};

struct SaveFrameRange {
  struct Frame {
    static constexpr bool kIsPositional = true;

    std::chrono::microseconds age{};
    FrameDigest frame_digest{};
  };

  SaveFrame first;
  std::vector<Frame> next_frames;
};

struct ReleaseFrameRange {
  ReleaseFrame first;
  std::uint8_t next_frame_count = 0;
};

using Command = std::variant<
    BeginTerm, RegisterSender, RegisterReceiver, AssignFrame, RefetchFrame, RevokeAttempt,
    SaveFrame, DropFrames, ReleaseFrame, ShutDownReceiver, ProbeReceiver, RunChanged,
    ReceiverChanged, OperatorCommandLogged, ConditionObserved, MoveReplica, CompleteFrame,
    ListSenders, ContinueRun, SetRunStart, AssignBackup, SaveBackup, DiscardBackup, ReleasePieces,
    ChangeSource, AbandonFrame, BeginMove, FinishMove, CancelMove, AllowQuarantine, SetWorkerFault,
    DiscardReport, RecordLoss, SettleFrames, DeferDelivery, RestoreBackup, RestoreOwner,
    RelocateBackup, ReachRunEnd, RecordDeliveries, RestoreFrame, RecordLostRun, ChangeCopyAddress,
    FramesInherited, OpenRunEnd, ConfirmRunEnd, TestPaths, ReinstateRun, RecordDigest,
    SetPendingRun, RecordRequest, OutageObserved, BeginRestoration, ExtendLineage, MergeSummary,
    RecordConflicts, EndRestoration, AttachCopy, AdoptFrame, DisownFrame, SetVerdicts, RequeueFrame,
    RecordSilence, RemoveReceiver, RenewLease, ChangeSenders, RestoreSenderSets, AssignFrameRange,
    SaveFrameRange, ReleaseFrameRange, AssignReceivers, RetireJob, DiscardEarlyPieces,
    RetainPieces>;

// The version of CommandBatch and of ClusterState, which is the snapshot.
inline constexpr std::uint32_t kStateFormatVersion = 5;

struct CommandBatch {
  static constexpr bool kIsPositional = true;  // Every release finds format_version first.
  static constexpr std::size_t kVersion3FieldCount = 3;

  std::uint32_t format_version = kStateFormatVersion;
  std::chrono::microseconds unix_time{};
  std::vector<Command> commands;
  // The preceding entries that the leader had not committed when it submitted this one.
  std::optional<std::uint64_t> uncommitted_entry_count;
};

}  // namespace tfb
