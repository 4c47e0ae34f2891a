#include "scheduler/health/takeover_guard.h"

namespace tfb {

void TakeoverGuard::record_status(const SenderStatus& status) {
  activities_.at(to_integer(status.sender_id)) = status.activity;
}

TakeoverGuard::Verdict TakeoverGuard::check_registration(const RegisterSender& registration,
                                                         TimePoint now) {
  const std::size_t index = to_integer(registration.sender_id);
  // Under another name's id, it is no duplicate. The state refuses it until the lists agree.
  if (index < state_.listed_sender_count &&
      state_.senders[index].profile.name != registration.profile.name) {
    return Verdict::kAdmit;
  }
  if (index >= state_.senders.size() || state_.senders[index].incarnation == Incarnation{} ||
      state_.senders[index].process_token == registration.process_token) {
    return Verdict::kAdmit;
  }
  const SenderHealth& health = farm_.get_sender(registration.sender_id);
  const TimePoint first_time = record_request(registration.process_token, now);
  const bool do_both_run = health.status_time > first_time + kRegistrationRetryPeriod;
  // An incumbent without a readout drops every frame, so it is the stray one.
  if (do_both_run && state_.get_partition(registration.sender_id).run.is_active() &&
      activities_[index] != SenderActivity::kPublishing &&
      registration.activity == SenderActivity::kPublishing) {
    return Verdict::kAdmit;
  }
  if (health.is_disconnected && !do_both_run) return Verdict::kAdmit;
  Duration silence_timeout = do_both_run ? kSilenceTimeout : 0s;
  // A process without pieces can save no frame, while a paused incumbent still can.
  if (registration.activity == SenderActivity::kNoPieces) silence_timeout = timing_.frame_deadline;
  if (registration.kind == RegistrationKind::kTakeover &&
      may_be_reconnecting(health.status_time, std::max(silence_timeout, kSilenceTimeout), now)) {
    return Verdict::kWait;
  }
  if (!farm_.is_sender_up(registration.sender_id, now) &&
      now > health.status_time + silence_timeout) {
    return Verdict::kAdmit;
  }
  return health.status_time > first_time + kRefusalDelay ? Verdict::kRefuse : Verdict::kWait;
}

TakeoverGuard::Verdict TakeoverGuard::check_registration(const RegisterReceiver& registration,
                                                         TimePoint now) {
  const auto entry = state_.receiver_ids.find(registration.profile.name);
  if (entry == state_.receiver_ids.end()) return Verdict::kAdmit;
  const ReceiverRecord& incumbent = state_.get_receiver(entry->second);
  const ReceiverHealth& health = farm_.get_receiver(entry->second);
  if (incumbent.process_token == registration.process_token || incumbent.is_retired) {
    return Verdict::kAdmit;
  }
  const TimePoint first_time = record_request(registration.process_token, now);
  // A report is due after each probe, and as a heartbeat before the first one.
  const TimePoint due_time =
      std::clamp(first_time, health.report_time, health.report_time + kReceiverHeartbeatPeriod);
  // Other receivers take the frames meanwhile, so a process that is known to be a second one waits.
  const bool do_both_run = health.report_time > first_time + kSilenceTimeout;
  if (health.is_disconnected && !do_both_run) return Verdict::kAdmit;
  // Receivers report to followers too, so only a replica that has restarted has never heard one.
  const Duration reconnect_timeout =
      health.report_time == kLongAgo ? timing_.frame_deadline : kSilenceTimeout;
  if (registration.kind == RegistrationKind::kTakeover &&
      may_be_reconnecting(health.report_time, reconnect_timeout, now)) {
    return Verdict::kWait;
  }
  const Duration silence_timeout = do_both_run ? kRefusalDelay : kSilenceTimeout;
  if (farm_.is_receiver_silent(entry->second, now) && now > due_time + silence_timeout) {
    return Verdict::kAdmit;
  }
  const bool is_refused =
      health.report_time > first_time + kRefusalDelay && !incumbent.is_shutting_down;
  return is_refused ? Verdict::kRefuse : Verdict::kWait;
}

TimePoint TakeoverGuard::record_request(std::uint64_t process_token, TimePoint now) {
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kRefusalDelay;
    std::erase_if(requests_, [&](const auto& entry) {
      return now - entry.second.latest_time > kRefusalDelay;
    });
  }
  Request& request = requests_.try_emplace(process_token, Request{now}).first->second;
  request.latest_time = now;
  return request.first_time;
}

}  // namespace tfb
