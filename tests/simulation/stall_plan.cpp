// Draws the disturbances that separate machines show without any fault.
#include "farm_scenario.h"

namespace tfb::simulation {

namespace {

constexpr std::uint32_t kReceiversPerHost = 10;
constexpr std::uint32_t kEpisodeCount = 6;

void add_pauses(const Target& host, double fraction, Duration median, Random& random,
                Scenario& scenario) {
  if (fraction == 0) return;
  for (Duration time{};;) {
    const Duration duration = random.draw_log_duration(median / 3, median * 3);
    time += scale_duration(duration, -std::log(1 - random.draw_real(0, 1)) * (1 / fraction - 1));
    if (time + duration > scenario.fault_period) return;
    scenario.faults.push_back({FaultKind::kPause, time, duration, host});
    time += duration;
  }
}

void add_delays(const Target& host, Duration median, Random& random, Scenario& scenario) {
  const Duration duration = std::min(random.draw_log_duration(500ms, 30s), scenario.fault_period);
  const Duration time = random.draw_duration(0s, scenario.fault_period - duration);
  const Duration max_delay = random.draw_log_duration(median / 3, median * 3);
  for (std::uint32_t index = 0; index < scenario.sender_count; ++index) {
    const Target sender{TargetRole::kSenders, index};
    const Duration delay = random.draw_log_duration(max_delay / 10, max_delay);
    scenario.faults.push_back({FaultKind::kDelay, time, duration, host, sender, delay});
  }
}

}  // namespace

void add_host_stalls(const HostStalls& stalls, std::uint64_t seed, Scenario& scenario) {
  Random random(~seed);
  const std::size_t fault_count = scenario.faults.size();
  const Duration median = convert_seconds(stalls.median_ms / 1000);
  for (std::uint32_t index = 0; index < scenario.sender_count; ++index)
    add_pauses({TargetRole::kSenders, index}, stalls.sender_fraction, median, random, scenario);
  const auto receiver_count = static_cast<std::uint32_t>(scenario.receivers.size());
  const std::uint32_t host_size = scenario.links->receivers_per_link;
  const std::uint32_t host_count = (receiver_count + host_size - 1) / host_size;
  const auto get_host = [&](std::uint32_t index) {
    return Target{TargetRole::kReceivers, index * host_size,
                  std::min(host_size, receiver_count - index * host_size)};
  };
  add_pauses(get_host(0), stalls.slow_host_fraction, median, random, scenario);
  for (std::uint32_t index = 0; index < host_count; ++index)
    add_pauses(get_host(index), stalls.receiver_fraction, median, random, scenario);
  for (std::uint32_t count = 0; count < stalls.delay_count; ++count)
    add_delays(get_host(random.draw_integer(0, host_count - 1)), median, random, scenario);
  for (std::uint32_t index = 0; index < scenario.replica_count; ++index)
    add_pauses({TargetRole::kReplicas, index}, stalls.replica_fraction, median, random, scenario);
  // The receivers count as healthy.
  if (scenario.faults.size() > fault_count) scenario.profile = Profile::kSlowHosts;
}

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
