// The replicated state. Only apply_command changes it.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "base/codec.h"
#include "protocol/operator_command.h"
#include "protocol/path_test.h"
#include "protocol/replica_address.h"
#include "scheduler/state/command.h"
#include "scheduler/state/extent_list.h"
#include "scheduler/state/frame_copies.h"
#include "scheduler/state/sender_save_counts.h"
#include "scheduler/state/versioned_map.h"

namespace tfb {

struct SenderRecord {
  static constexpr std::size_t kVersion1FieldCount = 4;
  static constexpr std::size_t kVersion3FieldCount = 6;

  SenderProfile profile;
  Incarnation incarnation{};
  std::uint64_t process_token = 0;
  NodeCondition condition{};
  DiscardReport discards;  // As recorded in the ledger.
  // The runs of format version 4 or earlier that lack this sender. It may be incomplete.
  std::vector<RunId> excluded_run_ids;
  // The runs of format version 3 or earlier that have it. Any other run has a descriptor.
  std::vector<RunId> version3_run_ids;
  PartitionIndex partition_index = 0;  // Of the run that took it last.
};

// Repeats what the assignment of further frames needs of a FrameRecord with an open attempt.
struct OpenAttempt {
  bool operator==(const OpenAttempt&) const = default;

  FrameKey key;
  AttemptId attempt{};
  std::uint64_t frame_bytes = 0;
  bool is_saved = false;
  bool is_incomplete = false;
};

struct ReceiverRecord {
  static constexpr std::size_t kVersion1FieldCount = 13;
  static constexpr std::size_t kVersion2FieldCount = 17;
  static constexpr std::size_t kVersion3FieldCount = 20;

  VirtualTime get_stride() const { return static_cast<VirtualTime>(1e9 / capacity_hz); }
  bool is_in_service() const { return !is_draining && !is_shutting_down && !is_retired; }
  bool is_presumed_up() const {
    return !is_retired && condition != NodeCondition::kSilent &&
           condition != NodeCondition::kDisconnected;
  }
  bool accepts_frames() const { return is_in_service() && worker_fault == WorkerFault::kNone; }
  // With slot_bytes, `extent_offset` has no meaning.
  bool has_free_bytes(std::uint64_t frame_bytes, std::uint64_t extent_offset) const {
    return frame_bytes <= profile.slot_bytes &&
           (profile.buffer_bytes == 0 ||
            extents.is_free({extent_offset, get_extent_bytes(frame_bytes)}, profile.buffer_bytes));
  }
  void add_extent(FrameKey key, std::uint64_t frame_bytes, std::uint64_t extent_offset,
                  LogPosition position) {
    if (profile.buffer_bytes == 0) return;
    extents.add_extent({key, {extent_offset, get_extent_bytes(frame_bytes)}, position});
  }
  void remove_frame(FrameKey key);
  void remove_open_attempt(FrameKey key);

  ReceiverProfile profile;
  Incarnation incarnation{};
  std::uint64_t process_token = 0;
  double capacity_hz = 0;    // profile.capacity_hz, unless an operator has changed it.
  bool is_selected = true;   // By the latest run of its partition.
  bool is_draining = false;  // Until an operator undrains it.
  bool is_shutting_down = false;
  bool is_retired = false;
  NodeCondition condition{};
  std::uint64_t assignment_count = 0;  // Of this incarnation.
  VirtualTime next_turn = 0;
  LogPosition probe_position = 0;
  std::vector<FrameKey> frames;  // Invariant: it grows only while below profile.slot_count.
  std::string copy_address;
  std::vector<FrameKey> backups;  // The frames that have a BackupRecord with this holder.
  WorkerFault worker_fault{};
  // Frames that failed here and were reconstructed elsewhere, since its last reconstruction.
  std::uint32_t failed_healthy_count = 0;
  std::string host;              // As in RegisterReceiver.
  std::uint64_t copy_token = 0;  // See CopySource.
  // Lost decisions may have returned it to service. A snapshot of version 2 lacks this, so no rule
  // may depend on it.
  bool is_retirement_uncertain = false;
  std::vector<CopyVerdict> verdicts;  // Use get_verdicts.
  LogPosition verdict_position = 0;
  std::vector<FrameKey> requeued_frames;  // They have left its slots, and have no owner yet.
  // How long the leaders together have awaited its reconnection since one has last heard it.
  std::chrono::milliseconds unheard_duration{};
  std::optional<LeaseToken> lease_token;
  // The job is retired and not in receiver_ids. The next new name takes over its id.
  bool has_left = false;
  LogPosition removal_position = 0;  // The incarnations below it are of former names with this id.
  PartitionIndex partition_index = 0;  // is_selected is about its latest run.
  bool is_assigned = false;  // AssignReceivers overrides the selectors while that run is active.
  // It is selected there once it has released the frames of its present partition.
  std::optional<PartitionIndex> next_partition_index;
  // With buffer_bytes: of `frames`, and of the moves to it. A frame that a claim has attached, or
  // that precedes a change of buffer_bytes, has none: its receiver places it, and reports where.
  ExtentList extents;
  // AssignReceivers has taken it out of these, so their selectors skip it until a new start.
  std::vector<PartitionIndex> former_partition_indexes;
  // The log has dropped the copies that this name had before it: by a retirement, or because the
  // name was not listed.
  LogPosition retirement_position = 0;
  // Ascending: the runs that had this receiver, and unreleased frames, at their stop.
  std::vector<RunId> stopped_run_ids;
  // Of a job: the saved frames that it has lost. Those without an owner may still name its id.
  std::vector<FrameKey> disowned_frames;
  std::vector<OpenAttempt> open_attempts;  // Of `frames`. See Transition::set_attempt.
  std::vector<OpenBackup> open_backups;
  LogPosition host_position = 0;  // Of the latest registration on another host than before.
  // Of the latest discard of a backup that a claim may have attached. An earlier report may still
  // claim that file, which the receiver has deleted since.
  LogPosition discard_position = 0;
  // Of the latest replacement of a saved backup while this receiver was down. That file may be the
  // frame's last copy when the receiver returns, so it claims the files that its view then omits.
  LogPosition replacement_position = 0;
};

// A frame from its first assignment to its release or drop.
struct FrameRecord {
  static constexpr std::size_t kVersion1FieldCount = 6;
  static constexpr std::size_t kVersion3FieldCount = 7;

  bool is_incomplete() const { return payload_bytes == kUnknownBytes; }
  bool is_requeued() const { return copies.requeue_position != 0; }
  OpenAttempt describe_attempt(FrameKey key) const {
    return {key, attempt, frame_bytes, is_saved, is_incomplete()};
  }
  // The receiver whose loss the backups insure against: the owner, or the one that has requeued it.
  std::optional<ReceiverId> get_primary_id() const {
    return is_requeued() ? copies.retired_owner_id : receiver_id;
  }

  std::optional<ReceiverId> receiver_id;  // Empty while the frame waits for a reassignment.
  AttemptId attempt{};                    // The open attempt, or 0.
  bool is_saved = false;
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  std::chrono::microseconds assignment_age{};
  FrameCopies copies;
  FrameDigest frame_digest{};  // Set by the first save.
};

using FrameTable = VersionedMap<FrameKey, FrameRecord>;

// A run whose end is provisional.
struct ProvisionalRun {
  static constexpr std::size_t kVersion3FieldCount = 5;

  RunInfo run;
  FrameId max_end_frame_id = 0;  // The next run's start, or a planned end.
  std::vector<SenderId> down_senders;
  LogPosition stop_position = 0;
  bool was_start_open = false;  // At the stop.
  std::uint64_t stop_term = 0;  // Only a replica that served in it knows the time of the stop.
};

// One series of runs at a time, with its senders and receivers. See journal/concurrent-runs.md.
struct PartitionState {
  PartitionIndex get_index() const { return run.partition_index; }
  bool has_receiver(const ReceiverRecord& receiver) const {
    return receiver.is_selected && receiver.partition_index == get_index();
  }
  // True while no other partition may take its senders or receivers.
  bool is_in_use() const { return run.is_active() || pending_run; }

  RunInfo run;  // The latest.
  RunCounters counters;
  SenderSaveCounts sender_save_counts;
  VirtualTime virtual_time = 0;
  FrameKey newest_frame;            // The latest to get its first assignment.
  bool is_run_start_open = false;   // run.first_frame_id is only a lower bound.
  bool is_run_end_reached = false;  // Until then, the end of a stopping run is only planned.
  std::vector<ProvisionalRun> provisional_runs;  // Of the latest series, oldest first.
  // Decisions that no node knows may have decided the frames of this run below this id.
  FrameKey uncertain_end;
  // These are like OperatorState.
  std::optional<PendingRun> pending_run;
  RunInfo stopped_run;              // The latest to stop.
  std::uint64_t outcome_count = 0;  // The saves and drops of all its runs.
  LogPosition start_position = 0;   // Of the latest start that was no restart.
};

// Counts the format versions that have BeginTerm::base_state.
constexpr std::uint32_t get_base_revision(std::uint32_t format_version) {
  return format_version - kPositionalVersion;
}

struct ClusterState {
  static constexpr bool kIsPositional = true;  // Every release finds format_version first.

  const ReceiverRecord& get_receiver(ReceiverId id) const { return receivers.at(to_integer(id)); }
  // That of the latest start.
  const PartitionState& get_latest_partition() const { return partitions[latest_partition_index]; }
  const PartitionState& get_partition(ReceiverId id) const {
    return partitions[get_receiver(id).partition_index];
  }
  // Returns nullptr unless `run_id` is in the series of a partition's latest run.
  const PartitionState* find_partition(RunId run_id) const;
  // The partition that a sender follows: the one that owns it, or the one that took it last.
  const PartitionState& get_partition(SenderId id) const;
  // The partition that has or had `run_id`. OwnerRanking has the receivers of its saved frames.
  const PartitionState& get_serving_partition(RunId run_id) const;
  // True if the partition's runs need the sender, or may include it automatically.
  bool owns_sender(const PartitionState& partition, SenderId id) const;
  // The partition whose run has or awaits the receiver, if that is in use.
  const PartitionState* find_owner(const ReceiverRecord& receiver) const;
  // Like that of RunCatalog, but it also skips the pending runs.
  RunId find_unused_run_id(RunId previous_run_id) const;
  // For requests without a run id: that of the latest start among those in use, or else of all.
  const PartitionState& get_default_partition() const;
  bool has_active_run() const {
    return std::ranges::any_of(partitions, &RunInfo::is_active, &PartitionState::run);
  }
  // The runs that the partition's latest run continues and that are still active, oldest first.
  std::vector<RunInfo> list_stopping_runs(const PartitionState& partition) const;
  // Searches every partition.
  const RunInfo* find_active_run(RunId run_id) const;
  // The latest sender sets of all partitions, ascending.
  std::vector<SenderId> list_run_senders() const;
  // The active run that has `frame_id`: the latest, or one that it continues.
  const RunInfo& get_run(const PartitionState& partition, FrameId frame_id) const {
    return run_catalog.get_run(partition.run, frame_id);
  }
  FrameKey get_frame_key(const PartitionState& partition, FrameId frame_id) const {
    return {get_run(partition, frame_id).run_id, frame_id};
  }
  // Of a frame of an active run.
  const std::vector<SenderId>& get_senders(const PartitionState& partition,
                                           FrameId frame_id) const {
    return get_run(partition, frame_id).get_senders(frame_id);
  }
  // Of a frame in `frames`. Empty if they are unknown.
  const std::vector<SenderId>& get_senders(FrameKey key) const;
  // For Assembly::piece_ids.
  std::vector<SenderId> get_piece_ids(FrameKey key) const;
  const FrameRecord* find_frame(FrameKey key) const {
    const auto entry = frames.find(key);
    return entry == frames.end() ? nullptr : &entry->second;
  }
  CopySource get_copy_source(FrameKey key, ReceiverId id) const {
    const ReceiverRecord& receiver = get_receiver(id);
    const FrameRecord& frame = frames.at(key);
    CopySource source{receiver.profile.name, receiver.copy_address, receiver.copy_token};
    if (frame.receiver_id == id && frame.attempt == AttemptId{}) return source;
    for (const BackupRecord& backup : frame.copies.backups) {
      if (backup.holder_id != id || backup.handover_address.empty()) continue;
      source.address = backup.handover_address;
    }
    return source;
  }
  bool has_common_base() const { return base_revision == get_base_revision(kStateFormatVersion); }
  LogPoint get_point() const { return {lineage.epoch_id, position}; }
  bool has_point(LogPoint point) const {
    return lineage.contains_point(point, position) &&
           (point.epoch_id != EpochId{} || decision_loss.find_gap(point.position) == nullptr);
  }
  // For a `point` that the log lacks: true if the log continues above it, and will never have it.
  bool is_loss_recorded(LogPoint point) const;
  std::vector<std::string> list_sender_names() const;
  // True if the id is unused, or reserved for this run_uid.
  bool can_use_run_id(const RunInfo& next) const;
  // True if a frame with `key` has an outcome, or will get one.
  bool is_frame_key_used(FrameKey key) const {
    const RunInfo* run = find_active_run(key.run_id);
    return history.find_outcome(key) || (run != nullptr && run->contains_frame(key));
  }
  // True if the run has stopped and released its frames, so that its report may not change.
  bool is_run_final(RunId run_id) const {
    const auto frame = frames.lower_bound({run_id, 0});
    return find_active_run(run_id) == nullptr &&
           (frame == frames.end() || frame->first.run_id != run_id);
  }
  // False for a saved frame without a backup, if a recovery has lost the names of its senders.
  bool has_known_source(FrameKey key) const {
    return !get_senders(key).empty() ||
           std::ranges::any_of(frames.at(key).copies.backups, &BackupRecord::is_saved);
  }
  bool has_unsaved_frame(ReceiverId id) const {
    return !std::ranges::all_of(get_receiver(id).open_attempts, &OpenAttempt::is_saved);
  }

  std::uint32_t format_version = kStateFormatVersion;
  LogPosition position = 0;
  std::uint64_t record_count = 0;  // In the ledger.
  // It only grows, and references to its elements stay valid.
  std::deque<PartitionState> partitions = std::deque<PartitionState>(1);
  PartitionIndex latest_partition_index = 0;
  std::vector<SenderRecord> senders;
  std::vector<ReceiverRecord> receivers;
  std::map<std::string, ReceiverId> receiver_ids;
  FrameTable frames;
  // For each run that may have frames: the senders of all its sets.
  std::map<RunId, std::vector<SenderId>> run_senders;
  OutcomeHistory history;
  ReplicaAddresses replica_addresses;
  RunCatalog run_catalog;
  // The senders of the cluster file. After them, `senders` has the removed ones of `run_senders`.
  std::size_t listed_sender_count = 0;
  // The id that each of `run_senders` had in its run, if a change of the list has moved any.
  std::map<RunId, std::vector<SenderId>> run_piece_ids;
  std::map<FrameKey, FrameMove> moves;
  std::map<FrameKey, FrameFailures> failures;
  std::map<FrameKey, AttemptId> deferrals;  // The position of each DeferDelivery in force.
  DecisionLoss decision_loss;
  ReleaseCounts total_release_counts{};  // Of all runs: a frame can be lost after its run.
  PathTest path_test;
  Lineage lineage;
  RunHistory run_history;  // Of the catalog's runs, and of those with frames.
  ReleaseRanges releases;  // The latest ones with a known result, except those of late frames.
  // Until a BeginTerm of this format has set it, replicas may differ in the fields that an earlier
  // format lacks, because their snapshots are of different entries. See get_base_revision.
  std::uint32_t base_revision = 0;
  OperatorState operator_state;
  LogPosition run_reservation_position = 0;  // Of the latest AdoptFrame that has added a run.
  // Of the runs in run_senders that have several sets. They have the present sender ids.
  std::map<RunId, SenderSets> run_sender_sets;
};

struct Effects {
  std::vector<LedgerEvent> events;
  std::vector<ReceiverId> changed_receivers;  // Those whose view has changed.
  std::vector<FrameKey> disowned_frames;      // Those that have lost their owner, unless requeued.
};

// Checks every rule against `state`, whatever the leader that proposed `command` believed. Returns
// false, and changes nothing, if a rule forbids the command or if it would have no effect.
// `format_version` is that of the command's batch, whose rules apply.
bool apply_command(ClusterState& state, const Command& command, Effects& effects,
                   std::uint32_t format_version = kStateFormatVersion);

// Returns nullopt unless `snapshot` is a state of `format_version` 1 to 3.
std::optional<ClusterState> decode_version3_state(ByteView snapshot, std::uint32_t format_version);

// Derives ReceiverRecord::open_attempts, which the format versions below 5 lack.
void index_open_attempts(ClusterState& state);
// Derives ReceiverRecord::open_backups, which the format versions below 5 lack.
void index_open_backups(ClusterState& state);

bool is_valid_capacity(double capacity_hz);
bool has_sender_list(const ClusterState& state, const std::vector<std::string>& names);

}  // namespace tfb
