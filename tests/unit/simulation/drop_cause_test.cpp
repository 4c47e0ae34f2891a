// Whom the drops name if hosts stall, or if a limit has no measurable queue.
#include <gtest/gtest.h>

#include "farm_scenario.h"
#include "simulation.h"

namespace tfb::simulation {
namespace {

// The stalls are so long that they force drops, so the run's other checks do not apply.
std::map<std::string, std::uint64_t> count_events_with_stalls(const HostStalls& stalls) {
  Scenario scenario = make_farm_scenario({.sender_count = 8,
                                          .receiver_count = 24,
                                          .rate_hz = 50,
                                          .utilisation = 0.5,
                                          .piece_bytes = 1e4,
                                          .receivers_per_link = 12,
                                          .duration_s = 20});
  add_host_stalls(stalls, 1, scenario);
  return run_simulation(scenario, 1, TraceLevel::kNone).event_counts;
}

TEST(DropCauseTest, StallingSendersAreNamedForTheirCpus) {
  auto counts = count_events_with_stalls({.sender_fraction = 0.85, .median_ms = 300});
  EXPECT_EQ(counts["drop_attribution.wrong"], 0);
  EXPECT_GT(counts["drop_attribution.correct"], 20);
  EXPECT_GT(counts["drop_for_cpu"], counts["drop_attribution.correct"] * 9 / 10);
}

TEST(DropCauseTest, LimitWithoutAMeasurableQueueNamesThePathsOfItsSenders) {
  for (const BottleneckKind kind : {BottleneckKind::kSenderUplink, BottleneckKind::kPacketRate}) {
    const Scenario scenario =
        make_farm_scenario({.sender_count = 8,
                            .receiver_count = 100,
                            .rate_hz = 100,
                            .piece_bytes = 9e7,
                            .sender_load = 0.273,
                            .bottleneck = Bottleneck{.kind = kind, .capacity_ratio = 0.6}});
    auto counts = run_simulation(scenario, 1, TraceLevel::kNone).event_counts;
    EXPECT_EQ(counts["drop_attribution.wrong"], 0);
    EXPECT_LT(20 * counts["drop_attribution.undetermined"], counts["drop_attribution.correct"]);
  }
}

}  // namespace
}  // namespace tfb::simulation
