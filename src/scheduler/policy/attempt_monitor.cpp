#include "scheduler/policy/attempt_monitor.h"

#include <algorithm>
#include <utility>

namespace tfb {

AttemptMonitor::AttemptMonitor(const PolicyContext& context, AdmissionController& admission,
                               Duration recent_lag)
    : context_(context),
      admission_(admission),
      inherited_position_(context.state.position),
      recent_lag_(recent_lag),
      recent_lag_time_(context.term_start_time),
      probe_interval_(context.timing.stall_timeout),
      progress_time_(context.term_start_time),
      save_time_(context.term_start_time - context.farm.get_estimates().time_since_save),
      check_time_(context.term_start_time),
      pause_end_time_(context.term_start_time) {}

void AttemptMonitor::add_attempt(AttemptId id, FrameKey key, ReceiverId receiver_id,
                                 std::uint64_t frame_bytes, TimePoint now) {
  Attempt& attempt = attempts_[id] = {key, receiver_id};
  if (frame_bytes == kUnknownBytes) return;
  if (to_integer(id) > inherited_position_) attempt.admission_time = now;
  complete_frame(id, frame_bytes, now);
}

void AttemptMonitor::complete_frame(AttemptId id, std::uint64_t frame_bytes, TimePoint now) {
  Attempt& attempt = attempts_.at(id);
  if (open_count_ == 0) progress_time_ = now;
  set_in_window(attempt, true);
  attempt.sample = {.open_count = open_count_, .frame_bytes = frame_bytes};
  update_wire_time(attempt);
  attempt.predicted_wire_time = attempt.sample.wire_time;
  admission_.record_start(attempt.sample.wire_time);
  attempt.start_time = now;
  attempt.start_open_time_s = open_time_s_;
  attempt.start_position = context_.state.position;
  uncommitted_attempts_.push_back(id);
}

void AttemptMonitor::update_wire_time(Attempt& attempt) const {
  AttemptSample& sample = attempt.sample;
  sample.wire_time = context_.farm.get_wire_time(attempt.receiver_id, sample.frame_bytes);
  const Duration declared_time =
      context_.farm.get_declared_wire_time(attempt.receiver_id, sample.frame_bytes);
  sample.undeclared_time = std::max(sample.wire_time - declared_time, 0ns);
}

void AttemptMonitor::set_in_window(Attempt& attempt, bool is_in_window) {
  open_count_ += is_in_window;
  open_count_ -= std::exchange(attempt.is_in_window, is_in_window);
}

void AttemptMonitor::record_commit(LogPosition position, TimePoint now) {
  for (; !uncommitted_attempts_.empty(); uncommitted_attempts_.pop_front()) {
    const auto entry = attempts_.find(uncommitted_attempts_.front());
    if (entry == attempts_.end()) continue;
    Attempt& attempt = entry->second;
    if (attempt.start_position > position) return;
    latest_start_time_ = now;
    if (attempt.due_time != kNever) continue;
    attempt.due_time = attempt.report_due_time =
        now + context_.timing.get_first_milestone(context_.farm.get_declared_wire_time(
                  attempt.receiver_id, attempt.sample.frame_bytes));
  }
}

void AttemptMonitor::record_progress(const SlotReport& report, TimePoint report_time) {
  const auto entry = attempts_.find(report.attempt);
  if (entry == attempts_.end() || entry->second.start_position == 0 || !report.forecast) return;
  Attempt& attempt = entry->second;
  const ProgressForecast& forecast = *report.forecast;
  update_wire_time(attempt);
  if (attempt.report_time == kLongAgo && attempt.due_time != kNever) {
    attempt.start_lag = get_lag(attempt, report_time);
    const Duration delay =
        std::clamp(report_time - attempt.report_due_time, 0ns, admission_.get_allowance());
    // A report that was due during the leader's stall has waited for the leader, not on a link.
    if (attempt.report_due_time >= context_.farm.get_restart_time())
      first_report_delay_ += (delay - first_report_delay_) / kAverageSampleCount;
  }
  const TimePoint met_due_time =
      attempt.report_due_time == kNever ? kLongAgo : std::min(attempt.report_due_time, report_time);
  reported_due_time_ = std::max(reported_due_time_, met_due_time);
  std::vector<SenderId> earlier_senders;
  if (attempt.is_stalled()) earlier_senders = std::move(attempt.missing_senders);
  attempt.report_time = report_time;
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
  const Duration expected_duration =
      std::max(attempt.sample.wire_time, convert_seconds(admission_.get_estimate().duration_s));
  const bool is_on_schedule =
      has_retry_time && end_time <= attempt.start_time + expected_duration + allowance;
  attempt.due_time =
      is_on_schedule ? attempt.report_due_time : std::min(attempt.due_time, report_time);
  if (is_on_schedule && has_working_paths(attempt))
    advanced_due_time_ = std::max(advanced_due_time_, met_due_time);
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
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return {};
  Attempt& attempt = entry->second;
  progress_time_ = report_time_ = now;
  senders_.record_save();
  silent_receiver_.reset();
  attempt.sample.save_interval = now - std::exchange(save_time_, now);
  probe_interval_ = context_.timing.stall_timeout;
  retry_budget_ = std::min(retry_budget_ + kRetriesPerSave, kRetryBurstCount);
  if (attempt.due_time == kNever) return {};
  update_wire_time(attempt);
  attempt.sample.duration = now - attempt.admission_time;
  attempt.sample.wire_time = std::min(attempt.sample.wire_time, attempt.sample.duration);
  if (attempt.is_in_window && attempt.admission_time >= get_outage_end_time() &&
      !attempt.has_met_cut) {
    record_sample(attempt, now);
  }
  const Duration lag = std::max(get_lag(attempt, now), attempt.start_lag);
  recent_lag_ = std::max(get_recent_lag(now), std::min(lag, admission_.get_allowance()));
  recent_lag_time_ = now;
  if (const auto own = own_timeouts_.find(attempt.receiver_id); own != own_timeouts_.end()) {
    // A host that keeps stalling is quick in between. Each revocation costs it turns, so it may
    // have only a few in one balance window.
    OwnTimeout& timeout = own->second;
    if (now - timeout.recurrence_time > kBalanceWindow)
      timeout.duration = std::min(timeout.duration, scale_duration(lag, kLagMargin));
  }
  if (std::min(attempt.due_time, now) >= saved_due_time_) {
    saved_due_time_ = std::min(attempt.due_time, now);
    saved_lateness_ = now - saved_due_time_;
  }
  return lag;
}

// The attempt would have taken longer than predicted. A stall of the farm does not discard the
// sample, because an overload in which every attempt expires looks like one. A sender that is down
// or cut does: it shows nothing about the rate after its return.
void AttemptMonitor::record_expiry(AttemptId id, TimePoint now) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  if (attempt.is_in_window && attempt.admission_time != kLongAgo &&
      now - senders_.get_outage_time() > context_.timing.get_lag_timeout() &&
      !attempt.has_met_cut) {
    const Duration elapsed_time = now - attempt.admission_time;
    // An attempt that had too little time to show a queue is no evidence against the mean. A series
    // of them, as at the old end of a backlog, would otherwise raise it exponentially.
    const double mean_factor = elapsed_time < admission_.get_allowance() / 2 ? 1 : kLagMargin;
    const Duration duration =
        std::max(scale_duration(elapsed_time, kLagMargin),
                 convert_seconds(mean_factor * admission_.get_estimate().duration_s));
    attempt.sample.duration = std::min(duration, context_.timing.frame_deadline);
    admission_.record_sample(attempt.sample);
  }
}

void AttemptMonitor::remove_attempt(AttemptId id) {
  if (auto node = attempts_.extract(id)) set_in_window(node.mapped(), false);
}

Duration AttemptMonitor::find_least_available_time() const {
  Duration least_time = context_.timing.get_drop_age();
  for (const auto& [id, attempt] : attempts_) {
    if (!attempt.is_in_window) continue;
    least_time = std::min(least_time, context_.get_drop_time(attempt.key) - attempt.start_time);
  }
  return least_time;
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
void AttemptMonitor::check_announcement(AttemptId id, Attempt& attempt, TimePoint now) const {
  const auto is_behind = [&](SenderId sender_id) {
    return context_.farm.get_sender(sender_id).position < to_integer(id);
  };
  if (!attempt.missing_senders.empty() && std::ranges::all_of(attempt.missing_senders, is_behind))
    attempt.unannounced_time = now;
}

// How much later the attempt is than the latest saved one was. Time in which this replica did not
// run does not count, nor time in which a live receiver may have waited for a silent sender. While
// many senders stall, the receivers may be short of CPU too.
Duration AttemptMonitor::get_lag(const Attempt& attempt, TimePoint now) const {
  return now - std::max({attempt.due_time + saved_lateness_, context_.farm.get_restart_time(),
                         std::min(senders_.get_shared_silence_time(),
                                  attempt.due_time + admission_.get_allowance()),
                         attempt.report_due_time > now ? get_resume_time(attempt) : kLongAgo});
}

// It decays by the allowance of an empty farm in one drop age.
Duration AttemptMonitor::get_recent_lag(TimePoint now) const {
  return std::max(recent_lag_ - scale_duration(now - recent_lag_time_, kSlackShare), 0ns);
}

Duration AttemptMonitor::get_own_timeout(ReceiverId receiver_id) const {
  const auto own = own_timeouts_.find(receiver_id);
  return std::max(context_.timing.get_lag_timeout(),
                  own == own_timeouts_.end() ? 0ns : own->second.duration);
}

Duration AttemptMonitor::get_timeout(const Attempt& attempt, TimePoint now) const {
  // One attempt's lag may use only a share of the frame's slack.
  const Duration slack =
      context_.get_drop_time(attempt.key) - attempt.due_time - attempt.sample.wire_time;
  const Duration max_timeout =
      std::max(context_.timing.get_lag_timeout(), scale_duration(slack, kSlackShare));
  const Duration timeout =
      attempt.is_syncing()
          ? max_timeout
          : std::min(max_timeout, std::max(get_own_timeout(attempt.receiver_id),
                                           scale_duration(get_recent_lag(now), kLagMargin)));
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
  if (retry_budget_ < 1 && !may_exceed_budget(attempt, excess_lag, now)) return {};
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

void AttemptMonitor::record_timeout(const Attempt& attempt, RevocationCause cause, TimePoint now) {
  RetryHistory& history = retry_histories_[attempt.key.frame_id];
  history.has_exceeded_budget |= retry_budget_ < 1;
  if (cause == RevocationCause::kSlowTransfer && attempt.end_time != kNever)
    history.min_duration = std::min(history.min_duration, attempt.end_time - attempt.start_time);
  if (cause == RevocationCause::kMissingSenders && attempt.start_time != kLongAgo) {
    const TimePoint end_time = now + (now - attempt.start_time);
    if (end_time > history.attribution_end_time) {
      history.stalled_senders = attempt.missing_senders;
      history.attribution_end_time = end_time;
    }
  }
  retry_budget_ = std::max(retry_budget_ - 1, 0.0);
  latest_start_time_ = now;
  const Timing& timing = context_.timing;
  if (!has_later_success(attempt, now))
    probe_interval_ = std::min(2 * probe_interval_, timing.get_drop_age() / 2);
  // A receiver that is alive but slow would otherwise lose every attempt to the same timeout.
  OwnTimeout& own = own_timeouts_[attempt.receiver_id];
  if (cause == RevocationCause::kReceiverSilent) {
    const Duration interval = now - std::exchange(own.silence_time, now);
    if (interval <= kBalanceWindow && own.duration <= timing.get_lag_timeout())
      own.recurrence_time = now;
  }
  own.duration = std::min(2 * get_own_timeout(attempt.receiver_id),
                          timing.get_lag_timeout() * (1 << kMaxTimeoutDoublingCount));
}

std::vector<RevokeAttempt> AttemptMonitor::find_failed_attempts(std::size_t max_count,
                                                                const CanRetry& can_retry,
                                                                TimePoint now) {
  senders_.update_silences(now);
  pause_end_time_ = get_pause_end_time();
  std::erase_if(retry_histories_, [&](const auto& entry) {
    return !context_.tracker.get_frames().contains(entry.first);
  });
  const Duration mean_duration = convert_seconds(admission_.get_estimate().duration_s);
  if (open_count_ > 0 && now - progress_time_ > mean_duration + admission_.get_allowance())
    stall_time_ = now;
  // Behind an overloaded link, the bytes of ended attempts can hide the deliveries for as long.
  const bool is_any_cut = !admission_.is_overloaded() && !senders_.list_cut_senders(now).empty();
  if (get_outage_end_time() > check_time_ || is_stalled(now) || is_any_cut)
    outage_duration_ += now - check_time_;
  open_time_s_ += static_cast<double>(open_count_) * to_seconds(now - check_time_);
  check_time_ = now;
  if (admission_.is_overloaded()) overload_time_ = now;
  // More attempts would lengthen a queue for CPUs, which also delays the statuses.
  const bool has_cpu_queue =
      now - senders_.get_shared_silence_time() <= context_.timing.get_drop_age();
  admission_.set_parallel_link_count(may_links_be_limit(now) && !has_cpu_queue ? link_count_ : 0);
  // A window that has just become too small hides the bottleneck for which it sheds frames.
  senders_.set_queue_share(admission_.get_queue_share());
  senders_.hold_slowest_senders(admission_.is_overloaded() && !admission_.has_queue());
  std::vector<RevokeAttempt> revocations;
  for (auto& [id, attempt] : attempts_) {
    if (is_any_cut) {
      // An attempt that waits behind a stalled one is not yet overdue itself.
      attempt.has_met_cut =
          !has_working_paths(attempt) || context_.farm.has_stalled_attempt(attempt.receiver_id);
    }
    if (is_silent(attempt, now) && attempt.report_due_time > report_time_)
      silent_receiver_ = attempt.receiver_id;
    check_announcement(id, attempt, now);
    const auto cause = find_failure(attempt, now);
    if (!cause || revocations.size() == max_count) continue;
    // An attempt that advances yields only to a retry that is clearly quicker.
    TimePoint end_time = context_.get_drop_time(attempt.key);
    const bool is_advancing = cause == RevocationCause::kSlowTransfer && attempt.end_time != kNever;
    // A sync that is only slow would end sooner than a retry that barely fits.
    if (attempt.is_syncing() && cause != RevocationCause::kReceiverDisconnected)
      end_time -= context_.timing.get_lag_timeout();
    if (cause != RevocationCause::kReceiverDisconnected && is_retry_in_vain(attempt, now)) continue;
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
    if (cause != RevocationCause::kReceiverDisconnected) record_timeout(attempt, *cause, now);
    revocations.push_back({attempt.key, id, *cause, attempt.missing_senders});
  }
  return revocations;
}

bool AttemptMonitor::is_silent(const Attempt& attempt, TimePoint now) const {
  return std::max(attempt.report_due_time, context_.farm.get_restart_time()) <
         now - context_.timing.get_lag_timeout();
}

// A duration that is short may be latency instead, which occupies no link.
bool AttemptMonitor::exceeds_link_rates(std::size_t link_count, TimePoint now) const {
  const FlowEstimate& estimate = admission_.get_estimate();
  // The base duration may include the senders' queues. The peak rates do not, but they are too high
  // by the burst that a link allows. That margin must not hide a sender that stands out.
  const bool has_margin = may_links_be_limit(now) && estimate.wire_time_s > 0;
  const double link_time_s = std::min(to_seconds(admission_.get_base_duration()),
                                      (has_margin ? kLagMargin : 1) * estimate.wire_time_s);
  // One link that all frames pass would take the same time, but for one attempt at a time.
  const double busy_link_count = admission_.get_rate_hz() * link_time_s;
  // A declared rate limits the peak rate, and so needs no margin.
  const double margin =
      has_margin ? kSlackShare * estimate.undeclared_time_s / estimate.wire_time_s : 0;
  // Bytes that wait in the sockets for a delayed view raise the peak rates, so a result that has
  // been reached holds at a lower load.
  const double min_load = find_saturated_receiver(now) ? kSlackShare : 1 - margin;
  return busy_link_count > kLagMargin &&
         link_time_s > to_seconds(context_.timing.get_lag_timeout()) &&
         busy_link_count / admission_.get_carried_share() >=
             min_load * static_cast<double>(link_count);
}

// Behind such links, any sender can be the last, and none is spared.
void AttemptMonitor::check_link_saturation(std::size_t link_count, TimePoint now) {
  const FlowEstimate& estimate = admission_.get_estimate();
  check_link_occupancy(link_count, now);
  // An assignment waits in the queue of its receiver's link, and in no sender's.
  const Duration path_delay =
      admission_.get_base_duration() - convert_seconds(estimate.wire_time_s);
  const bool has_link_queue = link_count > 1 &&
                              estimate.open_count >= static_cast<double>(link_count) &&
                              first_report_delay_ > path_delay + context_.timing.progress_period;
  if (!(has_link_queue || exceeds_link_rates(link_count, now)) || open_count_ == 0 ||
      senders_.is_any_quicker(kSlackShare * (1 - admission_.get_queue_share()))) {
    return;
  }
  saturation_time_ = now;
  saturated_receiver_ = attempts_.begin()->second.receiver_id;
}

// Peak rates do not show a link that has become slow, or that allows bursts, and behind such links
// the tightest send window looks like a slow sender. Only links without an attempt, or senders
// whose pieces pass without a queue, show that the limit is elsewhere.
void AttemptMonitor::check_link_occupancy(std::size_t link_count, TimePoint now) {
  const FlowEstimate& estimate = admission_.get_estimate();
  if (estimate.sample_count == 0) return;
  const double unqueued_share =
      std::max(kSlackShare, kLagMargin * estimate.wire_time_s / estimate.duration_s);
  // The window leaves slow links idle, so the attempts that the offered rate would need count.
  const double offered_count = estimate.open_count / admission_.get_carried_share();
  // A single link is a limit that all senders share.
  const bool is_occupied = link_count > 1 && offered_count >= static_cast<double>(link_count) &&
                           !senders_.is_median_quicker(unqueued_share) &&
                           !senders_.is_any_quicker(kSlackShare * unqueued_share);
  const Duration drop_age = context_.timing.get_drop_age();
  if (now - std::exchange(occupancy_time_, now) > drop_age) occupancy_balance_ = {};
  const Duration period = context_.timing.progress_period;
  const Duration limit = scale_duration(drop_age, kSlackShare);
  occupancy_balance_ =
      std::clamp(occupancy_balance_ + (is_occupied ? period : -period), -limit, limit);
  link_count_ = link_count;
}

bool AttemptMonitor::may_links_be_limit(TimePoint now) const {
  return occupancy_balance_ > 0ns && now - occupancy_time_ <= context_.timing.get_drop_age() &&
         !is_stalled(now) && senders_.list_cut_senders(now).empty();
}

std::optional<ReceiverId> AttemptMonitor::find_saturated_receiver(TimePoint now) const {
  if (now - saturation_time_ > context_.timing.get_drop_age() || is_stalled(now) ||
      now - senders_.get_shared_silence_time() <= context_.timing.get_drop_age() ||
      !senders_.list_down_senders(now).empty()) {
    return std::nullopt;
  }
  return saturated_receiver_;
}

// A limit that all senders share would have delayed the later attempts too.
bool AttemptMonitor::is_path_at_fault(AttemptId id, TimePoint now) const {
  const auto entry = attempts_.find(id);
  const std::vector<SenderId>& senders = context_.state.run.senders;
  return entry != attempts_.end() && has_later_success(entry->second, now) && senders.size() > 1 &&
         !find_saturated_receiver(now) && !may_links_be_limit(now) &&
         list_bottleneck_senders(now) == senders;
}

std::vector<SenderId> AttemptMonitor::list_bottleneck_senders(TimePoint now) const {
  if (may_links_be_limit(now) && senders_.list_down_senders(now).empty())
    return senders_.list_slow_majority();
  return find_silent_receiver(now) ? senders_.list_down_senders(now)
                                   : senders_.list_bottleneck_senders(now);
}

std::vector<SenderId> AttemptMonitor::list_stalled_senders(FrameId frame_id) const {
  const auto entry = retry_histories_.find(frame_id);
  if (entry == retry_histories_.end() || check_time_ >= entry->second.attribution_end_time)
    return {};
  return entry->second.stalled_senders;
}

std::vector<SenderId> AttemptMonitor::list_responsible_senders(AttemptId id) const {
  const auto entry = attempts_.find(id);
  std::vector<SenderId> senders = list_bottleneck_senders(check_time_);
  if (entry == attempts_.end()) return senders;
  const Attempt& attempt = entry->second;
  if (is_silent(attempt, check_time_)) return senders_.list_down_senders(check_time_);
  if (attempt.report_time == kLongAgo && stall_time_ == check_time_) return senders;
  // An attempt that advances also lacks the pieces that are on time.
  std::erase_if(senders, [&](SenderId sender_id) {
    return !std::ranges::binary_search(attempt.missing_senders, sender_id);
  });
  return attempt.end_time == kNever || senders.empty() ? attempt.missing_senders : senders;
}

}  // namespace tfb
