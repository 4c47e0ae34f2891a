#include "scheduler/assignment/frame_expiry.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tfb {

namespace {

// A step of about 2 ms with 256 senders. The periodic checks can drop 200,000 frames a second.
constexpr std::size_t kMaxExpiryCount = 1024;

bool is_continuation(const DropFrames& drop, const DropFrames& next) {
  return drop.range.last + 1 == next.range.first &&
         std::tie(drop.run_id, drop.reason, drop.senders, drop.receiver_id, drop.attribution) ==
             std::tie(next.run_id, next.reason, next.senders, next.receiver_id, next.attribution);
}

}  // namespace

std::vector<DropFrames> FrameExpiry::find_drops(TimePoint now) const {
  const bool is_term_new = now - context_.term_start_time < context_.timing.stall_timeout;
  std::vector<DropFrames> drops;
  bool is_extendable = false;  // The last drop is of frames that were never assigned.
  for (const FrameId frame_id :
       context_.tracker.list_oldest_frames(now - context_.timing.get_drop_age(), kMaxExpiryCount)) {
    DropFrames drop = create_drop(frame_id, now);
    const bool is_premature =
        is_term_new && drop.reason == Outcome::kMissingPiece &&
        std::ranges::all_of(drop.senders, [&](SenderId id) { return is_unreported(id, now); });
    if (is_premature) continue;
    // A command for each frame of a long backlog would stall the leader beyond the election
    // timeout.
    const bool is_unassigned = context_.state.find_frame({drop.run_id, frame_id}) == nullptr;
    if (std::exchange(is_extendable, is_unassigned) && is_unassigned &&
        is_continuation(drops.back(), drop)) {
      drops.back().range.last = frame_id;
    } else {
      drops.push_back(std::move(drop));
    }
  }
  return drops;
}

Duration FrameExpiry::get_election_time(const FrameTracker::Frame& frame) const {
  return context_.term_start_time - std::max(frame.first_piece_time, context_.outage_start_time);
}

// The samples cover only the last frame_deadline of an older frame.
Duration FrameExpiry::get_outage_time(const FrameTracker::Frame& frame, TimePoint now) const {
  const SampleGrid grid(context_.timing, now);
  const SampleMask waits =
      waits_.get_scheduler_waits(grid) & grid.select_samples(frame.first_piece_time);
  return std::max({grid.get_duration(waits), get_election_time(frame),
                   context_.farm.get_stall_overlap(frame.first_piece_time)});
}

bool FrameExpiry::is_before_run(TimePoint first_piece_time, TimePoint now) const {
  return context_.tracker.get_run_start_time() > first_piece_time + (now - first_piece_time) / 2;
}

bool FrameExpiry::is_unreported(SenderId sender_id, TimePoint now) const {
  return !context_.farm.is_sender_heard(sender_id, now - context_.term_start_time, now) &&
         context_.farm.is_sender_up(sender_id, now);
}

std::vector<SenderId> FrameExpiry::list_returned_senders(const FrameTracker::Frame& frame) const {
  std::vector<SenderId> senders = context_.state.get_senders(context_.partition, frame.frame_id);
  std::erase_if(senders, [&](SenderId id) {
    return context_.farm.get_sender(id).up_time <=
           frame.first_piece_time + context_.timing.get_drop_age() / 2;
  });
  return senders;
}

// A report that is as late as most others is no evidence against its sender: this leader, or the
// replica in between, may have read them all late.
std::vector<SenderId> FrameExpiry::list_late_senders(const FrameTracker::Frame& frame,
                                                     Duration min_wait, TimePoint now) const {
  const TimePoint start_time = std::max(frame.first_piece_time, context_.term_start_time);
  const TimePoint expected_time =
      attribution_.find_sender_cause(frame.last_sender, start_time, frame.last_piece_time, now)
          ? start_time
          : std::max(start_time, std::min(frame.majority_time, frame.last_piece_time));
  if (frame.last_piece_time > expected_time + min_wait) return {frame.last_sender};
  // The ages of the pieces show a late readout to a new leader too.
  if (frame.last_publish_time > frame.first_piece_time + min_wait) return {frame.last_publisher};
  const FrameKey key = context_.state.get_frame_key(context_.partition, frame.frame_id);
  if (frame.first_piece_time >= context_.term_start_time ||
      context_.state.find_frame(key) != nullptr) {
    return {};
  }
  // The reports to a new leader do not show when the previous one had the last piece. It would
  // have dropped the frame if it had known of it at the drop age.
  std::vector<SenderId> senders = list_returned_senders(frame);
  if (senders.empty() && context_.get_drop_time(key) < context_.outage_start_time)
    return {frame.last_sender};
  return senders;
}

DropFrames FrameExpiry::create_drop(FrameId frame_id, TimePoint now) const {
  const FrameTracker::Frame& frame = context_.tracker.get_frame(frame_id);
  const RunInfo& run = context_.state.get_run(context_.partition, frame_id);
  const FrameKey key{run.run_id, frame_id};
  const Duration half_age =
      std::min(now - frame.first_piece_time, context_.timing.get_drop_age()) / 2;
  DropFrames drop{run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece};
  const bool is_incomplete = frame.piece_count < run.get_senders(frame_id).size();
  const bool is_report_overdue =
      is_incomplete && now - context_.timing.drop_margin > context_.tracker.get_run_start_time();
  // Short stalls do not hide a sender that is down. A long one can close healthy connections.
  const auto is_silent = [&](SenderId id) {
    return context_.farm.is_sender_silent_between_stalls(id, frame.first_piece_time, half_age, now);
  };
  const auto lacks_silent_sender = [&] {
    return is_incomplete && get_election_time(frame) <= half_age &&
           std::ranges::any_of(context_.tracker.list_responsible_senders(frame), is_silent);
  };
  if (is_before_run(frame.first_piece_time, now) && !is_report_overdue) {
    drop.reason = Outcome::kOutsideRun;
    return drop;
  }
  if (get_outage_time(frame, now) > half_age && !lacks_silent_sender()) {
    drop.reason = Outcome::kSchedulerUnavailable;
    return drop;
  }
  if (is_incomplete) {
    drop.senders = context_.tracker.list_responsible_senders(frame);
    const auto is_excused = [&](SenderId id) { return is_unreported(id, now); };
    if (!std::ranges::all_of(drop.senders, is_excused)) std::erase_if(drop.senders, is_excused);
  } else {
    const bool was_overloaded = attempts_.get_overload_time() > frame.first_piece_time;
    drop.senders = list_late_senders(frame, half_age, now);
    // A late piece is not the cause if it left enough time, which something else then took.
    const auto has_other_cause = [&] {
      if (now - frame.last_piece_time < context_.timing.stall_timeout) return false;
      if (was_overloaded) return true;
      const auto wait =
          attribution_.find_longest_wait(key, frame.last_piece_time, /*is_overload=*/false, now);
      return wait.attribution != Attribution::kUndetermined &&
             std::ranges::count(wait.senders, drop.senders.front()) == 0;
    };
    if (drop.senders.empty() || has_other_cause()) {
      const FrameRecord* record = context_.state.find_frame(key);
      // An overload would have delayed the later attempts too, or be stated by a node.
      const auto has_own_fault = [&] {
        return attempts_.is_overtaken(record->attempt, now) &&
               attribution_.get_bottleneck().attribution == Attribution::kUndetermined;
      };
      return create_transfer_drop(key, record == nullptr || (was_overloaded && !has_own_fault()),
                                  now);
    }
  }
  const TimePoint end_time = is_incomplete ? now : frame.last_piece_time;
  const auto has_lacked_cpu = [&](SenderId id) {
    return attribution_.find_sender_cause(id, frame.first_piece_time, end_time, now) ==
           Attribution::kCpu;
  };
  if (!drop.senders.empty() && std::ranges::all_of(drop.senders, has_lacked_cpu))
    drop.attribution = Attribution::kCpu;
  return drop;
}

// A sender that expired its pieces during an outage of the schedulers is not responsible for that.
DropFrames FrameExpiry::create_reported_drop(SenderId sender_id, RunFrames frames, Outcome reason,
                                             TimePoint now) const {
  // The leader was merely late, and knows the cause better.
  if (reason == Outcome::kSchedulerUnavailable &&
      context_.tracker.get_age({frames.run_id, frames.range.first}, now) >=
          context_.timing.get_drop_age()) {
    return create_drop(frames.range.first, now);
  }
  if (reason == Outcome::kSchedulerUnavailable &&
      is_before_run(now - context_.timing.get_expiry_age(), now)) {
    reason = Outcome::kOutsideRun;
  }
  const FrameTracker::Frame oldest{.first_piece_time = now - 2 * context_.timing.frame_deadline};
  const auto is_run_sender = [&](FrameId frame_id) {
    return std::ranges::binary_search(context_.state.get_senders(context_.partition, frame_id),
                                      sender_id);
  };
  DropFrames drop{frames.run_id, frames.range, reason, {sender_id}};
  if (reason == Outcome::kSchedulerUnavailable && is_run_sender(frames.range.first) &&
      is_run_sender(frames.range.last) &&
      get_outage_time(oldest, now) > context_.timing.get_drop_age() / 2) {
    drop.senders.clear();
  }
  return drop;
}

// The measurements of the bottleneck cover only the senders of the latest set.
std::vector<SenderId> FrameExpiry::list_cut_excluded_senders(FrameId frame_id) const {
  const ClusterState& state = context_.state;
  std::vector<SenderId> senders;
  std::ranges::set_difference(state.get_senders(context_.partition, frame_id),
                              context_.partition.run.senders, std::back_inserter(senders));
  std::erase_if(senders, [&](SenderId sender_id) {
    const auto awaits_sender = [&](const SlotReport& slot) {
      return slot.forecast && slot.forecast->is_stalled &&
             std::ranges::binary_search(slot.missing_senders, sender_id);
    };
    return std::ranges::none_of(state.receiver_ids, [&](const auto& entry) {
      if (&state.get_partition(entry.second) != &context_.partition) return false;
      const ReceiverReport& report = context_.farm.get_receiver(entry.second).report;
      return std::ranges::binary_search(report.disconnected_senders, sender_id) ||
             std::ranges::any_of(report.slots, awaits_sender);
    });
  });
  return senders;
}

DropFrames FrameExpiry::create_bandwidth_drop(FrameKey key, TimePoint now) const {
  return create_transfer_drop(key, /*is_overload=*/true, now);
}

DropFrames FrameExpiry::create_transfer_drop(FrameKey key, bool is_overload, TimePoint now) const {
  DropFrames drop{key.run_id, {key.frame_id, key.frame_id}, Outcome::kTransferTimeout};
  drop.senders = list_cut_excluded_senders(key.frame_id);
  if (!drop.senders.empty()) {
    drop.attribution = Attribution::kUnreachable;
    return drop;
  }
  // A saturated leader reads the reports late, so healthy nodes seem to be slow or silent.
  const bool is_stalled = attempts_.is_stalled(now);
  if (limiter_.is_overloaded(now) || (limiter_.is_saturated() && !is_stalled))
    return create_overload_drop(key);
  // No piece could be sent before all were published. A frame that is shed early would have waited
  // for the same as its backlog.
  const FrameTracker::Frame& frame = context_.tracker.get_frame(key.frame_id);
  const TimePoint start_time = is_overload && now < context_.get_drop_time(key)
                                   ? now - context_.timing.get_drop_age()
                                   : std::max(frame.first_piece_time, frame.last_publish_time);
  // A bottleneck that passes no frame at all is a broken path.
  if (is_overload && !is_stalled) drop.reason = Outcome::kNoBandwidth;
  auto wait =
      attribution_.find_longest_wait(key, start_time, drop.reason == Outcome::kNoBandwidth, now);
  const Duration min_wait = scale_duration(now - frame.first_piece_time, kSlackShare);
  if (!is_overload && get_outage_time(frame, now) > std::max(wait.duration, min_wait)) {
    drop.reason = Outcome::kSchedulerUnavailable;
    return drop;
  }
  drop.senders = std::move(wait.senders);
  drop.receiver_id = wait.receiver_id;
  drop.attribution = wait.attribution;
  return drop;
}

DropFrames FrameExpiry::create_overload_drop(FrameKey key) {
  return {.run_id = key.run_id,
          .range = {key.frame_id, key.frame_id},
          .reason = Outcome::kSchedulerUnavailable,
          .attribution = Attribution::kSchedulerLoad};
}

// A measured rate may be that of a sender, so only the declared one is evidence against the link.
DropFrames FrameExpiry::create_slow_link_drop(FrameKey key, ReceiverId receiver_id,
                                              TimePoint now) const {
  DropFrames drop = create_bandwidth_drop(key, now);
  const std::uint64_t frame_bytes = context_.tracker.get_frame(key.frame_id).frame_bytes;
  const Duration wire_time = context_.farm.get_declared_wire_time(receiver_id, frame_bytes);
  if (drop.attribution == Attribution::kUndetermined &&
      now + wire_time > context_.get_drop_time(key)) {
    drop.receiver_id = receiver_id;
    drop.attribution = Attribution::kLink;
  }
  return drop;
}

}  // namespace tfb
