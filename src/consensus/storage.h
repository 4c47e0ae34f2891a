// What a replica keeps on disk, and the writes that change it. Votes and Raft ids are not stored:
// a replica never reuses the id of an earlier process.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <deque>
#include <variant>
#include <vector>

#include "base/shared_bytes.h"
#include "consensus/log_lineage.h"

namespace tfb {

// Terms stay below this limit, because log positions are derived from them.
inline constexpr std::uint64_t kTermLimit = std::uint64_t{1} << 27;

// Of two logs, the one whose last EntryId is greater is the more complete.
struct EntryId {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const EntryId&) const = default;
};

enum class EntryType : std::uint8_t { kCommand, kBarrier, kMembership, kCount };

struct LogEntry {
  std::uint64_t term = 0;
  EntryType type = EntryType::kCommand;
  Bytes data;  // An encoded Membership for kMembership.
  bool operator==(const LogEntry&) const = default;
};

// Requires a valid kMembership entry.
Membership decode_membership(const LogEntry& entry);

struct Snapshot {
  static constexpr std::size_t kVersion1FieldCount = 3;

  EntryId last_entry;  // Index 0 means that there is no snapshot.
  Membership membership;
  SharedBytes data;
  std::optional<LogLineage> lineage;  // Absent in format version 1.
  bool operator==(const Snapshot&) const = default;
};

struct ForcedRecovery {
  static constexpr std::size_t kVersion1FieldCount = 2;

  std::uint64_t term = 0;   // 0 means none.
  EntryId last_kept_entry;  // A log that ends after it has entries that the survivor lacked.
  // The entries from it to last_kept_entry are discarded, because they may be uncommitted.
  std::optional<std::uint64_t> first_discarded_index;
  // Of the command, and above that of each earlier recovery of this log. See RecoverySupport.
  std::chrono::microseconds unix_time{};
  bool operator==(const ForcedRecovery&) const = default;
};

struct ConsensusMetadata {
  static constexpr std::size_t kVersion1FieldCount = 3;

  std::uint64_t term = 0;
  ForcedRecovery forced_recovery;  // The most recent.
  // The next start continues this log alone. That start clears the flag before it commits.
  bool is_forced_recovery_pending = false;
  std::vector<ForcedRecovery> earlier_forced_recoveries;  // Oldest first. kTermLimit bounds them.
  bool operator==(const ConsensusMetadata&) const = default;
};

// The default value is an empty disk.
struct StoredConsensusState {
  ConsensusMetadata metadata;
  Snapshot snapshot;
  std::deque<LogEntry> entries;  // They follow snapshot.last_entry.

  EntryId get_last_entry() const;
  bool operator==(const StoredConsensusState&) const = default;
};

// Replaces the entries from `first_index` on.
struct AppendWrite {
  std::uint64_t first_index = 0;
  std::vector<LogEntry> entries;
};

// Replaces the entries that the snapshot covers. It adds no information, so a store may report it
// as complete before it is durable.
struct CompactionWrite {
  Snapshot snapshot;
};

// Replaces the whole log with the leader's snapshot.
struct InstallationWrite {
  Snapshot snapshot;
};

using StorageWrite =
    std::variant<ConsensusMetadata, AppendWrite, CompactionWrite, InstallationWrite>;

// False if the indexes of `write` do not fit the log of `state`.
bool can_apply_storage_write(const StoredConsensusState& state, const StorageWrite& write);
// Requires can_apply_storage_write(state, write).
void apply_storage_write(StoredConsensusState& state, StorageWrite write);

// The state of a replica of a new cluster; it is the same for every replica. The cluster starts
// when all its replicas are running and at least one has this state.
StoredConsensusState make_bootstrap_state();

struct ForcedRecoveryOptions {
  std::chrono::microseconds unix_time{};
  std::uint64_t committed_index = UINT64_MAX;  // The entries after it are discarded.
  std::uint64_t min_base_term =
      0;  // The margin is added to this or the stored term, the higher one.
};

// Makes the next start from `state` serve alone, in a much higher term. Entries that only the other
// replicas have are lost. A repeat before that start only renews the time. Throws
// std::runtime_error if the log is empty or no terms are left.
void prepare_forced_recovery(StoredConsensusState& state,
                             const ForcedRecoveryOptions& options = {});

}  // namespace tfb
