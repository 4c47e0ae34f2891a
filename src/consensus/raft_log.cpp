#include "consensus/raft_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "base/check.h"

namespace tfb {

RaftLog::RaftLog(StoredConsensusState stored, ConsensusOutput& output)
    : output_(output),
      metadata_(stored.metadata),
      snapshot_(std::move(stored.snapshot)),
      entries_(std::move(stored.entries)),
      first_index_(snapshot_.last_entry.index + 1),
      durable_index_(get_last_entry().index),
      durable_entry_(get_last_entry()) {
  update_lineage();
}

EntryId RaftLog::get_last_entry() const {
  if (entries_.empty()) return snapshot_.last_entry;
  return {entries_.back().term, first_index_ + entries_.size() - 1};
}

const LogEntry& RaftLog::get_entry(std::uint64_t index) const {
  check_invariant(index - first_index_ < entries_.size(), "the entry is in memory");
  return entries_[index - first_index_];
}

EntryId RaftLog::get_entry_id(std::uint64_t index) const {
  if (index == snapshot_.last_entry.index) return snapshot_.last_entry;
  return {index - first_index_ < entries_.size() ? get_entry(index).term : 0, index};
}

Membership RaftLog::find_latest_membership() const {
  const auto entry = std::ranges::find(entries_.rbegin(), entries_.rend(), EntryType::kMembership,
                                       &LogEntry::type);
  return entry == entries_.rend() ? snapshot_.membership : decode_membership(*entry);
}

CommittedLineage RaftLog::get_committed_lineage() const {
  std::uint64_t index = get_last_entry().index;
  while (index > snapshot_.last_entry.index && get_entry(index).type != EntryType::kCommand)
    --index;
  CommittedLineage committed{lineage_, get_entry_id(index).term, snapshot_.last_entry.index};
  committed.lineage.remove_entries_after(index);
  return committed;
}

void RaftLog::update_lineage() {
  lineage_ = snapshot_.lineage.value_or(LogLineage{snapshot_.last_entry.index});
  Membership previous = snapshot_.membership;
  for (std::uint64_t index = snapshot_.last_entry.index + 1; index <= get_last_entry().index;
       ++index) {
    const LogEntry& entry = get_entry(index);
    if (entry.type != EntryType::kMembership) continue;
    Membership membership = decode_membership(entry);
    lineage_.add_membership(entry.term, index, membership, previous);
    previous = std::move(membership);
  }
}

void RaftLog::set_metadata(const ConsensusMetadata& metadata) {
  metadata_ = metadata;
  submit_write(metadata_);
}

void RaftLog::raise_term(std::uint64_t term) {
  if (term <= metadata_.term) return;
  if (term >= kTermLimit) {
    throw std::runtime_error(fmt::format("term={} has reached the limit of {}", term, kTermLimit));
  }
  metadata_.term = term;
  submit_write(metadata_);
}

void RaftLog::append_entries(std::uint64_t first_index, std::vector<LogEntry> entries) {
  const std::uint64_t last_index = get_last_entry().index;
  check_invariant(first_index > snapshot_.last_entry.index && first_index <= last_index + 1,
                  "new entries follow the snapshot without a gap");
  if (first_index <= last_index) {
    entries_.resize(first_index - first_index_);
    limit_durable_index(first_index - 1);
    if (durable_entry_.index >= first_index) durable_entry_ = get_entry_id(first_index - 1);
  }
  entries_.insert(entries_.end(), entries.begin(), entries.end());
  if (first_index <= last_index ||
      std::ranges::count(entries, EntryType::kMembership, &LogEntry::type) > 0) {
    update_lineage();
  }
  submit_write(AppendWrite{first_index, std::move(entries)});
}

void RaftLog::compact_entries(Snapshot snapshot, std::uint64_t trailing_count) {
  for (; first_index_ + trailing_count <= snapshot.last_entry.index; ++first_index_) {
    entries_.pop_front();
  }
  snapshot.lineage = lineage_;
  snapshot.lineage->remove_entries_after(snapshot.last_entry.index);
  snapshot_ = snapshot;
  submit_write(CompactionWrite{std::move(snapshot)});
}

void RaftLog::install_snapshot(Snapshot snapshot) {
  entries_.clear();
  first_index_ = snapshot.last_entry.index + 1;
  snapshot_ = snapshot;
  update_lineage();
  limit_durable_index(0);
  submit_write(InstallationWrite{std::move(snapshot)});
}

void RaftLog::complete_writes(std::uint64_t sequence) {
  while (!pending_writes_.empty() && pending_writes_.front().sequence <= sequence) {
    durable_index_ = pending_writes_.front().durable_index;
    pending_writes_.pop_front();
  }
  // The index is 0 until an installed snapshot is durable.
  if (durable_index_ > 0) durable_entry_ = get_entry_id(durable_index_);
}

void RaftLog::submit_write(StorageWrite write) {
  pending_writes_.push_back({++last_sequence_, get_last_entry().index});
  output_.write_storage(last_sequence_, std::move(write));
}

void RaftLog::limit_durable_index(std::uint64_t index) {
  durable_index_ = std::min(durable_index_, index);
  for (PendingWrite& write : pending_writes_) {
    write.durable_index = std::min(write.durable_index, index);
  }
}

}  // namespace tfb
