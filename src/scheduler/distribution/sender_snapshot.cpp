#include "scheduler/distribution/sender_snapshot.h"

#include "scheduler/state/sender_ids.h"

namespace tfb {
namespace {

// Parts without a receipt. They cover a round trip, and stay far below a connection's queue limit.
constexpr std::uint32_t kMaxUnreceivedPartCount = 4;

// See SenderSnapshot::summary.
void summarize_runs(const ClusterState& state, HistorySummary& summary) {
  summary.lineage = state.lineage;
  summary.sender_names = state.list_sender_names();
  summary.runs = state.run_history;
  summary.open_run_ids = list_open_run_ids(state);
  summary.releases = state.releases;
  for (const PartitionState& partition : state.partitions) {
    for (const ProvisionalRun& provisional : partition.provisional_runs)
      summary.provisional_run_ids.push_back(provisional.run.run_id);
  }
}

void describe_frame(const ClusterState& state, FrameKey key, const FrameRecord& frame,
                    SenderSnapshot& snapshot) {
  if (frame.is_saved) {
    snapshot.summary.unreleased_frames[key] = {frame.frame_digest, frame.payload_bytes,
                                               frame.frame_bytes, frame.copies.save_position,
                                               frame.copies.is_late};
    if (!frame.copies.are_pieces_released) snapshot.unreleased_frames.push_back(key);
  }
  for (const BackupRecord& backup : frame.copies.backups) {
    if (backup.is_saved || backup.source_id) continue;
    snapshot.open_backups.push_back({key, backup.attempt, backup.holder_id,
                                     state.get_receiver(backup.holder_id).incarnation,
                                     frame.frame_bytes});
  }
  const FrameMove* move = find_move_from_senders(state, key);
  if (frame.attempt == AttemptId{} && move == nullptr) return;
  const ReceiverId target_id = move != nullptr ? move->receiver_id : *frame.receiver_id;
  snapshot.open_attempts.push_back({.key = key,
                                    .attempt = move != nullptr ? move->attempt : frame.attempt,
                                    .receiver_id = target_id,
                                    .incarnation = state.get_receiver(target_id).incarnation,
                                    .frame_bytes = frame.frame_bytes,
                                    .payload_bytes = frame.payload_bytes,
                                    .is_saved = frame.is_saved});
}

}  // namespace

const FrameMove* find_move_from_senders(const ClusterState& state, FrameKey key) {
  const auto move = state.moves.find(key);
  return move != state.moves.end() && move->second.is_from_senders() ? &move->second : nullptr;
}

std::vector<RunId> list_open_run_ids(const ClusterState& state) {
  std::vector<RunId> run_ids;
  for (const PartitionState& partition : state.partitions) {
    if (partition.is_run_start_open) run_ids.push_back(partition.run.run_id);
  }
  return run_ids;
}

void describe_cluster(const ClusterState& state, SenderId sender_id, bool has_lost_point,
                      SenderSnapshot& snapshot) {
  snapshot.position = state.position;
  snapshot.run = state.get_partition(sender_id).run;
  snapshot.history = state.history;
  snapshot.run_catalog = state.run_catalog;
  summarize_runs(state, snapshot.summary);
  // Otherwise only the sender has the list of the frames whose runs must stay.
  if (snapshot.part_index == 0) snapshot.summary.remove_old_runs();
  snapshot.unverified_frames = state.decision_loss.unverified_frames;
  if (has_lost_point) {
    snapshot.merged_points = state.decision_loss.merged_points;
    snapshot.conflicting_frames = state.decision_loss.conflicting_frames;
  }
  const std::size_t index = to_integer(sender_id);
  if (index >= state.senders.size()) return;
  const SenderRecord& sender = state.senders[index];
  if (index < state.listed_sender_count) snapshot.sender_name = sender.profile.name;
  snapshot.incarnation = sender.incarnation;
  std::tie(snapshot.excluded_run_ids, snapshot.included_run_ids) =
      list_run_memberships(state, sender_id);
  snapshot.process_token = sender.process_token;
}

void SnapshotSplitter::record_events(const std::vector<LedgerEvent>& events) {
  for (const LedgerEvent& event : events) {
    std::visit(
        [&](const auto& content) {
          if constexpr (requires { content.key; }) record_change(content.key);
        },
        event);
  }
  // For a sender that has paused, a new start lists fewer frames.
  if (changed_keys_.size() <= state_.frames.size() + kMaxPartFrameCount) return;
  next_key_ = FrameKey{};
  changed_keys_.clear();
  part_count_ = received_count_ = 0;
}

void SnapshotSplitter::record_change(FrameKey key) {
  if (!next_key_ || key < *next_key_) changed_keys_.insert(key);
}

bool SnapshotSplitter::is_next_part_last() const {
  if (part_count_ == 0) return state_.frames.size() <= kMaxPartFrameCount;
  return !next_key_ && changed_keys_.size() <= kMaxPartFrameCount;
}

bool SnapshotSplitter::is_part_due() const {
  return !is_next_part_last() && part_count_ < received_count_ + kMaxUnreceivedPartCount;
}

SenderSnapshot SnapshotSplitter::take_part() {
  SenderSnapshot part{.part_index = part_count_, .is_last_part = is_next_part_last()};
  ++part_count_;
  if (next_key_) {
    auto entry = state_.frames.lower_bound(*next_key_);
    for (std::size_t count = 0; count < kMaxPartFrameCount && entry != state_.frames.end();
         ++count, ++entry) {
      describe_frame(state_, entry->first, entry->second, part);
    }
    next_key_ = entry == state_.frames.end() ? std::nullopt : std::optional(entry->first);
    return part;
  }
  while (!changed_keys_.empty() && part.changed_keys.size() < kMaxPartFrameCount) {
    const FrameKey key = changed_keys_.extract(changed_keys_.begin()).value();
    part.changed_keys.push_back(key);
    if (const FrameRecord* frame = state_.find_frame(key))
      describe_frame(state_, key, *frame, part);
  }
  return part;
}

}  // namespace tfb
