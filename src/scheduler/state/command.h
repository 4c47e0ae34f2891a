// The content of the decision log. Stored format: append alternatives at the end only.
#pragma once

#include "protocol/messages.h"
#include "protocol/operator_command.h"
#include "scheduler/state/backup_commands.h"
#include "scheduler/state/decision_loss.h"
#include "scheduler/state/frame_moves.h"

namespace tfb {

// Stride scheduling's clock. A receiver's turns are 1e9 / capacity_hz apart on it.
using VirtualTime = std::uint64_t;

struct BeginTerm {
  static constexpr std::size_t kVersion2FieldCount = 2;

  std::uint64_t term = 0;
  ReplicaIndex replica_index = 0;
  std::uint64_t copy_token = 0;  // Random. It applies if the log has none yet.
  // Two logs that continue one copy have the same terms. The later one must have higher positions.
  // See DecisionLoss::get_position_offset.
  LogPosition position_offset = 0;
};

struct AssignFrame {
  static constexpr std::size_t kVersion1FieldCount = 10;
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
  FrameKey key;
  AttemptId attempt{};
  std::chrono::microseconds age{};
};

// Drops the frames in `range` that have no outcome.
struct DropFrames {
  static constexpr std::size_t kVersion2FieldCount = 4;
  RunId run_id = 0;
  FrameRange range;
  Outcome reason{};
  std::vector<SenderId> senders;
  std::optional<ReceiverId> receiver_id;  // Named unless the frame has a receiver of its own.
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

// Asks a receiver for a report, through every replica that can reach it.
struct ProbeReceiver {
  ReceiverId receiver_id{};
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
  RunId previous_run_id = 0;
  RunInfo run;
  bool is_automatic = false;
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
  RunId run_id = 0;
  std::vector<SenderId> senders;
};

// Makes the provisional end of the stopped run final, and raises it to `min_end_frame_id`.
struct ConfirmRunEnd {
  RunId run_id = 0;
  FrameId min_end_frame_id = 0;
  FrameId first_frame_id = 0;  // For a run that has stopped with an open start and no frame.
};

struct TestPaths {
  std::vector<SenderId> senders;  // As in PathTest, like the next.
  std::uint32_t group_count = 1;
};

// Makes a stopped run the latest again, after the restoration of runs that came before it.
struct ReinstateRun {
  RunInfo run;
  RunCounters counters;
};

using Command = std::variant<
    BeginTerm, RegisterSender, RegisterReceiver, AssignFrame, RefetchFrame, RevokeAttempt,
    SaveFrame, DropFrames, ReleaseFrame, ShutDownReceiver, ProbeReceiver, RunChanged,
    ReceiverChanged, OperatorCommandLogged, ConditionObserved, MoveReplica, CompleteFrame,
    ListSenders, ContinueRun, SetRunStart, AssignBackup, SaveBackup, DiscardBackup, ReleasePieces,
    ChangeSource, AbandonFrame, BeginMove, FinishMove, CancelMove, AllowQuarantine, SetWorkerFault,
    DiscardReport, RecordLoss, SettleFrames, DeferDelivery, RestoreBackup, RestoreOwner,
    RelocateBackup, ReachRunEnd, RecordDeliveries, RestoreFrame, RecordLostRun, ChangeCopyAddress,
    FramesInherited, OpenRunEnd, ConfirmRunEnd, TestPaths, ReinstateRun>;

// The version of CommandBatch and of ClusterState, which is the snapshot.
inline constexpr std::uint32_t kStateFormatVersion = 3;

struct CommandBatch {
  std::uint32_t format_version = kStateFormatVersion;
  std::chrono::microseconds unix_time{};
  std::vector<Command> commands;
};

}  // namespace tfb
