#include <gmock/gmock.h>

#include "bandwidth_checker.h"
#include "farm_scenario.h"
#include "simulation.h"

namespace tfb::simulation {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// One flow alone needs 1 s.
class LinkTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFlowBytes = 1000000;

  Flow& start_flow(const HostLinks& source = {}) {
    Flow& flow = flows_.emplace_back(source, HostLinks{.ingress = {&link_}}, kFlowBytes, [this] {
      end_times_ms_.push_back(std::lround(to_milliseconds(environment_.get_time())));
    });
    flow.resume_transfer();
    return flow;
  }

  Environment environment_{1, TraceLevel::kNone};
  Link link_{environment_, {.bytes_per_s = get_wire_bytes(kFlowBytes), .queue_bytes = 256 << 10}};
  Link slow_link_{environment_, {.bytes_per_s = get_wire_bytes(kFlowBytes) / 4}};
  std::deque<Flow> flows_;
  std::vector<std::int64_t> end_times_ms_;
};

TEST_F(LinkTest, FlowsShareTheRateEqually) {
  start_flow();
  environment_.run_for(500ms);
  start_flow();
  environment_.run_for(5s);
  EXPECT_THAT(end_times_ms_, testing::ElementsAre(1500, 2000));
}

TEST_F(LinkTest, TheSlowestLinkSetsTheProgress) {
  const Flow& flow = start_flow({.egress = {&slow_link_}});
  environment_.run_for(2s);
  EXPECT_NEAR(flow.get_transferred_fraction(), 0.5, 1e-6);
  environment_.run_for(5s);
  EXPECT_THAT(end_times_ms_, testing::ElementsAre(4000));
}

TEST_F(LinkTest, ASuspendedFlowKeepsItsProgressAndUsesNoCapacity) {
  Flow& flow = start_flow();
  environment_.run_for(250ms);
  flow.suspend_transfer();
  start_flow();
  environment_.run_for(2s);
  flow.resume_transfer();
  environment_.run_for(5s);
  EXPECT_THAT(end_times_ms_, testing::ElementsAre(1250, 3000));
}

TEST_F(LinkTest, ControlMessagesTakeCapacityFromFlows) {
  start_flow();
  EXPECT_EQ(link_.transmit_message(kFlowBytes), 1s);
  environment_.run_for(5s);
  EXPECT_THAT(end_times_ms_, testing::ElementsAre(2000));
}

TEST_F(LinkTest, AFullQueueOverflowsInsteadOfGrowing) {
  for (int count = 0; count < 3; ++count) EXPECT_NEAR(start_flow().get_loss_probability(), 0, 1e-9);
  const double full_queue_delay_s = to_seconds(link_.transmit_message(0));
  EXPECT_NEAR(full_queue_delay_s, 0.247, 0.001);
  for (int count = 0; count < 20; ++count) EXPECT_GT(start_flow().get_loss_probability(), 0.3);
  EXPECT_NEAR(to_seconds(link_.transmit_message(0)), full_queue_delay_s, 0.001);
}

TEST_F(LinkTest, APacketLimitIgnoresThePacketsSize) {
  Link link(environment_, {.bytes_per_s = 1538, .is_packet_limit = true});
  EXPECT_EQ(link.transmit_message(1), 1s);
  EXPECT_EQ(link.transmit_message(1449), 3s);
}

// Frames of the real size, which need 734 ms at 25 Gb/s.
FarmOptions make_small_farm() {
  return {.sender_count = 4,
          .receiver_count = 40,
          .rate_hz = 10,
          .piece_bytes = 540e6,
          .sender_load = 0.25,
          .receiver_gbit_s = {25},
          .duration_s = 3};
}

TEST(FarmTest, TheMedianLatencyIsAboutTheWireTime) {
  FarmOptions farm = make_small_farm();
  farm.rate_hz = 1;  // One frame at a time, so that admission adds no delay.
  const SimulationResult result = run_simulation(make_farm_scenario(farm), 1, TraceLevel::kNone);
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_THAT(result.measurements,
              testing::Contains(testing::Pair("p50_ms", testing::DoubleNear(760, 50))));
}

// Sender 0 carries half of its load from second 3 to 13.
class BandwidthCheckerTest : public testing::Test {
 protected:
  BandwidthCheckerTest() {
    scenario_.links->bottleneck = Bottleneck{.capacity_ratio = 0.5};
    history_.receivers.resize(scenario_.receivers.size());
  }

  // The frame has had one attempt, on receiver 0.
  auto make_drop_check(Duration publish_time, SenderId named_sender) {
    FrameHistory& frame = history_.frames[{1, 0}];
    frame.assignments = {{publish_time, 0}};
    frame.is_generated = true;
    frame.publish_time = frame.last_publish_time = publish_time;
    frame.payload_bytes = 2160000000;
    return [=, this] {
      check_drop_on_links(history_, scenario_, {1, {0, 0}, Outcome::kNoBandwidth, {named_sender}},
                          publish_time + 1s);
    };
  }

  Scenario scenario_ = make_farm_scenario(make_small_farm());
  History history_;
};

TEST_F(BandwidthCheckerTest, ADropMustNameTheBottleneckAndEndWithTheOverload) {
  EXPECT_NO_THROW(make_drop_check(5s, SenderId{0})());
  EXPECT_THAT(make_drop_check(5s, SenderId{1}), ThrowsMessage<Violation>(HasSubstr("bottleneck")));
  EXPECT_THAT(make_drop_check(14100ms, SenderId{0}), ThrowsMessage<Violation>(HasSubstr("after")));
}

TEST_F(BandwidthCheckerTest, ADropIsAvoidableIfARetryHadTime) {
  history_.receivers[0].fault_intervals = {{700ms, 5s}};
  EXPECT_THAT(make_drop_check(0s, {}), ThrowsMessage<Violation>(HasSubstr("avoidable")));
  history_.receivers[0].fault_intervals = {{800ms, 5s}};
  EXPECT_NO_THROW(make_drop_check(0s, {})());
}

TEST_F(BandwidthCheckerTest, GoodputMustBe95PercentOfTheCapacity) {
  // The steady state of 8 s can carry 40 frames.
  for (FrameId id = 0; id < 37; ++id) history_.frames[{1, id}].save_time = 6s;
  EXPECT_THROW(check_goodput(history_, scenario_), Violation);
  for (FrameId id = 37; id < 39; ++id) history_.frames[{1, id}].save_time = 6s;
  EXPECT_NO_THROW(check_goodput(history_, scenario_));
}

}  // namespace
}  // namespace tfb::simulation
