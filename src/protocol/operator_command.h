// Operator commands that change state, and the status that a replica reports.
#pragma once

#include <array>
#include <variant>

#include "protocol/histogram.h"
#include "protocol/ledger_record.h"
#include "protocol/waiting_frame.h"

namespace tfb {

struct StartRunRequest {
  std::optional<RunId> run_id;  // Default: the previous run's, plus 1.
  FrameId first_frame_id = 0;
  NodeSelector senders;
  NodeSelector receivers;
  // Start although a selected receiver is not ready. Every selected sender must be ready.
  bool allow_unready_receivers = false;
  // The run begins at the first frame that the readouts publish for it, from first_frame_id on.
  bool is_start_open = false;
  bool waits_for_nodes =
      false;  // Nodes that are not ready defer the request instead of refusing it.
};

// Follows the latest run with one that has other senders or another id. That run continues an
// active one at a frame boundary if it can, and is otherwise pending until the latest run has
// stopped. With `keeps_run_id`, the active run itself has the other senders from that boundary on.
struct ContinueRunRequest {
  bool selects_sender(const std::string& name, bool is_in_run) const {
    if (is_in_run) return matches_selector({.excluded_name_patterns = excluded_patterns}, name, {});
    return !included_patterns.empty() &&
           matches_selector({included_patterns, {}, excluded_patterns}, name, {});
  }

  RunId previous_run_id = 0;  // Any run of the series. With 0, the only active run.
  std::optional<RunId> run_id;
  std::vector<std::string> excluded_patterns;
  std::vector<std::string> included_patterns;
  bool allow_unready_receivers = false;   // Also if some cannot reach an included sender.
  std::optional<FrameId> first_frame_id;  // Stops the run, and begins the next one at this id.
  bool waits_for_nodes = false;           // As in StartRunRequest.
  bool keeps_run_id = false;              // `run_id` and `first_frame_id` are then ignored.
};

struct StopRunRequest {
  std::optional<FrameId> last_frame_id;  // Default: the newest frame that the senders have.
  // Drop the incomplete frames now, instead of at their deadline.
  bool drop_incomplete_frames = false;
  // Default: the only active run, or the latest. Of the later runs, only those that change its
  // senders are affected.
  std::optional<RunId> run_id;
  // The readouts will publish no more, so the ids up to `last_frame_id` are not awaited.
  bool has_readout_ended = false;
  // If most senders are silent, stop at a provisional end instead of waiting for them.
  bool accepts_provisional_end = false;
};

// Gives receivers to an active run. Each first releases its frames of another run.
struct AssignRequest {
  std::optional<RunId> run_id;  // Default: the only active run. With 0, they leave their runs.
  NodeSelector receivers;
  bool is_forced = false;  // As in DrainRequest, like the next.
  std::vector<std::string> required_names;
};

struct DrainRequest {
  NodeSelector receivers;
  bool is_draining = true;  // false undrains.
  bool is_forced = false;   // Also if the remaining capacity is below the frame rate.
  // The selected receivers of the client's cluster file. Each must have registered.
  std::vector<std::string> required_names;
};

struct SetCapacityRequest {
  NodeSelector receivers;
  double capacity_hz = 0;
  std::vector<std::string> required_names;  // As in DrainRequest.
};

struct RetireRequest {
  NodeSelector receivers;
};

// Nodes connect to the replica at `address` from now on.
struct MoveReplica {
  ReplicaIndex replica_index = 0;
  std::string address;  // HOST:PORT.
};

// Records saved frames as lost.
struct AbandonRequest {
  RunId run_id = 0;
  std::optional<FrameId>
      frame_id;  // Default: those that wait for senders or holders that are down.
};

enum class WaitGoal : std::uint8_t {
  kNone,
  kRunStarted,
  kRunStopped,         // With the runs that continue it with other senders.
  kBoundaryPassed,     // Every frame below the latest boundary has an outcome.
  kReceiversEmpty,     // They are draining, and hold no frame and no backup.
  kReceiversAssigned,  // They take the run's frames; without a run, they hold no frame.
  kCount
};

// Asks whether the committed state meets the goal of a committed request. The answer is kDone if
// the goal is reached, kRefused if it is cancelled, and kNotLeader while it is pending.
struct WaitRequest {
  WaitGoal goal{};
  RunId run_id = 0;
  NodeSelector receivers;
  LogPosition position = 0;  // Of that request. An earlier state gives no answer.
};

struct OperatorCommand {
  std::string description;  // Who ran which command line; written to the ledger.
  std::variant<StartRunRequest, StopRunRequest, DrainRequest, SetCapacityRequest, RetireRequest,
               MoveReplica, ContinueRunRequest, AbandonRequest, WaitRequest, AssignRequest>
      request;
  // Random, and equal in each retry, so that the request takes effect once. 0 means none.
  std::uint64_t request_token = 0;
};

enum class CommandStatus : std::uint8_t {
  kDone,     // Committed, or the state was already as requested.
  kRefused,  // `message` has the cause. Nothing changed.
  // Repeat at `leader_index`, or later. With a `message`, the leader lacks evidence for a decision,
  // and nothing changed. Otherwise the command may have been committed.
  kNotLeader,
  kCount
};

// Selected nodes on which a successful request does not have its usual effect.
struct CommandWarning {
  std::string message;
  std::vector<std::string> node_names;
};

struct CommandResult {
  CommandStatus status{};
  std::string message;
  std::optional<ReplicaIndex> leader_index;
  std::vector<std::string> node_names;  // The changed nodes, or those that caused the refusal.
  RunInfo run;
  std::vector<CommandWarning> warnings;
  WaitRequest wait;  // Awaits the remaining effects of the request.
};

// What a replica can prove about a node. A node that it has had no time to hear is kUnknown.
enum class Liveness : std::uint8_t { kUnknown, kUp, kDown, kCount };

struct SenderSummary {
  SenderProfile profile;
  Incarnation incarnation{};
  bool is_up = false;
  NodeCondition condition{};  // kRecovered if there is none.
  std::uint64_t held_piece_count = 0;
  std::uint64_t held_bytes = 0;
  bool is_discarding = false;   // See DiscardReport.
  bool is_removed = false;      // From the cluster file; frames of earlier runs still refer to it.
  bool is_unreachable = false;  // It is up, but no receiver that is up reaches it.
  bool is_auto_excluded = false;        // From the active run.
  std::uint64_t saved_frame_count = 0;  // The frames of the active run that have its piece.
  std::uint64_t drop_count = 0;         // See OperatorState::sender_drop_counts.
  RunId run_id = 0;  // The active run that is_auto_excluded and saved_frame_count are about.
};

struct ReceiverSummary {
  std::uint32_t get_usable_slot_count() const { return profile.slot_count - unusable_slot_count; }

  ReceiverProfile profile;  // capacity_hz is the value in force.
  Incarnation incarnation{};
  bool is_up = false;
  bool is_ready = false;  // Up, selected by the run and able to take frames, slots aside.
  bool is_draining = false;
  bool is_retired = false;
  NodeCondition condition{};
  std::uint32_t building_count = 0;
  std::uint32_t saved_count = 0;  // Saved and not released, with the claimed slots.
  std::vector<SenderId> disconnected_senders;
  std::vector<HungWorker> hung_workers;
  std::uint32_t backup_count = 0;
  Liveness liveness{};
  std::vector<SenderId> closed_senders;  // As in ReceiverReport.
  // It may have unconfirmed copies that saved_count and backup_count lack.
  bool may_have_unreported_frames = false;
  std::uint32_t unlisted_backup_count = 0;     // As in ReceiverReport.
  bool has_left = false;                       // As in ReceiverChanged.
  std::optional<double> measured_capacity_hz;  // As in WorkerReport.
  std::uint32_t unusable_slot_count = 0;       // buffer_bytes has no space for mean frames in them.
  RunId run_id = 0;                            // The active run that has or awaits it.
  bool is_moving = false;                      // It first releases its frames of another run.
  std::string job_address;  // A job's copy address: no cluster file has its machine.
};

// The latest drop for one reason and one responsible node. Without a node, the reason names them.
struct RecentDrop {
  Outcome reason{};
  std::optional<SenderId> sender_id;
  std::optional<ReceiverId> receiver_id;
  std::chrono::microseconds age{};
  Attribution attribution{};
};

struct ReplicaSummary {
  bool is_voter = false;
  bool is_reachable = false;
  std::uint64_t lag_entry_count = 0;
  bool is_disk_blocked = false;  // A write of its log is overdue.
};

struct OutcomeCounts : std::array<std::uint64_t, static_cast<std::size_t>(Outcome::kCount)> {
  static constexpr std::size_t kVersion1FieldCount = 10;
};

struct ReleaseCounts : std::array<std::uint64_t, static_cast<std::size_t>(ReleaseResult::kCount)> {
  static constexpr std::size_t kVersion1FieldCount = 3;
};

struct RunCounters {
  static constexpr std::size_t kVersion1FieldCount = 4;

  OutcomeCounts outcome_counts{};
  ReleaseCounts release_counts{};
  std::uint64_t saved_bytes = 0;
  std::uint64_t revocation_count = 0;
  DiscardCounts discard_counts{};
};

// The latest run of a partition that is in use.
struct ActiveRun {
  RunInfo run;
  RunCounters counters;
  bool is_end_planned = false;  // As in ClusterStatus, like the next.
  std::optional<RunId> pending_run_id;
  double frame_rate_hz = 0;  // Of its partition, over the last second, like the next.
  double fill_rate_hz = 0;   // The saves minus the releases.
};

// One replica's view. Senders' liveness, rates and other replicas are known only to the leader.
// Why the log does not continue although every replica is up.
enum class RecoveryWaitReason : std::uint8_t {
  kNone,
  kSurveying,  // The replicas wait for the answers of the nodes, which takes less than a second.
  kSendersAbsent,  // Most senders of the active run have not said which position they have seen.
  kLogIncomplete,  // A node or a ledger knows a decision that no replica's log has.
  kCount
};

inline const char* get_name(RecoveryWaitReason wait_reason) {
  constexpr const char* kNames[] = {"none", "surveying", "senders_absent", "log_incomplete"};
  return kNames[to_integer(wait_reason)];
}

struct ClusterStatus {
  // Returns nullptr unless the sender is in the latest set of an active run.
  const ActiveRun* find_run(SenderId id) const {
    for (const ActiveRun& active : runs) {
      if (active.run.is_active() && active.run.contains_sender(id)) return &active;
    }
    return nullptr;
  }

  ReplicaIndex replica_index = 0;
  bool is_caught_up = false;  // If false, the other fields may be old or empty.
  std::optional<ReplicaIndex> leader_index;
  RecoveryWaitReason recovery_wait_reason{};
  std::uint64_t term = 0;
  std::uint64_t ledger_record_count = 0;
  RunInfo run;
  RunCounters counters;
  double frame_rate_hz = 0;                   // Over the last second.
  double release_rate_hz = 0;                 // Over the last second.
  std::chrono::microseconds max_frame_age{};  // At the outcome or now, over the last second.
  std::vector<ReplicaSummary> replicas;
  std::vector<SenderSummary> senders;      // Indexed by SenderId.
  std::vector<ReceiverSummary> receivers;  // Indexed by ReceiverId.
  RunId next_run_id = 0;                   // The default for a new run.
  std::vector<RunId> stopping_run_ids;     // Of the runs that `run` continues.
  // The replica's cluster file has other senders than `senders`.
  bool has_other_sender_list = false;
  bool is_end_planned = false;  // The run is stopping, and its readouts have not reached the end.
  double save_rate_hz = 0;      // Over the last second.
  FrameHistograms histograms;
  std::vector<RecentDrop> recent_drops;
  std::optional<WaitReport> waits;       // Without frames. Empty if it needs a WaitQuery.
  ReleaseCounts total_release_counts{};  // Of all runs.
  OutcomeCounts total_outcome_counts{};  // Of all runs.
  std::optional<RunId> pending_run_id;   // It starts when `run` has stopped.
  std::vector<ActiveRun> runs;  // By run id. `run` is the one of the latest start, if there is any.
};

}  // namespace tfb
