// Operator commands that change state, and the status that a replica reports.
#pragma once

#include <array>
#include <variant>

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
};

// Continues the running run as the next one, with other senders or another id.
struct ContinueRunRequest {
  bool selects_sender(const std::string& name, bool is_in_run) const {
    if (is_in_run) return matches_selector({.excluded_name_patterns = excluded_patterns}, name, {});
    return !included_patterns.empty() &&
           matches_selector({included_patterns, {}, excluded_patterns}, name, {});
  }

  RunId previous_run_id = 0;  // Any run of the series.
  std::optional<RunId> run_id;
  std::vector<std::string> excluded_patterns;
  std::vector<std::string> included_patterns;
  bool allow_unready_receivers = false;  // Also if some cannot reach an included sender.
  bool is_dry_run = false;               // Only the checks.
};

struct StopRunRequest {
  std::optional<FrameId> last_frame_id;  // Default: the newest frame that the senders have.
  // Drop the incomplete frames now, instead of at their deadline.
  bool drop_incomplete_frames = false;
  // Default: the latest run. Of the later runs, only its automatic continuations are affected.
  std::optional<RunId> run_id;
  // The readouts will publish no more, so the ids up to `last_frame_id` are not awaited.
  bool has_readout_ended = false;
  // If most senders are silent, stop at a provisional end instead of waiting for them.
  bool accepts_provisional_end = false;
};

struct DrainRequest {
  NodeSelector receivers;
  bool is_draining = true;  // false undrains.
  bool is_forced = false;   // Also if the remaining capacity is below the frame rate.
};

struct SetCapacityRequest {
  NodeSelector receivers;
  double capacity_hz = 0;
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

struct OperatorCommand {
  std::string description;  // Who ran which command line; written to the ledger.
  std::variant<StartRunRequest, StopRunRequest, DrainRequest, SetCapacityRequest, RetireRequest,
               MoveReplica, ContinueRunRequest, AbandonRequest>
      request;
};

enum class CommandStatus : std::uint8_t {
  kDone,     // Committed, or the state was already as requested.
  kRefused,  // `message` has the cause. Nothing changed.
  // Repeat at `leader_index`, or later. With a `message`, the leader lacks evidence for a decision,
  // and nothing changed. Otherwise the command may have been committed.
  kNotLeader,
  kCount
};

struct CommandResult {
  CommandStatus status{};
  std::string message;
  std::optional<ReplicaIndex> leader_index;
  std::vector<std::string> node_names;  // The changed nodes, or those that caused the refusal.
  RunInfo run;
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
  bool is_discarding = false;  // See DiscardReport.
  bool is_removed = false;     // From the cluster file; frames of earlier runs still refer to it.
  Liveness liveness{};         // Only the leader hears every sender.
};

struct ReceiverSummary {
  ReceiverProfile profile;  // capacity_hz is the value in force.
  Incarnation incarnation{};
  bool is_up = false;
  bool is_ready = false;  // Up, selected by the run and able to take frames, slots aside.
  bool is_draining = false;
  bool is_retired = false;
  NodeCondition condition{};
  std::uint32_t building_count = 0;
  std::uint32_t saved_count = 0;  // Saved and not released, with the orphaned frames.
  std::vector<SenderId> disconnected_senders;
  std::vector<HungWorker> hung_workers;
  std::uint32_t backup_count = 0;
  Liveness liveness{};
  std::vector<SenderId> closed_senders;  // As in ReceiverReport.
  // It may have orphaned frames or backups that saved_count and backup_count lack.
  bool may_have_unreported_frames = false;
};

// The latest drop for one reason and one responsible node. Without a node, the reason names them.
struct RecentDrop {
  Outcome reason{};
  std::optional<SenderId> sender_id;
  std::optional<ReceiverId> receiver_id;
  std::chrono::microseconds age{};
};

struct ReplicaSummary {
  bool is_voter = false;
  bool is_reachable = false;
  std::uint64_t lag_entry_count = 0;
};

// Totals of the latest run.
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
  double save_rate_hz = 0;  // Over the last second.
  std::vector<RecentDrop> recent_drops;
  std::vector<WaitingFrame> waiting_frames;
  ReleaseCounts total_release_counts{};  // Of all runs.
};

}  // namespace tfb
