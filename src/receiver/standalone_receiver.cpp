#include "receiver/standalone_receiver.h"

#include <utility>

#include "base/codec.h"

namespace tfb {

namespace {

constexpr std::uint64_t kProcessToken = 1;
constexpr RunId kRunId = 1;

ReceiverOptions make_options(std::uint32_t slot_count, double capacity_hz,
                             std::uint32_t max_delivery_count,
                             const std::vector<SlotIndex>& held_slots, Duration max_stop_duration) {
  ReceiverOptions options{.profile = {.slot_count = slot_count, .capacity_hz = capacity_hz},
                          .replica_count = 1,
                          .process_token = kProcessToken,
                          .max_delivery_count = max_delivery_count,
                          .max_stop_duration = max_stop_duration};
  for (const SlotIndex index : held_slots) {
    options.stored_slots.push_back({index, FrameKey{}, StoredSlotState::kHeld});
  }
  return options;
}

}  // namespace

StandaloneReceiver::StandaloneReceiver(std::uint32_t slot_count, double capacity_hz,
                                       std::uint32_t max_delivery_count,
                                       const std::vector<SlotIndex>& held_slots,
                                       Duration max_stop_duration)
    : receiver_(
          make_options(slot_count, capacity_hz, max_delivery_count, held_slots, max_stop_duration),
          *this),
      view_{.incarnation = Incarnation{1}, .process_token = kProcessToken} {}

void StandaloneReceiver::advance_time(TimePoint now) {
  do {
    if (std::exchange(is_view_changed_, false)) send_view(now);
    for (const SlotIndex index : std::exchange(quarantined_slots_, {})) {
      receiver_.complete_quarantine(index);
    }
    receiver_.advance_time(now);
  } while (is_view_changed_ || !quarantined_slots_.empty());
}

void StandaloneReceiver::add_frame(std::uint64_t frame_index, TimePoint now, DeliveryCounts counts,
                                   bool has_exhausted_receiver) {
  const AttemptId attempt{++view_.assignment_count};
  view_.frames.push_back({.key = {kRunId, frame_index},
                          .attempt = attempt,
                          .is_quarantine_allowed = true,
                          .delivery_counts = counts,
                          .has_exhausted_receiver = has_exhausted_receiver});
  send_view(now);
  receiver_.complete_assembly(attempt);
  view_.frames.back().attempt = {};
  view_.frames.back().is_saved = true;
  send_view(now);
}

void StandaloneReceiver::send_view(TimePoint now) {
  ++view_.position;
  receiver_.receive_view(view_, now);
}

void StandaloneReceiver::send_to_replica(ReplicaIndex /*replica*/, ByteView message) {
  const auto decoded = decode<NodeMessage>(message).value();
  const auto* report = std::get_if<ReceiverReport>(std::get_if<NodeReport>(&decoded));
  if (report == nullptr) return;
  worker_report_ = report->workers;
  for (const SlotReport& slot : report->slots) {
    const bool is_released = slot.status == SlotStatus::kReleased;
    const auto frame = std::ranges::find(view_.frames, slot.key, &ListedFrame::key);
    if (frame == view_.frames.end() || (!is_released && slot.status != SlotStatus::kFailed))
      continue;
    view_.frames.erase(frame);
    is_view_changed_ = true;
    finish_frame(slot.key.frame_id, is_released);
  }
}

void StandaloneReceiver::begin_assembly(const Assembly& assembly) {
  seal_slot(assembly.slot_index, assembly.key.frame_id);
}

}  // namespace tfb
