#include "scheduler/assignment/frame_assigner.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tfb {

namespace {

// At this multiple of the offered rate, a backlog shrinks as fast as it grew.
constexpr double kPacedRateFactor = 2;
// Each of these takes about 2 ms, so the replica's other work is never later than that.
constexpr std::size_t kMaxStepFrameCount = 512;
constexpr std::size_t kMaxShedCount = 4096;

bool is_frame_old(const PolicyContext& context, FrameKey key, TimePoint now) {
  return context.tracker.get_age(key, now) >
         scale_duration(context.timing.get_drop_age(), kSlackShare);
}

}  // namespace

FrameAssigner::FrameAssigner(const PolicyContext& context, const Parts& parts,
                             ProposeCommand propose_command)
    : context_(context),
      state_(context.state),
      partition_(context.partition),
      parts_(parts),
      propose_command_(std::move(propose_command)),
      groups_(context.state, context.farm, parts.load),
      paced_time_(context.term_start_time),
      shed_time_(context.get_estimates().is_shedding ? context.outage_start_time : kLongAgo) {}

void FrameAssigner::queue_frame(FrameKey key, TimePoint now) {
  new_frames_[key] = {.start_time = now, .outage_duration = parts_.attempts.get_outage_duration()};
}

void FrameAssigner::queue_revoked_frame(FrameKey key, TimePoint now) {
  if (state_.frames.at(key).is_incomplete()) return;
  retried_frames_[key] = {now, now - context_.timing.stall_timeout / 2};
}

void FrameAssigner::queue_unassigned_frame(FrameKey key, TimePoint now) {
  if (!state_.frames.at(key).is_incomplete()) retried_frames_[key] = {now};
}

void FrameAssigner::remove_frames(RunId run_id, FrameRange range) {
  for (auto* queue : {&new_frames_, &retried_frames_}) {
    if (range.first == range.last) {
      queue->erase(FrameKey{run_id, range.first});
      continue;
    }
    auto entry = queue->lower_bound({run_id, range.first});
    while (entry != queue->end() && entry->first <= FrameKey{run_id, range.last})
      entry = queue->erase(entry);
  }
  parts_.turns.get_extents().cancel_reservations(run_id, range);
}

// The base duration is the least that attempts have needed. If they need more now, limits that are
// derived from it keep a backlog at its deadline. The mean includes the backlog's own queue, so it
// is taken before the backlog, and again only if a frame that those limits delayed is dropped.
void FrameAssigner::record_drop(FrameRange range) {
  if (!held_frame_id_ || range.last < *held_frame_id_) return;
  held_frame_id_.reset();
  backlog_duration_ = parts_.admission.predict_duration();
}

void FrameAssigner::apply_run_change() {
  // A boundary or a later start removes frames from the state without an outcome.
  for (const auto& [key, wait] : std::exchange(retried_frames_, {}))
    (state_.frames.contains(key) ? retried_frames_ : new_frames_).insert({key, wait});
  for (const auto& [key, wait] : std::exchange(new_frames_, {})) {
    if (context_.tracker.get_frames().contains(key.frame_id)) {
      new_frames_[state_.get_frame_key(partition_, key.frame_id)] = wait;
    }
  }
}

// The senders that run send their pieces during an outage or a stall of the others. Otherwise a
// second outage that follows the first would drop the frame, and two stalls would add up. See
// journal/consecutive-outages.md and journal/slowest-frame.md.
bool FrameAssigner::is_blocked(FrameId frame_id, const FrameTracker::Frame& frame,
                               TimePoint now) const {
  const std::vector<SenderId>& senders = state_.get_senders(partition_, frame_id);
  // An id that at most half of the senders have may be a stray one.
  if (frame.piece_count >= senders.size() || 2 * frame.piece_count <= senders.size()) return false;
  const SenderMonitor& monitor = parts_.attempts.get_senders();
  const bool is_stall = can_bridge_stall(now);
  // An overloaded sender can seem to be down.
  const bool is_outage = monitor.get_outage_time() == now &&
                         now - frame.first_piece_time >=
                             context_.farm.get_sender_timeout() + context_.timing.get_lag_timeout();
  return (is_stall || is_outage) && std::ranges::all_of(senders, [&](SenderId id) {
           if (frame.has_piece_of(id)) return true;
           const bool is_absent = (is_stall && monitor.get_silence(id).end_time == now) ||
                                  (is_outage && !context_.farm.is_sender_up(id, now));
           return is_absent && partition_.run.contains_sender(id);
         });
}

// A sender that is only silent may be overloaded, so these attempts must fit in the window. They
// form no groups. While many senders are silent, they may wait for a resource that they share.
bool FrameAssigner::can_bridge_stall(TimePoint now) const {
  const SenderMonitor& monitor = parts_.attempts.get_senders();
  const TimePoint majority_time = monitor.get_majority_silence_time();
  // The election explains the silence until the senders have found this leader.
  const bool is_majority_silence_over =
      now - majority_time > kQueueWindow ||
      majority_time - context_.term_start_time < context_.farm.get_sender_timeout();
  return monitor.get_silence_time() == now && monitor.get_shared_silence_time() < now &&
         is_majority_silence_over &&
         now - context_.farm.get_restart_time() > context_.timing.get_status_timeout() &&
         parts_.load.get_frame_rate_hz() < kMinGroupingRateHz &&
         parts_.admission.has_room(parts_.attempts.get_total_count());
}

// Such a frame is never refused: its missing pieces decide its outcome.
void FrameAssigner::assign_blocked_frames(TimePoint now) {
  if ((parts_.attempts.get_senders().get_outage_time() < now && !can_bridge_stall(now)) ||
      parts_.admission.has_queue() ||
      !parts_.admission.has_room(parts_.attempts.get_open_count()) || !blocked_pacer_.is_due(now))
    return;
  blocked_pacer_.record_scan(context_.tracker.get_frames().size(), now);
  for (const auto& [frame_id, frame] : context_.tracker.get_frames()) {
    if (is_step_full() || parts_.turns.get_trusted_count() == 0 || is_cluster_full()) return;
    const FrameKey key = state_.get_frame_key(partition_, frame_id);
    const FrameRecord* record = state_.find_frame(key);
    if ((record != nullptr && record->receiver_id) || now >= context_.get_drop_time(key) ||
        !is_blocked(frame_id, frame, now)) {
      continue;
    }
    if (!parts_.limiter.check_admission(now)) return;
    // While hosts stall, nearly every frame is assigned early. If all of them avoided a receiver
    // whose attempts have failed, no save would end that. An outage leaves no time for a failure.
    const bool avoids_failures = is_frame_old(context_, key, now) || !can_bridge_stall(now);
    const auto choice = parts_.turns.choose_receiver(
        frame.frame_bytes, {kLongAgo, avoids_failures, parts_.prober.get_lookahead_count()}, now);
    if (!choice) continue;
    propose_assignment(key, *choice, estimate_frame_bytes(frame, choice->receiver_id),
                       kUnknownBytes, now);
    parts_.prober.record_turn();
  }
}

// An extent has space for missing pieces of twice the others' mean, or of twice their senders'
// latest if that is more. A larger frame is reassigned.
std::uint64_t FrameAssigner::estimate_frame_bytes(const FrameTracker::Frame& frame,
                                                  ReceiverId receiver_id) const {
  const std::uint64_t max_bytes = parts_.turns.get_extents().get_max_frame_bytes(receiver_id);
  if (state_.get_receiver(receiver_id).profile.buffer_bytes == 0) return max_bytes;
  std::uint64_t frame_bytes = frame.frame_bytes;
  for (const SenderId id : context_.tracker.list_missing_senders(frame)) {
    frame_bytes += get_extent_bytes(2 * std::max(frame.frame_bytes / frame.piece_count,
                                                 context_.tracker.get_readout(id).piece_bytes));
  }
  return std::min(max_bytes, frame_bytes);
}

void FrameAssigner::propose_assignment(FrameKey key, const TurnQueue::Choice& choice,
                                       std::uint64_t frame_bytes, std::uint64_t payload_bytes,
                                       TimePoint now) {
  const ReceiverRecord& receiver = state_.get_receiver(choice.receiver_id);
  const VirtualTime previous_time = partition_.virtual_time;
  if (groups_.is_group_open()) parts_.turns.begin_group(choice.receiver_id);
  const bool is_assigned = propose_command_(
      AssignFrame{key, choice.receiver_id, receiver.incarnation, receiver.assignment_count + 1,
                  context_.farm.find_report(state_, choice.receiver_id)->credit_limit, frame_bytes,
                  payload_bytes, choice.turn, parts_.turns.get_next_virtual_time(choice, now),
                  context_.tracker.get_age(key, now), /*is_restored=*/false,
                  parts_.turns.get_extents().get_extent_offset(choice.receiver_id, frame_bytes)},
      now);
  check_invariant(is_assigned, "a waiting frame can be assigned to a receiver with credit");
  groups_.record_frame(frame_bytes);
  if (!groups_.is_group_open()) end_group(now);
  ++step_frame_count_;
  parts_.limiter.record_admission(now);
  if (!is_farm_reconnecting(now)) {
    paced_time_ = now;
    return;
  }
  paced_time_ = std::max(paced_time_, now - context_.timing.get_drop_age()) +
                get_paced_duration(partition_.virtual_time - previous_time);
}

// The virtual time advances at the farm's utilisation, if all receivers take their turns.
Duration FrameAssigner::get_paced_duration(VirtualTime advance) const {
  const double rate = kPacedRateFactor * parts_.load.get_utilisation();
  return rate > 0 ? scale_duration(Duration(advance), 1 / rate) : 0ns;
}

// The receivers' delays before they dial again grow with the outage.
bool FrameAssigner::is_farm_reconnecting(TimePoint now) const {
  const Duration outage_duration = context_.term_start_time - context_.outage_start_time;
  if (parts_.turns.is_farm_returning(now)) return true;
  return now - context_.term_start_time < std::max(context_.timing.replica_timeout,
                                                   std::min(outage_duration, kToleratedOutage)) &&
         std::cmp_less(2 * parts_.turns.get_trusted_count(),
                       std::ranges::count_if(state_.receivers, [&](const ReceiverRecord& receiver) {
                         return !receiver.has_left &&
                                receiver.partition_index == partition_.get_index();
                       }));
}

// The first receivers to reconnect would take the whole backlog. At the paced rate it still
// shrinks, and a frame does not wait once it needs its time for an attempt and a retry.
bool FrameAssigner::must_await_receivers(FrameKey key, TimePoint now) const {
  const VirtualTime advance = parts_.turns.get_next_advance(now);
  return is_farm_reconnecting(now) && advance > 0 &&
         now < paced_time_ + get_paced_duration(advance) &&
         now + 2 * (context_.timing.stall_timeout + parts_.admission.predict_duration()) <
             context_.get_drop_time(key);
}

bool FrameAssigner::is_step_full() const { return step_frame_count_ >= kMaxStepFrameCount; }

void FrameAssigner::assign_frames(TimePoint now) {
  step_frame_count_ = 0;
  has_unheard_receiver_.reset();
  const bool is_near_limit = state_.frames.size() + kMaxStepFrameCount >= kMaxUnreleasedFrameCount;
  other_frame_count_ = is_near_limit ? count_frames_of_other_partitions() : 0;
  parts_.turns.set_utilisation(parts_.load.get_utilisation());
  parts_.turns.get_extents().expire_reservations(now);
  // A new leader that has lost sight of most receivers awaits their answers, to keep the balance.
  if (now - context_.term_start_time < context_.timing.replica_timeout &&
      is_farm_reconnecting(now)) {
    return;
  }
  for (auto next = retried_frames_.begin(); next != retried_frames_.end() && !is_step_full();) {
    const auto [key, wait] = *next++;
    assign_or_refuse(key, wait, now);
  }
  end_group(now);
  shed_held_frames(now);
  admit_frames(now);
  // Shedding moves a backlog away from its deadline by itself. While a sender is cut, attempts fail
  // however much time they have, so the duration from before the cut is kept.
  const bool is_any_cut = !parts_.attempts.get_senders().list_cut_senders(now).empty();
  if (new_frames_.empty() || is_shedding(now) || is_any_cut) held_frame_id_.reset();
  if (is_shedding(now)) {
    backlog_duration_ = 0ns;
  } else if (new_frames_.empty() && !is_any_cut) {
    backlog_duration_ = parts_.admission.predict_duration();
  }
  end_group(now);
}

// Only an attempt with enough time ends an overload or a cut in which every attempt expires.
bool FrameAssigner::must_prefer_young_frames(TimePoint now) const {
  if (!parts_.attempts.is_stalled(now)) return false;
  if (parts_.admission.is_overloaded()) return true;
  // Attempts that stall have had enough time to confirm the cut.
  if (now - parts_.attempts.get_senders().get_stall_report_time() <=
      parts_.admission.get_allowance())
    return false;
  // A shorter cut may lose no frame. Without a young frame, the old ones test the sender's paths.
  return parts_.attempts.get_time_since_save(now) > context_.timing.get_drop_age() &&
         now + parts_.admission.get_allowance() <=
             context_.get_drop_time(new_frames_.rbegin()->first) &&
         !parts_.attempts.get_senders().list_cut_senders(now).empty();
}

// A short overload costs no frame. A long one keeps a short backlog, and drops it in ranges.
void FrameAssigner::shed_held_frames(TimePoint now) {
  if (new_frames_.empty() || !parts_.limiter.is_overloaded(now)) return;
  const Duration first_wait = context_.timing.get_drop_age() / 2;
  const Duration max_wait = scale_duration(first_wait, kSlackShare);
  if (now - new_frames_.begin()->second.start_time <=
      (now - held_shed_time_ < first_wait ? max_wait : first_wait)) {
    return;
  }
  held_shed_time_ = now;
  parts_.limiter.record_drop();
  std::vector<DropFrames> drops;
  std::size_t frame_count = 0;
  for (const auto& [key, wait] : new_frames_) {
    if (now - wait.start_time <= max_wait / 2 || ++frame_count > kMaxShedCount) break;
    if (!drops.empty() && key == FrameKey{drops.back().run_id, drops.back().range.last + 1}) {
      drops.back().range.last = key.frame_id;
    } else {
      drops.push_back(FrameExpiry::create_overload_drop(key));
    }
  }
  for (const DropFrames& drop : drops) propose_command_(drop, now);
}

// The frames that are too late, or that wait for credit, can be the whole backlog.
void FrameAssigner::admit_frames(TimePoint now) {
  if (new_frames_.empty()) return;
  const bool is_full_pass = admission_pacer_.is_due(now);
  if (is_full_pass) resume_key_ = {};
  const std::size_t visit_count = visit_frames(is_full_pass, now);
  if (is_full_pass)
    admission_pacer_.record_scan(visit_count - std::min(visit_count, step_frame_count_), now);
}

std::size_t FrameAssigner::visit_frames(bool is_full_pass, TimePoint now) {
  Duration max_drain_time = get_max_drain_time(parts_.attempts.get_least_available_time());
  const bool prefers_young_frames = must_prefer_young_frames(now);
  bool has_lacked_credit = false;
  std::size_t visit_count = 0;
  for (auto next = new_frames_.lower_bound(resume_key_);
       next != new_frames_.end() && !is_step_full(); ++visit_count) {
    const auto [key, wait] = *next++;
    if (!has_lacked_credit) resume_key_ = key;
    const FrameRecord* record = state_.find_frame(key);
    // FrameExpiry knows what took its time.
    if (now >= context_.get_drop_time(key)) continue;
    const bool has_early_attempt = record != nullptr && record->receiver_id;
    if (!has_early_attempt && (!has_credit() || (record == nullptr && is_cluster_full()))) {
      if (!is_full_pass) break;
      has_lacked_credit = true;
      assign_or_refuse(key, wait, now);
      continue;
    }
    if (groups_.must_await_frames(new_frames_.size(), now - wait.start_time)) break;
    const std::size_t open_count = parts_.attempts.get_open_count();
    if (!groups_.is_group_open() && !(has_room(open_count, now) &&
                                      (has_early_attempt || parts_.limiter.check_admission(now)))) {
      window_full_time_ = now;
      break;
    }
    const TimePoint end_time = now + parts_.admission.predict_drain_time(open_count);
    // If every attempt expires, a young frame goes first. The old ones stay: the path may heal.
    // Without an open attempt, the youngest is tried at any age, or nothing would end that state.
    const bool is_last_candidate = open_count == 0 && next == new_frames_.end();
    if (prefers_young_frames && !is_last_candidate &&
        end_time + parts_.admission.get_allowance() > context_.get_drop_time(key))
      continue;
    // The youngest frame is always tried, because only an attempt corrects the mean.
    if (next != new_frames_.end() &&
        now + parts_.admission.get_min_available_time() > context_.get_drop_time(key))
      continue;
    if (must_shed(key, wait, end_time, now)) {
      shed_time_ = now;
      end_group(now);
      DropFrames drop = parts_.expiry.create_bandwidth_drop(key, now);
      if (record == nullptr) drop.range.last = find_last_shed_frame(key, end_time, now);
      next = new_frames_.upper_bound({key.run_id, drop.range.last});
      propose_command_(drop, now);
    } else if (has_early_attempt) {
      end_group(now);
      const FrameTracker::Frame& frame = context_.tracker.get_frame(key.frame_id);
      ++step_frame_count_;
      propose_command_(CompleteFrame{key, frame.frame_bytes, frame.payload_bytes}, now);
    } else if (!is_last_candidate && is_too_late_for_backlog(key, now)) {
      continue;
    } else if (!groups_.is_group_open() && exceeds_drain_time(open_count, max_drain_time)) {
      if (!held_frame_id_) held_frame_id_ = key.frame_id;
      window_full_time_ = now;
      break;
    } else if (end_time < context_.get_drop_time(key) ||
               !parts_.admission.get_estimate().has_met_limit) {
      // Without a known limit, end_time is only an upper bound.
      max_drain_time =
          std::min(max_drain_time, get_max_drain_time(context_.get_drop_time(key) - now));
      assign_or_refuse(key, wait, now);
    }
  }
  return visit_count;
}

// Attempts that share CPUs all end late together, so their durations show a limit only after the
// window has been overrun. The senders' statuses show it at once.
bool FrameAssigner::has_room(std::size_t open_count, TimePoint now) const {
  const double usual_count = parts_.admission.get_estimate().open_count;
  return parts_.admission.has_room(open_count) &&
         (!parts_.attempts.are_statuses_overdue(now) ||
          static_cast<double>(open_count) < (1 + kSlackShare) * usual_count + kMinWindowCount);
}

// Attempts that share a CPU each need the time of all open ones, so the one that had the least
// `available_time` limits the window. The result always permits the offered rate and a little more.
Duration FrameAssigner::get_max_drain_time(Duration available_time) const {
  const Duration base_duration =
      std::max(parts_.admission.get_base_duration(),
               std::min(backlog_duration_, parts_.admission.predict_duration()));
  const Duration margin =
      std::min(base_duration, scale_duration(parts_.admission.get_allowance(), kSlackShare / 2));
  return std::max(available_time - margin, base_duration + margin);
}

// Without a queue, the measured rate is only that of the window. The limit is then rounded up to
// whole attempts, or a small window could never grow.
bool FrameAssigner::exceeds_drain_time(std::size_t open_count, Duration max_drain_time) const {
  if (open_count > 0 && !parts_.admission.has_queue()) --open_count;
  return parts_.admission.predict_drain_time(open_count) > max_drain_time;
}

// If such frames went first, one after the other would expire half built.
bool FrameAssigner::is_too_late_for_backlog(FrameKey key, TimePoint now) const {
  const Duration min_drain_time = get_max_drain_time(0ns);
  const std::size_t frame_count = parts_.attempts.get_open_count() + new_frames_.size();
  return get_max_drain_time(context_.get_drop_time(key) - now) == min_drain_time &&
         parts_.admission.predict_drain_time(frame_count - 1) > min_drain_time;
}

// A drop may name every sender and goes to each, so one covers consecutive unassigned frames.
FrameId FrameAssigner::find_last_shed_frame(FrameKey key, TimePoint end_time, TimePoint now) const {
  for (auto next = new_frames_.upper_bound(key); next != new_frames_.end();
       ++next, ++key.frame_id) {
    const auto& [next_key, wait] = *next;
    if (next_key != FrameKey{key.run_id, key.frame_id + 1} ||
        state_.find_frame(next_key) != nullptr || !must_shed(next_key, wait, end_time, now))
      break;
  }
  return key.frame_id;
}

// A backlog that shrinks delays no frame by more than the outage that caused it. One that does not
// is cut back until the admitted frames have time for a retry.
bool FrameAssigner::must_shed(FrameKey key, const Wait& wait, TimePoint end_time,
                              TimePoint now) const {
  const Duration retry_time = parts_.admission.get_allowance();
  // A sender that stalls passes an outcome on only after its stall.
  const Duration delivery_time = std::min(
      scale_duration(parts_.attempts.get_senders().get_stall_duration(), kLagMargin), retry_time);
  const TimePoint mean_end_time = now + parts_.admission.predict_duration();
  if (is_shedding(now))
    return std::max(end_time, parts_.attempts.get_open_count() > 0 ? mean_end_time : now) +
               retry_time + delivery_time >
           context_.get_drop_time(key);
  const Duration outage_duration = parts_.attempts.get_outage_duration() - wait.outage_duration;
  // The reports that completed the frame may have waited in the same queue.
  const TimePoint start_time = std::max(wait.start_time - parts_.admission.get_queue_delay(),
                                        context_.tracker.get_frame(key.frame_id).first_piece_time);
  return parts_.admission.is_overloaded() &&
         end_time - start_time - outage_duration >
             context_.timing.get_drop_age() - retry_time / 2 -
                 scale_duration(delivery_time, 1 - parts_.admission.get_carried_share());
}

// An idle farm wastes nothing by an attempt, and only an attempt can correct the estimate.
Duration FrameAssigner::get_overhead(std::uint64_t frame_bytes) const {
  return parts_.attempts.get_open_count() == 0 ? Duration{}
                                               : parts_.admission.get_overhead(frame_bytes);
}

// A receiver whose host keeps stalling would lose every attempt to its timeout, and with them its
// share. Half of the drop age remains for the retries. A receiver that reports missing senders is
// running, and its paths may be cut, so it gets only the longest ordinary timeout.
bool FrameAssigner::must_keep_attempt(FrameKey key, ReceiverId receiver_id, TimePoint now) const {
  if (!parts_.turns.is_share_at_risk(receiver_id)) return false;
  const auto failure = parts_.attempts.describe_failure(state_.frames.at(key).attempt, now);
  const Duration max_timeout = context_.timing.get_lag_timeout() * (1 << kMaxTimeoutDoublingCount);
  if (failure && !failure->senders.empty() && now - failure->start_time > max_timeout) return false;
  return !context_.farm.get_receiver(receiver_id).is_disconnected &&
         context_.get_drop_time(key) - now >
             context_.timing.get_drop_age() / 2 + parts_.admission.predict_duration();
}

bool FrameAssigner::can_retry(FrameKey key, ReceiverId failed_receiver, Duration available_time,
                              bool is_advancing) const {
  const FrameRecord& record = state_.frames.at(key);
  const std::uint64_t frame_bytes = record.is_incomplete() ? 0 : record.frame_bytes;
  // An optimistic prediction would waste an attempt that advances, even in an idle farm.
  const Duration overhead =
      is_advancing ? parts_.admission.get_overhead(frame_bytes) : get_overhead(frame_bytes);
  return parts_.turns.has_fast_receiver(
      frame_bytes, {.max_duration = available_time, .overhead = overhead}, failed_receiver);
}

void FrameAssigner::assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now) {
  const bool is_wait_over = is_credit_wait_over(wait, now);
  if ((!has_credit() && !is_wait_over) || now >= context_.get_drop_time(key)) return;
  if (!groups_.is_group_open() && parts_.turns.get_trusted_count() > 0 &&
      must_await_receivers(key, now)) {
    window_full_time_ = now;
    return;
  }
  const FrameRecord* record = state_.find_frame(key);
  const FrameTracker::Frame& tracked = context_.tracker.get_frame(key.frame_id);
  if (record == nullptr && is_cluster_full())
    return is_wait_over ? refuse_frame(key, tracked.frame_bytes, now) : end_group(now);
  const bool has_size = record != nullptr && !record->is_incomplete();
  const std::uint64_t frame_bytes = has_size ? record->frame_bytes : tracked.frame_bytes;
  const Duration available_time = context_.get_drop_time(key) - now;
  const Duration overhead = get_overhead(frame_bytes);
  parts_.turns.get_extents().collect_reservation(key);
  auto choice = extend_group(key.run_id, frame_bytes, now);
  if (!choice) {
    const bool is_old = is_frame_old(context_, key, now);
    // At a high rate, a search of all receivers for each frame of a backlog stalls the leader.
    const bool is_search_bounded = parts_.load.get_frame_rate_hz() >= kMinGroupingRateHz;
    const bool allows_link_test = record == nullptr && (parts_.attempts.get_open_count() == 0 ||
                                                        !parts_.admission.has_queue());
    // The lead can change its sign within a balance window, so it gets half of one turn's limit.
    const Duration max_lead =
        record == nullptr && parts_.admission.has_queue()
            ? scale_duration(kMaxTurnDuration, parts_.load.get_utilisation() *
                                                   parts_.admission.get_carried_share() / 2)
            : 0ns;
    std::optional<double> attempts_per_hz;
    if (parts_.admission.get_estimate().has_met_limit && parts_.load.get_frame_rate_hz() > 0) {
      attempts_per_hz = static_cast<double>(parts_.attempts.get_open_count()) *
                        parts_.load.get_utilisation() / parts_.load.get_frame_rate_hz();
    }
    choice = parts_.turns.choose_receiver(
        frame_bytes,
        {wait.report_time, is_old, parts_.prober.get_lookahead_count(),
         scale_duration(available_time, 1 - kSlackShare) - parts_.admission.get_queue_delay(),
         overhead, is_search_bounded, allows_link_test, static_cast<VirtualTime>(max_lead.count()),
         attempts_per_hz},
        now);
    if (choice) parts_.prober.record_turn();
    if (choice && !choice->is_link_test && !parts_.turns.has_failed(choice->receiver_id))
      groups_.begin_group(*choice, key.run_id, available_time - overhead);
    if (record != nullptr && !parts_.admission.has_queue()) groups_.shorten_group();
  }
  if (!choice && awaits_extent(key, frame_bytes, now)) return;
  if (!choice && is_wait_over && parts_.turns.get_extents().preempt_reservation(frame_bytes))
    return assign_or_refuse(key, wait, now);
  if (!choice && (is_wait_over || has_idle_backlog(now)))
    choice = parts_.turns.choose_suspect(frame_bytes, now);
  // A receiver's delay before it reconnects grows with the outage, up to this.
  const Duration reconnect_delay = std::min(context_.term_start_time - context_.outage_start_time,
                                            kReceiverRedialPeriod * 5 / 3);
  // The receiver's other transfers may end sooner than predicted, so they cause no drop.
  const Duration duration =
      choice && !choice->is_link_test
          ? parts_.turns.predict_idle_duration(choice->receiver_id, frame_bytes, overhead)
          : 0ns;
  // A declared rate that excludes every such frame may be wrong. One attempt at a time measures it.
  const bool is_probe = choice && duration > context_.timing.get_drop_age() &&
                        !context_.farm.is_wire_time_measured(choice->receiver_id);
  if (is_probe && parts_.attempts.get_open_count() > 0) return end_group(now);
  if (duration > available_time && !is_probe) {
    end_group(now);
    // The last piece of a young frame is not late, although it took most of that frame's time.
    const bool is_link_slow = record == nullptr && duration > context_.tracker.get_age(key, now);
    propose_command_(is_link_slow
                         ? parts_.expiry.create_slow_link_drop(key, choice->receiver_id, now)
                         : parts_.expiry.create_drop(key.frame_id, now),
                     now);
  } else if (choice) {
    propose_assignment(key, *choice, frame_bytes,
                       has_size ? record->payload_bytes : tracked.payload_bytes, now);
  } else if (is_wait_over && now >= context_.term_start_time + reconnect_delay &&
             !awaits_credit(key, wait, now)) {
    refuse_frame(key, frame_bytes, now);
  }
}

void FrameAssigner::refuse_frame(FrameKey key, std::uint64_t frame_bytes, TimePoint now) {
  ++step_frame_count_;
  DropFrames drop{key.run_id, {key.frame_id, key.frame_id}, Outcome::kNoCredit};
  if (!fits_any_receiver(frame_bytes)) {
    drop.reason = Outcome::kFrameTooLarge;
    const PieceSize piece = context_.tracker.get_frame(key.frame_id).largest_piece;
    drop.size = {frame_bytes, piece.size_bytes > 0 ? std::optional(piece) : std::nullopt};
  }
  propose_command_(drop, now);
}

std::optional<TurnQueue::Choice> FrameAssigner::extend_group(RunId run_id,
                                                             std::uint64_t frame_bytes,
                                                             TimePoint now) {
  const auto choice = groups_.extend_group(run_id, frame_bytes);
  if (choice && parts_.turns.get_extents().fits_frame(choice->receiver_id, frame_bytes))
    return choice;
  end_group(now);
  return std::nullopt;
}

void FrameAssigner::end_group(TimePoint now) {
  groups_.end_group();
  parts_.turns.end_group(now);
}

// Each partition keeps an equal share of the limit, so that one run's stall refuses no frame of
// another. Frames without an owner count for all.
bool FrameAssigner::is_cluster_full() const {
  const std::size_t frame_count = state_.frames.size();
  return frame_count >= kMaxUnreleasedFrameCount &&
         frame_count >= other_frame_count_ + kMaxUnreleasedFrameCount / state_.partitions.size();
}

std::size_t FrameAssigner::count_frames_of_other_partitions() const {
  std::size_t frame_count = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (receiver.partition_index != partition_.get_index()) frame_count += receiver.frames.size();
  }
  return frame_count;
}

bool FrameAssigner::has_credit() const {
  return parts_.turns.get_trusted_count() + parts_.turns.get_suspect_count() > 0;
}

// The time for which the window holds a frame is no wait for credit, nor that in which assignments
// hold the credit because the log does not commit them.
bool FrameAssigner::is_credit_wait_over(const Wait& wait, TimePoint now) const {
  return now - std::max(
                   {wait.start_time, window_full_time_, parts_.expiry.get_log_stall_time(now)}) >=
         context_.timing.credit_wait;
}

// If only the youngest frame is tried, each is replaced before its own wait for credit is over.
bool FrameAssigner::has_idle_backlog(TimePoint now) const {
  return parts_.attempts.get_open_count() == 0 && !new_frames_.empty() &&
         is_credit_wait_over(new_frames_.begin()->second, now);
}

// While it has the time, a frame waits for credit that this leader cannot know yet: for a second
// credit_wait if a revoked attempt has freed a slot, and for the first report of a receiver that
// may be running.
bool FrameAssigner::awaits_credit(FrameKey key, const Wait& wait, TimePoint now) {
  const Duration credit_wait = context_.timing.credit_wait;
  if (now + credit_wait >= context_.get_drop_time(key)) return false;
  if (!is_credit_wait_over(wait, now - credit_wait) && parts_.turns.is_credit_in_transit(now))
    return true;
  if (!has_unheard_receiver_) has_unheard_receiver_ = has_unheard_receiver(now);
  return *has_unheard_receiver_;
}

// A frame waits for its reservations until it needs its time for an attempt and a retry.
bool FrameAssigner::awaits_extent(FrameKey key, std::uint64_t frame_bytes, TimePoint now) {
  const Duration spare_time = (context_.get_drop_time(key) - now) / 2 -
                              context_.timing.stall_timeout - parts_.admission.predict_duration();
  return parts_.turns.get_extents().reserve_extents(key, frame_bytes, spare_time, now);
}

bool FrameAssigner::has_unheard_receiver(TimePoint now) const {
  return std::ranges::any_of(state_.receiver_ids, [&](const auto& entry) {
    const ReceiverRecord& receiver = state_.get_receiver(entry.second);
    return partition_.has_receiver(receiver) && receiver.accepts_frames() &&
           receiver.frames.size() < receiver.profile.slot_count &&
           context_.farm.find_report(state_, entry.second) == nullptr &&
           context_.farm.get_receiver_liveness(state_, entry.second, now) == Liveness::kUnknown;
  });
}

// Without a receiver that can return to service, the frame's size is not the cause of its refusal.
bool FrameAssigner::fits_any_receiver(std::uint64_t frame_bytes) const {
  bool has_receiver = false;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (!partition_.has_receiver(receiver) || receiver.is_retired) continue;
    if (receiver.profile.slot_bytes >= frame_bytes) return true;
    has_receiver = true;
  }
  return !has_receiver;
}

}  // namespace tfb
