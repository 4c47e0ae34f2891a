// Receivers that run as batch jobs: their leases, their removal, and the reuse of their ids.
#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RenewLease& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation)) return false;
  const ReceiverRecord& job = get_receiver(command.receiver_id);
  if (job.is_retired || command.lease_token <= job.lease_token) return false;
  change_receiver(command.receiver_id).lease_token = command.lease_token;
  return true;
}

bool Transition::operator()(const RetireJob& command) {
  const ReceiverId id = command.receiver_id;
  if (!has_incarnation(id, command.incarnation)) return false;
  const ReceiverRecord& job = get_receiver(id);
  if (!job.profile.is_job || job.is_retired) return false;
  const auto record_copy = [&](FrameKey key) {
    if (FrameRecord* frame = find_saved_frame(key))
      frame->copies.add_unlisted_holder(job.profile.name);
  };
  std::ranges::for_each(job.frames, record_copy);
  std::ranges::for_each(job.backups, record_copy);
  return (*this)(ReceiverChanged{id, job.is_draining, /*is_retired=*/true, job.capacity_hz});
}

bool Transition::operator()(const RemoveReceiver& command) {
  const ReceiverId id = command.receiver_id;
  if (!has_incarnation(id, command.incarnation)) return false;
  const ReceiverRecord& current = get_receiver(id);
  const auto is_move_target = [&](const auto& entry) { return entry.second.receiver_id == id; };
  if (!current.profile.is_job || !(current.is_shutting_down || current.is_retired) ||
      !current.frames.empty() || !current.backups.empty() || !current.requeued_frames.empty() ||
      std::ranges::any_of(state_.moves, is_move_target)) {
    return false;
  }
  // The next receiver with this id must not be blamed for them.
  for (auto& [key, failures] : state_.failures) {
    std::ranges::replace(failures.receivers, id, kUnknownReceiverId);
    std::erase(failures.requeuing_receivers, id);
  }
  for (auto& [reason, latest] : state_.operator_state.latest_drops) {
    if (latest.drop.receiver_id == id) latest.drop.receiver_id = kUnknownReceiverId;
  }
  ReceiverRecord& job = change_receiver(id);
  state_.receiver_ids.erase(job.profile.name);
  job.has_left = job.is_retired = true;
  job.removal_position = position_;
  job.condition = NodeCondition::kRecovered;
  job.worker_fault = WorkerFault::kNone;
  job.verdicts.clear();
  return emit_event(ReceiverChanged{
      .receiver_id = id, .is_retired = true, .capacity_hz = job.capacity_hz, .has_left = true});
}

void Transition::record_former_owner(FrameKey key, ReceiverId owner_id) {
  state_.frames.at(key).copies.retired_owner_id = owner_id;
  effects_.disowned_frames.push_back(key);
  ReceiverRecord& owner = state_.receivers.at(to_integer(owner_id));
  if (owner.profile.is_job) owner.disowned_frames.push_back(key);
}

// The record of a lost frame names its last owner, so that id is kept until the frame has another.
std::optional<ReceiverId> Transition::take_reusable_id() {
  if (state_.receiver_ids.size() == state_.receivers.size()) return std::nullopt;
  if (format_version_ < 5) index_version4_former_owners();
  std::optional<ReceiverId> oldest_id;
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    ReceiverRecord& receiver = state_.receivers[index];
    if (!receiver.has_left) continue;
    std::vector<FrameKey>& keys = receiver.disowned_frames;
    const auto names_job = [&](FrameKey key) {
      const FrameRecord* frame = find_saved_frame(key);
      return frame != nullptr && !frame->receiver_id &&
             frame->copies.retired_owner_id == ReceiverId{index};
    };
    // A registration that finds no id may be refused, and must then have changed nothing.
    const auto last_named = std::find_if(keys.rbegin(), keys.rend(), names_job);
    const bool is_named = last_named != keys.rend();
    if (state_.receivers.size() < kMaxReceiverCount) keys.erase(last_named.base(), keys.end());
    if (!is_named &&
        (!oldest_id || receiver.removal_position < get_receiver(*oldest_id).removal_position)) {
      oldest_id = ReceiverId{index};
    }
  }
  return oldest_id;
}

}  // namespace tfb
