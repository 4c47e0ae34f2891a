#include "consensus/log_applier.h"

namespace tfb {
namespace {

// Bounds the log's memory when entries are large.
constexpr std::uint64_t kSnapshotIntervalBytes = std::uint64_t{16} << 20;

}  // namespace

void LogApplier::apply_committed_entries(RaftInstance& raft, RaftId own_id) {
  if (log_.get_snapshot().last_entry.index > applied_entry_.index) restore_snapshot();
  while (applied_entry_.index < raft.get_commit_index()) apply_next_entry(raft);
  if (!is_caught_up_) update_caught_up(own_id);
  advance_compaction(raft);
}

double LogApplier::get_interval_fraction() const {
  // The interval differs by replica, so that a majority rarely compacts at the same time.
  const std::uint64_t interval =
      std::uint64_t{options_.snapshot_interval_entries} * (32 + options_.replica_index) / 32;
  const std::uint64_t entry_count = applied_entry_.index - log_.get_snapshot().last_entry.index;
  // It grows with a large snapshot, so that the mean cost per entry is bounded.
  const double scale =
      std::max(static_cast<double>(log_.get_snapshot().data.size()) / kSnapshotIntervalBytes, 1.0);
  return std::max(static_cast<double>(entry_count) / static_cast<double>(interval),
                  static_cast<double>(bytes_since_snapshot_) / kSnapshotIntervalBytes) /
         scale;
}

void LogApplier::restore_snapshot() {
  const Snapshot& snapshot = log_.get_snapshot();
  application_.restore_snapshot(snapshot.data);
  applied_entry_ = snapshot.last_entry;
  application_.record_applied_entry(applied_entry_);
  applied_membership_ = snapshot.membership;
  bytes_since_snapshot_ = 0;
  pending_snapshot_.reset();
}

void LogApplier::apply_next_entry(RaftInstance& raft) {
  const LogEntry& entry = log_.get_entry(applied_entry_.index + 1);
  applied_entry_ = {entry.term, applied_entry_.index + 1};
  bytes_since_snapshot_ += entry.data.size();
  if (entry.type == EntryType::kCommand) application_.apply_entry(entry.data);
  application_.record_applied_entry(applied_entry_);
  if (entry.type == EntryType::kMembership) {
    applied_membership_ = decode_membership(entry);
    raft.record_membership_applied(applied_entry_.index, applied_membership_);
  }
}

void LogApplier::update_caught_up(RaftId own_id) {
  if (!catch_up_record_count_) {
    if (!catch_up_entry_ || applied_entry_ < *catch_up_entry_ ||
        find_member(applied_membership_, own_id) == nullptr) {
      return;
    }
    catch_up_entry_ = applied_entry_;
    catch_up_record_count_ = application_.get_applied_record_count();
  }
  is_caught_up_ = application_.get_durable_record_count() >= *catch_up_record_count_;
}

void LogApplier::extend_snapshot() {
  if (!pending_snapshot_) return;
  std::optional<Bytes>& data = pending_snapshot_->partial_data;
  if (!data || !application_.extend_snapshot(*data)) return;
  pending_snapshot_->snapshot.data = std::move(*data);
  data.reset();
}

void LogApplier::advance_compaction(RaftInstance& raft) {
  const std::uint64_t snapshot_index = log_.get_snapshot().last_entry.index;
  if (!pending_snapshot_) {
    if (get_interval_fraction() < 1 || applied_membership_.empty()) return;
    pending_snapshot_ = {{applied_entry_, applied_membership_},
                         application_.get_applied_record_count(),
                         application_.create_snapshot()};
    bytes_since_snapshot_ = 0;
    extend_snapshot();
  }
  const std::uint64_t index = pending_snapshot_->snapshot.last_entry.index;
  if (pending_snapshot_->partial_data ||
      application_.get_durable_record_count() < pending_snapshot_->record_count ||
      log_.get_durable_index() < index) {
    return;
  }
  // Half an interval of entries spares a follower that lags briefly the snapshot.
  raft.compact_log(std::move(pending_snapshot_->snapshot), (index - snapshot_index + 1) / 2);
  pending_snapshot_.reset();
}

}  // namespace tfb
