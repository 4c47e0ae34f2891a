// The faults of FaultInjector that hit reconstruction workers or duplicate a name, and the checks
// that apply when no other fault interferes.
#include "fault_injector.h"

namespace tfb::simulation {

namespace {

// A process or network fault can delay a node's reports until this long after its end.
constexpr Duration kInterferenceTime = 8s;
constexpr Duration kIdleCheckTime = 2s;

// A frame is queued within two of the receiver's turns. The documented timeout follows, and then
// the reports and the moves.
Duration get_return_time(const Scenario& scenario, const ReceiverShape& receiver) {
  double capacity_hz = 0;
  for (const ReceiverShape& shape : scenario.receivers) capacity_hz += shape.get_capacity_hz();
  const Duration turn_period =
      scale_duration(scenario.frame_period, capacity_hz / receiver.get_capacity_hz());
  return 2 * turn_period + std::max<Duration>(5s, 6 * receiver.processing_time) + 3s;
}

}  // namespace

bool FaultInjector::has_interference(const Fault& fault) const {
  return std::ranges::any_of(context_.scenario.faults, [&](const Fault& other) {
    return &other != &fault && other.start_time <= fault.start_time + fault.duration &&
           other.start_time + other.duration + kInterferenceTime >= fault.start_time;
  });
}

FaultInjector::Undo FaultInjector::hang_workers(const Fault& fault, std::size_t receiver_index) {
  const Scenario& scenario = context_.scenario;
  ReceiverHost& receiver = *context_.receivers[receiver_index];
  ReceiverHistory& history = context_.history.receivers[receiver_index];
  const bool is_farm_stall = fault.target.count == scenario.receivers.size();
  history.has_had_worker_fault |= !is_farm_stall || !scenario.is_tolerated();
  receiver.hang_workers();
  const Duration return_time = get_return_time(scenario, scenario.receivers[receiver_index]);
  const bool must_return =
      !is_farm_stall && !has_interference(fault) && fault.duration >= return_time + kIdleCheckTime;
  return [=, this, &receiver, &history] {
    const Duration idle_start_time = context_.environment.get_time() - kIdleCheckTime;
    const bool has_free_slot =
        std::ranges::any_of(context_.history.receivers, [&](const ReceiverHistory& other) {
          return !other.has_had_worker_fault &&
                 other.has_space({0s, Duration::max()}, scenario.get_slot_bytes());
        });
    if (must_return && has_free_slot && scenario.is_tolerated()) {
      ++context_.history.event_counts["checked.hung_queue"];
      require_property(
          std::ranges::count(receiver.get_slots(), SlotState::kOffered, &Slot::state) == 0,
          "P7: frames still wait behind the hung workers of {}", receiver.get_name());
      require_property(history.save_times.empty() || history.save_times.back() < idle_start_time,
                       "P7: {} still gets frames, although its workers hang", receiver.get_name());
    }
    receiver.resume_workers();
  };
}

// The result must run before the duplicate is stopped.
FaultInjector::Undo FaultInjector::expect_no_takeover(const Fault& fault, const Node& node) {
  if (has_interference(fault)) return [] {};
  History& history = context_.history;
  return [&history, host = node.host, count = history.event_counts["registered"]] {
    ++history.event_counts["checked.stray_process"];
    require_property(history.event_counts["registered"] == count,
                     "P2: a stray process has displaced {}", host->get_name());
  };
}

}  // namespace tfb::simulation
