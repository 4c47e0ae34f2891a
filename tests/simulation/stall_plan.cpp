// Draws the disturbances that separate machines show without any fault.
#include "scenario.h"

namespace tfb::simulation {

namespace {

constexpr std::uint32_t kReceiversPerHost = 10;
constexpr std::uint32_t kEpisodeCount = 6;

}  // namespace

// Each episode hits the receivers of another host, for up to 20 s.
std::vector<Fault> draw_stalls(const Scenario& scenario, Random& random) {
  std::vector<Fault> faults;
  for (std::uint32_t host_index = 0; host_index < kEpisodeCount; ++host_index) {
    const Target host{TargetRole::kReceivers, host_index * kReceiversPerHost, kReceiversPerHost};
    const Target sender{TargetRole::kSenders, random.draw_integer(0, scenario.sender_count - 1)};
    const Duration duration = random.draw_duration(2s, 20s);
    const Duration start_time = random.draw_duration(0s, scenario.fault_period - duration);
    const FaultKind kind =
        random.draw_element({FaultKind::kDelay, FaultKind::kPause, FaultKind::kPartition});
    if (kind == FaultKind::kDelay) {  // A queue on all paths of the host, or on one.
      const Target peer = random.draw_bool(0.5) ? sender : Target{};
      faults.push_back({kind, start_time, duration, host, peer, random.draw_duration(30ms, 100ms)});
      continue;
    }
    // The host, or its path to one sender, runs a third of the time.
    const bool is_pause = kind == FaultKind::kPause;
    for (Duration time = start_time; time < start_time + duration;) {
      const Duration stall = random.draw_duration(80ms, 250ms);
      faults.push_back({kind, time, stall, host, is_pause ? Target{} : sender});
      time += stall + random.draw_duration(20ms, 145ms);
    }
  }
  return faults;
}

}  // namespace tfb::simulation
