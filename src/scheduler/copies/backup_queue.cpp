#include "scheduler/copies/backup_queue.h"

namespace tfb {

void BackupQueue::replace_demand(FrameKey key, Demand& demand, Demand next) {
  if (demand.due_time != kNever) pacer_.remove_frame(demand.due_time);
  if (demand.order_time != kNever) get_frames(demand).erase({demand.order_time, key});
  for (const auto& [holder_id, source_id] : demand.transfers) {
    if (--transfer_counts_.at(holder_id) == 0) transfer_counts_.erase(holder_id);
    if (source_id && --source_counts_.at(*source_id) == 0) source_counts_.erase(*source_id);
  }
  transfer_count_ += next.transfers.size() - demand.transfers.size();
  demand = std::move(next);
  if (demand.due_time != kNever) pacer_.add_frame(demand.due_time);
  if (demand.order_time != kNever) get_frames(demand).emplace(demand.order_time, key);
  for (const auto& [holder_id, source_id] : demand.transfers) {
    ++transfer_counts_[holder_id];
    if (source_id) ++source_counts_[*source_id];
  }
}

// The senders of a stopped run may serve another by now.
void BackupQueue::advance_time(PartitionSet congested_partitions, TimePoint now) {
  const auto senders = state_.run_senders.find(run_id_);
  if (senders == state_.run_senders.end()) return;
  const bool is_congested =
      std::ranges::any_of(state_.partitions, [&](const PartitionState& partition) {
        return congested_partitions[partition.get_index()] &&
               std::ranges::any_of(senders->second,
                                   [&](SenderId id) { return partition.run.contains_sender(id); });
      });
  pacer_.update_capacity(senders->second, is_congested, now);
  start_count_ = pacer_.update_start_count(now);
  max_transfer_count_ = is_congested ? 1 : kMaxTransferCount;
}

std::optional<FrameKey> BackupQueue::find_next_frame(bool is_first_backup) const {
  const Frames& frames = is_first_backup ? first_frames_ : further_frames_;
  const bool is_allowed =
      transfer_count_ < max_transfer_count_ || (is_first_backup && start_count_ > 0);
  return is_allowed && !frames.empty() ? std::optional(frames.begin()->second) : std::nullopt;
}

// Most receivers' links stay free for new frames.
bool BackupQueue::can_use_idle_link() const {
  return transfer_counts_.size() < max_transfer_count_ + state_.receivers.size() / 4;
}

bool BackupQueue::can_use_source(ReceiverId source_id) const {
  const auto entry = source_counts_.find(source_id);
  return entry == source_counts_.end() || entry->second < kMaxTransferCount;
}

void BackupQueue::record_first_backup() {
  if (start_count_ == 0) return;
  --start_count_;
  pacer_.record_start();
}

}  // namespace tfb
