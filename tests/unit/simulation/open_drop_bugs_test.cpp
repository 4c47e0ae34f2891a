// Expected failures for the drops in the README's known issues. Each has several seeds, so that
// an unrelated change does not hide its symptom, and requires that no other check fails.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "farm_scenario.h"
#include "simulation.h"

namespace tfb::simulation {
namespace {

constexpr Target kAllReplicas{TargetRole::kReplicas, 0, 3};

// In this profile, a drop is no violation.
Scenario make_idle_farm(std::uint32_t receiver_count, std::vector<Fault> faults) {
  return {.profile = Profile::kSevere,
          .sender_count = 4,
          .receivers = std::vector<ReceiverShape>(receiver_count,
                                                  {.slot_count = 48, .processing_time = 60ms}),
          .frame_period = 10ms,
          .fault_period = 4s,
          .faults = std::move(faults)};
}

// Returns the number of drop records, each of which must have one of `expected_reasons`.
std::uint64_t count_drop_records(const Scenario& scenario, std::uint64_t seed_count,
                                 const std::vector<std::string>& expected_reasons = {}) {
  constexpr std::string_view kPrefix = "dropped.";
  std::uint64_t record_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const SimulationResult result = run_simulation(scenario, seed, TraceLevel::kNone);
    EXPECT_EQ(result.violation, std::nullopt) << "seed=" << seed;
    for (const auto& [name, count] : result.event_counts) {
      // The stop of this profile can drop the last frames if they are incomplete.
      if (!name.starts_with(kPrefix) || (name == "dropped.missing_piece" && count <= 2)) continue;
      EXPECT_THAT(expected_reasons, testing::Contains(name.substr(kPrefix.size())))
          << "seed=" << seed;
      record_count += count;
    }
  }
  return record_count;
}

// A stall of the same duration leaves no connection in TCP's backoff, and drops nothing.
TEST(OpenDropBugsTest, KnownIssueConnectionsResumeLateAfterAnIsolationOfAllReplicas) {
  constexpr Duration kOutage = 1500ms;
  Scenario scenario = make_idle_farm(12, {{FaultKind::kPause, 1s, kOutage, kAllReplicas}});
  ASSERT_EQ(count_drop_records(scenario, 1), 0);
  scenario.faults.clear();
  for (std::uint32_t index = 0; index < kAllReplicas.count; ++index)
    scenario.faults.push_back({FaultKind::kIsolate, 1s, kOutage, {TargetRole::kReplicas, index}});
  const std::uint64_t drop_count = count_drop_records(scenario, 2, {"scheduler_unavailable"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

// A simulated replica needs no CPU time, so its gap is shorter than that of a real one.
TEST(OpenDropBugsTest, KnownIssueBacklogIsNotAssignedInAShortGapBetweenReplicaStalls) {
  constexpr Duration kStall = 700ms;
  constexpr Duration kGap = 400us;
  Scenario scenario = make_idle_farm(12, {});
  for (int index = 0; index < 3; ++index)
    scenario.faults.push_back(
        {FaultKind::kPause, 1s + index * (kStall + kGap), kStall, kAllReplicas});
  const std::uint64_t drop_count = count_drop_records(scenario, 2, {"scheduler_unavailable"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

// All senders run for a third of the time. The 8 receivers with normal links have the capacity.
TEST(OpenDropBugsTest, KnownIssueFramesAreDroppedIfMostLinksSlowDownOnSaturatedCpus) {
  Scenario scenario = make_idle_farm(32, {});
  for (Duration time{}; time < scenario.fault_period; time += 150ms)
    scenario.faults.push_back({FaultKind::kPause, time, 100ms, {TargetRole::kSenders, 0, 4}});
  ASSERT_EQ(count_drop_records(scenario, 1), 0);
  scenario.faults.push_back({FaultKind::kLimitLink, 1s, 3s, {TargetRole::kReceivers, 0, 24}});
  const std::uint64_t drop_count =
      count_drop_records(scenario, 3, {"transfer_timeout", "no_bandwidth"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

// Each of these runs seeds until one has the symptom.
class OpenBugSearchTest : public testing::Test {
 protected:
#ifdef __SANITIZE_ADDRESS__
  void SetUp() override { GTEST_SKIP() << "the search is too slow with a sanitizer"; }
#endif

  // The first violation of each seed must match `violation_pattern`.
  static void expect_symptom(const FarmOptions& farm, const std::string& violation_pattern,
                             const std::function<bool(const SimulationResult&)>& has_symptom,
                             const std::function<void(Scenario&)>& edit_scenario = {}) {
    constexpr std::uint64_t kMaxSeed = 100;
    bool is_symptom_found = false;
    for (std::uint64_t seed = 1; seed <= kMaxSeed && !is_symptom_found; ++seed) {
      Scenario scenario = make_farm_scenario(farm);
      add_host_stalls(farm.stalls, seed, scenario);
      if (edit_scenario) edit_scenario(scenario);
      const SimulationResult result = run_simulation(scenario, seed, TraceLevel::kNone);
      // A violation of safety or liveness ends the run before its measurements.
      ASSERT_FALSE(result.measurements.empty()) << "seed=" << seed;
      if (result.violation) {
        ASSERT_THAT(*result.violation, testing::ContainsRegex(violation_pattern)) << seed;
      }
      is_symptom_found = has_symptom(result);
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_symptom_found), "is_symptom_found");
  }

  static bool has_violation(const SimulationResult& result) { return result.violation.has_value(); }

  static constexpr const char* kDropPattern = "^(avoidable drop: |P3: .* timed out|P6: .* dropped)";
  static constexpr const char* kDropOrLatePattern =
      "^(avoidable drop: |P3: .* timed out|P6: .* dropped|P1: .* at its deadline)";
};

// The shape of the random network 5,009, with less spare capacity on the uplinks.
TEST_F(OpenBugSearchTest, KnownIssueDistantSendersAndOversubscribedUplinksDropFrames) {
  const FarmOptions farm{.sender_count = 11,
                         .receiver_count = 27,
                         .slot_count = 16,
                         .rate_hz = 57.4,
                         .utilisation = 0.33,
                         .piece_bytes = 4438,
                         .sender_gbit_s = 5.73e-3,
                         .receiver_gbit_s = {4.269e-3},
                         .queue_kib = 32,
                         .uplink_ratio = 1.15,
                         .duration_s = 8,
                         .stalls = {.sender_fraction = 0.1, .median_ms = 40}};
  expect_symptom(farm, kDropPattern, has_violation, [](Scenario& scenario) {
    scenario.links->senders_per_rack = scenario.sender_count;
    scenario.links->receivers_per_rack = 9;
    scenario.faults.push_back(
        {FaultKind::kDelay, 0s, scenario.fault_period, {TargetRole::kSenders, 0, 10}, {}, 25ms});
  });
}

TEST_F(OpenBugSearchTest, KnownIssueOverloadedReceiverLinksAreUnbalanced) {
  const FarmOptions farm{.sender_count = 4,
                         .receiver_count = 20,
                         .slot_count = 32,
                         .rate_hz = 50,
                         .utilisation = 0.25,
                         .piece_bytes = 1e4,
                         .declared_ratio = 0,
                         .bottleneck = Bottleneck{.kind = BottleneckKind::kReceiverLinks,
                                                  .capacity_ratio = 0.7,
                                                  .start_time = 0s,
                                                  .duration = 62s},
                         .duration_s = 62};
  expect_symptom(farm, "^(P5: |P9: .* can carry)", [](const SimulationResult& result) {
    return std::ranges::any_of(result.measurements, [](const auto& entry) {
      return entry.first == "unbalanced_receivers" && entry.second > 0;
    });
  });
}

TEST_F(OpenBugSearchTest, KnownIssueDropsHaveAWrongNameOrCauseIfAllHostsStall) {
  const FarmOptions farm{
      .sender_count = 8,
      .receiver_count = 24,
      .rate_hz = 50,
      .utilisation = 0.5,
      .piece_bytes = 4096,
      .receivers_per_link = 6,
      .declared_ratio = 0,
      .duration_s = 10,
      .stalls = {.replica_fraction = 0.3, .sender_fraction = 0.7, .receiver_fraction = 0.7}};
  expect_symptom(farm, kDropOrLatePattern, [](const SimulationResult& result) {
    return result.event_counts.contains("drop_attribution.wrong");
  });
}

// The stalls last up to 0.6 s, because a small farm meets fewer of them than the full shape.
TEST_F(OpenBugSearchTest, KnownIssueFramesAreDroppedOrLateIfAllHostsStall) {
  const FarmOptions farm{
      .sender_count = 32,
      .receiver_count = 40,
      .rate_hz = 25,
      .utilisation = 0.8,
      .piece_bytes = 4096,
      .receivers_per_link = 5,
      .declared_ratio = 0,
      .duration_s = 10,
      .stalls = {.replica_fraction = 0.27, .sender_fraction = 0.27, .receiver_fraction = 0.27}};
  expect_symptom(farm, kDropOrLatePattern, has_violation);
}

// A run measures the first readout's outcome, so this farm has one sender.
TEST_F(OpenBugSearchTest, KnownIssueOutcomeIsLateIfOnlySendersAndReceiversStall) {
  const FarmOptions farm{.sender_count = 1,
                         .receiver_count = 24,
                         .rate_hz = 25,
                         .utilisation = 0.5,
                         .piece_bytes = 4096,
                         .receivers_per_link = 6,
                         .declared_ratio = 0,
                         .duration_s = 20,
                         .stalls = {.sender_fraction = 0.6, .receiver_fraction = 0.8}};
  expect_symptom(farm, kDropOrLatePattern, [](const SimulationResult& result) {
    return std::ranges::any_of(result.measurements, [](const auto& entry) {
      return entry.first == "max_ms" && entry.second > 2000;
    });
  });
}

}  // namespace
}  // namespace tfb::simulation
