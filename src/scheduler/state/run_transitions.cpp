#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RunChanged& command) {
  const RunInfo& next = command.run;
  RunInfo& run = state_.run;
  if (next.state == RunState::kRunning) {
    if (run.is_active() || next.run_id <= run.run_id || next.senders.empty()) return false;
    start_run(next);
  } else if (next.run_id != run.run_id || !run.is_active()) {
    return false;
  } else if (next.state == RunState::kStopping) {
    if (run.state != RunState::kRunning || !next.end_frame_id) return false;
    stop_run(std::max(*next.end_frame_id, run.first_frame_id));
  } else {
    if (run.state != RunState::kStopping || has_undecided_frames()) return false;
    run.state = RunState::kStopped;
  }
  return emit_event(RunChanged{run});
}

void Transition::start_run(const RunInfo& run) {
  state_.run = run;
  state_.run.end_frame_id.reset();
  state_.counters = {};
  std::erase_if(state_.run_senders, [&](const auto& entry) {
    const auto frame = state_.frames.lower_bound({entry.first, 0});
    return frame == state_.frames.end() || frame->first.run_id != entry.first;
  });
  state_.run_senders[run.run_id] = run.senders;
  for (ReceiverRecord& receiver : state_.receivers) {
    receiver.is_selected =
        matches_selector(run.receivers, receiver.profile.name, receiver.profile.labels);
  }
}

// Frames beyond the end get their outcome first: the senders then discard such pieces.
void Transition::stop_run(FrameId end_frame_id) {
  std::vector<FrameId> excess_frames;
  for (auto entry = state_.frames.lower_bound({state_.run.run_id, end_frame_id});
       entry != state_.frames.end(); ++entry) {
    if (!entry->second.is_saved) excess_frames.push_back(entry->first.frame_id);
  }
  for (const FrameId id : excess_frames) drop_range({id, id}, Outcome::kMissingPiece, {});
  state_.run.state = RunState::kStopping;
  state_.run.end_frame_id = end_frame_id;
}

bool Transition::has_undecided_frames() const {
  const RunInfo& run = state_.run;
  return *run.end_frame_id > run.first_frame_id &&
         !state_.history.ranges.find_holes(run.run_id, {run.first_frame_id, *run.end_frame_id - 1})
              .empty();
}

}  // namespace tfb
