#include "receiver/orphan_loader.h"

namespace tfb {

void OrphanLoader::check_delivery(TimePoint now) {
  if (!delivery_) return;
  const AttemptKey backup = delivery_->backup;
  const SlotTable::LoadState state = slots_.get_load_state();
  if (state == SlotTable::LoadState::kLoaded) return;
  if (state == SlotTable::LoadState::kLoading) {
    const std::uint64_t received_bytes = output_.get_progress(backup.attempt).received_bytes;
    if (received_bytes > delivery_->received_bytes) delivery_ = {backup, received_bytes, now};
    if (now - delivery_->progress_time < kStallTimeout) return;
    slots_.cancel_load();
  }
  if (state == SlotTable::LoadState::kFinished) {
    backups_.delete_orphaned_backups(backup.key);
  } else {
    retry_times_[backup.attempt] = now + kRetryDelay;
  }
  delivery_.reset();
}

void OrphanLoader::begin_delivery(const CopySource& own_source, TimePoint now) {
  if (delivery_) return;
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  for (const AttemptKey& backup : backups_.list_orphaned_backups()) {
    if (retry_times_.contains(backup.attempt) || !slots_.begin_load(backup, own_source)) continue;
    delivery_ = {backup, 0, now};
    return;
  }
}

}  // namespace tfb
