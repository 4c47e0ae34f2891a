// The replicated state. Only apply_command changes it.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/operator_command.h"
#include "protocol/path_test.h"
#include "protocol/replica_address.h"
#include "scheduler/state/command.h"
#include "scheduler/state/frame_copies.h"

namespace tfb {

struct SenderRecord {
  static constexpr std::size_t kVersion1FieldCount = 4;

  SenderProfile profile;
  Incarnation incarnation{};
  std::uint64_t process_token = 0;
  NodeCondition condition{};
  DiscardReport discards;               // As recorded in the ledger.
  std::vector<RunId> excluded_run_ids;  // The runs of the catalog that lack this sender.
};

struct ReceiverRecord {
  static constexpr std::size_t kVersion1FieldCount = 13;
  static constexpr std::size_t kVersion2FieldCount = 17;
  VirtualTime get_stride() const { return static_cast<VirtualTime>(1e9 / capacity_hz); }
  bool is_in_service() const { return !is_draining && !is_shutting_down && !is_retired; }
  bool is_presumed_up() const {
    return !is_retired && condition != NodeCondition::kSilent &&
           condition != NodeCondition::kDisconnected;
  }
  bool accepts_frames() const { return is_in_service() && worker_fault == WorkerFault::kNone; }

  ReceiverProfile profile;
  Incarnation incarnation{};
  std::uint64_t process_token = 0;
  double capacity_hz = 0;    // profile.capacity_hz, unless an operator has changed it.
  bool is_selected = true;   // By the latest run.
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
};

// A frame from its first assignment to its release or drop.
struct FrameRecord {
  static constexpr std::size_t kVersion1FieldCount = 6;
  bool is_incomplete() const { return payload_bytes == kUnknownBytes; }

  std::optional<ReceiverId> receiver_id;  // Empty while the frame waits for a reassignment.
  AttemptId attempt{};                    // The open attempt, or 0.
  bool is_saved = false;
  std::uint64_t frame_bytes = 0;
  std::uint64_t payload_bytes = 0;
  std::chrono::microseconds assignment_age{};
  FrameCopies copies;
};

// A run whose end is provisional.
struct ProvisionalRun {
  RunInfo run;
  FrameId max_end_frame_id = 0;  // The next run's start, or a planned end.
  std::vector<SenderId> down_senders;
  LogPosition stop_position = 0;
  bool was_start_open = false;  // At the stop.
};

struct ClusterState {
  static constexpr std::size_t kVersion1FieldCount = 14;
  static constexpr std::size_t kVersion2FieldCount = 22;

  const ReceiverRecord& get_receiver(ReceiverId id) const { return receivers.at(to_integer(id)); }
  // The active run that has `frame_id`: the latest, or one that it continues.
  const RunInfo& get_run(FrameId frame_id) const { return run_catalog.get_run(run, frame_id); }
  FrameKey get_frame_key(FrameId frame_id) const { return {get_run(frame_id).run_id, frame_id}; }
  // For Assembly::piece_ids.
  std::vector<SenderId> get_piece_ids(RunId run_id) const {
    return run_piece_ids.contains(run_id) ? run_piece_ids.at(run_id) : std::vector<SenderId>{};
  }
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
  // False if the log has not reached `known_position`, or has skipped it.
  bool has_position(LogPosition known_position) const {
    return known_position <= position && decision_loss.find_gap(known_position) == nullptr;
  }
  // True if a frame with `key` has an outcome, or will get one.
  bool is_frame_key_used(FrameKey key) const {
    const RunInfo& key_run = get_run(key.frame_id);
    return history.find_outcome(key) || (key_run.is_active() && key_run.contains_frame(key));
  }
  // True if the run has stopped and released its frames, so that its report may not change.
  bool is_run_final(RunId run_id) const {
    const auto frame = frames.lower_bound({run_id, 0});
    return !(run.run_id == run_id && run.is_active()) &&
           std::ranges::count(run_catalog.stopping_runs, run_id, &RunInfo::run_id) == 0 &&
           (frame == frames.end() || frame->first.run_id != run_id);
  }
  bool has_unsaved_frame(ReceiverId id) const {
    return std::ranges::any_of(get_receiver(id).frames,
                               [&](FrameKey key) { return !frames.at(key).is_saved; });
  }

  std::uint32_t format_version = kStateFormatVersion;
  LogPosition position = 0;
  std::uint64_t record_count = 0;  // In the ledger.
  VirtualTime virtual_time = 0;
  RunInfo run;
  RunCounters counters;
  FrameKey newest_frame;  // The latest to get its first assignment.
  std::vector<SenderRecord> senders;
  std::vector<ReceiverRecord> receivers;
  std::map<std::string, ReceiverId> receiver_ids;
  std::map<FrameKey, FrameRecord> frames;
  std::map<RunId, std::vector<SenderId>> run_senders;  // Of each run that may have frames.
  OutcomeHistory history;
  ReplicaAddresses replica_addresses;
  RunCatalog run_catalog;
  bool is_run_start_open = false;  // run.first_frame_id is only a lower bound.
  // The senders of the cluster file. After them, `senders` has the removed ones of `run_senders`.
  std::size_t listed_sender_count = 0;
  // The id that each of `run_senders` had in its run, if a change of the list has moved any.
  std::map<RunId, std::vector<SenderId>> run_piece_ids;
  std::map<FrameKey, FrameMove> moves;
  std::map<FrameKey, FrameFailures> failures;
  std::map<FrameKey, AttemptId> deferrals;  // The position of each DeferDelivery in force.
  DecisionLoss decision_loss;
  bool is_run_end_reached = false;       // Until then, the end of a stopping run is only planned.
  ReleaseCounts total_release_counts{};  // Of all runs: a frame can be lost after its run.
  std::vector<ProvisionalRun> provisional_runs;  // Of the latest series, oldest first.
  PathTest path_test;
  // The catalog's runs that have started since the latest change of the sender list. A snapshot of
  // version 2 has none, so no rule may depend on them.
  std::vector<RunId> listed_run_ids;
};

struct Effects {
  std::vector<LedgerEvent> events;
  std::vector<ReceiverId> changed_receivers;  // Those whose view has changed.
};

// Checks every rule against `state`, whatever the leader that proposed `command` believed. Returns
// false, and changes nothing, if a rule forbids the command or if it would have no effect.
bool apply_command(ClusterState& state, const Command& command, Effects& effects);

bool is_valid_capacity(double capacity_hz);
bool has_sender_list(const ClusterState& state, const std::vector<std::string>& names);

}  // namespace tfb
