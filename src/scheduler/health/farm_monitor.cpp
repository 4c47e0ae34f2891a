#include "scheduler/health/farm_monitor.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

namespace {

template <typename Health, typename Id>
Health& get_or_add(std::vector<Health>& nodes, Id id) {
  if (to_integer(id) >= nodes.size()) nodes.resize(std::size_t{to_integer(id)} + 1);
  return nodes[to_integer(id)];
}

template <typename Health, typename Id>
const Health& get_or_default(const std::vector<Health>& nodes, Id id) {
  static const Health unheard;
  return to_integer(id) < nodes.size() ? nodes[to_integer(id)] : unheard;
}

// True if the log has passed the position of the report's registration without having it.
bool is_registration_lost(const ClusterState* state, const ReceiverReport& report) {
  return state != nullptr && to_integer(report.receiver_id) < state->receivers.size() &&
         report.incarnation > state->get_receiver(report.receiver_id).incarnation &&
         to_integer(report.incarnation) <= state->position;
}

// The longest delay of an idle receiver, with its jitter, and then of its report.
Duration get_redial_time(const ClusterState& state) {
  return std::max<Duration>(kIdleDialGap * state.receivers.size(), kMaxBackoff) * 3 / 2 +
         kReceiverHeartbeatPeriod;
}

}  // namespace

bool FarmMonitor::record_report(const ReceiverReport& report, bool is_direct, TimePoint now,
                                const ClusterState* state) {
  ReceiverHealth& health = get_or_add(receivers_, report.receiver_id);
  const ReceiverReport& previous = health.report;
  if (to_integer(report.incarnation) < health.removal_position) return false;
  if (is_direct) health.direct_report_time = now;
  if (std::tuple(!is_registration_lost(state, report), report.incarnation, report.sequence) <=
      std::tuple(!is_registration_lost(state, previous), previous.incarnation, previous.sequence)) {
    return false;
  }
  if (report.incarnation != previous.incarnation) {
    health.disconnect_time = kLongAgo;
  } else {
    record_lost_paths(health, report, now);
  }
  queues_.record_report(report, now);
  update_link_classes(previous, report);
  health.report = report;
  health.report_time = now;
  health.report_service_duration = service_duration_;
  if (const TimePoint probe_time = std::exchange(health.probe_time, kNever); probe_time != kNever)
    health.late_answer_time = now - probe_time > timing_.get_lag_timeout() ? now : kLongAgo;
  health.is_disconnected = false;
  return true;
}

bool FarmMonitor::record_status(const SenderStatus& status, TimePoint now) {
  const bool was_up = is_sender_up(status.sender_id, now);
  SenderHealth& health = get_or_add(senders_, status.sender_id);
  const auto [incarnation, sequence] = health.status_sequence;
  if (status.incarnation == incarnation && status.sequence < sequence) return false;
  health.status_sequence = {status.incarnation, status.sequence};
  if (!was_up) health.up_time = now;
  queues_.record_status(status, now);
  for (const ReceiverId id : status.queues.unacknowledging_receivers) {
    if (to_integer(id) < receivers_.size()) receivers_[to_integer(id)].unacknowledged_time = now;
  }
  const Duration queue_delay =
      std::clamp(status.queue_delay, 0us, to_microseconds(timing_.frame_deadline));
  health.queue_delay = std::max(queue_delay, health.queue_delay - (now - health.status_time));
  health.status_time = now;
  health.is_disconnected = health.has_exited = false;
  health.held_piece_count = status.held_piece_count;
  health.held_bytes = status.held_bytes;
  health.is_readout_absent = status.is_readout_absent;
  health.is_link_busy = status.queues.is_link_busy();
  health.position = status.position;
  health.missing_piece_position = status.missing_piece_position;
  health.is_ring_nearly_full = status.is_ring_nearly_full;
  return true;
}

void FarmMonitor::update_link_classes(const ReceiverReport& previous,
                                      const ReceiverReport& report) {
  if (report.peak_bytes_per_s > 0) {
    LinkClass& link_class = link_classes_[report.link_bytes_per_s];
    ++link_class.receiver_count;
    link_class.total_bytes_per_s += report.peak_bytes_per_s;
    link_class.total_frame_bytes += report.measured_frame_bytes;
  }
  if (previous.peak_bytes_per_s > 0) {
    LinkClass& link_class = link_classes_.at(previous.link_bytes_per_s);
    link_class.total_bytes_per_s -= previous.peak_bytes_per_s;
    link_class.total_frame_bytes -= previous.measured_frame_bytes;
    if (--link_class.receiver_count == 0) link_classes_.erase(previous.link_bytes_per_s);
  }
}

void FarmMonitor::record_lost_paths(ReceiverHealth& health, const ReceiverReport& report,
                                    TimePoint now) {
  for (const SenderId sender_id : report.lost_senders) {
    health.disconnect_time = now;
    SenderHealth& sender = get_or_add(senders_, sender_id);
    if (now - sender.path_loss_time > kReconnectTime) sender.path_loss_count = 0;
    ++sender.path_loss_count;
    sender.path_loss_time = now;
  }
}

void FarmMonitor::record_receiver_disconnect(ReceiverId receiver_id) {
  get_or_add(receivers_, receiver_id).is_disconnected = true;
  ++receiver_disconnect_count_;
}

void FarmMonitor::forget_receiver(ReceiverId receiver_id, LogPosition removal_position) {
  ReceiverHealth& health = get_or_add(receivers_, receiver_id);
  health.removal_position = removal_position;
  // A replica that is behind may have heard the next receiver with this id already.
  if (to_integer(health.report.incarnation) > removal_position) return;
  update_link_classes(health.report, {});
  health = {.removal_position = removal_position};
}

void FarmMonitor::record_sender_disconnect(SenderId sender_id, TimePoint now) {
  get_or_add(senders_, sender_id).has_exited =
      is_sender_heard(sender_id, get_sender_timeout(), now);
  get_or_add(senders_, sender_id).is_disconnected = true;
}

void FarmMonitor::record_sender_registration(SenderId sender_id, TimePoint now) {
  SenderHealth& health = get_or_add(senders_, sender_id);
  health.up_time = health.registration_time = now;
}

void FarmMonitor::record_probe(ReceiverId receiver_id, TimePoint now) {
  ReceiverHealth& health = get_or_add(receivers_, receiver_id);
  health.probe_time = std::min(health.probe_time, now);
}

void FarmMonitor::restart_timers(TimePoint stall_start_time, TimePoint now) {
  record_own_stall(stall_start_time, now);
  // The outage before an election can include earlier stalls.
  TimePoint start_time = stall_start_time;
  std::erase_if(stall_start_times_, [&](const auto& stall) {
    const auto [end_time, earlier_start_time] = stall;
    if (end_time < stall_start_time) return end_time + timing_.get_drop_age() < stall_start_time;
    start_time = std::min(start_time, earlier_start_time);
    return true;
  });
  stall_start_times_[now] = start_time;
  stall_start_time_ = stall_start_time;
  restart_time_ = now;
  // The longer the stall, the more connections have closed, and the longer the nodes' backoff.
  delay_evidence(kMissedPeriodCount * (now - std::max(stall_start_time, now - kMaxSilence)), now);
}

void FarmMonitor::record_service(bool has_served, TimePoint now) {
  if (has_served) service_duration_ += now - std::max(service_update_time_, restart_time_);
  service_update_time_ = now;
}

Duration FarmMonitor::get_stall_overlap(TimePoint start_time) const {
  Duration overlap{};
  for (const auto& [end_time, stall_start_time] : stall_start_times_)
    overlap += std::max(end_time - std::max(start_time, stall_start_time), 0ns);
  return overlap;
}

bool FarmMonitor::is_sender_silent_between_stalls(SenderId sender_id, TimePoint start_time,
                                                  Duration max_stall, TimePoint now) const {
  const auto is_long = [&](const auto& stall) {
    return stall.first - std::max(start_time, stall.second) > max_stall;
  };
  const TimePoint silence_time = std::max(start_time, get_sender(sender_id).status_time);
  return std::ranges::none_of(stall_start_times_, is_long) &&
         now - silence_time - get_stall_overlap(silence_time) > get_sender_timeout();
}

void FarmMonitor::delay_evidence(Duration delay, TimePoint now) {
  sender_evidence_time_ = std::max(sender_evidence_time_, now + std::min(delay, kToleratedOutage));
  receiver_evidence_time_ = std::max(receiver_evidence_time_, now + std::min(delay, kMaxSilence));
}

const ReceiverHealth& FarmMonitor::get_receiver(ReceiverId receiver_id) const {
  return get_or_default(receivers_, receiver_id);
}

const SenderHealth& FarmMonitor::get_sender(SenderId sender_id) const {
  return get_or_default(senders_, sender_id);
}

const ReceiverReport* FarmMonitor::find_report(const ClusterState& state,
                                               ReceiverId receiver_id) const {
  const ReceiverReport& report = get_receiver(receiver_id).report;
  return report.incarnation == state.get_receiver(receiver_id).incarnation ? &report : nullptr;
}

Liveness FarmMonitor::get_receiver_liveness(const ClusterState& state, ReceiverId receiver_id,
                                            TimePoint now) const {
  const ReceiverHealth& health = get_receiver(receiver_id);
  const bool is_overdue = now - health.report_time > kMaxSilence;
  if (!is_overdue && is_receiver_up(state, receiver_id, now)) return Liveness::kUp;
  // A running receiver answers the probe through another replica, or dials them all in this time.
  const bool has_exited =
      health.is_disconnected && health.probe_time < now - kReceiverHeartbeatPeriod;
  const LogPosition registration_position = to_integer(state.get_receiver(receiver_id).incarnation);
  const bool is_starting = find_report(state, receiver_id) == nullptr &&
                           position_clock_.get_age(registration_position, now) <= kMaxSilence;
  const bool is_down = (is_overdue || has_exited) && !is_starting && now >= receiver_evidence_time_;
  return is_down ? Liveness::kDown : Liveness::kUnknown;
}

Liveness FarmMonitor::get_sender_liveness(SenderId sender_id, TimePoint now) const {
  const SenderHealth& health = get_sender(sender_id);
  const Duration timeout = get_sender_timeout();
  if (is_sender_heard(sender_id, timeout, now)) {
    return health.is_disconnected ? Liveness::kUnknown : Liveness::kUp;
  }
  const bool is_down = now >= std::max({sender_evidence_time_, health.up_time + timeout,
                                        restart_time_ + timing_.replica_timeout});
  return is_down ? Liveness::kDown : Liveness::kUnknown;
}

Liveness FarmMonitor::get_reachability(const ClusterState& state, SenderId sender_id,
                                       TimePoint now) const {
  if (get_sender_liveness(sender_id, now) != Liveness::kUp) return Liveness::kUp;
  const std::vector senders{sender_id};
  bool has_receiver = false;
  for (std::size_t index = 0; index < state.receivers.size(); ++index) {
    const auto receiver_id = static_cast<ReceiverId>(index);
    if (!is_receiver_up(state, receiver_id, now)) continue;
    if (get_path_liveness(state, receiver_id, senders, now) == Liveness::kUp) return Liveness::kUp;
    has_receiver = true;
  }
  if (!has_receiver) return Liveness::kUp;
  const SenderHealth& sender = get_sender(sender_id);
  return now - std::max(sender.up_time, sender.path_loss_time) > get_redial_time(state)
             ? Liveness::kDown
             : Liveness::kUnknown;
}

Liveness FarmMonitor::get_path_liveness(const ClusterState& state, ReceiverId receiver_id,
                                        const std::vector<SenderId>& senders, TimePoint now) const {
  const ReceiverHealth& health = get_receiver(receiver_id);
  const auto is_selected = [&](SenderId id) { return std::ranges::binary_search(senders, id); };
  if ((!senders.empty() && to_integer(senders.back()) >= health.report.sender_count) ||
      std::ranges::any_of(health.report.disconnected_senders, is_selected)) {
    return Liveness::kDown;
  }
  const Duration redial_time = get_redial_time(state);
  Liveness liveness = Liveness::kUp;
  for (const SenderId id : health.report.closed_senders) {
    if (!is_selected(id)) continue;
    const SenderHealth& sender = get_sender(id);
    if (now - std::max(sender.up_time, sender.path_loss_time) > redial_time) return Liveness::kDown;
    liveness = Liveness::kUnknown;
  }
  // A report from before a sender's return says nothing about the path to its new process.
  const auto has_returned = [&](SenderId id) {
    return get_sender(id).registration_time > health.report_time;
  };
  return std::ranges::any_of(senders, has_returned) ? Liveness::kUnknown : liveness;
}

bool FarmMonitor::is_receiver_up(const ClusterState& state, ReceiverId receiver_id,
                                 TimePoint now) const {
  return find_report(state, receiver_id) != nullptr && !get_receiver(receiver_id).is_disconnected &&
         !is_receiver_silent(receiver_id, now);
}

// A silence that was complete before the stall still counts.
bool FarmMonitor::is_receiver_silent(ReceiverId receiver_id, TimePoint now) const {
  const ReceiverHealth& health = get_receiver(receiver_id);
  const auto is_overdue = [&](TimePoint start_time, Duration timeout) {
    return start_time != kNever && now - start_time > timeout &&
           (now - restart_time_ > timing_.stall_timeout ||
            stall_start_time_ - start_time > timeout);
  };
  return is_overdue(health.probe_time, timing_.get_lag_timeout()) ||
         is_overdue(health.report_time, kMissedPeriodCount * kReceiverHeartbeatPeriod);
}

bool FarmMonitor::has_stalled_attempt(ReceiverId receiver_id) const {
  return std::ranges::any_of(get_receiver(receiver_id).report.slots, [](const SlotReport& slot) {
    return slot.forecast && slot.forecast->is_stalled;
  });
}

Duration FarmMonitor::get_wire_time(ReceiverId receiver_id, std::uint64_t frame_bytes) const {
  const ReceiverReport& report = get_receiver(receiver_id).report;
  const Duration declared_time = get_declared_wire_time(receiver_id, frame_bytes);
  std::uint64_t bytes_per_s = report.peak_bytes_per_s;
  std::uint64_t measured_bytes = report.measured_frame_bytes;
  if (bytes_per_s == 0) {
    const auto entry = link_classes_.find(report.link_bytes_per_s);
    if (entry == link_classes_.end()) return declared_time;
    bytes_per_s = entry->second.total_bytes_per_s / entry->second.receiver_count;
    measured_bytes = entry->second.total_frame_bytes / entry->second.receiver_count;
  }
  const Duration measured_time =
      frame_bytes / kMaxExtrapolationFactor < measured_bytes
          ? compute_wire_time(frame_bytes, bytes_per_s)
          : std::max(compute_wire_time(kMaxExtrapolationFactor * measured_bytes, bytes_per_s),
                     std::min(declared_time, compute_wire_time(frame_bytes, bytes_per_s)));
  // A rate that was measured during a fault must leave the receiver frames that correct it.
  return std::min(measured_time, std::max(declared_time, timing_.get_drop_age() / 2));
}

bool FarmMonitor::is_sender_up(SenderId sender_id, TimePoint now) const {
  const Duration timeout = get_sender_timeout();
  return !get_sender(sender_id).is_disconnected &&
         (now - restart_time_ <= timeout || is_sender_heard(sender_id, timeout, now));
}

bool FarmMonitor::is_sender_heard(SenderId sender_id, Duration duration, TimePoint now) const {
  return now - get_sender(sender_id).status_time <= duration;
}

// Without these delays, the first receivers to reconnect after a restart would take the backlog.
std::vector<SenderId> FarmMonitor::find_broken_paths(const ClusterState& state,
                                                     ReceiverId receiver_id, TimePoint now) const {
  const ReceiverHealth& health = get_receiver(receiver_id);
  std::vector<SenderId> senders;
  for (const SenderId sender_id : health.report.disconnected_senders) {
    if (now - health.disconnect_time > kReconnectTime &&
        now - get_sender(sender_id).up_time > kToleratedOutage &&
        state.get_partition(receiver_id).run.contains_sender(sender_id) &&
        is_sender_up(sender_id, now)) {
      senders.push_back(sender_id);
    }
  }
  // The receiver has no path to a sender that its cluster file lacks.
  const RunInfo& run = state.get_partition(receiver_id).run;
  if (run.is_active() && health.report.sender_count < state.senders.size()) {
    std::ranges::copy_if(run.senders, std::back_inserter(senders),
                         [&](SenderId id) { return to_integer(id) >= health.report.sender_count; });
  }
  return senders;
}

}  // namespace tfb
