#include "scheduler/recovery/committed_prefix.h"

#include "base/overloaded.h"
#include "scheduler/distribution/committed_state.h"
#include "scheduler/leader/leader.h"

namespace tfb {
namespace {

// True if `event` sets the outcome of a frame, gives a frame up, or changes a run.
bool is_irreversible(const LedgerEvent& event) {
  return std::visit(Overloaded{
                        [](const FramesDropped&) { return true; },
                        [](const FrameRecordsLost&) { return true; },
                        [](const FrameSaved& save) { return !save.is_copy; },
                        [](const FrameReleased& release) {
                          return release.result == ReleaseResult::kLost ||
                                 release.result == ReleaseResult::kUnknown;
                        },
                        [](const RunChanged&) { return true; },
                        [](const auto&) { return false; },
                    },
                    event);
}

ClusterState load_snapshot_state(const StoredConsensusState& log) {
  return log.snapshot.last_entry.index == 0 ? ClusterState() : decode_snapshot(log.snapshot.data);
}

}  // namespace

std::uint64_t find_committed_index(const StoredConsensusState& log,
                                   std::uint64_t ledger_record_count) {
  const std::uint64_t snapshot_index = log.snapshot.last_entry.index;
  const auto last_command = std::ranges::find(log.entries.rbegin(), log.entries.rend(),
                                              EntryType::kCommand, &LogEntry::type);
  if (last_command == log.entries.rend()) return log.get_last_entry().index;
  const std::uint64_t uncommitted_entry_count =
      decode_entry(last_command->data)
          .uncommitted_entry_count.value_or(kMaxUncommittedEntryCount - 1);
  const std::uint64_t last_command_index =
      snapshot_index + static_cast<std::uint64_t>(log.entries.rend() - last_command);
  ClusterState state = load_snapshot_state(log);
  for (std::uint64_t index = snapshot_index + 1; index <= last_command_index; ++index) {
    const LogEntry& entry = log.entries[index - snapshot_index - 1];
    if (entry.type != EntryType::kCommand) continue;
    const bool is_in_ledger = state.record_count < ledger_record_count;
    const Effects effects = apply_to_copy(state, entry.data);
    // A leader submits commands only after it has committed all entries of earlier terms.
    const bool may_be_uncommitted =
        entry.term == last_command->term && last_command_index - index <= uncommitted_entry_count;
    if (may_be_uncommitted && !is_in_ledger &&
        std::ranges::any_of(effects.events, is_irreversible)) {
      return index - 1;
    }
  }
  return log.get_last_entry().index;
}

ClusterState load_final_state(const StoredConsensusState& log) {
  ClusterState state = load_snapshot_state(log);
  for (const LogEntry& entry : log.entries) {
    if (entry.type == EntryType::kCommand) apply_to_copy(state, entry.data);
  }
  return state;
}

// A restoration can leave the positions ahead of the terms. The forced term must be above both, or
// its leader would take its own restoration for done.
ForcedRecoveryOptions make_forced_recovery_options(const StoredConsensusState& log,
                                                   std::uint64_t ledger_record_count,
                                                   std::chrono::microseconds unix_time) {
  return {.unix_time = unix_time,
          .committed_index = find_committed_index(log, ledger_record_count),
          .min_base_term = load_final_state(log).position >> kTermPositionShift};
}

std::uint64_t count_log_records(const StoredConsensusState& log) {
  return load_final_state(log).record_count;
}

}  // namespace tfb
