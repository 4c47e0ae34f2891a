#include "permanent_faults.h"

#include <algorithm>

#include "receiver_host.h"

namespace tfb::simulation {

namespace {

constexpr Duration kBackupDeadline = 10s;

// Short faults of any kind, which hit the backups that the lasting faults of the phase cause.
Duration add_short_faults(Scenario& scenario, Duration start_time, Random& random) {
  std::vector<Fault> faults;
  if (random.draw_bool(0.5)) faults = draw_faults(scenario, random);
  if (random.draw_bool(0.4)) {
    faults.push_back({FaultKind::kWipe,
                      random.draw_duration(0s, scenario.fault_period),
                      random.draw_log_duration(5ms, 2s),
                      {TargetRole::kSenders, random.draw_integer(0, scenario.sender_count - 1)}});
  }
  const Duration offset = start_time + random.draw_element<Duration>({0s, 2s, 4s});
  Duration end_time = start_time;
  for (Fault& fault : faults) {
    fault.start_time += offset;
    end_time = std::max(end_time, fault.start_time + fault.duration);
    if (fault.kind != FaultKind::kSetCapacity) scenario.faults.push_back(fault);
  }
  return end_time;
}

bool is_reachable(const ClusterContext& context, const ReceiverHost& host) {
  return host.get_process() != nullptr && !host.get_process()->is_paused() &&
         context.network.is_reachable(host, *context.receivers.front());
}

// True if no receiver has saved a frame for half of kBackupDeadline, although the load continues.
bool has_farm_stalled(const History& history, TimeInterval period) {
  std::vector<Duration> times{period.begin, period.end};
  for (const ReceiverHistory& receiver : history.receivers) {
    times.insert(times.end(), std::ranges::lower_bound(receiver.save_times, period.begin),
                 receiver.save_times.end());
  }
  std::ranges::sort(times);
  const auto is_stall = [](Duration begin, Duration end) {
    return end - begin > kBackupDeadline / 2;
  };
  return std::ranges::adjacent_find(times, is_stall) != times.end();
}

void check_first_backups(const ClusterContext& context, Target owners) {
  for (const auto& [key, frame] : context.history.frames) {
    if (!frame.owner_index || frame.is_released || *frame.owner_index < owners.first_index ||
        *frame.owner_index >= owners.first_index + owners.count) {
      continue;
    }
    require_property(
        std::ranges::any_of(frame.backups, [](const auto& entry) { return entry.second.is_saved; }),
        "P7: {} has no backup 10 s after the loss of receiver-{}", key, *frame.owner_index);
    ++context.history.event_counts["backup.first_checked"];
  }
}

}  // namespace

void schedule_first_backup_checks(const ClusterContext& context) {
  constexpr FaultKind kAbsences[] = {FaultKind::kKill,      FaultKind::kPause,
                                     FaultKind::kPowerLoss, FaultKind::kWipe,
                                     FaultKind::kIsolate,   FaultKind::kLoseMachine};
  const Scenario& scenario = context.scenario;
  if (!scenario.is_tolerated() || scenario.release_on_saved) return;
  for (const Fault& fault : scenario.faults) {
    if (fault.target.role != TargetRole::kReceivers || fault.duration <= kBackupDeadline ||
        std::ranges::count(kAbsences, fault.kind) == 0) {
      continue;
    }
    context.environment.schedule_after(
        fault.start_time + kBackupDeadline,
        [&context, owners = fault.target] { check_first_backups(context, owners); });
  }
}

// Each phase begins lasting faults, which end with a later phase, and ends with a check.
void draw_permanent_faults(Scenario& scenario, Random& random) {
  const std::uint32_t receiver_count = random.draw_integer(2, 8);
  scenario.frame_period = random.draw_duration(50ms, 100ms);
  scenario.receivers.assign(
      receiver_count, {.slot_count = random.draw_integer(1, 4),
                       .processing_time = scale_duration(
                           scenario.frame_period, receiver_count * random.draw_real(0.2, 0.6))});
  scenario.fault_period = 2s;  // For draw_faults.
  std::vector<Duration> phase_times{0s};
  for (std::uint32_t count = random.draw_integer(1, 3); count > 0; --count) {
    const Duration end_time = add_short_faults(scenario, phase_times.back() + 1s, random);
    phase_times.push_back(end_time + kBackupDeadline);
  }
  const auto last_index = static_cast<std::uint32_t>(phase_times.size() - 1);
  for (std::uint32_t index = 0; index < last_index; ++index) {
    for (std::uint32_t count = random.draw_integer(1, 3); count > 0; --count) {
      const FaultKind kind = random.draw_element(
          {FaultKind::kLoseMachine, FaultKind::kLoseMachine, FaultKind::kWipe, FaultKind::kKill,
           FaultKind::kPause, FaultKind::kPowerLoss, FaultKind::kIsolate, FaultKind::kKillWorkers,
           FaultKind::kDrain, FaultKind::kFillBackupDisk, FaultKind::kDeleteBackups});
      // Receiver 0 stays in service.
      scenario.faults.push_back(
          {kind,
           phase_times[index] + 1s,
           phase_times[random.draw_integer(index + 1, last_index)] - phase_times[index],
           {TargetRole::kReceivers, random.draw_integer(1, receiver_count - 1)}});
    }
  }
  scenario.backup_check_times.assign(phase_times.begin() + 1, phase_times.end());
  scenario.fault_period = phase_times.back() + 1s;
}

void check_backups(const ClusterContext& context) {
  const Duration time = context.environment.get_time();
  const auto is_healthy = [&](const ReceiverHistory& receiver) {
    return !overlaps_any_interval(receiver.fault_intervals, {time, time});
  };
  const auto healthy_count = std::ranges::count_if(context.history.receivers, is_healthy);
  for (const auto& [key, frame] : context.history.frames) {
    if (!frame.owner_index || frame.is_released || time - frame.save_time < kBackupDeadline)
      continue;
    const ReceiverHost& owner = *context.receivers[*frame.owner_index];
    if (is_reachable(context, owner) && has_farm_stalled(context.history, {frame.save_time, time}))
      continue;
    const auto backup_count =
        std::ranges::count_if(context.receivers, [&, key = key](const ReceiverHost* host) {
          return is_reachable(context, *host) && host->has_backup(key);
        });
    const bool has_source =
        backup_count > 0 || (is_reachable(context, owner) && owner.has_sealed_slot(key)) ||
        !(frame.may_lack_pieces() || frame.is_piece_destroyed || context.scenario.release_on_saved);
    const auto holder_count =
        healthy_count - (is_healthy(context.history.receivers[*frame.owner_index]) ? 1 : 0);
    const auto expected_count = has_source ? std::min<std::ptrdiff_t>(holder_count, 2) : 0;
    require_property(backup_count >= expected_count,
                     "P7: {} has {} backups after 10 s, expected {}", key, backup_count,
                     expected_count);
    require_property(frame.are_pieces_released || holder_count == 0,
                     "P7: the senders still hold {} after 10 s", key);
    ++context.history.event_counts["backup.checked"];
  }
}

}  // namespace tfb::simulation
