#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RefetchFrame& command) {
  FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr || frame->attempt != AttemptId{}) return false;
  frame->attempt = AttemptId{position_};
  change_receiver(*frame->receiver_id);
  return emit_event(FrameAssigned{.key = command.key,
                                  .attempt = frame->attempt,
                                  .receiver_id = *frame->receiver_id,
                                  .incarnation = command.incarnation,
                                  .frame_bytes = frame->frame_bytes,
                                  .payload_bytes = frame->payload_bytes,
                                  .is_saved = true});
}

bool Transition::operator()(const ReleaseFrame& command) {
  const FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr) return false;
  emit_event(FrameReleased{command.key, *frame->receiver_id, command.result, frame->payload_bytes});
  if (command.key.run_id == state_.run.run_id) {
    ++state_.counters.release_counts.at(to_integer(command.result));
  }
  std::erase(change_receiver(*frame->receiver_id).frames, command.key);
  state_.frames.erase(command.key);
  return true;
}

FrameRecord* Transition::find_saved_frame(FrameKey key, Incarnation incarnation) {
  const auto entry = state_.frames.find(key);
  if (entry == state_.frames.end()) return nullptr;
  FrameRecord& frame = entry->second;
  const bool is_owner = frame.receiver_id && has_incarnation(*frame.receiver_id, incarnation);
  return frame.is_saved && is_owner ? &frame : nullptr;
}

}  // namespace tfb
