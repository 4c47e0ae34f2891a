// The rules for the ledger's records about backups.
#include <algorithm>

#include "ledger_checker.h"

namespace tfb::simulation {

namespace {

constexpr std::string_view kDiscardNames[] = {"stalled",   "piece_missing",    "write_failed",
                                              "file_lost", "holder_restarted", "holder_retired",
                                              "replaced",  "displaced"};
static_assert(std::size(kDiscardNames) == to_integer(BackupDiscardCause::kCount));

std::ptrdiff_t count_saved_backups(const FrameHistory& frame) {
  return std::ranges::count_if(frame.backups,
                               [](const auto& entry) { return entry.second.is_saved; });
}

}  // namespace

void LedgerChecker::check_event(const BackupAssigned& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  environment_.write_trace(
      TraceLevel::kFrames, "ledger: {} gets backup {} on receiver-{} from {}", event.key,
      to_integer(event.attempt), index,
      event.source_id ? make_receiver_name(get_receiver_index(*event.source_id)) : "the senders");
  ++history_.event_counts[event.source_id ? "backup.from_receiver" : "backup.from_senders"];
  FrameHistory& frame = history_.frames[event.key];
  const ReceiverHistory& holder = history_.receivers[index];
  require_property(frame.owner_index && !frame.is_released,
                   "P7: {} gets a backup, but is unsaved or released", event.key);
  const auto is_on_holder = [&](const auto& entry) { return entry.second.holder_index == index; };
  require_property((event.source_id == event.receiver_id || !holder.frames.contains(event.key)) &&
                       std::ranges::none_of(frame.backups, is_on_holder),
                   "P7: {} gets a second copy on receiver-{}", event.key, index);
  require_property(event.incarnation == holder.incarnation && !holder.is_retired,
                   "P7: the backup of {} is assigned to a superseded incarnation", event.key);
  frame.backups[event.attempt] = {index, event.incarnation};
  history_.attempt_senders[event.attempt] = history_.get_senders(event.key);
  history_.attempts[event.attempt] = {event.key, event.attempt, event.receiver_id,
                                      event.incarnation};
}

void LedgerChecker::check_event(const BackupSaved& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} has backup {}", event.key,
                           to_integer(event.attempt));
  ++history_.event_counts["backup.saved"];
  FrameHistory& frame = history_.frames[event.key];
  require_property(
      frame.backups.contains(event.attempt) && history_.completed_attempts.contains(event.attempt),
      "P7: a backup of {} is saved, but it is discarded or its file is not synced", event.key);
  frame.backups[event.attempt].is_saved = true;
}

void LedgerChecker::check_event(const BackupDiscarded& event) {
  const std::string_view cause = kDiscardNames[to_integer(event.cause)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} loses backup {}: {}", event.key,
                           to_integer(event.attempt), cause);
  ++history_.event_counts[fmt::format("backup.discarded.{}", cause)];
  FrameHistory& frame = history_.frames[event.key];
  const auto backup = frame.backups.extract(event.attempt);
  require_property(!backup.empty(), "ledger: the discarded backup of {} is unknown", event.key);
  frame.may_have_unlisted_copy |= event.cause == BackupDiscardCause::kHolderRetired &&
                                  scenario_.receivers[backup.mapped().holder_index].job;
  const bool is_file_gone = history_.destroyed_backups.contains(event.attempt) ||
                            history_.receivers[backup.mapped().holder_index].has_had_duplicate ||
                            event.cause == BackupDiscardCause::kHolderRetired;
  require_property(!backup.mapped().is_saved || is_file_gone || count_saved_backups(frame) >= 2,
                   "P7: an intact backup of {} is discarded as {}, which leaves fewer than two",
                   event.key, cause);
}

void LedgerChecker::check_event(const PiecesReleased& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: the senders release {}", event.key);
  ++history_.event_counts["pieces_released"];
  FrameHistory& frame = history_.frames[event.key];
  require_property(count_saved_backups(frame) > 0 || frame.is_piece_destroyed ||
                       frame.has_released_piece || scenario_.release_on_saved,
                   "P7: the senders release their complete copy of {}, which has no backup",
                   event.key);
  frame.are_pieces_released = true;
  frame.are_pieces_retained = false;
}

// FrameHistory::are_pieces_released stays set, because other senders may apply that release.
void LedgerChecker::check_event(const PiecesRetained& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: the senders retain {}", event.key);
  ++history_.event_counts["pieces_retained"];
  require_property(history_.frames[event.key].are_pieces_released,
                   "ledger: the senders retain {}, which they have not released", event.key);
  history_.frames[event.key].are_pieces_retained = true;
}

}  // namespace tfb::simulation
