#include "receiver/slot_reports.h"

#include <algorithm>

namespace tfb {

namespace {

std::optional<SlotStatus> get_reported_status(const Slot& slot) {
  if (slot.claim.is_unconfirmed || slot.assembly.is_blocked) return std::nullopt;
  const auto status = slot.get_status();
  return slot.has_redundant_attempt ? status.value_or(SlotStatus::kComplete) : status;
}

}  // namespace

std::vector<SlotReport> create_slot_reports(const SlotTable& table, ReceiverOutput& output) {
  std::vector<SlotReport> reports;
  for (const Slot& slot : table.get_used_slots()) {
    const auto status = get_reported_status(slot);
    if (!status) continue;
    AssemblyProgress progress;
    if (slot.state == SlotState::kBuilding) progress = output.get_progress(slot.attempt);
    reports.push_back({slot.key, slot.attempt, *status, progress.received_bytes,
                       std::move(progress.missing_senders), std::nullopt,
                       std::move(progress.overdue_senders), progress.exceeds_declared_rate,
                       std::move(progress.progressing_senders), slot.frame_digest});
  }
  return reports;
}

std::size_t count_slot_reports(const SlotTable& table) {
  return std::ranges::count_if(table.get_used_slots(), [](const Slot& slot) {
    return get_reported_status(slot).has_value();
  });
}

}  // namespace tfb
