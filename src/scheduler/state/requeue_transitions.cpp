#include "base/check.h"
#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RequeueFrame& command) {
  FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr || frame->attempt != AttemptId{} ||
      command.view_position < frame->copies.slot_position || state_.moves.contains(command.key) ||
      state_.deferrals.contains(command.key)) {
    return false;
  }
  const ReceiverId owner_id = *frame->receiver_id;
  const BackupRecord* backup = frame->copies.find_backup(command.backup_attempt);
  if (backup == nullptr || !backup->is_saved || backup->holder_id != owner_id) return false;
  ReceiverRecord& owner = change_receiver(owner_id);
  owner.remove_frame(command.key);
  owner.requeued_frames.push_back(command.key);
  frame->receiver_id.reset();
  frame->copies.retired_owner_id = owner_id;
  frame->copies.requeue_position = position_;
  std::vector<ReceiverId>& failing_ids = state_.failures[command.key].requeuing_receivers;
  if (command.are_workers_failing && std::ranges::count(failing_ids, owner_id) == 0) {
    failing_ids.push_back(owner_id);
  }
  return emit_event(FrameReturned{command.key, owner_id, ReturnCause::kRequeued});
}

bool Transition::end_requeue(FrameKey key) {
  FrameCopies& copies = state_.frames.at(key).copies;
  if (std::exchange(copies.requeue_position, 0) == 0) return false;
  const auto count = std::erase(change_receiver(copies.retired_owner_id).requeued_frames, key);
  check_invariant(count == 1, "the former owner of a requeued frame lists it once");
  return true;
}

}  // namespace tfb
