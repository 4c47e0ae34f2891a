#include "scheduler/state/transition.h"

namespace tfb {

// The totals are cumulative, so a repeated or late report counts nothing twice.
bool Transition::operator()(const DiscardReport& command) {
  if (to_integer(command.sender_id) >= state_.senders.size()) return false;
  SenderRecord& sender = state_.senders[to_integer(command.sender_id)];
  DiscardReport& recorded = sender.discards;
  PartitionState* partition = find_partition(command.run_id);
  const bool is_first_report = command.run_id != recorded.run_id;
  if (sender.incarnation != command.incarnation || (is_first_report && partition == nullptr))
    return false;
  if (is_first_report) recorded = {.run_id = command.run_id};
  bool has_changed = is_first_report || recorded.is_discarding != command.is_discarding;
  recorded.is_discarding = command.is_discarding;
  for (std::size_t index = 0; index < command.totals.size(); ++index) {
    const DiscardTotal& total = command.totals[index];
    if (total.piece_count <= recorded.totals[index].piece_count) continue;
    const std::uint64_t increase =
        total.piece_count - std::exchange(recorded.totals[index], total).piece_count;
    if (partition != nullptr) partition->counters.discard_counts[index] += increase;
    has_changed =
        emit_event(PiecesDiscarded{command.run_id, command.sender_id,
                                   static_cast<DiscardCause>(index), increase, total.latest_key});
  }
  return has_changed;
}

bool Transition::operator()(const DiscardEarlyPieces& command) {
  const auto& [run_id, range, senders] = command;
  const RunInfo* run = find_active_run(run_id);
  const auto is_listed = [&](SenderId id) { return to_integer(id) < state_.listed_sender_count; };
  if (run == nullptr || senders.empty() || !std::ranges::all_of(senders, is_listed) ||
      range.first > range.last || !run->contains_frame({run_id, range.first}) ||
      !run->contains_frame({run_id, range.last}) ||
      !state_.history.ranges.list_spans(run_id, range).empty() ||
      state_.frames.lower_bound({run_id, range.first}) !=
          state_.frames.upper_bound({run_id, range.last})) {
    return false;
  }
  const std::uint64_t piece_count = range.last - range.first + 1;
  for (const SenderId id : senders) {
    if (PartitionState* partition = find_partition(run_id))
      partition->counters.discard_counts[to_integer(DiscardCause::kOutsideRun)] += piece_count;
    emit_event(PiecesDiscarded{run_id,
                               id,
                               DiscardCause::kOutsideRun,
                               piece_count,
                               {run_id, range.last},
                               /*is_ahead=*/true});
  }
  return true;
}

}  // namespace tfb
