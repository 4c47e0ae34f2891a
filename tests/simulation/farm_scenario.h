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
};

Scenario make_farm_scenario(const FarmOptions& options);
// `profile` is kRealSize, kRealFarm or kOverloaded.
Scenario draw_farm_scenario(Profile profile, Random& random);
std::string describe_links(const Scenario& scenario);

}  // namespace tfb::simulation
