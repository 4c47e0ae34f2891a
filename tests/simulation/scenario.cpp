#include "scenario.h"

#include "farm_scenario.h"
#include "job_schedule.h"
#include "permanent_faults.h"

namespace tfb::simulation {

namespace {

Profile draw_profile(Random& random) {
  const double value = random.draw_real(0, 1);
  if (value < 0.01) return Profile::kBalance;
  if (value > 0.95) return Profile::kPermanent;
  return value < 0.45 ? Profile::kTolerated : Profile::kSevere;
}

// Draws uneven capacities, scaled so that the farm runs at `utilisation`.
void draw_receivers(Scenario& scenario, std::uint32_t count, double utilisation, Random& random) {
  const bool is_balance = scenario.profile == Profile::kBalance;
  const double max_weight = random.draw_element({1.0, 1.5, 4.0});
  std::vector<double> weights(count);
  double weight_sum = 0;
  for (double& weight : weights) weight_sum += weight = random.draw_real(1, max_weight);
  for (const double weight : weights) {
    ReceiverShape receiver{.slot_count = is_balance ? 6 : random.draw_integer(1, 6)};
    if (receiver.slot_count > 2 && random.draw_bool(0.3)) receiver.worker_count = 2;
    receiver.processing_time = scale_duration(
        scenario.frame_period, receiver.worker_count * utilisation * weight_sum / weight);
    scenario.receivers.push_back(receiver);
  }
}

Scenario draw_small_shape(Profile profile, bool is_high_rate, Random& random) {
  Scenario scenario{.profile = profile};
  scenario.replica_count = random.draw_bool(0.25) ? 5 : 3;
  scenario.sender_count = random.draw_element({1U, 2U, 2U, 3U, 3U, 4U, 5U});
  scenario.release_on_saved = random.draw_bool(0.1);
  scenario.snapshot_interval_entries = random.draw_element({16U, 64U, 256U, 8192U});
  scenario.first_frame_id = random.draw_element<FrameId>({0, 0, 1000, FrameId{1} << 63});
  scenario.publish_jitter = random.draw_log_duration(10us, 30ms);
  scenario.network.max_latency = random.draw_log_duration(50us, 1500us);
  scenario.network.connection_timeout = random.draw_duration(500ms, 3s);
  scenario.max_wake_latency = random.draw_log_duration(5us, 1ms);
  scenario.max_sync_time = random.draw_log_duration(100us, 3ms);
  if (is_high_rate) {
    scenario.frame_period = random.draw_duration(500us, 900us);
    scenario.fault_period = profile == Profile::kBalance ? 70s : random.draw_duration(1s, 3s);
    draw_receivers(scenario, random.draw_integer(200, 400), random.draw_real(0.5, 0.89), random);
    // Groups have up to half of the slots, and about 12 frames by their shares.
    const std::uint32_t slot_factor = random.draw_element({1U, 4U, 10U});
    for (ReceiverShape& receiver : scenario.receivers) receiver.slot_count *= slot_factor;
  } else if (profile == Profile::kBalance) {
    scenario.frame_period = random.draw_log_duration(25ms, 250ms);
    scenario.fault_period = 70s;
    draw_receivers(scenario, random.draw_integer(8, 40), random.draw_real(0.5, 0.89), random);
  } else {
    scenario.frame_period = random.draw_log_duration(5ms, 80ms);
    scenario.fault_period = random.draw_duration(300ms, 3s);
    draw_receivers(scenario, random.draw_integer(1, 8), random.draw_real(0.1, 0.95), random);
  }
  return scenario;
}

Scenario make_full_shape() {
  return {.profile = Profile::kFullShape,
          .sender_count = 240,
          .receivers = std::vector(1400, ReceiverShape{.slot_count = 6, .processing_time = 3500ms}),
          .frame_period = 2800us,
          .publish_jitter = 1ms,
          .fault_period = 70s};
}

Scenario draw_concurrent_runs(std::uint64_t seed, bool is_high_rate, Random& random) {
  Scenario scenario = draw_small_shape(seed % 2 == 0 ? Profile::kTolerated : Profile::kSevere,
                                       is_high_rate, random);
  scenario.detector_count = random.draw_integer(2, 3);
  scenario.sender_count = std::min(scenario.sender_count, 3U) * scenario.detector_count;
  for (const ReceiverShape& receiver : std::exchange(scenario.receivers, {}))
    scenario.receivers.insert(scenario.receivers.end(), scenario.detector_count, receiver);
  scenario.has_run_series = random.draw_bool(0.3);
  scenario.faults = draw_faults(scenario, random);
  return scenario;
}

// A tenth of the full shape's receivers at a tenth of its rate, so the shares are as small.
Scenario draw_slow_hosts(Random& random) {
  Scenario scenario{.profile = Profile::kSlowHosts,
                    .sender_count = 4,
                    .frame_period = random.draw_duration(24ms, 29ms),
                    .publish_jitter = 1ms,
                    .fault_period = 130s};
  scenario.network.max_latency = 4ms;
  while (scenario.receivers.size() < 140) {
    const auto processing_time = random.draw_element<Duration>({2400ms, 3000ms, 3000ms, 3800ms});
    scenario.receivers.push_back({.slot_count = 6, .processing_time = processing_time});
  }
  scenario.faults = draw_stalls(scenario, random);
  return scenario;
}

// A buffer holds one to four of the largest frames, so bytes are mostly scarcer than slots.
void draw_buffers(Scenario& scenario, Random& random) {
  const double shared_fraction = random.draw_element({1.0, 1.0, 0.6});
  for (ReceiverShape& receiver : scenario.receivers) {
    if (!random.draw_bool(shared_fraction)) continue;
    const double factor = random.draw_real(1, std::max(4U, receiver.slot_count));
    receiver.buffer_bytes =
        get_aligned_size(static_cast<std::uint64_t>(factor * scenario.get_slot_bytes()));
    receiver.slot_count *= random.draw_element({1U, 3U});
  }
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, std::optional<Profile> profile, bool is_high_rate) {
  Random random(~seed);
  const Profile selected_profile = profile.value_or(draw_profile(random));
  if (selected_profile == Profile::kSlowHosts) return draw_slow_hosts(random);
  if (selected_profile == Profile::kRuns) return draw_concurrent_runs(seed, is_high_rate, random);
  if (selected_profile == Profile::kExtents) {
    Scenario scenario = draw_scenario(seed, std::nullopt, is_high_rate);
    draw_buffers(scenario, random);
    return scenario;
  }
  if (selected_profile == Profile::kJobs) {
    Scenario scenario = draw_small_shape(seed % 2 == 0 ? Profile::kTolerated : Profile::kSevere,
                                         is_high_rate, random);
    draw_jobs(scenario, random);
    return scenario;
  }
  if (selected_profile >= Profile::kRealSize) return draw_farm_scenario(selected_profile, random);
  Scenario scenario = selected_profile == Profile::kFullShape
                          ? make_full_shape()
                          : draw_small_shape(selected_profile, is_high_rate, random);
  if (selected_profile == Profile::kPermanent) {
    draw_permanent_faults(scenario, random);
  } else {
    // One seed in twenty is long enough for the workers' timeout.
    if (seed % 20 == 19 && !scenario.has_balance_check() && !is_high_rate) {
      scenario.fault_period = 16s;
      scenario.faults = draw_worker_faults(scenario, random);
      return scenario;
    }
    scenario.has_run_series =
        selected_profile != Profile::kFullShape && seed % 20 >= 13 && seed % 20 <= 15;
    // Another one is long enough for an automatic exclusion, and the sender's return.
    scenario.has_unreliable_sender = scenario.has_run_series && seed % 20 == 15 &&
                                     !scenario.has_balance_check() && !is_high_rate;
    if (scenario.has_unreliable_sender) scenario.fault_period = 10s;
    scenario.faults = draw_faults(scenario, random);
    if (scenario.has_unreliable_sender) {
      scenario.faults.push_back(
          {random.draw_element({FaultKind::kOmitPieces, FaultKind::kSkipPieces}),
           random.draw_duration(0s, 1s),
           random.draw_duration(2s, 5s),
           {TargetRole::kSenders, random.draw_integer(0, scenario.sender_count - 1), 1}});
    }
  }
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  return fmt::format(
      "{}: {} replicas, {} senders, {} receivers, frame period {:.4f} s, {} faults in {:.2f} s, "
      "snapshot every {} entries, release_on_saved={}{}",
      kProfileNames[to_integer(scenario.profile)], scenario.replica_count, scenario.sender_count,
      scenario.receivers.size(), to_seconds(scenario.frame_period), scenario.faults.size(),
      to_seconds(scenario.fault_period), scenario.snapshot_interval_entries,
      scenario.release_on_saved, scenario.links ? ", " + describe_links(scenario) : "");
}

}  // namespace tfb::simulation
