// Tells apart two logs that have continued from one copy, as after a rollback of the whole cluster.
// Both have then used the same terms, so Raft would take their entries for equal.
#pragma once

#include "consensus/membership.h"

namespace tfb {

// A membership entry that shares no id with the previous one. Its ids are random.
struct RecoveryEntry {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  RaftId first_id{};
  bool operator==(const RecoveryEntry&) const = default;
};

struct LogLineage {
  // Records the entry with `membership` if it is a recovery. Only the latest recoveries are kept.
  void add_membership(std::uint64_t term, std::uint64_t index, const Membership& membership,
                      const Membership& previous);
  void remove_entries_after(std::uint64_t index);

  std::uint64_t unknown_index = 0;  // The recoveries up to it are not listed.
  std::vector<RecoveryEntry> recoveries;
  bool operator==(const LogLineage&) const = default;
};

// The part of a log up to its last command. A leader submits a command only after it has committed
// every earlier recovery.
struct CommittedLineage {
  LogLineage lineage;
  std::uint64_t last_term = 0;
  std::uint64_t snapshot_index = 0;
};

// True if one log lacks a committed recovery of the other, although it has reached its term, or has
// committed another entry at its index. That never happens within one history, however old either
// value is.
bool have_diverged(const CommittedLineage& left, const CommittedLineage& right);

}  // namespace tfb
