#include "consensus/storage.h"

#include <fmt/core.h>

#include <iterator>
#include <stdexcept>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"

namespace tfb {
namespace {

// Exceeds the number of elections that the lost replicas can plausibly have held alone.
constexpr std::uint64_t kForcedRecoveryTermMargin = std::uint64_t{1} << 20;

// The position in state.entries that follows the entry with `index`.
auto get_position_after(StoredConsensusState& state, std::uint64_t index) {
  return state.entries.begin() +
         static_cast<std::ptrdiff_t>(index - state.snapshot.last_entry.index);
}

}  // namespace

Membership decode_membership(const LogEntry& entry) {
  Membership membership;
  check_invariant(Decoder(entry.data, kPositionalVersion).read_value(membership),
                  "a membership entry is valid");
  return membership;
}

EntryId StoredConsensusState::get_last_entry() const {
  if (entries.empty()) return snapshot.last_entry;
  return {entries.back().term, snapshot.last_entry.index + entries.size()};
}

bool can_apply_storage_write(const StoredConsensusState& state, const StorageWrite& write) {
  const std::uint64_t snapshot_index = state.snapshot.last_entry.index;
  const std::uint64_t last_index = state.get_last_entry().index;
  if (const auto* append = std::get_if<AppendWrite>(&write)) {
    return append->first_index > snapshot_index && append->first_index <= last_index + 1;
  }
  if (const auto* compaction = std::get_if<CompactionWrite>(&write)) {
    const std::uint64_t index = compaction->snapshot.last_entry.index;
    return index >= snapshot_index && index <= last_index;
  }
  return true;
}

void apply_storage_write(StoredConsensusState& state, StorageWrite write) {
  check_invariant(can_apply_storage_write(state, write), "a storage write fits the log");
  auto& entries = state.entries;
  std::visit(Overloaded{
                 [&](const ConsensusMetadata& metadata) { state.metadata = metadata; },
                 [&](AppendWrite& append) {
                   entries.erase(get_position_after(state, append.first_index - 1), entries.end());
                   std::move(append.entries.begin(), append.entries.end(),
                             std::back_inserter(entries));
                 },
                 [&](CompactionWrite& compaction) {
                   entries.erase(entries.begin(),
                                 get_position_after(state, compaction.snapshot.last_entry.index));
                   state.snapshot = std::move(compaction.snapshot);
                 },
                 [&](InstallationWrite& installation) {
                   entries.clear();
                   state.snapshot = std::move(installation.snapshot);
                 },
             },
             write);
}

StoredConsensusState make_bootstrap_state() {
  return {.metadata = {.term = 1}, .entries = {{.term = 1, .type = EntryType::kBarrier}}};
}

void prepare_forced_recovery(StoredConsensusState& state, const ForcedRecoveryOptions& options) {
  if (state.metadata.is_forced_recovery_pending) {
    auto& unix_time = state.metadata.forced_recovery.unix_time;
    unix_time = std::max(unix_time, options.unix_time);
    return;
  }
  const EntryId last_entry = state.get_last_entry();
  if (last_entry.index == 0) {
    throw std::runtime_error(
        "cannot force recovery from an empty consensus log; select a replica with a log, or if "
        "none has one, move this replica's directory `ledger` away, run `tfb bootstrap` here and "
        "repeat the command");
  }
  const std::uint64_t base_term = std::max(state.metadata.term, options.min_base_term);
  const std::uint64_t term = base_term + kForcedRecoveryTermMargin;
  if (term >= kTermLimit - kForcedRecoveryTermMargin) {
    throw std::runtime_error(fmt::format(
        "cannot force recovery: term={} is too close to the limit of {}", base_term, kTermLimit));
  }
  ConsensusMetadata& metadata = state.metadata;
  const ForcedRecovery previous = metadata.forced_recovery;
  if (previous.term != 0) metadata.earlier_forced_recoveries.push_back(previous);
  metadata.term = term;
  metadata.forced_recovery = {
      .term = term,
      .last_kept_entry = last_entry,
      .unix_time = std::max(options.unix_time, previous.unix_time + std::chrono::microseconds(1))};
  metadata.is_forced_recovery_pending = true;
  if (options.committed_index < last_entry.index) {
    metadata.forced_recovery.first_discarded_index = options.committed_index + 1;
    apply_storage_write(state, AppendWrite{options.committed_index + 1});
  }
}

}  // namespace tfb
