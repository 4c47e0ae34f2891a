#include "scheduler/copies/delivery_deferrer.h"

namespace tfb {

namespace {

bool is_held(const HandoverReport& report, FrameKey key) {
  return std::ranges::find(report.held_frames, key) != report.held_frames.end();
}

}  // namespace

std::vector<Command> DeliveryDeferrer::record_handover(const HandoverReport& report,
                                                       TimePoint now) {
  std::vector<Command> commands;
  for (const SlotReport& slot : report.slots) {
    const FrameRecord* frame = state_.find_frame(slot.key);
    const bool is_released = slot.status == SlotStatus::kReleased;
    if (frame == nullptr || !matches_digest(slot.frame_digest, frame->frame_digest) ||
        !(is_released || is_held(report, slot.key)))
      continue;
    report_times_[slot.key] = now;
    const auto deferral = state_.deferrals.find(slot.key);
    if (deferral == state_.deferrals.end()) {
      commands.emplace_back(DeferDelivery{slot.key, true});
    } else if (is_released && frame->receiver_id) {
      const ReceiverReport* owner = farm_.find_report(state_, *frame->receiver_id);
      if (owner != nullptr &&
          std::ranges::count(owner->workers.confirmed_fences, deferral->second) > 0) {
        commands.emplace_back(
            ReleaseFrame{slot.key, owner->incarnation, ReleaseResult::kReconstructed});
      }
    }
  }
  return commands;
}

std::vector<Command> DeliveryDeferrer::find_expired_deferrals(TimePoint now) {
  std::erase_if(report_times_,
                [&](const auto& entry) { return !state_.deferrals.contains(entry.first); });
  std::vector<Command> commands;
  for (const auto& entry : state_.deferrals) {
    if (now - report_times_.try_emplace(entry.first, now).first->second >= kHandoverTimeout) {
      commands.emplace_back(DeferDelivery{entry.first, false});
    }
  }
  return commands;
}

void add_deferred_frames(const HandoverReport& report, const ClusterState& state,
                         HandoverReply& reply) {
  for (const SlotReport& slot : report.slots) {
    const FrameRecord* frame = state.find_frame(slot.key);
    if (frame != nullptr && frame->is_saved &&
        matches_digest(slot.frame_digest, frame->frame_digest) &&
        (slot.status == SlotStatus::kReleased || is_held(report, slot.key)) &&
        std::ranges::count(reply.frames, slot.key, &RequiredFrame::key) == 0) {
      reply.frames.push_back({slot.key});
    }
  }
}

}  // namespace tfb
