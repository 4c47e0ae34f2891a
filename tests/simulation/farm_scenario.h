// Scenarios with finite links: one that options describe, and the profiles that draw the options.
#pragma once

#include "scenario.h"

namespace tfb::simulation {

enum class FarmFault : std::uint8_t {
  kLeaderKill,
  kRackLoss,
  kSenderPause,
  kSenderRestart,
  kSenderDelay
};

// Hosts whose processes all pause at random times, as on overcommitted virtual machines.
struct HostStalls {
  // Each host's share of time in stalls. A receiver host has the receivers of one link.
  double replica_fraction = 0;
  double sender_fraction = 0;
  double receiver_fraction = 0;
  double slow_host_fraction = 0;  // Added for the first receiver host.
  // Of episodes in which one receiver host's paths to the senders each have another delay.
  std::uint32_t delay_count = 0;
  double median_ms = 200;  // Durations are log-uniform from a third to three times this.
};

// The defaults are the real farm: 6 Tb/s.
struct FarmOptions {
  std::uint32_t replica_count = 3;
  std::uint32_t sender_count = 240;
  std::uint32_t receiver_count = 1400;
  std::uint32_t slot_count = 6;
  double rate_hz = 1 / 2.8e-3;
  double utilisation = 0.893;  // Of reconstruction.
  double piece_bytes = 9e6;    // The mean. Sizes are uniform within 20% of it.
  double sender_gbit_s = 100;
  std::optional<double> sender_load;  // Of each sender's link. It overrides sender_gbit_s.
  std::vector<double> receiver_gbit_s{100};
  // As in LinkPlan.
  std::uint32_t receivers_per_link = 1;
  bool has_separate_hosts = false;
  double declared_ratio = 1;
  double queue_kib = 4096;
  double uplink_ratio = 0;
  std::optional<Bottleneck> bottleneck;

  double duration_s = 18;
  std::vector<FarmFault> faults;  // The first begins 6 s after the first frame.
  double fault_interval_s = 3;
  double sender_outage_s = 0.5;  // Of a pause or restart.
  HostStalls stalls;
};

Scenario make_farm_scenario(const FarmOptions& options);
void add_host_stalls(const HostStalls& stalls, std::uint64_t seed, Scenario& scenario);
// `profile` is kRealSize, kRealFarm or kOverloaded.
Scenario draw_farm_scenario(Profile profile, Random& random);
std::string describe_links(const Scenario& scenario);

}  // namespace tfb::simulation
