#include "scheduler/policy/frame_expiry.h"

#include <algorithm>

namespace tfb {

FrameExpiry::FrameExpiry(const ClusterState& state, const FarmMonitor& farm,
                         const FrameTracker& tracker, const AttemptMonitor& attempts,
                         const Timing& timing, TimePoint outage_start_time,
                         TimePoint term_start_time)
    : state_(state),
      farm_(farm),
      tracker_(tracker),
      attempts_(attempts),
      timing_(timing),
      outage_start_time_(outage_start_time),
      term_start_time_(term_start_time) {}

std::vector<DropFrames> FrameExpiry::find_drops(TimePoint now) const {
  std::vector<DropFrames> drops;
  for (const auto& [frame_id, frame] : tracker_.get_frames()) {
    if (now - frame.first_piece_time < timing_.get_drop_age()) continue;
    if (auto drop = make_drop(frame_id, frame, now)) drops.push_back(std::move(*drop));
  }
  return drops;
}

Duration FrameExpiry::get_outage_time(const FrameTracker::Frame& frame) const {
  const auto get_overlap = [&](TimePoint start_time, TimePoint end_time) {
    return end_time - std::max(frame.first_piece_time, start_time);
  };
  return std::max(get_overlap(outage_start_time_, term_start_time_),
                  get_overlap(farm_.get_stall_start_time(), farm_.get_restart_time()));
}

// Names the cause that took most of the frame's time.
std::optional<DropFrames> FrameExpiry::make_drop(FrameId frame_id, const FrameTracker::Frame& frame,
                                                 TimePoint now) const {
  const FrameRecord* record = state_.find_frame({state_.run.run_id, frame_id});
  const Duration half_age = timing_.get_drop_age() / 2;
  DropFrames drop{state_.run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece};
  if (get_outage_time(frame) > half_age) {
    drop.reason = Outcome::kSchedulerUnavailable;
  } else if (frame.piece_count < state_.run.senders.size()) {
    drop.senders = tracker_.list_missing_senders(frame);
    // The others may have the piece, and not yet have told this new leader.
    const auto is_unreported = [&](SenderId id) {
      return !farm_.is_sender_heard(id, now - term_start_time_, now) && farm_.is_sender_up(id, now);
    };
    if (!std::ranges::all_of(drop.senders, is_unreported)) {
      std::erase_if(drop.senders, is_unreported);
    } else if (now - term_start_time_ < timing_.stall_timeout) {
      return std::nullopt;
    }
  } else if (frame.last_piece_time - frame.first_piece_time > half_age * 3 / 2) {
    drop.senders = {frame.last_sender};
  } else {
    drop.reason = Outcome::kTransferTimeout;
    drop.senders = record == nullptr || !record->receiver_id
                       ? state_.run.senders
                       : attempts_.get_missing_senders(record->attempt);
  }
  return drop;
}

}  // namespace tfb
