#include "sender/snapshot_collector.h"

namespace tfb {

bool SnapshotCollector::can_add_part(ReplicaIndex replica, const SenderSnapshot& part) const {
  const auto assembly = assemblies_.find(replica);
  return part.part_index == 0 ||
         (assembly != assemblies_.end() && assembly->second.part_count == part.part_index);
}

std::optional<SenderSnapshot> SnapshotCollector::add_part(ReplicaIndex replica,
                                                          SenderSnapshot part) {
  check_invariant(can_add_part(replica, part), "the parts of a snapshot are consecutive");
  if (part.part_index == 0) discard_parts(replica);
  if (!part.is_last_part) {
    assemblies_[replica].take_frames(part);
    return std::nullopt;
  }
  if (part.part_index > 0) {
    assemblies_.at(replica).take_frames(part);
    assemblies_.at(replica).move_frames_to(part);
  }
  assemblies_.clear();
  return part;
}

std::optional<SnapshotCollector::Receipt> SnapshotCollector::take_receipt(TimePoint now) {
  auto assembly = assemblies_.find(selected_replica_);
  if (assembly == assemblies_.end() ||
      (!assembly->second.needs_receipt && now - receipt_time_ >= timeout_)) {
    assembly = std::ranges::find_if(assemblies_,
                                    [](const auto& entry) { return entry.second.needs_receipt; });
  }
  if (assembly == assemblies_.end() || !std::exchange(assembly->second.needs_receipt, false))
    return std::nullopt;
  selected_replica_ = assembly->first;
  receipt_time_ = now;
  return Receipt{selected_replica_, {assembly->second.part_count}};
}

void SnapshotCollector::Assembly::take_frames(SenderSnapshot& part) {
  ++part_count;
  needs_receipt = true;
  for (const FrameKey key : std::exchange(part.changed_keys, {})) {
    saved_frames.erase(key);
    held_frames.erase(key);
    open_attempts.erase(key);
    open_backups.erase(key);
  }
  for (const auto& entry : std::exchange(part.summary.unreleased_frames, {}))
    saved_frames.insert(entry);
  for (const FrameKey key : std::exchange(part.unreleased_frames, {})) held_frames[key] = true;
  for (const FrameAssigned& open : std::exchange(part.open_attempts, {}))
    open_attempts[open.key] = open;
  for (const BackupAssigned& open : std::exchange(part.open_backups, {}))
    open_backups.emplace(open.key, open);
}

void SnapshotCollector::Assembly::move_frames_to(SenderSnapshot& snapshot) {
  snapshot.summary.unreleased_frames = std::move(saved_frames);
  if (snapshot.summary.is_consistent()) snapshot.summary.remove_old_runs();
  for (const auto& entry : held_frames) snapshot.unreleased_frames.push_back(entry.first);
  for (const auto& entry : open_attempts) snapshot.open_attempts.push_back(entry.second);
  for (const auto& entry : open_backups) snapshot.open_backups.push_back(entry.second);
}

}  // namespace tfb
