#include "consensus/recovery.h"

#include <fmt/core.h>

#include <set>
#include <stdexcept>
#include <tuple>
#include <utility>

namespace tfb {
namespace {

// Skips the terms of elections that only a disk which is absent now has recorded.
constexpr std::uint64_t kRecoveryTermMargin = 16;
// Election timeouts without a leader after which an electable replica is presumed unable to win.
constexpr int kFailedElectionCount = 60;

// The terms do not order two recoveries from different survivors, and may even be equal.
bool is_newer(const ForcedRecovery& left, const ForcedRecovery& right) {
  return std::tie(left.unix_time, left.term, left.last_kept_entry) >
         std::tie(right.unix_time, right.term, right.last_kept_entry);
}

// The clocks decide only if the replicas do not. A recovery that has lost its majority waits beside
// a later one until either has a majority, because the later one may be its replacement. A sender
// leaves only a replica that has stopped serving, so of two that have served most senders, the last
// to do so has replaced the other. A later one also replaces one that has served fewer since its
// restart.
bool is_replaced(const RaftLog& log, const PeerTable& peers, const PeerStatus& status,
                 SenderService own_service) {
  const ConsensusMetadata& metadata = log.get_metadata();
  const ForcedRecovery& own = metadata.forced_recovery;
  const ForcedRecovery& other = status.forced_recovery;
  if (other == own || other.term == 0 ||
      std::ranges::count(metadata.earlier_forced_recoveries, other) > 0) {
    return false;
  }
  if (own.term == 0 || std::ranges::count(status.earlier_forced_recoveries, own) > 0) return true;
  const bool is_other_newer = is_newer(other, own);
  const SenderService newer_service = is_other_newer ? status.sender_service : own_service;
  const SenderService older_service = is_other_newer ? own_service : status.sender_service;
  if (newer_service > older_service) return is_other_newer;
  if (newer_service.majority_position != 0 && newer_service != older_service)
    return !is_other_newer;
  const RecoverySupport own_support = get_recovery_support(log, peers);
  if (own_support > status.recovery_support) return false;
  if (status.recovery_support == RecoverySupport::kPresentMajority)
    return own_support != RecoverySupport::kPresentMajority;
  return is_other_newer;
}

void check_continuation(const RaftLog& log, const ForcedRecovery& recovery,
                        std::uint64_t applied_index) {
  const EntryId last_entry = log.get_last_entry();
  const std::uint64_t discarded_index = recovery.first_discarded_index.value_or(UINT64_MAX);
  const EntryId kept_entry = recovery.last_kept_entry;
  if (last_entry > kept_entry || log.get_snapshot().last_entry.index >= discarded_index) {
    throw std::runtime_error(fmt::format(
        "the consensus log ends at term={} index={}, but a forced recovery continued from term={} "
        "index={}: move this replica's data directory away and start it again",
        last_entry.term, last_entry.index, kept_entry.term,
        std::min(kept_entry.index, discarded_index - 1)));
  }
  if (applied_index >= discarded_index) {
    throw std::runtime_error(
        fmt::format("this process has applied the entry with index={}, which a forced recovery has "
                    "discarded: start it again",
                    discarded_index));
  }
}

}  // namespace

RecoveryProposer::Action RecoveryProposer::advance_proposal(RaftId own_id,
                                                            std::optional<EntryId> own_bound) {
  if (proposal_.proposer != own_id) {
    if (!is_most_complete(own_id)) return {};
    if (!is_provably_complete(own_bound) && !advance_check(own_id)) return {};
    start_proposal(own_id);
  }
  return collect_acceptances();
}

bool RecoveryProposer::is_most_complete(RaftId own_id) const {
  const EntryId last_entry = log_.get_last_entry();
  const CommittedLineage lineage = log_.get_committed_lineage();
  const auto is_idle_and_behind = [&](const PeerReplica& peer) {
    const PeerStatus& status = peer.status;
    return status.is_idle && status.forced_recovery == log_.get_metadata().forced_recovery &&
           !have_diverged(lineage, status.lineage) &&
           (status.last_entry < last_entry ||
            (status.last_entry == last_entry && peer.index > get_replica_index(own_id)));
  };
  return last_entry.index > 0 && peers_.are_all_reachable() &&
         std::ranges::all_of(peers_.get_peers(), is_idle_and_behind);
}

// Some replica acknowledged the last committed entry, and a log that ends at or above it has it.
bool RecoveryProposer::is_provably_complete(std::optional<EntryId> own_bound) const {
  const auto is_in_log = [&](std::optional<EntryId> bound) {
    return bound && *bound <= log_.get_last_entry();
  };
  return is_in_log(own_bound) &&
         std::ranges::all_of(peers_.get_peers(), [&](const PeerReplica& peer) {
           return is_in_log(peer.status.acknowledgement_bound);
         });
}

// An id is idle only once, so nothing has been committed while the idle ids are the same.
bool RecoveryProposer::advance_check(RaftId own_id) {
  std::uint64_t check_id = to_integer(own_id);
  for (const PeerReplica& peer : peers_.get_peers()) check_id ^= to_integer(peer.header.source);
  if (std::exchange(check_id_, check_id) != check_id) begin_check();
  return application_.advance_recovery_check();
}

void RecoveryProposer::begin_check() {
  std::vector<EntryId> last_entries = {log_.get_last_entry()};
  for (const PeerReplica& peer : peers_.get_peers()) last_entries.push_back(peer.status.last_entry);
  std::ranges::sort(last_entries, std::greater());
  const EntryId quorum_entry = last_entries[get_quorum_size(last_entries.size()) - 1];

  std::vector<ByteView> entries;
  std::optional<std::size_t> quorum_entry_count;
  const std::uint64_t applied_index = applier_.get_applied_entry().index;
  for (std::uint64_t index = applied_index; index <= log_.get_last_entry().index; ++index) {
    if (index > applied_index && log_.get_entry(index).type == EntryType::kCommand) {
      entries.emplace_back(log_.get_entry(index).data);
    }
    if (log_.get_entry_id(index) == quorum_entry) quorum_entry_count = entries.size();
  }
  application_.begin_recovery_check(check_id_, entries, quorum_entry_count);
}

void RecoveryProposer::start_proposal(RaftId own_id) {
  std::uint64_t highest_term = log_.get_metadata().term;
  idle_ids_.clear();
  for (const PeerReplica& peer : peers_.get_peers()) {
    highest_term = std::max(highest_term, peer.header.term);
    idle_ids_.push_back(peer.header.source);
  }
  proposal_ = {own_id, highest_term + kRecoveryTermMargin};
  log_.raise_term(proposal_.term);
}

RecoveryProposer::Action RecoveryProposer::collect_acceptances() {
  Action action;
  Membership membership = {{proposal_.proposer, true}};
  auto idle_id = idle_ids_.begin();
  for (const PeerReplica& peer : peers_.get_peers()) {
    if (peer.status.accepted_proposal == proposal_) {
      if (!peer.status.has_pending_writes) membership.push_back({peer.header.source, true});
    } else if (peer.header.source == *idle_id && peer.status.is_idle &&
               peer.header.term < proposal_.term) {
      action.proposal_destinations.push_back(*idle_id);
    } else {
      proposal_ = {};
      return {};
    }
    ++idle_id;
  }
  if (membership.size() > idle_ids_.size() && !log_.has_pending_writes()) {
    action.membership = std::move(membership);
  }
  return action;
}

bool RecoveryTrigger::check_recovery_needed(bool is_electable, bool is_leader) {
  for (const PeerReplica& peer : peers_.get_peers()) {
    is_electable = is_electable || peer.status.is_electable;
    is_leader = is_leader || peer.header.is_leader;
  }
  if (!peers_.are_all_reachable()) reset_timers();
  const Duration now = clock_.get_time();
  if (is_electable) electable_time_ = now;
  if (is_leader) leader_time_ = now;
  return now - electable_time_ >= election_timeout_ ||
         now - leader_time_ >= kFailedElectionCount * election_timeout_;
}

bool can_resume_id(const RaftLog& log, const RestartRecord& record, ReplicaIndex replica_index) {
  const EntryId entry = record.durable_entry;
  const bool has_entry =
      entry.index < log.get_snapshot().last_entry.index || log.get_entry_id(entry.index) == entry;
  // A higher term on the disk is from a forced recovery, or from a process without this record.
  return has_entry && log.get_metadata().term <= record.term &&
         get_replica_index(record.id) == replica_index &&
         find_member(log.find_latest_membership(), record.id) != nullptr;
}

RecoverySupport get_recovery_support(const RaftLog& log, const PeerTable& peers) {
  const ForcedRecovery& recovery = log.get_metadata().forced_recovery;
  if (recovery.term == 0) return RecoverySupport::kMinority;
  const bool has_entries = log.get_last_entry().term >= recovery.term;
  std::size_t present_count = has_entries ? 1 : 0;
  for (const PeerReplica& peer : peers.get_peers()) {
    present_count += peers.is_reachable(peer) && peer.status.forced_recovery == recovery &&
                     peer.status.last_entry.term >= recovery.term;
  }
  const std::size_t quorum_size = get_quorum_size(peers.get_replica_count());
  if (present_count >= quorum_size) return RecoverySupport::kPresentMajority;
  if (!has_entries) return RecoverySupport::kMinority;
  std::set<ReplicaIndex> member_indexes;
  for (const Member& member : log.find_latest_membership())
    member_indexes.insert(get_replica_index(member.id));
  return member_indexes.size() >= quorum_size ? RecoverySupport::kFormerMajority
                                              : RecoverySupport::kMinority;
}

bool adopt_forced_recovery(RaftLog& log, const PeerTable& peers, const PeerStatus& status,
                           std::uint64_t applied_index, SenderService own_service) {
  if (!is_replaced(log, peers, status, own_service)) return false;
  ConsensusMetadata metadata = log.get_metadata();
  check_continuation(log, status.forced_recovery, applied_index);
  const std::vector<ForcedRecovery>& earlier = status.earlier_forced_recoveries;
  for (auto recovery = earlier.rbegin();
       recovery != earlier.rend() && *recovery != metadata.forced_recovery &&
       std::ranges::count(metadata.earlier_forced_recoveries, *recovery) == 0;
       ++recovery) {
    check_continuation(log, *recovery, applied_index);
  }
  metadata.forced_recovery = status.forced_recovery;
  metadata.earlier_forced_recoveries = status.earlier_forced_recoveries;
  log.set_metadata(metadata);
  return true;
}

void check_lineage(const RaftLog& log, const PeerTable& peers) {
  const CommittedLineage lineage = log.get_committed_lineage();
  std::vector<ReplicaIndex> diverged_indexes;
  std::size_t equal_count = 0;
  bool is_leader_diverged = false;
  for (const PeerReplica& peer : peers.get_peers()) {
    if (peer.status.forced_recovery != log.get_metadata().forced_recovery) continue;
    if (have_diverged(lineage, peer.status.lineage)) {
      diverged_indexes.push_back(peer.index);
      is_leader_diverged |= peer.header.is_leader;
    } else if (peer.status.last_entry.index > 0) {
      ++equal_count;
    }
  }
  if (is_leader_diverged || (peers.are_all_reachable() && diverged_indexes.size() > equal_count)) {
    throw std::runtime_error(fmt::format(
        "the consensus log is of another history than that of the replica with index={}, as after "
        "a rollback: move the data directory of the abandoned history away and start its replica "
        "again",
        diverged_indexes.front()));
  }
}

void check_replica_count(const RaftLog& log, std::uint32_t replica_count) {
  for (const Member& member : log.find_latest_membership()) {
    if (get_replica_index(member.id) < replica_count) continue;
    throw std::runtime_error(
        fmt::format("replica_count={} is too low: the consensus log has a replica with index={}",
                    replica_count, get_replica_index(member.id)));
  }
}

}  // namespace tfb
