// The ledger: the effects of the committed commands, identical on every replica.
// Stored format: append alternatives at the end only.
#pragma once

#include <variant>

#include "base/time.h"
#include "protocol/discards.h"
#include "protocol/registration.h"
#include "protocol/worker_report.h"
#include "tfb/outcome.h"

namespace tfb {

struct LeaderElected {
  std::uint64_t term = 0;
  ReplicaIndex replica_index = 0;
};

struct SenderRegistered {
  SenderId sender_id{};
  Incarnation incarnation{};
  SenderProfile profile;
};

struct ReceiverRegistered {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  ReceiverProfile profile;
};

struct RunChanged {
  static constexpr std::size_t kVersion3FieldCount = 1;

  RunInfo run;
  bool is_restored = false;  // The run is of lost decisions, and does not become the latest.
};

// The payload_bytes of a frame that is assigned before every sender has reported its piece. Its
// frame_bytes is the size of the slot.
inline constexpr std::uint64_t kUnknownBytes = UINT64_MAX;

struct FrameAssigned {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  // The incarnation's assignment number, from 1, and the advertised limit that allowed it. Both
  // are 0 when a receiver fetches its own saved frame again, into the slot reserved for it.
  std::uint64_t number = 0;
  std::uint64_t credit_limit = 0;
  std::uint64_t frame_bytes = 0;    // With alignment.
  std::uint64_t payload_bytes = 0;  // Without alignment.
  bool is_saved = false;            // The attempt copies a frame that is already saved.
  std::chrono::microseconds age{};  // Since the frame's first piece.
};

enum class RevocationCause : std::uint8_t {
  kReceiverSilent,
  kReceiverDisconnected,
  kReceiverRestarted,
  kReceiverRetired,
  kMissingSenders,
  kSlowTransfer,
  kFrameDropped,
  kAssignedEarly,  // The frame was incomplete. A piece then did not come, or did not fit the slot.
  kSourceChanged,  // The frame is saved, and a new attempt copies it from elsewhere.
  kMoveCancelled,  // A returned frame stays with its owner.
  kRecordsLost,    // A recovery has lost the record of how the attempt ended.
  kCount
};

struct AttemptRevoked {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
  RevocationCause cause{};
  std::vector<SenderId> missing_senders;
};

// In place of an owner whose name a recovery has lost. No receiver has this id.
inline constexpr ReceiverId kUnknownReceiverId{UINT32_MAX};

struct FrameSaved {
  static constexpr std::size_t kVersion3FieldCount = 6;

  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
  std::uint64_t payload_bytes = 0;
  bool is_copy = false;  // The frame was saved before: this is no new outcome.
  std::chrono::microseconds age{};
  FrameDigest frame_digest{};
  // Lost decisions have saved it, and its id has another outcome or is outside its run. It implies
  // is_copy.
  bool is_late = false;
};

// The evidence against the nodes that a no_bandwidth or transfer_timeout drop names.
enum class Attribution : std::uint8_t {
  kNone,           // The reason says it, or the record is from a format version before 4.
  kUndetermined,   // There is no evidence, and no node is named.
  kUnreachable,    // They were down, silent, or cut off from the receivers.
  kLink,           // They have stated a queue on their link or uplink.
  kCpu,            // They have stated a queue for a CPU, or stalls. Also with missing_piece.
  kPath,           // Attempts waited between the senders and the receiver. Either may be healthy.
  kSchedulerLoad,  // With scheduler_unavailable: the leader's thread was saturated. It names no
                   // node.
  kCount
};

struct PieceSize {
  SenderId sender_id{};
  std::uint64_t size_bytes = 0;
};

// Of the frame of a frame_too_large drop.
struct FrameSize {
  std::uint64_t frame_bytes = 0;  // With the pieces' padding, as a slot must hold it.
  // Empty if an earlier leader has assigned the frame, because the log has only the sum.
  std::optional<PieceSize> largest_piece;
};

// The outcome of every frame in `range`.
struct FramesDropped {
  static constexpr std::size_t kVersion3FieldCount = 5;

  RunId run_id = 0;
  FrameRange range;
  Outcome reason{};
  // The responsible nodes. Both are empty if the reason names them: every receiver for no_credit
  // and frame_too_large, the schedulers for scheduler_unavailable, and none for outside_run.
  std::vector<SenderId> senders;
  std::optional<ReceiverId> receiver_id;
  Attribution attribution{};
  std::optional<FrameSize> size{};  // Empty in a record that a recovery has restored.
};

enum class ReleaseResult : std::uint8_t {
  kReconstructed,
  kFailed,   // Reconstruction exited max_delivery_count times while it held the frame.
  kLost,     // Both copies are destroyed.
  kUnknown,  // No copy is left, and a recovery may have lost the record of the release.
  kCount
};

struct FrameReleased {
  static constexpr std::size_t kVersion3FieldCount = 4;

  FrameKey key;
  ReceiverId receiver_id{};
  ReleaseResult result{};
  std::uint64_t payload_bytes = 0;
  FrameDigest frame_digest{};
  bool is_late = false;  // As in FrameSaved.
};

// An operator, or the receiver's own shutdown, changed a receiver.
struct ReceiverChanged {
  static constexpr std::size_t kVersion3FieldCount = 4;

  ReceiverId receiver_id{};
  bool is_draining = false;
  bool is_retired = false;
  double capacity_hz = 0;
  bool has_left = false;  // It implies is_retired. A later registration may reuse the job's id.
  // An operator has given it to this run, or with 0 to none. Nothing else has changed.
  std::optional<RunId> assigned_run_id;
  bool operator==(const ReceiverChanged&) const = default;
};

struct OperatorCommandLogged {
  std::string description;
};

enum class NodeRole : std::uint8_t { kScheduler, kSender, kReceiver, kCount };

enum class NodeCondition : std::uint8_t {
  kRecovered,         // The previous condition ended.
  kSilent,            // No report of the node reaches the leader, by any path.
  kDisconnected,      // The node's connection closed.
  kFull,              // A receiver has no free slot.
  kBrokenPath,        // A receiver has no connection to `senders`, which are up.
  kLeaderPath,        // The node's reports reach the leader only through other replicas.
  kReadoutLate,       // A sender is up, but lacks pieces that most senders have.
  kWorkerLost,        // A reconstruction worker exited while it held a frame.
  kConnectionsReset,  // Many receivers lost their connection to a sender that stayed up.
  kDecisionsLost,     // A sender has acted on decisions that this replica's recovered log lacks.
  kWorkerAbsent,      // A receiver offers a frame, but no client has its buffer open.
  kWorkerHung,        // A worker holds a frame, or takes none, for far longer than declared.
  kWorkersFailing,    // A receiver's workers exit on frames that other receivers reconstruct.
  kRegistrationLost,  // The node's next registration repeats one that a recovery has lost.
  kPaused,      // A receiver has measured a pause of its process after an outage of the schedulers.
  kSlowUplink,  // The leader limits the attempts behind the receiver's uplink.
  kCount
};

// An observation of the leader, for diagnosis. It changes no state.
struct ConditionObserved {
  static constexpr std::size_t kVersion3FieldCount = 4;

  NodeRole role{};
  std::uint32_t node_index = 0;  // A ReplicaIndex, SenderId or ReceiverId.
  NodeCondition condition{};
  std::vector<SenderId> senders;
  // With kRegistrationLost, RegisterSender::restart_age. With kPaused, as in PauseReport.
  std::optional<std::chrono::milliseconds> age;
  std::chrono::milliseconds duration{};  // With kPaused.
};

struct ListedSender {
  SenderId sender_id{};
  std::string name;
};

// The meaning of each SenderId from here on. It also follows the start of every run.
struct SendersListed {
  std::vector<ListedSender> senders;
};

// `run` takes over the frame ids of the previous run from its first_frame_id on. A RunChanged
// follows for each of the two.
struct RunContinued {
  RunId previous_run_id = 0;
  RunInfo run;
  std::vector<SenderId> excluded_senders;
  std::vector<SenderId> included_senders;
  bool is_automatic = false;  // Because of auto_exclude_after_s, in format version 3 or earlier.
};

// The active run has other senders from `first_frame_id` on. A frame that is or may be saved keeps
// its senders.
struct SendersChanged {
  RunInfo run;  // After the change.
  FrameId first_frame_id = 0;
  std::vector<SenderId> excluded_senders;
  std::vector<SenderId> included_senders;
  bool is_automatic = false;
  std::vector<std::string> sender_names;  // As in RunDescriptor.
};

// `receiver_id` copies a saved frame to its disk. The frame's release deletes its backups.
struct BackupAssigned {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::uint64_t frame_bytes = 0;
  std::optional<ReceiverId> source_id;  // Empty: the senders.
};

struct BackupSaved {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
};

enum class BackupDiscardCause : std::uint8_t {
  kStalled,
  kPieceMissing,  // A sender lacks its piece.
  kWriteFailed,   // For example, the disk is full.
  kFileLost,      // The file is missing or corrupt.
  kHolderRestarted,
  kHolderRetired,
  kReplaced,   // Enough other backups are on receivers in service.
  kDisplaced,  // It is a second backup, and another frame's first needs its disk space.
  kCount
};

struct BackupDiscarded {
  FrameKey key;
  AttemptId attempt{};
  ReceiverId receiver_id{};
  BackupDiscardCause cause{};
};

// The senders release a saved frame before reconstruction does: it has a backup, or one of them
// lacks its piece.
struct PiecesReleased {
  FrameKey key;
};

// Withdraws PiecesReleased, which `sender_id` has learned of late and has not applied.
struct PiecesRetained {
  FrameKey key;
  SenderId sender_id{};
};

// The last record of every frame in `range`: a recovery has lost their outcomes or releases.
struct FrameRecordsLost {
  static constexpr std::size_t kVersion3FieldCount = 3;

  RunId run_id = 0;
  FrameRange range;
  Outcome outcome{};  // kSaved if a node knows that much, and otherwise kUnknown.
  ReleaseResult result = ReleaseResult::kUnknown;  // With kSaved, a sender may know the release.
  // No decision is lost: these unsaved frames may have followed a provisional stop.
  bool is_unordered = false;
};

// The frames in `range` had their outcome before `run_id` took over their ids, and get no other.
// Their remaining records have the id of an earlier run of the series.
struct FramesInherited {
  RunId run_id = 0;
  FrameRange range;
  Outcome outcome{};
  RunId previous_run_id = 0;
};

// The end of a run is provisional if most of its senders were down at the stop. Their readouts may
// have published more, so the end can still move up, by dropped frames.
struct RunEndChanged {
  RunId run_id = 0;
  bool is_provisional = false;
  // Set if a late node has shown that a run whose stop a recovery has lost had further frames.
  std::optional<FrameId> end_frame_id;
};

// No replica led for `duration`, until `end_age` before this record.
struct OutageObserved {
  std::chrono::microseconds duration{};
  std::chrono::microseconds end_age{};
};

// The log cannot list a receiver's copy and has no release of it, so the copy is kept as a file.
struct CopyQuarantined {
  FrameKey key;
  ReceiverId receiver_id{};
  FrameDigest frame_digest{};
  bool is_backup = false;  // It stays in the backup directory.
};

// The first record of a forced recovery, or of a later restoration. The records from here on may
// replace others that a client has read. No release before format version 5 writes it.
struct RestorationBegun {
  // The highest id of the lost runs that no sender can describe any more, or 0. The ledger lacks
  // those runs.
  RunId max_omitted_run_id = 0;
};

using LedgerEvent =
    std::variant<LeaderElected, SenderRegistered, ReceiverRegistered, RunChanged, FrameAssigned,
                 AttemptRevoked, FrameSaved, FramesDropped, FrameReleased, ReceiverChanged,
                 OperatorCommandLogged, ConditionObserved, SendersListed, RunContinued,
                 BackupAssigned, BackupSaved, BackupDiscarded, PiecesReleased, FrameReturned,
                 PiecesDiscarded, FrameRecordsLost, FramesInherited, RunEndChanged, OutageObserved,
                 CopyQuarantined, SendersChanged, PiecesRetained, RestorationBegun>;

struct LedgerRecord {
  // The leader's wall clock at the proposal. For display only: it can step either way.
  std::chrono::microseconds unix_time{};
  LedgerEvent event;
};

}  // namespace tfb
