#include "scheduler/copies/holder_selector.h"

#include <tuple>

#include "scheduler/copies/copy_inventory.h"

namespace tfb {

namespace {

// A holder builds backups in memory beside its slots: one at a time, or several up to this size.
constexpr std::uint64_t kMaxOpenBytes = 64 << 20;
// It writes them in turn, so a frame's first backup waits for at most this many others.
constexpr std::size_t kMaxOpenCount = 8;
// A choice compares this many candidates, or more until it has one that has not failed.
constexpr std::size_t kSampleCount = 128;
// A prime above kMaxReceiverCount, so that its multiples visit every candidate, on every host.
constexpr std::size_t kSampleStride = 1'000'003;

}  // namespace

// After a silence of the whole farm, the first receivers to report must not get the frames of the
// others, which follow within a heartbeat period.
void HolderSelector::update_candidates(TimePoint now) {
  holders_.resize(state_.receivers.size());
  candidates_.clear();
  std::ptrdiff_t name_index = 0;
  for (const auto& [name, receiver_id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
    Holder& holder = holders_[to_integer(receiver_id)];
    holder.name_index = name_index++;
    holder.up_time =
        farm_.is_receiver_up(state_, receiver_id, now) ? std::min(holder.up_time, now) : kNever;
    if (holder.up_time < now - kReceiverHeartbeatPeriod && receiver.is_in_service()) {
      candidates_.push_back(receiver_id);
    }
  }
}

void HolderSelector::record_failure(ReceiverId holder_id, TimePoint now) {
  holders_.resize(state_.receivers.size());
  holders_[to_integer(holder_id)].failure_time = now;
}

void HolderSelector::record_success(ReceiverId holder_id) {
  holders_.resize(state_.receivers.size());
  holders_[to_integer(holder_id)].failure_time = kLongAgo;
}

bool HolderSelector::has_failed(ReceiverId holder_id) const {
  return holders_[to_integer(holder_id)].failure_time != kLongAgo;
}

bool HolderSelector::has_remote_candidate(const FrameRecord& frame) const {
  return std::ranges::any_of(candidates_,
                             [&](ReceiverId id) { return !is_on_owner_host(id, frame); });
}

bool HolderSelector::has_healthy_remote_candidate(const FrameRecord& frame) const {
  return std::ranges::any_of(
      candidates_, [&](ReceiverId id) { return !is_on_owner_host(id, frame) && !has_failed(id); });
}

bool HolderSelector::has_eligible_candidate(FrameKey key, const Eligibility& eligibility) const {
  return std::ranges::any_of(candidates_,
                             [&](ReceiverId id) { return is_eligible(id, key, eligibility); });
}

// Of equals, the receiver whose next turn is latest has an idle link for longest.
std::optional<ReceiverId> HolderSelector::choose_holder(FrameKey key,
                                                        const Eligibility& eligibility,
                                                        TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  std::optional<std::tuple<TimePoint, int, bool, std::size_t, bool, VirtualTime, ReceiverId>> best;
  for (std::size_t count = 0; count < candidates_.size(); ++count) {
    if (count >= kSampleCount && best && !has_failed(std::get<ReceiverId>(*best))) break;
    next_index_ = (next_index_ + kSampleStride) % candidates_.size();
    const ReceiverId id = candidates_[next_index_];
    if (!is_eligible(id, key, eligibility) || !has_backup_capacity(state_, farm_, id, frame))
      continue;
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const bool is_link_busy =
        state_.has_unsaved_frame(id) || host_links_.get_wait_time(id, now) > 0ns;
    const std::tuple rank(holders_[to_integer(id)].failure_time, count_host_copies(id, frame),
                          is_near_other_holder(id, frame), receiver.backups.size(), is_link_busy,
                          UINT64_MAX - receiver.next_turn, id);
    if (!best || rank < *best) best = rank;
  }
  return best ? std::optional(std::get<ReceiverId>(*best)) : std::nullopt;
}

bool HolderSelector::is_eligible(ReceiverId holder_id, FrameKey key,
                                 const Eligibility& eligibility) const {
  const FrameRecord& frame = state_.frames.at(key);
  const auto move = state_.moves.find(key);
  return holder_id != frame.get_primary_id() &&
         (frame.copies.find_backup(holder_id) == nullptr ||
          std::ranges::count(eligibility.empty_holder_ids, holder_id) > 0) &&
         (move == state_.moves.end() || move->second.receiver_id != holder_id) &&
         (eligibility.allows_owner_host || !is_on_owner_host(holder_id, frame));
}

bool HolderSelector::is_on_owner_host(ReceiverId holder_id, const FrameRecord& frame) const {
  return frame.get_primary_id() && are_on_one_host(state_, holder_id, *frame.get_primary_id());
}

// A backup counts twice, because the owner may be dead.
int HolderSelector::count_host_copies(ReceiverId holder_id, const FrameRecord& frame) const {
  int count = is_on_owner_host(holder_id, frame) ? 1 : 0;
  for (const BackupRecord& backup : frame.copies.backups) {
    count += are_on_one_host(state_, holder_id, backup.holder_id) ? 2 : 0;
  }
  return count;
}

// A link serves its attempts in order, so the backups in transfer delay the holder's next frame.
bool has_backup_capacity(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                         const FrameRecord& added_frame) {
  const std::vector<FrameKey>& keys = state.get_receiver(holder_id).backups;
  std::size_t open_count = 0;
  std::uint64_t open_bytes = added_frame.frame_bytes;
  for (const FrameKey key : keys) {
    const FrameRecord& frame = state.frames.at(key);
    if (frame.copies.find_backup(holder_id)->is_saved) continue;
    ++open_count;
    open_bytes += frame.frame_bytes;
  }
  const Duration max_delay = scale_duration(farm.get_timing().get_drop_age(), kSlackShare);
  return (keys.size() < kMaxBackupCount || added_frame.copies.find_backup(holder_id) != nullptr) &&
         (open_count == 0 || (open_count < kMaxOpenCount && open_bytes <= kMaxOpenBytes &&
                              farm.get_wire_time(holder_id, open_bytes) <= max_delay));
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
