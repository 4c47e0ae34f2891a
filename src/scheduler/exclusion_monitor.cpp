#include "scheduler/exclusion_monitor.h"

#include <utility>

namespace tfb {

std::map<SenderId, Duration> ExclusionMonitor::update_failures(TimePoint now) {
  const Duration elapsed =
      std::min(now - std::exchange(check_time_, now), 2 * timing_.stall_timeout);
  const std::vector<SenderId>& senders = state_.run.senders;
  const std::vector<Evidence> evidence = collect_evidence(now);
  std::erase_if(failures_,
                [&](const auto& entry) { return !state_.run.contains_sender(entry.first); });
  std::size_t up_count = 0;
  std::size_t failing_count = 0;
  std::size_t working_count = 0;
  bool do_ids_disagree = false;
  for (const SenderId id : senders) {
    const Evidence& found = evidence[to_integer(id)];
    up_count += farm_.is_sender_up(id, now);
    failing_count += found.is_failing();
    working_count += found.is_publishing && !found.is_failing();
    do_ids_disagree |= found.is_publishing && found.omission_time != kNever;
    if (Failure& failure = failures_[id]; found.success_time > failure.success_time) {
      failure.success_time = found.success_time;
      failure.piece_duration = {};
      failure.omitted_frame_id.reset();
    }
  }
  if (2 * failing_count > senders.size() || 2 * up_count < senders.size()) {
    shared_fault_time_ = now;
    for (auto& [id, failure] : failures_) failure = {.success_time = failure.success_time};
    return {};
  }
  // If two halves publish different ids, nothing tells which of them is right.
  if (2 * working_count < senders.size() + do_ids_disagree) return {};
  std::map<SenderId, Duration> durations;
  for (const SenderId id : senders) {
    const Evidence& found = evidence[to_integer(id)];
    Failure& failure = failures_[id];
    if (found.omission_time != kNever) {
      const TimePoint start_time =
          std::max({found.omission_time, shared_fault_time_, farm_.get_restart_time()});
      if (failure.piece_duration == 0ns) {
        failure.first_omission_time = start_time;
        failure.piece_duration = now - start_time;
      } else {
        failure.piece_duration += elapsed;
      }
      // The last frames before a pause stay overdue for long, and count only for their own time.
      const Duration omission_span =
          found.latest_omission_time + timing_.get_lag_timeout() - failure.first_omission_time;
      if (!failure.omitted_frame_id) failure.omitted_frame_id = found.omitted_frame_id;
      if (failure.omitted_frame_id != found.omitted_frame_id)
        durations[id] = std::min(failure.piece_duration, omission_span);
    } else if (found.is_skipping) {
      if (failure.piece_duration == 0ns) failure.first_omission_time = now;
      durations[id] = failure.piece_duration =
          std::min(failure.piece_duration + elapsed, tracker_.get_readout(id).skip_duration);
    }
    // The time between two attempts counts only if the second one stalls too.
    failure.unconfirmed_duration =
        found.has_cut_paths ? failure.unconfirmed_duration + elapsed : 0ns;
    if (!found.has_cut_paths) continue;
    if (failure.stall_time == now)
      failure.path_duration += std::exchange(failure.unconfirmed_duration, {});
    durations[id] = std::max(durations[id], failure.path_duration);
  }
  return durations;
}

std::vector<ExclusionMonitor::Evidence> ExclusionMonitor::collect_evidence(TimePoint now) {
  std::vector<Evidence> evidence(state_.senders.size());
  for (const SenderId id : state_.run.senders) {
    Evidence& found = evidence.at(to_integer(id));
    const auto failure = failures_.find(id);
    found.success_time =
        std::max(tracker_.get_completion_time(),
                 failure == failures_.end() ? kLongAgo : failure->second.success_time);
    const FrameTracker::Readout& readout = tracker_.get_readout(id);
    if (farm_.get_sender_liveness(id, now) != Liveness::kUp) continue;
    if (readout.skip_duration == 0ns) {
      found.is_publishing = readout.publish_time > now - timing_.frame_deadline;
    } else {
      found.is_skipping = readout.publish_time > now - timing_.get_drop_age();
    }
  }
  find_omissions(evidence, now);
  find_cut_paths(evidence, now);
  return evidence;
}

void ExclusionMonitor::find_omissions(std::vector<Evidence>& evidence, TimePoint now) const {
  const RunInfo& run = state_.run;
  const FrameTracker::FrameMap& frames = tracker_.get_frames();
  const auto first = frames.lower_bound(run.first_frame_id);
  for (auto entry = first; entry != frames.end(); ++entry) {
    const FrameTracker::Frame& frame = entry->second;
    if (2 * frame.piece_count <= run.senders.size()) continue;
    for (const SenderId id : run.senders) {
      TimePoint& time = evidence[to_integer(id)].success_time;
      if (frame.has_piece_of(id)) time = std::max(time, frame.first_piece_time);
    }
  }
  // A piece that is this late is not merely delayed by an election or a reconnect.
  const Duration overdue_age = timing_.get_drop_age() / 2;
  for (auto entry = first; entry != frames.end(); ++entry) {
    const TimePoint time = entry->second.first_piece_time;
    if (now - time < timing_.get_lag_timeout()) continue;
    for (const SenderId id : tracker_.list_responsible_senders(entry->second)) {
      Evidence& found = evidence[to_integer(id)];
      if (time < found.success_time) continue;
      found.latest_omission_time = std::max(found.latest_omission_time, time);
      if (now - time < overdue_age) continue;
      found.omission_time = std::min(found.omission_time, time);
      found.omitted_frame_id = entry->first;
    }
  }
}

void ExclusionMonitor::find_cut_paths(std::vector<Evidence>& evidence, TimePoint now) {
  const std::uint64_t saved_count = state_.counters.outcome_counts.at(to_integer(Outcome::kSaved));
  const bool has_saved_frame = std::exchange(saved_count_, saved_count) != saved_count;
  // The count restarts with each run, but the fault may outlast an exclusion.
  if (has_saved_frame && saved_count > 0) {
    stall_position_.reset();
    delivering_senders_.clear();
  }
  std::erase_if(delivering_senders_, [&](SenderId id) { return !state_.run.contains_sender(id); });
  const bool is_half_delivering = 2 * delivering_senders_.size() >= state_.run.senders.size();
  std::map<SenderId, std::set<ReceiverId>> stalled_receivers;
  std::size_t attempt_count = 0;
  std::map<SenderId, std::size_t> missing_counts;
  for (auto entry = state_.frames.lower_bound({state_.run.run_id, 0});
       entry != state_.frames.end() && entry->first.run_id == state_.run.run_id; ++entry) {
    const FrameRecord& frame = entry->second;
    if (frame.is_saved || frame.is_incomplete() || !frame.receiver_id ||
        farm_.get_receiver_liveness(state_, *frame.receiver_id, now) != Liveness::kUp) {
      continue;
    }
    const std::vector<SlotReport>& slots = farm_.get_receiver(*frame.receiver_id).report.slots;
    const auto slot = std::ranges::find(slots, frame.attempt, &SlotReport::attempt);
    if (slot == slots.end() || !slot->forecast || !slot->forecast->is_stalled) continue;
    record_arrivals(*slot);
    // Until half of the senders deliver, a few overdue pieces may be the first of a shared fault.
    const std::size_t missing_count = slot->missing_senders.size();
    if (!is_half_delivering && 2 * missing_count > state_.run.senders.size() &&
        !slot->overdue_senders.empty() && slot->overdue_senders.size() < missing_count) {
      continue;
    }
    ++attempt_count;
    for (const SenderId id : slot->missing_senders) ++missing_counts[id];
    // The pieces that are paced and on time are missing too.
    for (const SenderId id :
         slot->overdue_senders.empty() ? slot->missing_senders : slot->overdue_senders) {
      stalled_receivers[id].insert(*frame.receiver_id);
    }
  }
  // The few receivers that a sender does not reach are then the only ones with a free slot.
  const bool is_blocked = is_farm_blocked();
  // The fault of a single path may be the receiver's.
  const auto is_usable = [](const ReceiverRecord& receiver) {
    return receiver.is_selected && receiver.accepts_frames() && receiver.is_presumed_up();
  };
  const std::size_t min_receiver_count =
      std::ranges::count_if(state_.receivers, is_usable) > 1 ? 2 : 1;
  for (const SenderId id : state_.run.senders) {
    Failure& failure = failures_[id];
    if (has_saved_frame || is_blocked || missing_counts[id] < attempt_count) {
      failure.path_duration = {};
      failure.receiver_ids.clear();
      continue;
    }
    for (const ReceiverId receiver_id : stalled_receivers[id]) {
      failure.stall_time = now;
      if (failure.receiver_ids.size() < min_receiver_count)
        failure.receiver_ids.insert(receiver_id);
    }
    // While every attempt fails, the leader starts only a few, one at a time.
    const bool is_stalled =
        failure.stall_time > now - timing_.get_drop_age() && !tracker_.get_frames().empty();
    evidence[to_integer(id)].has_cut_paths =
        is_stalled && failure.receiver_ids.size() >= min_receiver_count;
  }
}

// The pieces of an attempt from before the first stall may have arrived before the fault.
void ExclusionMonitor::record_arrivals(const SlotReport& stalled_slot) {
  if (!stall_position_) stall_position_ = state_.position;
  if (to_integer(stalled_slot.attempt) <= *stall_position_) return;
  std::ranges::set_difference(state_.run.senders, stalled_slot.missing_senders,
                              std::inserter(delivering_senders_, delivering_senders_.end()));
  for (const SenderId id : stalled_slot.overdue_senders) delivering_senders_.erase(id);
}

bool ExclusionMonitor::is_farm_blocked() const {
  const auto is_saved = [&](FrameKey key) { return state_.frames.at(key).is_saved; };
  std::size_t receiver_count = 0;
  std::size_t blocked_count = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (!receiver.is_selected || !receiver.is_in_service() || !receiver.is_presumed_up()) continue;
    ++receiver_count;
    blocked_count += !receiver.accepts_frames() ||
                     std::cmp_greater_equal(std::ranges::count_if(receiver.frames, is_saved),
                                            receiver.profile.slot_count);
  }
  return 2 * blocked_count >= receiver_count;
}

}  // namespace tfb
