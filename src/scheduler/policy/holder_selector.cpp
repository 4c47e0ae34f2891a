#include "scheduler/policy/holder_selector.h"

#include <tuple>

namespace tfb {

namespace {

// A holder builds backups in memory beside its slots: one at a time, or several up to this size.
constexpr std::uint64_t kMaxOpenBytes = 64 << 20;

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

// Of equals, the receiver whose next turn is latest has an idle link for longest.
std::optional<ReceiverId> HolderSelector::choose_holder(FrameKey key, TimePoint now) const {
  const FrameRecord& frame = state_.frames.at(key);
  const auto move = state_.moves.find(key);
  std::optional<std::tuple<TimePoint, bool, std::size_t, bool, VirtualTime, ReceiverId>> best;
  for (const ReceiverId id : candidates_) {
    if (id == frame.receiver_id || frame.copies.find_backup(id) != nullptr ||
        (move != state_.moves.end() && move->second.receiver_id == id) ||
        !has_capacity(id, frame.frame_bytes)) {
      continue;
    }
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const bool is_link_busy =
        state_.has_unsaved_frame(id) || host_links_.get_wait_time(id, now) > 0ns;
    const std::tuple rank(holders_[to_integer(id)].failure_time, is_near_other_holder(id, frame),
                          receiver.backups.size(), is_link_busy, UINT64_MAX - receiver.next_turn,
                          id);
    if (!best || rank < *best) best = rank;
  }
  return best ? std::optional(std::get<ReceiverId>(*best)) : std::nullopt;
}

bool HolderSelector::has_capacity(ReceiverId holder_id, std::uint64_t frame_bytes) const {
  const std::vector<FrameKey>& keys = state_.get_receiver(holder_id).backups;
  std::uint64_t open_bytes = 0;
  for (const FrameKey key : keys) {
    const FrameRecord& frame = state_.frames.at(key);
    if (!frame.copies.find_backup(holder_id)->is_saved) open_bytes += frame.frame_bytes;
  }
  return keys.size() < kMaxBackupCount &&
         (open_bytes == 0 || open_bytes + frame_bytes <= kMaxOpenBytes);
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
