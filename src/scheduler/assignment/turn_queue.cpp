#include "scheduler/assignment/turn_queue.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

TurnQueue::TurnQueue(const ClusterState& state, const PartitionState& partition,
                     const FarmMonitor& monitor)
    : state_(state),
      partition_(partition),
      monitor_(monitor),
      host_links_(state, monitor),
      uplinks_(state, partition, monitor),
      schedule_(state, partition),
      window_(state, partition, monitor) {}

void TurnQueue::end_group(TimePoint now) {
  if (const auto id = std::exchange(group_receiver_id_, std::nullopt)) update_receiver(*id, now);
}

void TurnQueue::update_receiver(ReceiverId receiver_id, TimePoint now) {
  if (receiver_id == group_receiver_id_) return extents_.update_receiver(receiver_id);
  Entry& entry = get_entry(receiver_id);
  trusted_.erase({entry.turn, receiver_id});
  trusted_failures_.erase({entry.failure_time, receiver_id});
  suspects_.erase(receiver_id);
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const bool is_in_service = partition_.has_receiver(receiver) && receiver.accepts_frames();
  if (!is_in_service) set_suspect(entry, false);
  host_links_.update_receiver(receiver_id,
                              is_in_service && monitor_.is_receiver_up(state_, receiver_id, now));
  uplinks_.update_receiver(receiver_id);
  extents_.update_receiver(receiver_id);
  // A full receiver is healthy as soon as it has a slot, so its late turn would count in a window.
  if (receiver.frames.size() >= receiver.profile.slot_count) {
    record_absence(receiver_id, receiver.get_stride() / 2, now);
  } else if (!is_in_service ||
             monitor_.get_receiver_liveness(state_, receiver_id, now) == Liveness::kDown) {
    record_absence(receiver_id, receiver.get_stride(), now);
  }
  // TCP's backoff has grown with the silence, and new pieces would wait behind the lost ones.
  if (entry.silence_time && monitor_.get_receiver(receiver_id).report_time > *entry.silence_time) {
    entry.retransmission_time = now + std::min(now - *entry.silence_time, kSynTimeout);
    entry.silence_time.reset();
  }
  const ReceiverReport& report = monitor_.get_receiver(receiver_id).report;
  if (report.credit_limit + receiver.frames.size() >=
      receiver.assignment_count + receiver.profile.slot_count) {
    unreported_revocations_.erase(receiver_id);
  }
  failures_.update_receiver(receiver_id, state_.has_unsaved_frame(receiver_id));
  if (entry.skip_time != kNever && state_.has_unsaved_frame(receiver_id)) entry.skip_time = kNever;
  max_link_bytes_per_s_ = std::max(max_link_bytes_per_s_, report.peak_bytes_per_s);
  if (!has_credit(receiver_id)) return;
  const std::uint64_t bytes_per_s = report.link_bytes_per_s;
  max_link_bytes_per_s_ =
      std::max(max_link_bytes_per_s_, bytes_per_s > 0 ? bytes_per_s : UINT64_MAX);
  entry.turn = schedule_.get_start_time(receiver_id);
  // Receivers that a leader has not heard from because it is new or has stalled share no host.
  const bool is_first_contact =
      entry.failure_count == 0 && now - monitor_.get_restart_time() < kReceiverHeartbeatPeriod;
  const bool is_paced =
      entry.is_suspect && entry.turn < partition_.virtual_time && !is_first_contact;
  set_suspect(entry, !is_trusted(receiver_id, now) ||
                         (is_paced && !return_pacer_.try_admit_receiver(suspects_.size(), now)));
  if (!entry.is_suspect) {
    trusted_.emplace(entry.turn, receiver_id);
    extents_.mark_trusted(receiver_id);
    if (entry.failure_count >= 2) trusted_failures_.emplace(entry.failure_time, receiver_id);
  } else if (now - monitor_.get_receiver(receiver_id).report_time <
             kMissedPeriodCount * kReceiverHeartbeatPeriod) {
    suspects_.insert(receiver_id);
  }
}

void TurnQueue::record_absence(ReceiverId receiver_id, VirtualTime max_delay, TimePoint now) {
  schedule_.limit_delay(receiver_id, max_delay);
  window_.record_absence(receiver_id, now);
}

void TurnQueue::set_suspect(Entry& entry, bool is_suspect) {
  absent_count_ += is_suspect;
  absent_count_ -= std::exchange(entry.is_suspect, is_suspect);
}

void TurnQueue::record_event(const LedgerEvent& event, TimePoint now) {
  host_links_.record_event(event, now);
  uplinks_.record_event(event, now);
  failures_.record_event(event);
  schedule_.record_event(event);
  if (const auto* revocation = std::get_if<AttemptRevoked>(&event);
      revocation != nullptr && revocation->cause == RevocationCause::kReceiverSilent) {
    get_entry(revocation->receiver_id).silence_time = now;
  }
  if (std::holds_alternative<ReceiverRegistered>(event) &&
      (is_farm_returning(now) || 2 * absent_count_ > state_.receiver_ids.size())) {
    return_time_ = now;
  }
}

// The turns of the first receivers to return span a whole stride. If the virtual time followed
// them, the others would forfeit theirs.
VirtualTime TurnQueue::get_next_virtual_time(const Choice& choice, TimePoint now) const {
  const VirtualTime lead =
      is_farm_returning(now) ? state_.get_receiver(choice.receiver_id).get_stride() : 0;
  return std::max(choice.virtual_time, partition_.virtual_time + lead) - lead;
}

VirtualTime TurnQueue::get_next_advance(TimePoint now) const {
  if (trusted_.empty()) return 0;
  const auto [turn, receiver_id] = *trusted_.begin();
  return get_next_virtual_time({receiver_id, turn, turn}, now) - partition_.virtual_time;
}

void TurnQueue::update_suspects(TimePoint now) {
  std::vector suspects(suspects_.begin(), suspects_.end());
  std::ranges::stable_sort(suspects, {}, [&](ReceiverId id) { return get_entry(id).turn; });
  for (const ReceiverId id : suspects) update_receiver(id, now);
}

void TurnQueue::begin_backoff(ReceiverId receiver_id, TimePoint now) {
  Entry& entry = get_entry(receiver_id);
  window_.record_failure(receiver_id, now);
  const Timing& timing = monitor_.get_timing();
  // The attempts that one silence ends are one failure.
  if (entry.failure_count > 0 && entry.silence_time &&
      monitor_.get_receiver(receiver_id).report_time <= entry.failure_time) {
    return;
  }
  entry.late_failure_count += schedule_.has_late_attempt(receiver_id);
  entry.backoff = entry.failure_count++ == 0
                      ? 2 * timing.stall_timeout
                      : std::min(scale_duration(entry.backoff, kLagMargin), timing.frame_deadline);
  trusted_failures_.erase({std::exchange(entry.failure_time, now), receiver_id});
}

void TurnQueue::end_backoff(ReceiverId receiver_id) {
  Entry& entry = get_entry(receiver_id);
  entry.failure_count = entry.late_failure_count = 0;
  trusted_failures_.erase({entry.failure_time, receiver_id});
}

void TurnQueue::record_save(ReceiverId receiver_id, bool has_lagged, TimePoint now) {
  end_backoff(receiver_id);
  Entry& entry = get_entry(receiver_id);
  window_.record_save(receiver_id, now);
  failures_.record_save(receiver_id);
  entry.retransmission_time = kLongAgo;
  entry.has_lagged = has_lagged;
  if (!has_lagged) entry.timely_save_time = now;
}

// If it has saved nothing, or its long attempts fail too, the receiver's fault is no stall.
bool TurnQueue::is_share_at_risk(ReceiverId receiver_id) {
  return schedule_.has_late_attempt(receiver_id) && window_.has_save(receiver_id) &&
         get_entry(receiver_id).late_failure_count < 2;
}

bool TurnQueue::is_credit_in_transit(TimePoint now) const {
  return std::ranges::any_of(unreported_revocations_, [&](ReceiverId id) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    return receiver.partition_index == partition_.get_index() && receiver.accepts_frames() &&
           monitor_.is_receiver_up(state_, id, now);
  });
}

std::optional<TurnQueue::Choice> TurnQueue::choose_receiver(std::uint64_t frame_bytes,
                                                            const Preference& preference,
                                                            TimePoint now) {
  if (extents_.is_farm_full(frame_bytes, trusted_.size())) return std::nullopt;
  window_.update_limits(now);
  passed_receivers_.clear();
  auto choice = choose_urgent(frame_bytes, preference, now);
  if (!choice) choice = choose_by_turn(frame_bytes, preference, now);
  if (!choice) return std::nullopt;
  // Such turns would collect at the head of the queue, where every choice would visit them.
  for (const ReceiverId id : passed_receivers_) {
    if (id == choice->receiver_id || get_entry(id).turn > choice->virtual_time) continue;
    schedule_.skip_turn(id);
    update_receiver(id, now);
  }
  host_links_.reserve_link(choice->receiver_id, frame_bytes, now);
  choice->turn = schedule_.get_turn(choice->receiver_id);
  return choice;
}

// A lead must not become the virtual time, or a receiver that was passed over for its queue would
// forfeit it.
VirtualTime TurnQueue::get_virtual_time(VirtualTime turn, const Preference& preference) const {
  const auto [first_turn, first_id] = *trusted_.begin();
  const VirtualTime lead = state_.has_unsaved_frame(first_id) ? turn - first_turn : 0;
  return turn - std::min(lead, preference.max_lead);
}

std::optional<TurnQueue::Choice> TurnQueue::choose_by_turn(std::uint64_t frame_bytes,
                                                           const Preference& preference,
                                                           TimePoint now) {
  std::size_t passed_count = 0;
  std::optional<Choice> earliest;
  std::optional<Choice> reliable;  // The earliest that `preference` does not avoid.
  Duration min_duration = Duration::max();
  std::optional<Choice> fastest;
  std::optional<Choice> on_busy_host;
  std::optional<Choice> passed;  // Of the crowded or deferred ones, that with the fewest attempts.
  std::size_t waiting_count = 0;
  int slow_count = 0;
  for (auto next = trusted_.begin(); next != trusted_.end();) {
    const auto key = *next;
    const auto [turn, receiver_id] = key;
    if (!is_trusted(receiver_id, now) || turn != schedule_.get_start_time(receiver_id)) {
      update_receiver(receiver_id, now);
      next = trusted_.upper_bound(key);
      continue;
    }
    ++next;
    if (!extents_.fits_frame(receiver_id, frame_bytes)) {
      schedule_.limit_delay(receiver_id, state_.get_receiver(receiver_id).get_stride());
      continue;
    }
    if (is_crowded(receiver_id, preference, now) || is_deferred(receiver_id, preference, now)) {
      if (uplinks_.is_full(receiver_id, now) && !host_links_.is_crowded(receiver_id, now))
        passed_receivers_.push_back(receiver_id);
      if (!passed || count_open_attempts(receiver_id) < count_open_attempts(passed->receiver_id))
        passed = {receiver_id, turn, passed ? passed->virtual_time : turn};
      continue;
    }
    const Duration host_wait =
        preference.is_search_bounded ? 0ns : host_links_.get_wait_time(receiver_id, now);
    if (const Duration duration = predict_duration(receiver_id, frame_bytes, preference.overhead);
        duration > preference.max_duration) {
      if (is_link_test_due(receiver_id, frame_bytes, preference, now)) {
        tested_receiver_ = receiver_id;
        record_absence(receiver_id, state_.get_receiver(receiver_id).get_stride(), now);
        return Choice{receiver_id, turn, earliest ? earliest->turn : turn, true};
      }
      // Of nearly equal links, one whose receiver is still owed turns must not lose more of them.
      const bool is_late =
          schedule_.get_turn(receiver_id) + state_.get_receiver(receiver_id).get_stride() <
          partition_.virtual_time;
      const Duration penalty = is_late ? monitor_.get_timing().get_lag_timeout() : 0ns;
      if (duration + host_wait + penalty < min_duration) {
        fastest = {receiver_id, turn, fastest ? fastest->virtual_time : turn};
        min_duration = duration + host_wait + penalty;
      }
      if (preference.is_search_bounded && ++slow_count == kAverageSampleCount) break;
      continue;
    }
    if (host_wait > 0ns) {
      on_busy_host = choose_on_busy_host(on_busy_host, {receiver_id, turn, turn}, preference, now);
      // Turns that wait for their hosts collect at the head of the queue. Up to one per host hold
      // back neither the lookahead nor the virtual time; more mean that the links are too slow.
      if (++waiting_count < host_links_.get_host_count()) continue;
    }
    if (!earliest) earliest = {receiver_id, turn, get_virtual_time(turn, preference)};
    const Choice choice{receiver_id, turn, earliest->virtual_time};
    const bool is_acceptable =
        host_wait == 0ns && is_preferred({receiver_id, turn, earliest->turn}, preference, now);
    if (is_acceptable && get_entry(receiver_id).failure_count >= 2)
      return choose_oldest_failure(choice, frame_bytes, preference, now);
    if (is_acceptable) return choose_shortest_queue(choice, frame_bytes, preference, now);
    if (host_wait == 0ns && is_turn_near({receiver_id, turn, earliest->turn}) &&
        is_more_reliable(receiver_id, reliable, preference, now)) {
      reliable = choice;
    }
    // Revoked turns collect at the head of the queue, where they can fill the whole lookahead.
    if (passed_count++ >= preference.lookahead_count && (reliable || !preference.avoids_failures()))
      break;
  }
  if (reliable && (is_avoided(earliest->receiver_id, preference, now) ||
                   is_second_choice(earliest->receiver_id, preference, now)))
    return reliable;
  if (!earliest || (on_busy_host && host_links_.get_wait_time(earliest->receiver_id, now) > 0ns))
    earliest = on_busy_host;
  if (earliest) return choose_oldest_failure(*earliest, frame_bytes, preference, now);
  if (!fastest || (passed && is_timely(*passed, frame_bytes, preference, now))) fastest = passed;
  return fastest;
}

// A crowded host only delays a frame, so its receiver is better than one whose link is too slow.
bool TurnQueue::is_timely(const Choice& passed, std::uint64_t frame_bytes,
                          const Preference& preference, TimePoint now) const {
  const ReceiverId id = passed.receiver_id;
  return host_links_.is_crowded(id, now) && !is_crowded(id, preference, now) &&
         predict_duration(id, frame_bytes, preference.overhead) <= preference.max_duration;
}

bool TurnQueue::is_more_reliable(ReceiverId receiver_id, const std::optional<Choice>& other,
                                 const Preference& preference, TimePoint now) {
  return preference.avoids_failures() && !is_avoided(receiver_id, preference, now) &&
         (!other || (is_second_choice(other->receiver_id, preference, now) &&
                     !is_second_choice(receiver_id, preference, now)));
}

// The receiver takes its turn early, and keeps its phase.
std::optional<TurnQueue::Choice> TurnQueue::choose_urgent(std::uint64_t frame_bytes,
                                                          const Preference& preference,
                                                          TimePoint now) {
  if (preference.avoids_failures()) return std::nullopt;
  for (const ReceiverId id : window_.list_urgent_receivers()) {
    const Choice choice{id, schedule_.get_start_time(id), partition_.virtual_time};
    if (trusted_.contains({get_entry(id).turn, id}) && is_trusted(id, now) &&
        is_turn_near(choice) && !is_crowded(id, preference, now) && !window_.is_turn_early(id) &&
        extents_.fits_frame(id, frame_bytes) && host_links_.get_wait_time(id, now) == 0ns &&
        predict_duration(id, frame_bytes, preference.overhead) <= preference.max_duration) {
      return choice;
    }
  }
  return std::nullopt;
}

bool TurnQueue::is_deferred(ReceiverId receiver_id, const Preference& preference,
                            TimePoint now) const {
  if (!preference.avoids_failures() && window_.is_turn_early(receiver_id)) return true;
  // An attempt would only wait in a queue.
  return (now < entries_.at(to_integer(receiver_id)).retransmission_time ||
          host_links_.is_crowded(receiver_id, now)) &&
         schedule_.can_defer_turn(receiver_id);
}

// A failed attempt gives its turn back, so by their turns the same few of the receivers that keep
// failing would be tried again and again, and a repaired one never.
TurnQueue::Choice TurnQueue::choose_oldest_failure(Choice choice, std::uint64_t frame_bytes,
                                                   const Preference& preference, TimePoint now) {
  if (get_entry(choice.receiver_id).failure_count < 2) return choice;
  for (const auto& [failure_time, id] : trusted_failures_) {
    if (failure_time >= get_entry(choice.receiver_id).failure_time) break;
    if (is_trusted(id, now) && !uplinks_.is_full(id, now) && extents_.fits_frame(id, frame_bytes) &&
        predict_duration(id, frame_bytes, preference.overhead) <= preference.max_duration) {
      return {id, schedule_.get_start_time(id), choice.virtual_time};
    }
  }
  return choice;
}

// With uneven frames, a strict order of turns leaves some links idle while others have a queue. The
// turns that are passed over stay due, because the virtual time does not advance.
TurnQueue::Choice TurnQueue::choose_shortest_queue(const Choice& first, std::uint64_t frame_bytes,
                                                   const Preference& preference, TimePoint now) {
  if (preference.max_lead == 0 || !state_.has_unsaved_frame(first.receiver_id)) return first;
  // Behind the senders' queues, the measured rates differ by chance, and would always pass over the
  // same receivers.
  const auto count_attempts_per_hz = [&](ReceiverId id) {
    return static_cast<double>(count_open_attempts(id)) / state_.get_receiver(id).capacity_hz;
  };
  const double max_attempts_per_hz = count_attempts_per_hz(first.receiver_id);
  Choice best = first;
  Duration min_duration = predict_duration(first.receiver_id, frame_bytes, preference.overhead);
  auto next = trusted_.upper_bound({first.turn, first.receiver_id});
  for (int count = 0; count < kAverageSampleCount && next != trusted_.end(); ++count, ++next) {
    const auto [turn, receiver_id] = *next;
    if (turn > first.virtual_time + preference.max_lead) break;
    const Duration duration = predict_duration(receiver_id, frame_bytes, preference.overhead);
    if (duration < min_duration && count_attempts_per_hz(receiver_id) < max_attempts_per_hz &&
        extents_.fits_frame(receiver_id, frame_bytes) &&
        host_links_.get_wait_time(receiver_id, now) == 0ns && is_trusted(receiver_id, now) &&
        !is_avoided(receiver_id, preference, now) && !is_crowded(receiver_id, preference, now) &&
        !is_deferred(receiver_id, preference, now)) {
      best = {receiver_id, turn, first.virtual_time};
      min_duration = duration;
    }
  }
  return best;
}

// Returns the one that meets `preference`, and of equals the one whose link is idle first.
TurnQueue::Choice TurnQueue::choose_on_busy_host(const std::optional<Choice>& earlier, Choice later,
                                                 const Preference& preference, TimePoint now) {
  if (!earlier) return later;
  later.virtual_time = earlier->virtual_time;
  const bool is_idle_sooner = host_links_.get_wait_time(later.receiver_id, now) <
                              host_links_.get_wait_time(earlier->receiver_id, now);
  return is_preferred(later, preference, now) &&
                 (is_idle_sooner || !is_preferred(*earlier, preference, now))
             ? later
             : *earlier;
}

// Only an attempt corrects the prediction that denies a receiver its attempts. A backlog denies
// them for less than frame_deadline. One test at a time bounds the waste if the predictions are
// right.
bool TurnQueue::is_link_test_due(ReceiverId receiver_id, std::uint64_t frame_bytes,
                                 const Preference& preference, TimePoint now) {
  if (!preference.allows_link_test || state_.has_unsaved_frame(receiver_id)) return false;
  Entry& entry = get_entry(receiver_id);
  entry.skip_time = std::min(entry.skip_time, now);
  const Timing& timing = monitor_.get_timing();
  if (now - entry.skip_time < timing.frame_deadline ||
      (tested_receiver_ && state_.has_unsaved_frame(*tested_receiver_))) {
    return false;
  }
  const bool is_declared_too_slow =
      monitor_.get_receiver(receiver_id).report.peak_bytes_per_s > 0 &&
      monitor_.get_declared_wire_time(receiver_id, frame_bytes) > preference.max_duration;
  // The frame must have time for a retry, unless no receiver is predicted to be fast enough.
  return !is_declared_too_slow &&
         (preference.max_duration >= scale_duration(timing.get_drop_age(), kSlackShare) ||
          !has_fast_receiver(frame_bytes, preference, receiver_id));
}

std::size_t TurnQueue::count_open_attempts(ReceiverId receiver_id) const {
  return std::ranges::count_if(
      state_.get_receiver(receiver_id).open_attempts,
      [](const OpenAttempt& open) { return !open.is_saved && !open.is_incomplete; });
}

// The predictions favor a receiver whose measured rate is too high. Its attempts would expire in
// its queue, and give it their turns back.
bool TurnQueue::is_crowded(ReceiverId receiver_id, const Preference& preference,
                           TimePoint now) const {
  if (uplinks_.is_full(receiver_id, now)) return true;
  return preference.attempts_per_hz &&
         static_cast<double>(count_open_attempts(receiver_id)) >=
             *preference.attempts_per_hz * state_.get_receiver(receiver_id).capacity_hz;
}

bool TurnQueue::is_avoided(ReceiverId receiver_id, const Preference& preference, TimePoint now) {
  const Entry& entry = get_entry(receiver_id);
  if (!preference.is_retry())
    return preference.avoids_repeated_failures && entry.failure_count >= 2;
  const ReceiverHealth& health = monitor_.get_receiver(receiver_id);
  // A timely save says little while an older attempt is still stalled.
  return entry.failure_count >= 1 || entry.has_lagged || uplinks_.is_limited(receiver_id, now) ||
         monitor_.has_stalled_attempt(receiver_id) ||
         health.late_answer_time > entry.timely_save_time;
}

// This is weaker than is_avoided: a fault of a sender causes timeouts on every host, and a frame
// matters more than the balance.
bool TurnQueue::is_second_choice(ReceiverId receiver_id, const Preference& preference,
                                 TimePoint now) const {
  if (preference.avoids_failures() && window_.is_turn_early(receiver_id)) return true;
  return preference.is_retry() && (host_links_.has_recent_timeout(receiver_id, now) ||
                                   uplinks_.has_recent_failure(receiver_id, now) ||
                                   host_links_.is_crowded(receiver_id, now));
}

// A receiver takes at most one turn early, or it would get every frame of a failed group.
bool TurnQueue::is_turn_near(const Choice& choice) const {
  // The earliest turn may be a whole stride overdue.
  return choice.turn <= std::max(choice.virtual_time, partition_.virtual_time) +
                            state_.get_receiver(choice.receiver_id).get_stride();
}

bool TurnQueue::is_preferred(const Choice& choice, const Preference& preference, TimePoint now) {
  return is_turn_near(choice) && !is_avoided(choice.receiver_id, preference, now) &&
         !is_second_choice(choice.receiver_id, preference, now) &&
         monitor_.get_receiver(choice.receiver_id).report_time >= preference.report_time;
}

std::optional<TurnQueue::Choice> TurnQueue::choose_suspect(std::uint64_t frame_bytes,
                                                           TimePoint now) const {
  std::optional<std::tuple<bool, bool, bool, VirtualTime, ReceiverId>> best;
  for (const ReceiverId id : suspects_) {
    if (!extents_.fits_frame(id, frame_bytes)) continue;
    const std::tuple rank(
        monitor_.get_receiver(id).is_disconnected, monitor_.is_receiver_silent(id, now),
        !monitor_.find_broken_paths(state_, id, now).empty(), schedule_.get_start_time(id), id);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  const auto id = std::get<ReceiverId>(*best);
  return Choice{id, schedule_.get_turn(id), std::get<VirtualTime>(*best)};
}

Duration TurnQueue::predict_idle_duration(ReceiverId receiver_id, std::uint64_t frame_bytes,
                                          Duration overhead) const {
  return add_overhead(monitor_.get_wire_time(receiver_id, frame_bytes), overhead);
}

Duration TurnQueue::add_overhead(Duration wire_time, Duration overhead) const {
  // What is measured may include a queue, and must not refuse the attempts that would correct it.
  return std::max(wire_time,
                  std::min(wire_time + overhead, monitor_.get_timing().get_drop_age() / 2));
}

Duration TurnQueue::predict_duration(ReceiverId receiver_id, std::uint64_t frame_bytes,
                                     Duration overhead) const {
  const double pending_frame_count =
      static_cast<double>(count_pending_bytes(receiver_id)) / static_cast<double>(frame_bytes + 1);
  Duration pending_time =
      scale_duration(predict_idle_duration(receiver_id, frame_bytes, {}), pending_frame_count);
  // Only the forecasts show a link that has become slower than its peak rate.
  for (const SlotReport& slot : monitor_.get_receiver(receiver_id).report.slots) {
    if (slot.forecast && !slot.forecast->is_stalled)
      pending_time = std::max<Duration>(pending_time, slot.forecast->end_delay);
  }
  return pending_time + predict_idle_duration(receiver_id, frame_bytes, overhead);
}

std::uint64_t TurnQueue::count_pending_bytes(ReceiverId receiver_id) const {
  const ReceiverReport& report = monitor_.get_receiver(receiver_id).report;
  std::uint64_t byte_count = 0;
  const auto add_attempt = [&](const std::vector<SlotReport>& slots, AttemptId attempt,
                               std::uint64_t frame_bytes) {
    const auto slot = std::ranges::find(slots, attempt, &SlotReport::attempt);
    if (slot != slots.end() && slot->status == SlotStatus::kWriting) return;
    byte_count +=
        frame_bytes - (slot == slots.end() ? 0 : std::min(slot->received_bytes, frame_bytes));
  };
  for (const OpenAttempt& open : state_.get_receiver(receiver_id).open_attempts)
    byte_count += open.is_incomplete ? 0 : open.frame_bytes;
  for (const SlotReport& slot : report.slots) {
    const FrameRecord* frame = slot.received_bytes > 0 ? state_.find_frame(slot.key) : nullptr;
    if (frame != nullptr && frame->receiver_id == receiver_id && frame->attempt != AttemptId{} &&
        frame->attempt == slot.attempt && !frame->is_incomplete()) {
      byte_count -= std::min({slot.received_bytes, frame->frame_bytes, byte_count});
    }
  }
  for (const OpenBackup& backup : state_.get_receiver(receiver_id).open_backups)
    add_attempt(report.backups, backup.attempt, backup.frame_bytes);
  return byte_count;
}

bool TurnQueue::has_fast_receiver(std::uint64_t frame_bytes, const Preference& preference,
                                  ReceiverId excluded_receiver) const {
  // Every lagging attempt asks at every check, and a search in vain visits the whole farm.
  const Duration min_wire_time = compute_wire_time(frame_bytes, max_link_bytes_per_s_);
  if (add_overhead(min_wire_time, preference.overhead) > preference.max_duration) return false;
  return std::ranges::any_of(trusted_, [&](const auto& entry) {
    const ReceiverId id = entry.second;
    return id != excluded_receiver && state_.get_receiver(id).profile.slot_bytes >= frame_bytes &&
           predict_duration(id, frame_bytes, preference.overhead) <= preference.max_duration;
  });
}

std::vector<ReceiverId> TurnQueue::list_next_receivers(std::size_t count) const {
  std::vector<ReceiverId> receivers;
  for (auto next = trusted_.begin(); next != trusted_.end() && receivers.size() < count; ++next) {
    receivers.push_back(next->second);
  }
  return receivers;
}

TurnQueue::Entry& TurnQueue::get_entry(ReceiverId receiver_id) {
  entries_.resize(state_.receivers.size());
  return entries_.at(to_integer(receiver_id));
}

bool TurnQueue::has_credit(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const ReceiverReport* report = monitor_.find_report(state_, receiver_id);
  return report != nullptr && report->credit_limit > receiver.assignment_count &&
         receiver.frames.size() < receiver.profile.slot_count &&
         partition_.has_receiver(receiver) && receiver.accepts_frames();
}

// After a failure, a receiver must report again, and then gets one attempt at a time.
bool TurnQueue::is_in_backoff(ReceiverId receiver_id, TimePoint now) {
  const Entry& entry = get_entry(receiver_id);
  if (failures_.is_full(receiver_id)) return true;
  if (entry.failure_count == 0) return false;
  const ReceiverHealth& health = monitor_.get_receiver(receiver_id);
  // After kReconnectTime, find_broken_paths decides.
  const bool is_reconnecting =
      !health.report.disconnected_senders.empty() &&
      (now - entry.failure_time < kReconnectTime || now - health.disconnect_time <= kReconnectTime);
  return is_reconnecting || now < entry.failure_time + entry.backoff ||
         health.report_time <= entry.failure_time || state_.has_unsaved_frame(receiver_id);
}

bool TurnQueue::is_trusted(ReceiverId receiver_id, TimePoint now) {
  return !is_in_backoff(receiver_id, now) && monitor_.is_receiver_up(state_, receiver_id, now) &&
         monitor_.find_broken_paths(state_, receiver_id, now).empty();
}

}  // namespace tfb
