#include "scheduler/runs/exclusion_monitor.h"

#include <utility>

#include "scheduler/runs/cut_senders.h"
#include "scheduler/state/unsaved_frames.h"
#include "scheduler/state/usable_slots.h"

namespace tfb {

std::map<SenderId, Duration> ExclusionMonitor::update_failures(TimePoint now) {
  const Duration elapsed =
      std::min(now - std::exchange(check_time_, now), 2 * timing_.stall_timeout);
  const std::vector<SenderId>& senders = partition_.run.senders;
  const TimePoint previous_delivery_time = delivery_time_;
  const std::vector<Evidence> evidence = collect_evidence(now);
  std::erase_if(failures_,
                [&](const auto& entry) { return !partition_.run.contains_sender(entry.first); });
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
    // The time after a stall counts once other pieces have arrived since, and this sender has then
    // stalled another attempt.
    const TimePoint start_time = std::max(previous_delivery_time, failure.path.start_time);
    if (start_time < delivery_time_ && start_time > delivery_time_ - timing_.get_drop_age())
      failure.path.unconfirmed_duration += delivery_time_ - start_time;
    if (!found.has_cut_paths) continue;
    if (failure.stall_time == now)
      failure.path.duration += std::exchange(failure.path.unconfirmed_duration, {});
    durations[id] = std::max(durations[id], failure.path.duration);
  }
  return durations;
}

bool ExclusionMonitor::take_path_test_request() {
  return cut_duration_ >= timing_.drop_margin && !std::exchange(are_paths_tested_, true);
}

std::vector<ExclusionMonitor::Evidence> ExclusionMonitor::collect_evidence(TimePoint now) {
  std::vector<Evidence> evidence(state_.senders.size());
  for (const SenderId id : partition_.run.senders) {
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
  add_unreachable_senders(evidence, now);
  return evidence;
}

void ExclusionMonitor::find_omissions(std::vector<Evidence>& evidence, TimePoint now) const {
  const RunInfo& run = partition_.run;
  const FrameTracker::FrameMap& frames = tracker_.get_frames();
  const auto first = frames.lower_bound(run.get_latest_boundary());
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
  const std::uint64_t saved_count =
      partition_.counters.outcome_counts.at(to_integer(Outcome::kSaved));
  // The count restarts with each run, but the fault may outlast an exclusion.
  const bool has_saved_frame =
      std::exchange(saved_count_, saved_count) != saved_count && saved_count > 0;
  if (has_saved_frame) {
    stall_position_.reset();
    are_paths_tested_ = false;
  }
  const auto is_excluded = [&](SenderId id) { return !partition_.run.contains_sender(id); };
  std::erase_if(delivering_senders_, is_excluded);
  const TimePoint previous_delivery_time = delivery_time_;
  std::map<SenderId, std::set<ReceiverId>> stalled_receivers;
  std::set<SenderId> arrived_senders;
  const auto previous_progress = std::exchange(stalled_progress_, {});
  // After an exclusion, the attempts are still those of the previous set.
  for (const FrameKey key : list_building_frames(state_)) {
    const FrameRecord& frame = state_.frames.at(key);
    if (&state_.get_serving_partition(key.run_id) != &partition_) continue;
    if (frame.is_incomplete() ||
        farm_.get_receiver_liveness(state_, *frame.receiver_id, now) != Liveness::kUp) {
      continue;
    }
    const std::vector<SlotReport>& slots = farm_.get_receiver(*frame.receiver_id).report.slots;
    const auto slot = std::ranges::find(slots, frame.attempt, &SlotReport::attempt);
    if (slot == slots.end() || !slot->forecast || !slot->forecast->is_stalled) continue;
    // The pieces that are paced and on time are missing too.
    const std::vector<SenderId>& overdue_senders =
        slot->overdue_senders.empty() ? slot->missing_senders : slot->overdue_senders;
    std::vector<SenderId> arrivals = slot->progressing_senders;
    std::ranges::set_difference(state_.get_senders(key), slot->missing_senders,
                                std::back_inserter(arrivals));
    std::erase_if(arrivals, is_excluded);
    const std::pair progress(slot->received_bytes, arrivals.size());
    stalled_progress_[frame.attempt] = progress;
    const auto previous = previous_progress.find(frame.attempt);
    if (previous == previous_progress.end() || previous->second != progress)
      record_arrivals(frame.attempt, arrivals, overdue_senders, now);
    stall_time_ = now;
    arrived_senders.insert(arrivals.begin(), arrivals.end());
    for (const SenderId id : overdue_senders) stalled_receivers[id].insert(*frame.receiver_id);
  }
  if (!is_stall_current(stall_time_, now)) idle_time_ = now;
  // Attempts have stalled for long without a sign that half of the senders work.
  const bool has_shared_fault_ended =
      delivery_time_ > previous_delivery_time &&
      std::max(previous_delivery_time, idle_time_) < now - timing_.get_drop_age();
  // The few receivers that a sender does not reach are then the only ones with a free slot.
  const bool is_blocked = is_farm_blocked();
  // The fault of a single path may be the receiver's.
  const auto is_usable = [&](const ReceiverRecord& receiver) {
    return partition_.has_receiver(receiver) && receiver.accepts_frames() &&
           receiver.is_presumed_up();
  };
  const std::size_t min_receiver_count =
      std::ranges::count_if(state_.receivers, is_usable) > 1 ? 2 : 1;
  for (const SenderId id : partition_.run.senders) {
    Failure& failure = failures_[id];
    if (has_saved_frame || is_blocked || has_shared_fault_ended || arrived_senders.contains(id)) {
      failure.path = {};
      continue;
    }
    for (const ReceiverId receiver_id : stalled_receivers[id]) {
      failure.stall_time = now;
      if (failure.path.receiver_ids.size() < min_receiver_count)
        failure.path.receiver_ids.insert(receiver_id);
    }
    if (failure.path.receiver_ids.size() < min_receiver_count) continue;
    failure.path.start_time = std::min(failure.path.start_time, now);
    evidence[to_integer(id)].has_cut_paths = is_stall_current(failure.stall_time, now);
  }
}

// An attempt ends at its first overdue piece, which hides the other cut senders. The path test
// closes their connections, and they then share the failure of the sender that stalls the attempts.
void ExclusionMonitor::add_unreachable_senders(std::vector<Evidence>& evidence, TimePoint now) {
  Failure longest;
  for (const SenderId id : partition_.run.senders) {
    if (evidence[to_integer(id)].has_cut_paths &&
        failures_[id].path.duration > longest.path.duration) {
      longest = failures_[id];
    }
  }
  cut_duration_ = longest.path.duration;
  if (cut_duration_ == 0ns) return;
  for (const SenderId id : list_unreachable_senders(state_, partition_, farm_)) {
    if (!partition_.run.contains_sender(id) || !farm_.is_sender_up(id, now)) continue;
    failures_[id].path = longest.path;
    failures_[id].stall_time = longest.stall_time;
    evidence[to_integer(id)].has_cut_paths = true;
  }
}

// While every attempt fails, the leader starts only a few, one at a time.
bool ExclusionMonitor::is_stall_current(TimePoint stall_time, TimePoint now) const {
  return stall_time > now - timing_.get_drop_age() && !tracker_.get_frames().empty();
}

// A paced attempt ends at its first overdue piece, so the arrivals of all attempts count together.
// They are void once one of their senders is overdue too, because the fault has then spread.
void ExclusionMonitor::record_arrivals(AttemptId attempt,
                                       const std::vector<SenderId>& arrived_senders,
                                       const std::vector<SenderId>& overdue_senders,
                                       TimePoint now) {
  const auto has_delivered = [&](SenderId id) { return delivering_senders_.contains(id); };
  if (!stall_position_ || std::ranges::any_of(overdue_senders, has_delivered)) {
    stall_position_ = state_.position;
    delivering_senders_.clear();
  }
  if (arrived_senders.empty()) return;
  if (to_integer(attempt) > *stall_position_)
    delivering_senders_.insert(arrived_senders.begin(), arrived_senders.end());
  if (2 * std::max(arrived_senders.size(), delivering_senders_.size()) >=
      partition_.run.senders.size())
    delivery_time_ = now;
}

bool ExclusionMonitor::is_farm_blocked() const {
  std::size_t receiver_count = 0;
  std::size_t blocked_count = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (!partition_.has_receiver(receiver) || !receiver.is_in_service() ||
        !receiver.is_presumed_up())
      continue;
    ++receiver_count;
    const auto saved_count =
        std::ssize(receiver.frames) -
        std::ranges::count(receiver.open_attempts, false, &OpenAttempt::is_saved);
    blocked_count += !receiver.accepts_frames() ||
                     std::cmp_greater_equal(saved_count, count_usable_slots(receiver));
  }
  return 2 * blocked_count >= receiver_count;
}

}  // namespace tfb
