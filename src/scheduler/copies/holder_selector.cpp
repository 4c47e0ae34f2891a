#include "scheduler/copies/holder_selector.h"

#include <tuple>

#include "protocol/backup_timing.h"
#include "scheduler/state/copy_rules.h"

namespace tfb {

namespace {

// A choice compares this many candidates, or more until it has one without a fault.
constexpr std::size_t kSampleCount = 128;
// A prime above kMaxReceiverCount, so that its multiples visit every candidate, on every host.
constexpr std::size_t kSampleStride = 1'000'003;
// Covers the period of record_blocked_write.
constexpr Duration kBlockedDuration = 500ms;

// kFaulty: it has a broken path, or has failed since the frame has needed a backup.
enum class HolderTier { kPreferred, kDelaysOtherRun, kFaulty };

// A link serves its attempts in order, so the backups in transfer delay the holder's next frame.
bool delays_new_frames(const FarmMonitor& farm, ReceiverId holder_id, std::uint64_t backup_bytes) {
  return farm.get_wire_time(holder_id, backup_bytes) >
         scale_duration(farm.get_timing().get_drop_age(), kSlackShare);
}

}  // namespace

// After a silence of the whole farm, the first receivers to report must not get the frames of the
// others, which follow within a heartbeat period.
void HolderSelector::update_candidates(PartitionSet congested_partitions, TimePoint now) {
  congested_partitions_ = congested_partitions;
  holders_.resize(state_.receivers.size());
  candidates_.clear();
  std::ptrdiff_t name_index = 0;
  for (const auto& [name, receiver_id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
    Holder& holder = holders_[to_integer(receiver_id)];
    holder.name_index = name_index++;
    holder.up_time =
        farm_.is_receiver_up(state_, receiver_id, now) ? std::min(holder.up_time, now) : kNever;
    if (holder.up_time < now - kReceiverHeartbeatPeriod && receiver.is_in_service() &&
        holder.blocked_time < now - kBlockedDuration) {
      holder.has_broken_path = !farm_.find_broken_paths(state_, receiver_id, now).empty();
      candidates_.push_back(receiver_id);
    }
  }
}

HolderSelector::Holder& HolderSelector::get_holder(ReceiverId holder_id) {
  holders_.resize(state_.receivers.size());
  return holders_[to_integer(holder_id)];
}

void HolderSelector::record_failure(ReceiverId holder_id, TimePoint now) {
  get_holder(holder_id).failure_time = now;
}

void HolderSelector::record_blocked_write(ReceiverId holder_id, TimePoint now) {
  Holder& holder = get_holder(holder_id);
  holder.failure_time = now;
  if (std::exchange(holder.blocked_time, now) < now - kBlockedDuration)
    std::erase(candidates_, holder_id);
}

void HolderSelector::reserve_for_first_backups(ReceiverId holder_id, TimePoint now) {
  get_holder(holder_id).reservation_time = now;
}

void HolderSelector::record_success(ReceiverId holder_id) {
  Holder& holder = get_holder(holder_id);
  holder.failure_time = holder.blocked_time = kLongAgo;
}

bool HolderSelector::has_failed_since(ReceiverId holder_id, TimePoint start_time) const {
  return to_integer(holder_id) < holders_.size() &&
         holders_[to_integer(holder_id)].failure_time >= start_time;
}

bool HolderSelector::has_remote_candidate(ReceiverId receiver_id) const {
  return std::ranges::any_of(
      candidates_, [&](ReceiverId id) { return !are_on_one_host(state_, id, receiver_id); });
}

bool HolderSelector::has_eligible_candidate(FrameKey key, const Eligibility& eligibility) const {
  const FrameRecord& frame = state_.frames.at(key);
  return std::ranges::any_of(candidates_, [&](ReceiverId id) {
    return is_eligible(id, key, eligibility) &&
           !(eligibility.is_on_two_hosts && delays_other_run(id, frame, eligibility));
  });
}

// Of equals, the receiver whose next turn is latest has an idle link for longest.
std::optional<ReceiverId> HolderSelector::choose_holder(FrameKey key,
                                                        const Eligibility& eligibility,
                                                        const BackupQueue& queue, TimePoint now) {
  holders_.resize(state_.receivers.size());
  const FrameRecord& frame = state_.frames.at(key);
  const bool can_use_idle_link = queue.can_use_idle_link();
  // With a broken path, and the latest failure.
  using Standing = std::tuple<HolderTier, bool, TimePoint>;
  constexpr Standing kBestStanding{HolderTier::kPreferred, false, kLongAgo};
  std::optional<std::tuple<Standing, int, bool, bool, std::size_t, bool, VirtualTime, ReceiverId>>
      best;
  bool has_preferred_candidate = false;
  for (std::size_t count = 0; count < candidates_.size(); ++count) {
    if (count >= kSampleCount && best && std::get<Standing>(*best) == kBestStanding) break;
    next_index_ = (next_index_ + kSampleStride) % candidates_.size();
    const ReceiverId id = candidates_[next_index_];
    if (!accepts_backup(id, eligibility, now) || !is_eligible(id, key, eligibility)) continue;
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const Holder& holder = holders_[to_integer(id)];
    const bool causes_delay = delays_other_run(id, frame, eligibility);
    HolderTier tier = causes_delay ? HolderTier::kDelaysOtherRun : HolderTier::kPreferred;
    if (holder.has_broken_path || has_failed_since(id, eligibility.start_time))
      tier = HolderTier::kFaulty;
    has_preferred_candidate |= tier == HolderTier::kPreferred;
    if ((causes_delay && (eligibility.is_on_two_hosts || !receiver.open_backups.empty())) ||
        (!can_use_idle_link && !queue.has_transfer(id)) ||
        !has_backup_capacity(state_, farm_, id, frame)) {
      continue;
    }
    const bool is_link_busy =
        state_.has_unsaved_frame(id) || host_links_.get_wait_time(id, now) > 0ns;
    const std::tuple rank(Standing{tier, holder.has_broken_path, holder.failure_time},
                          count_host_copies(id, frame), is_in_other_run(id, eligibility),
                          is_near_other_holder(id, frame), receiver.backups.size(), is_link_busy,
                          UINT64_MAX - receiver.next_turn, id);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  const auto holder_id = std::get<ReceiverId>(*best);
  const bool awaits_preferred_holder = has_preferred_candidate && !eligibility.is_late &&
                                       delays_other_run(holder_id, frame, eligibility);
  return awaits_preferred_holder ? std::nullopt : std::optional(holder_id);
}

bool HolderSelector::accepts_backup(ReceiverId holder_id, const Eligibility& eligibility,
                                    TimePoint now) const {
  return state_.get_receiver(holder_id).is_in_service() &&
         (eligibility.is_first_backup ||
          now - holders_[to_integer(holder_id)].reservation_time >= kBackupCopyTime);
}

bool HolderSelector::is_eligible(ReceiverId holder_id, FrameKey key,
                                 const Eligibility& eligibility) const {
  const FrameRecord& frame = state_.frames.at(key);
  const auto move = state_.moves.find(key);
  return holder_id != frame.get_primary_id() &&
         (frame.copies.find_backup(holder_id) == nullptr ||
          std::ranges::count(eligibility.empty_holder_ids, holder_id) > 0) &&
         (move == state_.moves.end() || move->second.receiver_id != holder_id) &&
         (!eligibility.excluded_host_id ||
          !are_on_one_host(state_, holder_id, *eligibility.excluded_host_id));
}

bool HolderSelector::delays_other_run(ReceiverId holder_id, const FrameRecord& frame,
                                      const Eligibility& eligibility) const {
  return is_in_other_run(holder_id, eligibility) &&
         (congested_partitions_[state_.get_receiver(holder_id).partition_index] ||
          delays_new_frames(farm_, holder_id, frame.frame_bytes));
}

bool HolderSelector::is_in_other_run(ReceiverId holder_id, const Eligibility& eligibility) const {
  const ReceiverRecord& receiver = state_.get_receiver(holder_id);
  return receiver.partition_index != eligibility.partition_index && receiver.is_selected &&
         state_.get_partition(holder_id).run.is_active();
}

// A backup counts twice, because the owner may be dead.
int HolderSelector::count_host_copies(ReceiverId holder_id, const FrameRecord& frame) const {
  const std::optional<ReceiverId> primary_id = frame.get_primary_id();
  int count = primary_id && are_on_one_host(state_, holder_id, *primary_id) ? 1 : 0;
  for (const BackupRecord& backup : frame.copies.backups) {
    count += are_on_one_host(state_, holder_id, backup.holder_id) ? 2 : 0;
  }
  return count;
}

bool has_backup_capacity(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                         const FrameRecord& added_frame) {
  const std::vector<OpenBackup>& backups = state.get_receiver(holder_id).open_backups;
  if (backups.empty()) return true;
  if (backups.size() >= kMaxOpenBackupCountPerHolder) return false;
  std::uint64_t open_bytes = added_frame.frame_bytes;
  for (const OpenBackup& backup : backups) open_bytes += backup.frame_bytes;
  return open_bytes <= kMaxOpenBackupBytes && !delays_new_frames(farm, holder_id, open_bytes);
}

// Receivers with adjacent names are likely to share a host or a rack.
bool HolderSelector::is_near_other_holder(ReceiverId holder_id, const FrameRecord& frame) const {
  return std::ranges::any_of(frame.copies.backups, [&](const BackupRecord& backup) {
    const std::ptrdiff_t distance = std::abs(holders_[to_integer(holder_id)].name_index -
                                             holders_[to_integer(backup.holder_id)].name_index);
    return distance < std::ssize(holders_) / 4;
  });
}

}  // namespace tfb
