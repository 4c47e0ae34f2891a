#include "operator/format/enum_names.h"

#include "protocol/outcome_ranges.h"

namespace tfb {
namespace {

template <typename Enum, std::size_t kNameCount>
std::string select_name(Enum value, const char* const (&names)[kNameCount]) {
  static_assert(kNameCount == to_integer(Enum::kCount), "name each enumerator");
  return names[to_integer(value)];
}

}  // namespace

std::vector<Outcome> list_frame_outcomes() {
  std::vector<Outcome> outcomes{Outcome::kSaved};
  for (std::uint8_t index = 0; index < to_integer(Outcome::kCount); ++index) {
    if (is_drop_reason(Outcome{index})) outcomes.push_back(Outcome{index});
  }
  return outcomes;
}

std::string get_name(Attribution attribution) {
  return select_name(attribution,
                     {"", "undetermined", "unreachable", "link", "cpu", "path", "scheduler_load"});
}

std::string get_name(RunState state) {
  return select_name(state, {"stopped", "running", "stopping"});
}

std::string get_name(RevocationCause cause) {
  return select_name(
      cause, {"receiver_silent", "receiver_disconnected", "receiver_restarted", "receiver_retired",
              "missing_senders", "slow_transfer", "frame_dropped", "assigned_early",
              "source_changed", "move_cancelled", "records_lost"});
}

std::string get_name(BackupDiscardCause cause) {
  return select_name(cause, {"stalled", "piece_missing", "write_failed", "file_lost",
                             "holder_restarted", "holder_retired", "replaced", "displaced"});
}

std::string get_name(ReturnCause cause) {
  return select_name(
      cause, {"queued", "exhausted", "records_lost", "fetch_stalled", "requeued", "copy_claimed"});
}

std::string get_name(ReleaseResult result) {
  return select_name(result, {"reconstructed", "failed", "lost", "unknown"});
}

std::string get_name(NodeCondition condition) {
  return select_name(condition, {"recovered", "silent", "disconnected", "full", "broken_path",
                                 "leader_path", "readout_late", "worker_lost", "connections_reset",
                                 "decisions_lost", "worker_absent", "worker_hung",
                                 "workers_failing", "registration_lost", "paused", "slow_uplink"});
}

std::string get_type_name(const LedgerEvent& event) {
  static constexpr const char* kNames[] = {
      "leader_elected",     "sender_registered", "receiver_registered", "run_changed",
      "frame_assigned",     "attempt_revoked",   "frame_saved",         "frames_dropped",
      "frame_released",     "receiver_changed",  "operator_command",    "condition_observed",
      "senders_listed",     "run_continued",     "backup_assigned",     "backup_saved",
      "backup_discarded",   "pieces_released",   "frame_returned",      "pieces_discarded",
      "frame_records_lost", "frames_inherited",  "run_end_changed",     "outage_observed",
      "copy_quarantined",   "senders_changed",   "pieces_retained",     "restoration_begun"};
  static_assert(std::size(kNames) == std::variant_size_v<LedgerEvent>, "name each record type");
  return kNames[event.index()];
}

}  // namespace tfb
