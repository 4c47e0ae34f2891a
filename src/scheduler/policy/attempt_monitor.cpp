#include "scheduler/policy/attempt_monitor.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// With fewer open attempts, a fault common to all of them cannot be told from separate faults.
constexpr std::size_t kCommonFaultAttemptCount = 4;
// This many open attempts point to a queue.
constexpr std::size_t kQueuedAttemptCount = 64;
// A sender that has just returned is busy with the handshakes of all receivers.
constexpr Duration kSenderStartTime = 300ms;
// The stall timeout grows to at most 1.5 times this, which still leaves time for three retries.
constexpr Duration kMaxRecoveredStall = 250ms;
constexpr int kRecoveredStallDecayDivisor = 4;
// A receiver's own timeout grows to this multiple of stall_timeout. See journal/slow-hosts.md.
constexpr int kMaxTimeoutFactor = 3;

}  // namespace

AttemptMonitor::AttemptMonitor(const ClusterState& state, const FarmMonitor& farm,
                               const FrameTracker& tracker, const Timing& timing)
    : state_(state),
      farm_(farm),
      tracker_(tracker),
      timing_(timing),
      inherited_position_(state.position) {}

void AttemptMonitor::add_attempt(AttemptId attempt, FrameKey key, ReceiverId receiver_id,
                                 std::uint64_t frame_bytes, TimePoint now) {
  attempts_[attempt] = {key, receiver_id, frame_bytes};
  if (frame_bytes != kUnknownBytes) {
    window_.add_attempt(attempt, to_integer(attempt) <= inherited_position_, now);
  }
}

void AttemptMonitor::complete_frame(AttemptId attempt, std::uint64_t frame_bytes, TimePoint now) {
  Attempt& open = attempts_.at(attempt);
  open.frame_bytes = frame_bytes;
  window_.add_attempt(attempt, true, now);
  open.longest_stall = {};
  if (open.start_time != kNever) start_timers(open, now);
}

void AttemptMonitor::start_timers(Attempt& attempt, TimePoint now) {
  attempt.start_time = attempt.progress_time = attempt.change_time = latest_start_time_ = now;
}

void AttemptMonitor::note_commit(LogPosition position, TimePoint now) {
  for (auto entry = attempts_.upper_bound(AttemptId{committed_position_});
       entry != attempts_.end() && entry->first <= AttemptId{position}; ++entry) {
    start_timers(entry->second, now);
  }
  committed_position_ = position;
}

void AttemptMonitor::record_progress(const SlotReport& report, TimePoint now) {
  const auto entry = attempts_.find(report.attempt);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  if (report.received_bytes > attempt.received_bytes ||
      report.missing_senders.size() < attempt.missing_senders.size()) {
    attempt.longest_stall = std::max(attempt.longest_stall, now - attempt.progress_time);
    attempt.change_time = now;
    // The progress happened at some time since the previous report.
    attempt.progress_time = std::max(attempt.progress_time, now - timing_.progress_period / 2);
  }
  attempt.report_time = now;
  attempt.received_bytes = std::max(attempt.received_bytes, report.received_bytes);
  attempt.missing_senders = report.missing_senders;
}

void AttemptMonitor::remove_attempt(AttemptId attempt, bool is_saved, TimePoint now) {
  window_.remove_attempt(attempt, is_saved, now);
  const auto node = attempts_.extract(attempt);
  if (!node || !is_saved) return;
  latest_saved_attempt_ = std::max(latest_saved_attempt_, attempt);
  if (node.mapped().start_time == kNever) return;
  const Duration stall = std::max(node.mapped().longest_stall, now - node.mapped().progress_time);
  recovered_stall_ = std::max(get_recovered_stall(now), std::min(stall, kMaxRecoveredStall));
  recovered_stall_time_ = now;
  shorten_timeout(node.mapped().receiver_id, stall);
}

// A receiver that is alive but slow would otherwise lose every attempt to the same timeout.
void AttemptMonitor::lengthen_timeout(ReceiverId receiver_id) {
  Duration& timeout =
      receiver_timeouts_.try_emplace(receiver_id, timing_.stall_timeout).first->second;
  timeout = std::min(timeout + timing_.stall_timeout, kMaxTimeoutFactor * timing_.stall_timeout);
}

// `stall` is the longest of an attempt that the receiver has saved.
void AttemptMonitor::shorten_timeout(ReceiverId receiver_id, Duration stall) {
  const auto entry = receiver_timeouts_.find(receiver_id);
  if (entry == receiver_timeouts_.end()) return;
  entry->second = std::min(entry->second, stall * 3 / 2);
  if (entry->second <= timing_.stall_timeout) receiver_timeouts_.erase(entry);
}

// Under overload or packet loss, attempts that succeed stall too, and a retry would add load.
Duration AttemptMonitor::get_timeout(ReceiverId receiver_id, TimePoint now) const {
  const auto entry = receiver_timeouts_.find(receiver_id);
  return std::max(entry == receiver_timeouts_.end() ? timing_.stall_timeout : entry->second,
                  get_recovered_stall(now) * 3 / 2);
}

Duration AttemptMonitor::get_recovered_stall(TimePoint now) const {
  return std::max(recovered_stall_ - (now - recovered_stall_time_) / kRecoveredStallDecayDivisor,
                  0ns);
}

std::vector<RevokeAttempt> AttemptMonitor::find_failed_attempts(
    std::size_t max_count, std::optional<ReceiverId> exempt_receiver, TimePoint now) {
  std::vector<RevokeAttempt> revocations;
  for (auto& [id, attempt] : attempts_) {
    if (attempt.start_time == kNever) break;
    const auto cause = find_failure(id, attempt, now);
    if (!cause || attempt.receiver_id == exempt_receiver) continue;
    const bool is_common_cause = has_common_cause(id, attempt, *cause, now);
    if (std::exchange(attempt.had_common_cause, is_common_cause) && !is_common_cause) {
      // The common fault has just ended: the attempt gets time to finish.
      attempt.progress_time = now - timing_.stall_timeout / 2;
    } else if (!is_common_cause && revocations.size() < max_count) {
      revocations.push_back({attempt.key, id, *cause, attempt.missing_senders});
      latest_start_time_ = now;
      if (*cause != RevocationCause::kReceiverDisconnected) lengthen_timeout(attempt.receiver_id);
    }
  }
  return revocations;
}

std::optional<RevocationCause> AttemptMonitor::find_failure(AttemptId id, const Attempt& attempt,
                                                            TimePoint now) const {
  if (farm_.get_receiver(attempt.receiver_id).is_disconnected) {
    return RevocationCause::kReceiverDisconnected;
  }
  if (attempt.frame_bytes == kUnknownBytes) return std::nullopt;
  if (now - farm_.get_restart_time() < timing_.stall_timeout) return std::nullopt;
  const TimePoint drop_time =
      tracker_.get_frames().at(attempt.key.frame_id).first_piece_time + timing_.get_drop_age();
  // The timeout of this attempt must leave time for further ones.
  const Duration max_timeout =
      std::max(timing_.stall_timeout, (drop_time - attempt.start_time) / 4);
  const Duration min_duration = window_.get_min_duration();
  if (drop_time - now < min_duration) return std::nullopt;  // No retry could finish.
  const Duration stall_timeout =
      std::min(get_timeout(attempt.receiver_id, now), std::max(max_timeout, min_duration * 5 / 4));
  if (now - attempt.progress_time >= stall_timeout) {
    const Duration report_period =
        timing_.progress_period +
        (attempt.report_time - attempt.change_time) / (kStallReportDivisor - 1);
    const bool is_reporting =
        now - attempt.report_time < std::max(stall_timeout * 3 / 4, report_period * 5 / 4);
    if (!is_reporting) return RevocationCause::kReceiverSilent;
    // With every piece there, the receiver is syncing its store.
    if (!attempt.missing_senders.empty()) return RevocationCause::kMissingSenders;
  }
  const Duration elapsed = now - attempt.start_time;
  if (elapsed < std::min(3 * timing_.stall_timeout, std::max(max_timeout, min_duration) * 3 / 2)) {
    return std::nullopt;
  }
  const double available_fraction =
      std::chrono::duration<double>(elapsed) / (drop_time - attempt.start_time);
  const bool is_too_slow = static_cast<double>(attempt.received_bytes) <
                           available_fraction * static_cast<double>(attempt.frame_bytes);
  if ((is_too_slow && attempt.received_bytes > 0) || is_sync_stalled(id, attempt, drop_time, now)) {
    return RevocationCause::kSlowTransfer;
  }
  return std::nullopt;
}

bool AttemptMonitor::is_sync_stalled(AttemptId id, const Attempt& attempt, TimePoint drop_time,
                                     TimePoint now) const {
  const bool is_overtaken = id < latest_saved_attempt_;
  // The time of a slow transfer is deducted if other attempts are fast enough for a retry.
  const bool can_retry = is_overtaken && window_.get_mean_duration() < drop_time - now;
  const Duration available_time =
      drop_time - (can_retry ? attempt.progress_time : attempt.start_time);
  // A frame that has used half of its time does not wait long for a disk that is slower than
  // others.
  const bool is_urgent =
      is_overtaken && drop_time - attempt.start_time < timing_.get_drop_age() / 2;
  const Duration timeout = std::max(timing_.stall_timeout, available_time / 4);
  return now - attempt.progress_time > (is_urgent ? 1 : 2) * timeout;
}

// True if the failure would recur on any receiver, so that a revocation would only add load.
bool AttemptMonitor::has_common_cause(AttemptId id, const Attempt& attempt, RevocationCause cause,
                                      TimePoint now) const {
  if (cause == RevocationCause::kReceiverDisconnected) return false;
  if (cause != RevocationCause::kReceiverSilent && is_any_sender_absent(id, attempt, now))
    return true;
  // Behind a queue, an attempt that needs a handshake takes three times as long as the others.
  if (cause != RevocationCause::kReceiverSilent && attempts_.size() >= kQueuedAttemptCount &&
      now - attempt.progress_time < 3 * get_recovered_stall(now)) {
    return true;
  }
  if (attempts_.size() < kCommonFaultAttemptCount) return false;

  // A later attempt that is saved shows that the senders and the network work. When no attempts
  // start, one revocation now and then supplies that test.
  return latest_saved_attempt_ < id && now - latest_start_time_ < 2 * timing_.stall_timeout;
}

bool AttemptMonitor::is_any_sender_absent(AttemptId id, const Attempt& attempt,
                                          TimePoint now) const {
  // A revocation would discard the delivered piece of a silent sender, and the retry wait for it.
  for (const SenderId sender : state_.run.senders) {
    if (!farm_.is_sender_heard(sender, timing_.stall_timeout * 3 / 4, now)) return true;
  }
  // A frame does not wait for a returned sender until its deadline if others pass without a queue.
  const bool can_wait =
      tracker_.get_age(attempt.key, now) + kSenderStartTime < timing_.get_drop_age() ||
      latest_saved_attempt_ < id || attempts_.size() >= kCommonFaultAttemptCount;
  return std::ranges::any_of(attempt.missing_senders, [&](SenderId sender) {
    return !farm_.is_sender_heard(sender, timing_.stall_timeout / 2, now) ||
           (can_wait && now - farm_.get_sender(sender).up_time < kSenderStartTime);
  });
}

std::size_t AttemptMonitor::count_pending_attempts(std::size_t max_count) const {
  std::size_t count = 0;
  for (auto entry = attempts_.upper_bound(latest_saved_attempt_);
       entry != attempts_.end() && count < max_count; ++entry) {
    ++count;
  }
  return count;
}

Duration AttemptMonitor::get_pending_age(TimePoint now) const {
  const auto entry = attempts_.upper_bound(latest_saved_attempt_);
  return entry == attempts_.end() ? 0ns : now - std::min(entry->second.start_time, now);
}

std::vector<SenderId> AttemptMonitor::get_missing_senders(AttemptId attempt) const {
  const auto entry = attempts_.find(attempt);
  return entry == attempts_.end() ? std::vector<SenderId>{} : entry->second.missing_senders;
}

}  // namespace tfb
