#include "scheduler/leader/sender_changes.h"

#include "scheduler/runs/cut_senders.h"
#include "scheduler/runs/run_boundaries.h"
#include "scheduler/state/unsaved_frames.h"
#include "scheduler/state/usable_slots.h"

namespace tfb {
namespace {

struct PlannedSet {
  FrameId first_frame_id = 0;
  std::vector<SenderId> senders;
};

// The attempts that wait for an excluded sender would keep their slots until the drop age.
void revoke_blocked_attempts(const ClusterState& state, const FrameTracker& tracker,
                             const PlannedSet& next, std::vector<Command>& commands) {
  std::size_t slot_count = 0;
  std::size_t frame_count = 0;
  for (const ReceiverRecord& receiver : state.receivers) {
    if (!tracker.get_partition().has_receiver(receiver)) continue;
    frame_count += receiver.frames.size();
    if (receiver.accepts_frames()) slot_count += count_usable_slots(receiver);
  }
  if (2 * frame_count <= slot_count) return;
  for (const FrameKey key : list_building_frames(state)) {
    const FrameRecord& frame = state.frames.at(key);
    if (!frame.is_incomplete() || key.frame_id >= next.first_frame_id ||
        state.find_partition(key.run_id) != &tracker.get_partition())
      continue;
    auto missing_senders = tracker.list_missing_senders(tracker.get_frames().at(key.frame_id));
    if (std::ranges::includes(next.senders, missing_senders)) continue;
    commands.emplace_back(RevokeAttempt{key, frame.attempt, RevocationCause::kAssignedEarly,
                                        std::move(missing_senders)});
  }
}

// A sender without data paths still reports its pieces, so the frames before the boundary would be
// retried until the drop age, in the slots and the window that the frames after it need.
void drop_unbuildable_frames(const CommandProposer& proposer, const FrameTracker& tracker,
                             const FarmMonitor& farm, const PlannedSet& next, TimePoint now,
                             std::vector<Command>& commands) {
  const ClusterState& state = proposer.get_state();
  const PartitionState& partition = tracker.get_partition();
  std::vector<SenderId> cut_senders = list_cut_senders(state, tracker, farm, now);
  // If a sender has returned within the age of these frames, its outage explains the same reports.
  std::erase_if(cut_senders, [&](SenderId id) {
    return std::ranges::binary_search(next.senders, id) || !farm.is_sender_up(id, now) ||
           farm.get_sender(id).up_time > now - farm.get_timing().get_drop_age();
  });
  for (const auto& [frame_id, frame] : tracker.get_frames()) {
    if (frame_id >= next.first_frame_id) break;
    const RunInfo& run = state.get_run(partition, frame_id);
    const std::vector<SenderId>* needed_senders = &run.get_senders(frame_id);
    const FrameRecord* record = state.find_frame({run.run_id, frame_id});
    if (record != nullptr && record->receiver_id) {
      const std::vector<SlotReport>& slots = farm.get_receiver(*record->receiver_id).report.slots;
      const auto slot = std::ranges::find(slots, record->attempt, &SlotReport::attempt);
      if (slot != slots.end()) needed_senders = &slot->missing_senders;
    }
    DropFrames drop{run.run_id, {frame_id, frame_id}, Outcome::kTransferTimeout};
    drop.attribution = Attribution::kUnreachable;
    std::ranges::set_intersection(*needed_senders, cut_senders, std::back_inserter(drop.senders));
    if (!drop.senders.empty()) commands.emplace_back(std::move(drop));
  }
}

// True if the sender keeps frames from completing. A readout with a constant latency does not.
bool is_blocking_frames(const CommandProposer& proposer, const FrameTracker& tracker,
                        const FarmMonitor& farm, SenderId id, TimePoint now) {
  const Timing& timing = farm.get_timing();
  const FrameTracker::Readout& readout = tracker.get_readout(id);
  if (farm.get_sender(id).is_disconnected || farm.get_sender_liveness(id, now) == Liveness::kDown ||
      readout.skip_duration > timing.drop_margin) {
    return true;
  }
  if (std::ranges::count(list_cut_senders(proposer.get_state(), tracker, farm, now), id) > 0)
    return true;
  return std::ranges::any_of(tracker.get_frames(), [&](const auto& entry) {
    const FrameTracker::Frame& frame = entry.second;
    const Duration max_age = readout.publish_time < frame.first_piece_time
                                 ? timing.drop_margin
                                 : timing.get_drop_age() / 2;
    return now - frame.first_piece_time > max_age &&
           std::ranges::count(tracker.list_responsible_senders(frame), id) > 0;
  });
}

// An inclusion takes effect only after a delay, in which a failed sender would block every frame.
// Returns the set that excludes it at once, if `next` replaces senders in such a state.
std::optional<PlannedSet> plan_early_exclusion(const CommandProposer& proposer,
                                               const FrameTracker& tracker, const FarmMonitor& farm,
                                               const RunBoundaries& boundaries,
                                               const PlannedSet& next, bool starts_run,
                                               TimePoint now) {
  const PartitionState& partition = tracker.get_partition();
  std::vector<SenderId> remaining;
  std::ranges::set_intersection(partition.run.senders, next.senders, std::back_inserter(remaining));
  if (remaining.empty() || remaining == partition.run.senders || remaining == next.senders)
    return std::nullopt;
  const auto has_failed = [&](SenderId id) {
    return !std::ranges::binary_search(next.senders, id) &&
           is_blocking_frames(proposer, tracker, farm, id, now);
  };
  if (std::ranges::none_of(partition.run.senders, has_failed)) return std::nullopt;
  return PlannedSet{std::min(boundaries.find_boundary(remaining, starts_run), next.first_frame_id),
                    remaining};
}

// Each of `sets` is a run. The last one gets the requested id.
void add_continuations(const ClusterState& state, const PartitionState& partition,
                       const RunBoundaries& boundaries, const SenderChange& change,
                       const std::vector<PlannedSet>& sets, std::vector<Command>& commands) {
  RunId previous_run_id = partition.run.run_id;
  for (const PlannedSet& set : sets) {
    const bool is_last = &set == &sets.back();
    RunId run_id = state.find_unused_run_id(previous_run_id);
    if (!is_last && run_id == change.run_id) run_id = state.find_unused_run_id(run_id);
    RunInfo run{.run_id = is_last ? change.run_id.value_or(run_id) : run_id,
                .state = RunState::kRunning,
                .first_frame_id = set.first_frame_id,
                .senders = set.senders,
                .receivers = partition.run.receivers,
                .auto_exclusion_counts = change.auto_exclusion_counts,
                .partition_index = partition.get_index(),
                .is_start_inferred = true};
    const std::vector<FramesInherited> inherited = boundaries.list_inherited_frames(run);
    // A frame that is or may be saved keeps its senders.
    std::vector<FrameRange> ranges;
    for (const FramesInherited& frames : inherited) ranges.push_back(frames.range);
    SenderSets sender_sets = run.get_sender_sets();
    sender_sets.replace_ranges(ranges, partition.run.get_sender_sets());
    if (sender_sets != run.get_sender_sets()) run.sender_sets = std::move(sender_sets);
    commands.emplace_back(ContinueRun{previous_run_id, run});
    for (FramesInherited frames : inherited) {
      frames.previous_run_id = previous_run_id;
      commands.emplace_back(frames);
    }
    previous_run_id = run.run_id;
  }
}

}  // namespace

std::vector<Command> prepare_sender_change(CommandProposer& proposer, const FrameTracker& tracker,
                                           const FarmMonitor& farm, const SenderChange& change,
                                           TimePoint now) {
  const ClusterState& state = proposer.get_state();
  const PartitionState& partition = tracker.get_partition();
  const RunBoundaries boundaries(state, tracker, farm.get_timing(), now);
  const bool was_start_open = partition.is_run_start_open;
  const FrameId lower_bound = partition.run.first_frame_id;
  if (was_start_open)
    proposer.propose_command(boundaries.find_continued_start(change.senders), now);
  std::vector<PlannedSet> sets{
      {boundaries.find_boundary(change.senders, change.starts_run), change.senders}};
  const FrameId boundary = sets.back().first_frame_id;
  if (boundary >= partition.run.end_frame_id.value_or(kMaxFrameId + 1)) return {};
  // Without a frame before the boundary, the start stays open.
  const bool stays_open = was_start_open && boundary == lower_bound;
  if (!stays_open) {
    if (auto exclusion = plan_early_exclusion(proposer, tracker, farm, boundaries, sets.back(),
                                              change.starts_run, now))
      sets.insert(sets.begin(), std::move(*exclusion));
  }
  std::vector<Command> commands;
  drop_unbuildable_frames(proposer, tracker, farm, sets.front(), now, commands);
  revoke_blocked_attempts(state, tracker, sets.front(), commands);
  RunId run_id = partition.run.run_id;
  if (change.starts_run) {
    add_continuations(state, partition, boundaries, change, sets, commands);
    run_id = change.run_id.value_or(state.find_unused_run_id(run_id));
  } else {
    for (const PlannedSet& set : sets) {
      commands.emplace_back(ChangeSenders{run_id, set.first_frame_id, set.senders,
                                          change.is_automatic, change.auto_exclusion_counts});
    }
  }
  if (stays_open) commands.emplace_back(SetRunStart{run_id});
  return commands;
}

}  // namespace tfb
