// The 10 s of P7, when many receivers are lost at once.
#include <gmock/gmock.h>

#include "farm_scenario.h"
#include "simulation.h"

namespace tfb::simulation {
namespace {

constexpr std::uint32_t kReceiverCount = 1000;

// About 450 frames of the real size are stranded.
Scenario make_half_farm_loss() {
  Scenario scenario = make_farm_scenario({.sender_count = 4,
                                          .receiver_count = kReceiverCount,
                                          .rate_hz = 200,
                                          .piece_bytes = 540e6,
                                          .sender_load = 0.4,
                                          .duration_s = 17});
  scenario.faults = {
      {FaultKind::kIsolate, 6s, 10500ms, {TargetRole::kReceivers, 0, kReceiverCount / 2}}};
  return scenario;
}

TEST(BackupDeadlineTest, EveryFrameOfHalfOfTheFarmHasABackupWithinTenSeconds) {
  SimulationResult result = run_simulation(make_half_farm_loss(), 1, TraceLevel::kNone);
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_GT(result.event_counts["backup.first_checked"], 400);
}

TEST(BackupDeadlineTest, CheckFailsIfTheBackupsAreLate) {
  Scenario scenario{
      .profile = Profile::kCustom,
      .receivers = std::vector<ReceiverShape>(4, {.slot_count = 6, .processing_time = 1s}),
      .frame_period = 500ms,
      .fault_period = 15s};
  scenario.faults = {{FaultKind::kKillWorkers, 0s, 14s, {TargetRole::kReceivers}},
                     {FaultKind::kIsolate, 3s, 11s, {TargetRole::kReceivers}},
                     {FaultKind::kFillBackupDisk, 0s, 14s, {TargetRole::kReceivers, 1, 3}}};
  EXPECT_THAT(run_simulation(scenario, 1, TraceLevel::kNone).violation,
              testing::Optional(testing::HasSubstr("has no backup 10 s after")));
}

}  // namespace
}  // namespace tfb::simulation
