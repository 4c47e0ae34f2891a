#include "consensus/log_lineage.h"

#include <algorithm>

namespace tfb {
namespace {

// Every status between replicas has the list.
constexpr std::size_t kMaxRecoveryCount = 32;

bool lacks_recovery(const CommittedLineage& log, const LogLineage& other) {
  return std::ranges::any_of(other.recoveries, [&](const RecoveryEntry& recovery) {
    return (recovery.term <= log.last_term || recovery.index <= log.snapshot_index) &&
           recovery.index > log.lineage.unknown_index &&
           std::ranges::count(log.lineage.recoveries, recovery) == 0;
  });
}

}  // namespace

void LogLineage::add_membership(std::uint64_t term, std::uint64_t index,
                                const Membership& membership, const Membership& previous) {
  const auto was_member = [&](const Member& member) {
    return find_member(previous, member.id) != nullptr;
  };
  if (membership.empty() || std::ranges::any_of(membership, was_member)) return;
  recoveries.push_back({term, index, membership.front().id});
  if (recoveries.size() <= kMaxRecoveryCount) return;
  unknown_index = recoveries.front().index;
  recoveries.erase(recoveries.begin());
}

void LogLineage::remove_entries_after(std::uint64_t index) {
  std::erase_if(recoveries, [&](const RecoveryEntry& recovery) { return recovery.index > index; });
}

bool have_diverged(const CommittedLineage& left, const CommittedLineage& right) {
  return lacks_recovery(left, right.lineage) || lacks_recovery(right, left.lineage);
}

}  // namespace tfb
