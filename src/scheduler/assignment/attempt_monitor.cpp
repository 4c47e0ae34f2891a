#include "scheduler/assignment/attempt_monitor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tfb {

namespace {

TimePoint get_queue_time(TimePoint check_time) {
  return std::chrono::floor<std::chrono::milliseconds>(check_time);
}

// The attempts of a group are visited in order, and have left the cache since their last report.
AttemptId get_prefetched_id(AttemptId id) { return AttemptId{to_integer(id) + 3}; }

}  // namespace

AttemptMonitor::AttemptMonitor(const PolicyContext& context, AdmissionController& admission,
                               Duration recent_lag)
    : context_(context),
      admission_(admission),
      inherited_position_(context.state.position),
      recent_lag_(recent_lag),
      recent_lag_time_(context.term_start_time),
      probe_interval_(context.timing.stall_timeout),
      progress_time_(context.term_start_time),
      save_time_(context.term_start_time - context.get_estimates().time_since_save),
      check_time_(context.term_start_time),
      pause_end_time_(context.term_start_time) {}

void AttemptMonitor::add_attempt(AttemptId id, FrameKey key, ReceiverId receiver_id,
                                 std::uint64_t frame_bytes, TimePoint now) {
  Attempt& attempt = attempts_[id] = {key, receiver_id, {id}};
  if (context_.farm.get_receiver(receiver_id).is_disconnected)
    set_check_time(id, attempt, kLongAgo);
  if (frame_bytes == kUnknownBytes) return;
  if (to_integer(id) > inherited_position_) attempt.admission_time = now;
  complete_frame(id, frame_bytes, now);
}

void AttemptMonitor::complete_frame(AttemptId id, std::uint64_t frame_bytes, TimePoint now) {
  Attempt& attempt = attempts_.at(id);
  if (get_open_count() == 0) progress_time_ = now;
  set_in_window(attempt, false);
  attempt.available_time = std::chrono::floor<std::chrono::milliseconds>(
      context_.timing.get_drop_age() - context_.tracker.get_age(attempt.key, now));
  set_in_window(attempt, true);
  attempt.sample = {.open_count = get_open_count(), .frame_bytes = frame_bytes};
  update_wire_time(attempt);
  attempt.predicted_wire_time = attempt.sample.wire_time;
  admission_.record_start(attempt.sample.wire_time);
  attempt.start_time = now;
  attempt.start_open_time_s = open_time_s_;
  attempt.start_position = context_.state.position;
  uncommitted_attempts_.push_back(id);
}

void AttemptMonitor::form_group(FrameMap<Attempt, AttemptId>::MutableIterator first) {
  if (context_.get_estimates().frame_rate_hz < kMinGroupingRateHz) return;
  std::uint64_t frame_count = 0;
  std::uint64_t byte_count = 0;
  auto end = first;
  for (;
       end != attempts_.end() && end->first == AttemptId{to_integer(first->first) + frame_count} &&
       end->second.receiver_id == first->second.receiver_id &&
       end->second.start_time == first->second.start_time;
       ++end, ++frame_count) {
    byte_count += end->second.sample.frame_bytes;
  }
  const Group group{first->first, static_cast<std::int64_t>(frame_count),
                    byte_count / std::max<std::uint64_t>(frame_count, 1)};
  for (; first != end; ++first) {
    first->second.group = group;
    update_wire_time(first->second);
    first->second.predicted_wire_time = first->second.sample.wire_time;
  }
}

// The frames of a group end together, so each has the wire time of all.
void AttemptMonitor::update_wire_time(Attempt& attempt) const {
  AttemptSample& sample = attempt.sample;
  const std::int64_t frame_count = std::max<std::int64_t>(attempt.group.frame_count, 1);
  const std::uint64_t frame_bytes =
      frame_count > 1 ? attempt.group.mean_frame_bytes : sample.frame_bytes;
  sample.wire_time = frame_count * context_.farm.get_wire_time(attempt.receiver_id, frame_bytes);
  const Duration declared_time =
      frame_count * context_.farm.get_declared_wire_time(attempt.receiver_id, frame_bytes);
  sample.undeclared_time = std::max(sample.wire_time - declared_time, 0ns);
}

void AttemptMonitor::set_in_window(Attempt& attempt, bool is_in_window) {
  if (std::exchange(attempt.is_in_window, is_in_window) == is_in_window) return;
  if (is_in_window) {
    ++available_times_[attempt.available_time];
    ++open_count_;
  } else {
    const auto entry = available_times_.find(attempt.available_time);
    check_invariant(entry != available_times_.end(), "the window has each of its attempts' times");
    if (--entry->second == 0) available_times_.erase(entry);
    --open_count_;
  }
}

void AttemptMonitor::set_check_time(AttemptId id, Attempt& attempt, TimePoint check_time) {
  if (std::exchange(attempt.check_time, check_time) != check_time && check_time != kNever)
    check_queue_[get_queue_time(check_time)].push_back(id);
}

// The caller must give each of them a new check time.
std::vector<AttemptId> AttemptMonitor::take_due_attempts(TimePoint max_check_time) {
  std::vector<AttemptId> ids;
  for (auto next = check_queue_.begin();
       next != check_queue_.end() && next->first <= max_check_time;) {
    std::erase_if(next->second, [&](AttemptId id) {
      attempts_.prefetch_entry(get_prefetched_id(id));
      const auto entry = attempts_.find(id);
      if (entry == attempts_.end() || get_queue_time(entry->second.check_time) != next->first)
        return true;
      if (entry->second.check_time > max_check_time) return false;
      entry->second.check_time = kNever;
      ids.push_back(id);
      return true;
    });
    next = next->second.empty() ? check_queue_.erase(next) : std::next(next);
  }
  return ids;
}

void AttemptMonitor::record_commit(LogPosition position, TimePoint now) {
  for (; !uncommitted_attempts_.empty(); uncommitted_attempts_.pop_front()) {
    const auto entry = attempts_.find(uncommitted_attempts_.front());
    if (entry == attempts_.end()) continue;
    Attempt& attempt = entry->second;
    if (attempt.start_position > position) return;
    latest_start_time_ = now;
    attempt.commit_time = std::min(attempt.commit_time, now);
    if (attempt.group.frame_count == 0) form_group(entry);
    if (attempt.due_time != kNever) continue;
    attempt.due_time = attempt.report_due_time =
        now + context_.timing.get_first_milestone(context_.farm.get_declared_wire_time(
                  attempt.receiver_id, attempt.sample.frame_bytes));
    set_check_time(entry->first, attempt, std::min(attempt.check_time, attempt.due_time));
  }
}

void AttemptMonitor::record_progress(const SlotReport& report, TimePoint report_time) {
  if (!report.forecast) return;
  // Progress shows that a revocation was spurious, and that the timeout is too short.
  if (const auto revoked = lag_start_times_.extract(report.attempt);
      revoked && !report.forecast->is_stalled)
    record_lag(report_time - revoked.mapped(), report_time);
  attempts_.prefetch_entry(get_prefetched_id(report.attempt));
  const auto entry = attempts_.find(report.attempt);
  if (entry == attempts_.end() || entry->second.start_position == 0) return;
  Attempt& attempt = entry->second;
  const ProgressForecast& forecast = *report.forecast;
  update_wire_time(attempt);
  if (attempt.report_time == kLongAgo && attempt.due_time != kNever)
    attempt.start_lag = get_lag(attempt, report_time);
  const bool was_stalled = attempt.is_stalled();
  const TimePoint met_due_time =
      attempt.report_due_time == kNever ? kLongAgo : std::min(attempt.report_due_time, report_time);
  reported_due_time_ =
      std::max(reported_due_time_,
               was_stalled ? std::min(attempt.repeat_due_time, report_time) : met_due_time);
  std::vector<SenderId> earlier_senders;
  if (was_stalled) earlier_senders = std::move(attempt.missing_senders);
  if (!was_stalled || !forecast.is_stalled) attempt.report_time = report_time;
  attempt.repeat_due_time = forecast.is_stalled ? report_time + forecast.milestone_delay : kNever;
  report_time_ = std::max(report_time_, report_time);
  silent_receiver_.reset();
  attempt.missing_senders =
      report.overdue_senders.empty() ? report.missing_senders : report.overdue_senders;
  senders_.record_progress(report, earlier_senders,
                           forecast.is_stalled ? attempt.missing_senders : std::vector<SenderId>(),
                           attempt.start_time, report_time);
  attempt.report_due_time = forecast.is_stalled ? kNever : report_time + forecast.milestone_delay;
  attempt.end_time = forecast.is_stalled ? kNever : report_time + forecast.end_delay;
  if (!forecast.is_stalled) attempt.forecast_duration = attempt.end_time - attempt.start_time;
  // Progress that leaves no time for a retry counts as none.
  const TimePoint end_time = attempt.end_time;
  const Duration allowance = admission_.get_allowance();
  const bool has_retry_time = end_time <= context_.get_drop_time(attempt.key) - allowance;
  if (has_retry_time) progress_time_ = std::max(progress_time_, report_time);
  // A link that is much slower than it was, and than the farm, must not use up the frame's slack.
  const bool is_on_schedule =
      has_retry_time && end_time <= get_expected_end_time(attempt) + allowance;
  attempt.due_time =
      is_on_schedule ? attempt.report_due_time : std::min(attempt.due_time, report_time);
  // A check that comes too early moves the attempt back, so most reports do not move it.
  const bool is_unannounced = check_announcement(report.attempt, attempt, report_time);
  set_check_time(report.attempt, attempt,
                 is_unannounced ? kLongAgo : std::min(attempt.check_time, attempt.due_time));
  if (is_on_schedule && has_working_paths(attempt))
    advanced_due_time_ = std::max(advanced_due_time_, met_due_time);
}

TimePoint AttemptMonitor::get_expected_end_time(const Attempt& attempt) const {
  return attempt.start_time +
         std::max(attempt.sample.wire_time, convert_seconds(admission_.get_estimate().duration_s));
}

// True if it still advanced when a cut path would have stalled it.
bool AttemptMonitor::has_working_paths(const Attempt& attempt) const {
  return !attempt.is_stalled() && attempt.report_time > attempt.start_time +
                                                            context_.timing.get_cut_path_timeout() +
                                                            context_.timing.get_lag_timeout();
}

// True if an attempt that was due later shows that what they share works. With a long wire time,
// a report shows that much sooner than a save.
bool AttemptMonitor::has_later_success(const Attempt& attempt, TimePoint now) const {
  const Duration margin = context_.timing.get_lag_timeout() / 2;
  if (attempt.due_time < saved_due_time_) return true;
  if (attempt.report_due_time <= now) return attempt.report_due_time + margin < reported_due_time_;
  return attempt.report_due_time == kNever && attempt.report_time + margin < advanced_due_time_;
}

// A commit that takes longer than replica_timeout has waited for a stalled replica.
void AttemptMonitor::measure_duration(Attempt& attempt, TimePoint now) const {
  AttemptSample& sample = attempt.sample;
  sample.duration = now - attempt.admission_time;
  const TimePoint commit_time = std::min(attempt.commit_time, now);
  const Duration stall_time =
      std::max(commit_time - attempt.admission_time - context_.timing.replica_timeout, 0ns) +
      senders_.get_longest_stall(commit_time, now);
  sample.stall_time = std::min(stall_time, std::max(sample.duration - sample.wire_time, 0ns));
}

// An attempt shares the links with later ones too. While the load rises, the count at its start
// would understate the farm's rate.
void AttemptMonitor::record_sample(const Attempt& attempt, TimePoint now) {
  // The integral can begin one check before start_time.
  const Duration duration = now - attempt.start_time + context_.timing.batch_period / 2;
  const double mean_count = (open_time_s_ - attempt.start_open_time_s) / to_seconds(duration);
  AttemptSample sample = attempt.sample;
  sample.open_count = std::max(sample.open_count, static_cast<std::size_t>(mean_count));
  admission_.record_sample(sample);
}

Duration AttemptMonitor::record_save(AttemptId id, TimePoint now) {
  attempts_.prefetch_entry(get_prefetched_id(id));
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return {};
  Attempt& attempt = entry->second;
  progress_time_ = report_time_ = now;
  senders_.record_save(now);
  silent_receiver_.reset();
  attempt.sample.save_interval = now - std::exchange(save_time_, now);
  probe_interval_ = context_.timing.stall_timeout;
  spent_retry_count_ = std::max(spent_retry_count_ - kRetriesPerSave, 0.0);
  if (attempt.due_time == kNever) return {};
  saved_start_time_ = std::max(saved_start_time_, attempt.start_time);
  update_wire_time(attempt);
  measure_duration(attempt, now);
  attempt.sample.wire_time = std::min(attempt.sample.wire_time, attempt.sample.duration);
  if (attempt.is_in_window && attempt.admission_time >= get_outage_end_time() &&
      !attempt.has_met_cut) {
    record_sample(attempt, now);
  }
  const Duration lag = std::max(get_lag(attempt, now), attempt.start_lag);
  record_lag(lag, now);
  if (const auto own = own_timeouts_.find(attempt.receiver_id); own != own_timeouts_.end()) {
    // A host that keeps stalling is quick in between. Each revocation costs it turns, so it may
    // have only a few in one balance window.
    OwnTimeout& timeout = own->second;
    if (now - timeout.recurrence_time > kBalanceWindow)
      timeout.duration = std::min(timeout.duration, scale_duration(lag, kLagMargin));
  }
  if (std::min(attempt.due_time, now) >= saved_due_time_) {
    saved_due_time_ = std::min(attempt.due_time, now);
    // One quick save must not make all attempts lag that are as late as the previous save was.
    record_lag(saved_lateness_ - (now - saved_due_time_), now);
    saved_lateness_ = now - saved_due_time_;
  }
  return lag;
}

// A stall of the farm does not discard the sample, because an overload in which every attempt
// expires looks like one. A sender that is down or cut does: it shows nothing about the rate after
// its return.
void AttemptMonitor::record_expiry(AttemptId id, TimePoint now) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  if (attempt.is_in_window && attempt.admission_time != kLongAgo &&
      now - senders_.get_outage_time() > context_.timing.get_lag_timeout() &&
      !attempt.has_met_cut) {
    measure_duration(attempt, now);
    // A stated queue that the attempt has waited for is a measurement, whatever else is saved.
    const bool has_met_queue = std::ranges::any_of(attempt.missing_senders, [&](SenderId sender) {
      return senders_.has_link_queue(sender, now);
    });
    admission_.record_expiry(attempt.sample,
                             !has_met_queue && save_time_ > now - attempt.sample.duration / 2);
  }
}

void AttemptMonitor::remove_attempt(AttemptId id) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  set_in_window(entry->second, false);
  attempts_.erase(entry);
}

Duration AttemptMonitor::get_least_available_time() const {
  const Duration drop_age = context_.timing.get_drop_age();
  return available_times_.empty() ? drop_age : std::min(drop_age, available_times_.begin()->first);
}

// At a high rate, a failed rack has more attempts than receivers.
double AttemptMonitor::get_retry_budget() const {
  const double frame_count =
      context_.get_estimates().frame_rate_hz * to_seconds(context_.timing.drop_margin);
  return std::max(std::max(kRetryBurstCount, frame_count) - spent_retry_count_, 0.0);
}

TimePoint AttemptMonitor::get_outage_end_time() const {
  return std::max({stall_time_, senders_.get_outage_time(), get_pause_end_time()});
}

// A leader that is short of CPU stalls so often that no attempt would give a sample.
TimePoint AttemptMonitor::get_pause_end_time() const {
  const FarmMonitor& farm = context_.farm;
  const bool is_long =
      farm.get_restart_time() - farm.get_stall_start_time() > farm.get_sender_timeout();
  return is_long ? farm.get_restart_time() : pause_end_time_;
}

// At the first check after a long stall of this replica, the statuses may still be in its queue.
bool AttemptMonitor::are_statuses_overdue(TimePoint now) const {
  const Duration batch_period = context_.timing.batch_period;
  const TimePoint silence_time = senders_.get_shared_silence_time();
  const bool is_own_stall = pause_end_time_ > context_.term_start_time &&
                            silence_time < pause_end_time_ + batch_period / 2;
  return now - silence_time <= batch_period && !is_own_stall;
}

// Until when its senders' silence, or the delay of their decisions, explains the lag of an attempt
// whose receiver is alive.
TimePoint AttemptMonitor::get_resume_time(const Attempt& attempt) const {
  if (attempt.missing_senders.empty()) return kLongAgo;
  if (attempt.report_due_time != kNever) {
    if (senders_.get_silence_time() <= attempt.due_time) return kLongAgo;  // It explains no lag.
    const auto get_end_time = [&](SenderId id) { return senders_.get_silence(id).end_time; };
    return get_end_time(std::ranges::max(attempt.missing_senders, {}, get_end_time));
  }
  TimePoint resume_time = kNever;
  for (const SenderId sender_id : attempt.missing_senders) {
    // Retransmissions and dials back off for up to the length of the silence. A retry is quicker
    // only if its wire time is less.
    const SenderMonitor::Silence silence = senders_.get_silence(sender_id);
    resume_time = std::min(resume_time,
                           silence.end_time + std::min(silence.duration, attempt.sample.wire_time));
  }
  return std::max(resume_time, attempt.unannounced_time);
}

// A retry would reach such senders even later, through the same decision stream.
bool AttemptMonitor::check_announcement(AttemptId id, Attempt& attempt, TimePoint now) const {
  const auto is_behind = [&](SenderId sender_id) {
    return context_.farm.get_sender(sender_id).position < to_integer(id);
  };
  if (attempt.missing_senders.empty() || !std::ranges::all_of(attempt.missing_senders, is_behind))
    return false;
  attempt.unannounced_time = now;
  return true;
}

// How much later the attempt is than the latest saved one was. Time in which this replica did not
// run does not count, nor time in which a live receiver may have waited for a silent sender. While
// many senders stall, the receivers may be short of CPU too.
Duration AttemptMonitor::get_lag(const Attempt& attempt, TimePoint now) const {
  const TimePoint start_time = std::max(
      {attempt.due_time + saved_lateness_,
       std::min(senders_.get_shared_silence_time(), attempt.due_time + admission_.get_allowance()),
       attempt.report_due_time > now ? get_resume_time(attempt) : kLongAgo});
  const TimePoint restart_time = context_.farm.get_restart_time();
  if (start_time >= restart_time) return now - start_time;
  // Just after a stall, the reports may still be in this replica's queue.
  return now - restart_time < context_.timing.batch_period
             ? now - restart_time
             : now - start_time - context_.farm.get_stall_overlap(start_time);
}

void AttemptMonitor::record_lag(Duration lag, TimePoint now) {
  recent_lag_ = std::max(get_recent_lag(now), std::min(lag, admission_.get_allowance()));
  recent_lag_time_ = std::max(recent_lag_time_, now);
}

// It decays by the allowance of an empty farm in one drop age.
Duration AttemptMonitor::get_recent_lag(TimePoint now) const {
  return std::max(recent_lag_ - scale_duration(now - recent_lag_time_, kSlackShare), 0ns);
}

// Most of the lag timeout covers the scheduling delays of processes. A host acknowledges without
// them, so a sender's missing acknowledgement confirms that a silence or a stall is a failure. It
// does not while the saved attempts are late too.
bool AttemptMonitor::is_failure_confirmed(const Attempt& attempt, TimePoint now) const {
  const TimePoint evidence_time =
      context_.farm.get_receiver(attempt.receiver_id).unacknowledged_time;
  return (attempt.is_stalled() || attempt.report_due_time <= now) &&
         saved_lateness_ < context_.timing.get_lag_timeout() &&
         evidence_time > std::max(attempt.start_time, attempt.report_time) &&
         now - evidence_time < context_.timing.progress_period + context_.timing.batch_period;
}

Duration AttemptMonitor::get_own_timeout(const Attempt& attempt) const {
  const auto entry = own_timeouts_.find(attempt.receiver_id);
  if (entry == own_timeouts_.end()) return context_.timing.get_lag_timeout();
  const OwnTimeout& own = entry->second;
  return std::max(context_.timing.get_lag_timeout(),
                  own.failed_group_id == attempt.group.id ? own.previous_duration : own.duration);
}

Duration AttemptMonitor::get_timeout(const Attempt& attempt, TimePoint now) const {
  // One attempt's lag may use only a share of the frame's slack.
  const Duration slack =
      context_.get_drop_time(attempt.key) - attempt.due_time - attempt.sample.wire_time;
  const Duration max_timeout =
      std::max(context_.timing.get_lag_timeout(), scale_duration(slack, kSlackShare));
  Duration own_timeout = get_own_timeout(attempt);
  if (is_failure_confirmed(attempt, now))
    own_timeout -= context_.timing.get_lag_timeout() - context_.timing.progress_period;
  // Each late report has moved the due time, and must not renew that share. An attempt that
  // advances has its forecast instead.
  const bool is_advancing = !attempt.is_stalled() && attempt.report_due_time > now;
  const Duration spent_lag =
      is_advancing ? 0ns : std::max(attempt.due_time - get_expected_end_time(attempt), 0ns);
  const Duration learned_timeout =
      std::min(scale_duration(get_recent_lag(now), kLagMargin), max_timeout - spent_lag);
  const Duration timeout = attempt.is_syncing()
                               ? max_timeout
                               : std::min(max_timeout, std::max(own_timeout, learned_timeout));
  // Queues, also those for a CPU, delay the reports. They may use the slack that a retry does not
  // need.
  const Duration queue_delay =
      std::max(admission_.get_queue_delay(), senders_.get_stall_duration());
  return std::max(timeout, std::min(timeout + queue_delay,
                                    slack - max_timeout - context_.timing.get_lag_timeout()));
}

std::optional<RevocationCause> AttemptMonitor::find_failure(Attempt& attempt, TimePoint now) {
  if (context_.farm.get_receiver(attempt.receiver_id).is_disconnected) {
    return RevocationCause::kReceiverDisconnected;
  }
  if (attempt.due_time > now) return {};
  const Duration excess_lag = get_lag(attempt, now) - get_timeout(attempt, now);
  if (excess_lag < 0ns) return {};
  if (attempt.report_due_time > now && senders_.is_any_queued(attempt.missing_senders, excess_lag))
    return {};
  // While no attempts start, a retry is the probe of the senders and the network.
  if (has_later_success(attempt, now)) {
    // An attempt that advances still uses the bottleneck.
    if (attempt.report_due_time <= now || attempt.report_due_time == kNever)
      set_in_window(attempt, false);
  } else if (now - std::max(latest_start_time_, senders_.get_silence_time()) < probe_interval_) {
    return {};
  }
  if (get_retry_budget() < 1 && !may_exceed_budget(attempt, excess_lag, now)) return {};
  if (attempt.report_due_time <= now) return RevocationCause::kReceiverSilent;
  const bool is_stalled = attempt.report_due_time == kNever && !attempt.missing_senders.empty();
  return is_stalled ? RevocationCause::kMissingSenders : RevocationCause::kSlowTransfer;
}

AttemptMonitor::RetryHistory AttemptMonitor::get_history(const Attempt& attempt) const {
  const auto entry = retry_histories_.find(attempt.key.frame_id);
  return entry == retry_histories_.end() ? RetryHistory{} : entry->second;
}

// The budget keeps retries from feeding a queue. A lag that outlasts the allowance, while later
// attempts meet no queue, has another cause. A frame waits for that evidence only once.
bool AttemptMonitor::may_exceed_budget(const Attempt& attempt, Duration excess_lag,
                                       TimePoint now) const {
  return has_later_success(attempt, now) && !admission_.has_queue() &&
         (excess_lag >= admission_.get_allowance() || get_history(attempt).has_exceeded_budget);
}

// The frame's earlier attempts predict a retry better than the links' peak rates, which have been
// wrong about it once. An attempt that would end too late has nothing to lose.
bool AttemptMonitor::is_as_fast_as_retry(const Attempt& attempt, TimePoint now) const {
  const Duration retry_duration = get_history(attempt).min_duration;
  return retry_duration != Duration::max() &&
         attempt.end_time - now <= scale_duration(retry_duration, kLagMargin) &&
         attempt.end_time + context_.timing.get_lag_timeout() <=
             context_.get_drop_time(attempt.key);
}

// If a second link is far slower for the frame than predicted, the prediction is wrong, and the
// forecasts replace it. A link that such a frame overruns loses packets, which look like a cut
// path.
bool AttemptMonitor::is_retry_in_vain(const Attempt& attempt, TimePoint now) const {
  const Duration earlier_duration = get_history(attempt).min_duration;
  const TimePoint drop_time = context_.get_drop_time(attempt.key);
  // An attempt that is silent, or would end too late, has nothing to lose.
  if (earlier_duration == Duration::max() || !attempt.forecast_duration ||
      attempt.report_due_time <= now ||
      attempt.start_time + *attempt.forecast_duration > drop_time) {
    return false;
  }
  // The saves of frames of about its size show that the two links are at fault.
  if (static_cast<double>(attempt.sample.frame_bytes) / kMaxExtrapolationFactor <
      admission_.get_estimate().frame_bytes) {
    return false;
  }
  const Duration duration = std::min(earlier_duration, *attempt.forecast_duration);
  if (duration <=
      scale_duration(attempt.predicted_wire_time, kLagMargin) + context_.timing.get_lag_timeout()) {
    return false;
  }
  return now + duration > drop_time || now - attempt.start_time < duration;
}

// The first bytes of an attempt may be late by a batch period, which a short sample takes for its
// rate.
bool AttemptMonitor::has_reliable_forecast(const Attempt& attempt) const {
  return attempt.end_time != kNever &&
         std::min(attempt.report_time, attempt.end_time) - attempt.start_time >=
             context_.timing.get_lag_timeout();
}

// The part of its link's rate that a retry would get: the highest that a later attempt forecasts.
double AttemptMonitor::estimate_retry_speed(AttemptId id) const {
  std::optional<double> speed;
  int sample_count = 0;
  for (auto next = attempts_.rbegin(); next->first != id && sample_count < kAverageSampleCount;
       ++next) {
    const Attempt& later = next->second;
    if (!has_reliable_forecast(later)) continue;
    ++sample_count;
    speed = std::max(speed.value_or(0), to_seconds(later.sample.wire_time) /
                                            to_seconds(later.end_time - later.start_time));
  }
  return std::min(speed.value_or(1), 1.0);
}

void AttemptMonitor::record_timeout(AttemptId id, const Attempt& attempt, RevocationCause cause,
                                    TimePoint now) {
  RetryHistory& history = retry_histories_[attempt.key.frame_id];
  history.has_exceeded_budget |= get_retry_budget() < 1;
  // Saves alone never show a lag at which attempts are revoked, and each retry adds to a queue.
  if (cause == RevocationCause::kSlowTransfer && attempt.end_time != kNever) {
    history.min_duration = std::min(history.min_duration, attempt.end_time - attempt.start_time);
    record_lag(get_lag(attempt, now), now);
  } else {
    lag_start_times_[id] = now - get_lag(attempt, now);
  }
  spent_retry_count_ += std::min(get_retry_budget(), 1.0);
  latest_start_time_ = now;
  const Timing& timing = context_.timing;
  // A receiver that is alive but slow would otherwise lose every attempt to the same timeout.
  OwnTimeout& own = own_timeouts_[attempt.receiver_id];
  if (own.failed_group_id == attempt.group.id) return;
  if (!has_later_success(attempt, now))
    probe_interval_ = std::min(2 * probe_interval_, timing.get_drop_age() / 2);
  if (cause == RevocationCause::kReceiverSilent) {
    const Duration interval = now - std::exchange(own.silence_time, now);
    if (interval <= kBalanceWindow && own.duration <= timing.get_lag_timeout())
      own.recurrence_time = now;
  }
  own.previous_duration = get_own_timeout(attempt);
  own.failed_group_id = attempt.group.id;
  own.duration = std::min(2 * own.previous_duration,
                          timing.get_lag_timeout() * (1 << kMaxTimeoutDoublingCount));
}

// No timeout is below progress_period. Only a fault of the whole farm, or a closed connection,
// concerns the attempts that lag less.
std::vector<AttemptId> AttemptMonitor::list_attempts_to_check(bool is_any_cut, TimePoint now) {
  if (!check_pacer_.is_due(now)) return {};
  std::vector<AttemptId> ids =
      take_due_attempts(now - context_.timing.progress_period - saved_lateness_);
  const Duration lag_timeout = context_.timing.get_lag_timeout();
  const std::uint64_t disconnect_count = context_.farm.get_receiver_disconnect_count();
  if (std::exchange(disconnect_count_, disconnect_count) != disconnect_count || is_any_cut ||
      report_time_ < now - lag_timeout) {
    ids.clear();
    for (const auto& entry : attempts_) ids.push_back(entry.first);
  } else {
    std::ranges::sort(ids);
  }
  check_pacer_.record_scan(ids.size(), now);
  return ids;
}

std::vector<RevokeAttempt> AttemptMonitor::find_failed_attempts(std::size_t max_count,
                                                                const CanRetry& can_retry,
                                                                TimePoint now) {
  senders_.update_silences(now);
  pause_end_time_ = get_pause_end_time();
  std::erase_if(retry_histories_, [&](const auto& entry) {
    return !context_.tracker.get_frames().contains(entry.first);
  });
  std::erase_if(lag_start_times_,
                [&](const auto& entry) { return now - entry.second > admission_.get_allowance(); });
  const Duration mean_duration = convert_seconds(admission_.get_estimate().duration_s);
  if (get_open_count() > 0 && now - progress_time_ > mean_duration + admission_.get_allowance())
    stall_time_ = now;
  // Behind an overloaded link, the bytes of ended attempts can hide the deliveries for as long.
  const bool is_any_cut = !admission_.is_overloaded() && !senders_.list_cut_senders(now).empty();
  if (get_outage_end_time() > check_time_ || is_stalled(now) || is_any_cut)
    outage_duration_ += now - check_time_;
  open_time_s_ += static_cast<double>(get_open_count()) * to_seconds(now - check_time_);
  check_time_ = now;
  if (admission_.is_overloaded()) overload_time_ = now;
  std::vector<RevokeAttempt> revocations;
  for (const AttemptId id : list_attempts_to_check(is_any_cut, now)) {
    Attempt& attempt = attempts_.at(id);
    expire_stall_report(attempt, now);
    if (is_any_cut) {
      // An attempt that waits behind a stalled one is not yet overdue itself.
      attempt.has_met_cut =
          !has_working_paths(attempt) || context_.farm.has_stalled_attempt(attempt.receiver_id);
    }
    if (is_silent(attempt, now) && attempt.report_due_time > report_time_)
      silent_receiver_ = attempt.receiver_id;
    const bool is_unannounced = check_announcement(id, attempt, now);
    const auto cause = find_failure(attempt, now);
    const bool is_disconnected = cause == RevocationCause::kReceiverDisconnected;
    set_check_time(id, attempt, is_unannounced || is_disconnected ? kLongAgo : attempt.due_time);
    if (!cause || revocations.size() == max_count) continue;
    // An attempt that advances yields only to a retry that is clearly quicker.
    TimePoint end_time = context_.get_drop_time(attempt.key);
    const bool is_advancing = cause == RevocationCause::kSlowTransfer && attempt.end_time != kNever;
    // A sync that is only slow would end sooner than a retry that barely fits.
    if (attempt.is_syncing() && !is_disconnected) end_time -= context_.timing.get_lag_timeout();
    if (!is_disconnected && is_retry_in_vain(attempt, now)) continue;
    if (is_advancing) {
      if (is_as_fast_as_retry(attempt, now)) continue;
      if (!has_reliable_forecast(attempt) &&
          attempt.report_due_time - now < context_.timing.get_lag_timeout())
        continue;
      const double share = attempt.end_time < end_time ? 1 / kLagMargin : 1 - kSlackShare / 2;
      const Duration duration = scale_duration(std::min(end_time, attempt.end_time) - now, share);
      end_time = now + std::min(duration - admission_.get_queue_delay(),
                                scale_duration(duration, estimate_retry_speed(id)));
    }
    if (!can_retry(attempt.key, attempt.receiver_id, end_time, is_advancing)) continue;
    if (!is_disconnected) record_timeout(id, attempt, *cause, now);
    revocations.push_back({attempt.key, id, *cause, attempt.missing_senders});
  }
  return revocations;
}

// The senders explain a stall only for as long as the receiver confirms it. It may have failed
// since.
void AttemptMonitor::expire_stall_report(Attempt& attempt, TimePoint now) const {
  if (std::max(attempt.repeat_due_time, context_.farm.get_restart_time()) <
      now - context_.timing.get_lag_timeout())
    attempt.due_time = attempt.report_due_time = std::exchange(attempt.repeat_due_time, kNever);
}

bool AttemptMonitor::is_silent(const Attempt& attempt, TimePoint now) const {
  return std::max(attempt.report_due_time, context_.farm.get_restart_time()) <
         now - context_.timing.get_lag_timeout();
}

bool AttemptMonitor::has_later_save(AttemptId id) const {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return false;
  const TimePoint start_time = entry->second.start_time;
  return start_time != kLongAgo && saved_start_time_ > start_time;
}

AttemptId AttemptMonitor::get_group_id(AttemptId id) const {
  const auto entry = attempts_.find(id);
  return entry == attempts_.end() ? AttemptId{} : entry->second.group.id;
}

std::vector<SenderId> AttemptMonitor::list_missing_senders(AttemptId id) const {
  const auto entry = attempts_.find(id);
  return entry == attempts_.end() ? std::vector<SenderId>() : entry->second.missing_senders;
}

std::vector<ReceiverId> AttemptMonitor::list_oldest_receivers(std::size_t max_count) const {
  std::vector<ReceiverId> receivers;
  max_count = std::min(max_count, open_count_);
  for (auto next = attempts_.begin(); receivers.size() < max_count; ++next) {
    if (next->second.is_in_window) receivers.push_back(next->second.receiver_id);
  }
  return receivers;
}

bool AttemptMonitor::is_overtaken(AttemptId id, TimePoint now) const {
  return describe_failure(id, now) && has_later_success(attempts_.at(id), now);
}

std::optional<AttemptMonitor::Failure> AttemptMonitor::describe_failure(AttemptId id,
                                                                        TimePoint now) const {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end() || entry->second.start_time == kLongAgo) return std::nullopt;
  const Attempt& attempt = entry->second;
  if (is_silent(attempt, now))
    return Failure{attempt.receiver_id, {}, attempt.report_due_time, now};
  if (!attempt.is_stalled()) return std::nullopt;
  return Failure{attempt.receiver_id, attempt.missing_senders, attempt.start_time, now};
}

}  // namespace tfb
