#include "large_cluster.h"
#include "leader_fixture.h"
#include "protocol/node_matcher.h"
#include "scheduler/assignment/turn_queue.h"
#include "scheduler/copies/waiting_frames.h"
#include "scheduler/leader/cluster_summary.h"
#include "scheduler/runs/exclusion_monitor.h"

namespace tfb {
namespace {

constexpr TimePoint kNow{1h};

void report_credit(const ClusterState& state, FarmMonitor& farm, ReceiverId id, TimePoint now) {
  const ReceiverRecord& receiver = state.get_receiver(id);
  farm.record_report({id, receiver.incarnation, farm.get_receiver(id).report.sequence + 1,
                      receiver.assignment_count + 1},
                     true, now);
}

// A look-up of a held frame would throw.
TEST(LeaderStepsTest, ChoiceOfAReceiverReadsNoRecordOfAHeldFrame) {
  ClusterState state = make_large_cluster(1, 1);
  save_frames(state, {0, 99}, ReceiverId{0});
  state.frames.clear();
  const Timing timing;
  FarmMonitor farm(timing);
  farm.set_estimates({.frame_rate_hz = 1});
  TurnQueue turns(state, state.partitions[0], farm);
  for (TimePoint now = kNow; now < kNow + kBalanceWindow; now += 1s) {
    report_credit(state, farm, ReceiverId{0}, now);
    turns.record_save(ReceiverId{0}, /*has_lagged=*/false, now);
    turns.update_receiver(ReceiverId{0}, now);
    ASSERT_TRUE(turns.choose_receiver(64, {.attempts_per_hz = 1}, now));
  }
}

TEST(LeaderStepsTest, SearchForFailedSendersReadsNoRecordOfAHeldFrame) {
  ClusterState state = make_large_cluster(2, 1);
  save_frames(state, {0, 99}, ReceiverId{0});
  state.frames.clear();
  const Timing timing;
  FarmMonitor farm(timing);
  report_credit(state, farm, ReceiverId{0}, kNow);
  FrameTracker tracker(state, state.partitions[0], timing);
  tracker.begin_run(kNow);
  EXPECT_THAT(ExclusionMonitor(state, tracker, farm).update_failures(kNow), testing::IsEmpty());
}

class WaitScanTest : public testing::Test {
 protected:
  WaitScanTest() {
    save_frames(state_, {0, 3999}, ReceiverId{0});
    save_frames(state_, {4000, 4099}, ReceiverId{1});
    report_credit(state_, farm_, ReceiverId{0}, kNow);
  }

  ClusterState state_ = make_large_cluster(1, 2);
  Timing timing_;
  FarmMonitor farm_{timing_};
};

TEST_F(WaitScanTest, StatusOfManyFramesVisitsNone) {
  const ClusterStatus status = summarize_cluster(state_, farm_, {}, kNow);
  EXPECT_FALSE(status.waits);
  EXPECT_EQ(status.receivers[0].saved_count, 4000);
  EXPECT_LT(encode(status).size(), 1000);
}

TEST_F(WaitScanTest, CountsEachFrameOnceInBoundedSteps) {
  WaitScan scan({.max_listed_count = 102});
  int step_count = 1;
  while (!scan.visit_frames(state_, farm_, 100, kNow)) ++step_count;
  EXPECT_EQ(step_count, 41);
  const WaitReport report = scan.take_report();
  EXPECT_EQ(report.groups[to_integer(WaitCause::kWorker)].frame_count, 4000);
  const WaitGroup& group = report.groups[to_integer(WaitCause::kOwner)];
  EXPECT_EQ(group.frame_count, 100);
  EXPECT_EQ(group.unprotected_count, 100);
  EXPECT_THAT(group.node_names, testing::ElementsAre("receiver-1"));
  ASSERT_EQ(report.frames.size(), 102);
  EXPECT_EQ(report.frames.front().key.frame_id, 4000);
  EXPECT_EQ(report.frames.back().key.frame_id, 1);
}

TEST_F(WaitScanTest, CountsOnlyTheRunOfItsQuery) {
  for (const RunId run_id : {kRunId - 1, kRunId, kRunId + 1}) {
    WaitScan scan({run_id});
    ASSERT_TRUE(scan.visit_frames(state_, farm_, SIZE_MAX, kNow));
    EXPECT_EQ(scan.take_report().count_frames(), run_id == kRunId ? 4100 : 0);
  }
}

TEST_F(LeaderTest, FrameBeyondTheLimitOfUnreleasedFramesIsRefused) {
  ClusterState state = make_running_cluster(kSenderCount, {100});
  // Frames of a former run, whose receiver is away.
  Effects effects;
  ASSERT_TRUE(apply_command(state, make_registration(1), effects));
  state.run_senders[kRunId - 1] = state.run_senders.at(kRunId);
  for (FrameId id = 0; id + 1 < kMaxUnreleasedFrameCount; ++id) {
    state.frames.insert(state.frames.end(),
                        {{kRunId - 1, id}, {.receiver_id = ReceiverId{1}, .is_saved = true}});
  }
  proposer_.emplace(std::move(state), BeginTerm{1}, farm_, timing_, now_, now_);
  silent_receivers_ = {ReceiverId{1}};
  is_reconstruction_stalled_ = true;
  advance_by(100ms);
  publish_frames(2, 2 * timing_.credit_wait);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
  is_reconstruction_stalled_ = false;
  publish_frames(1, 100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 2);
}

TEST_F(LeaderTest, RunKeepsItsShareOfUnreleasedFramesBesideAStalledOne) {
  ClusterState state = make_running_cluster(kSenderCount, {100});
  Effects effects;
  ASSERT_TRUE(apply_command(state, make_registration(1), effects));
  state.partitions.emplace_back().run.partition_index = 1;
  state.receivers[1].partition_index = 1;
  state.run_senders[kRunId - 1] = state.run_senders.at(kRunId);
  for (FrameId id = 0; id < kMaxUnreleasedFrameCount; ++id) {
    const FrameKey key{kRunId - 1, id};
    state.frames.insert(state.frames.end(),
                        {key, {.receiver_id = ReceiverId{1}, .is_saved = true}});
    state.receivers[1].frames.push_back(key);
  }
  proposer_.emplace(std::move(state), BeginTerm{1}, farm_, timing_, now_, now_);
  silent_receivers_ = {ReceiverId{1}};
  advance_by(100ms);
  publish_frames(2, 2 * timing_.credit_wait);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 2);
}

// Receivers 0 to 2 have released 2,000 frames each, and receiver 3 releases one after them.
TEST(LeaderStepsTest, BacklogOfReleasesTakesBoundedStepsAndDelaysNoOtherReceiver) {
  constexpr FrameId kHeldCount = 2000;
  ClusterState state = make_large_cluster(1, 4);
  for (std::uint32_t index = 0; index < 3; ++index)
    save_frames(state, {index * kHeldCount, (index + 1) * kHeldCount - 1}, ReceiverId{index});
  save_frames(state, {3 * kHeldCount, 3 * kHeldCount}, ReceiverId{3});
  const Timing timing;
  FarmMonitor farm(timing);
  CommandProposer proposer(state, BeginTerm{1}, farm, timing, kNow, kNow);
  const auto release_frames = [&](ReceiverId id) {
    const ReceiverRecord& receiver = state.get_receiver(id);
    ReceiverReport report{id, receiver.incarnation, farm.get_receiver(id).report.sequence + 1};
    for (const FrameKey key : receiver.frames)
      report.slots.push_back({key, {}, SlotStatus::kReleased});
    farm.record_report(report, true, kNow);
    proposer.handle_receiver_change(id, kNow);
  };
  const auto& frames = proposer.get_state().frames;
  for (std::uint32_t index = 0; index < 3; ++index) release_frames(ReceiverId{index});
  EXPECT_GT(frames.size(), 2 * kHeldCount);
  proposer.advance_time(kNow);
  for (std::uint32_t index = 0; index < 4; ++index) release_frames(ReceiverId{index});
  EXPECT_FALSE(frames.contains({kRunId, 3 * kHeldCount}));

  // The log takes no entry.
  const std::size_t held_count = frames.size();
  proposer.advance_time(kNow);
  EXPECT_EQ(frames.size(), held_count);
  EXPECT_GT(proposer.get_next_deadline(), kNow);

  while (!frames.empty()) {
    proposer.take_commands(SIZE_MAX);
    ASSERT_LE(proposer.get_next_deadline(), kNow);
    const std::size_t previous_count = frames.size();
    proposer.advance_time(kNow);
    ASSERT_THAT(previous_count - frames.size(), testing::AllOf(testing::Gt(0), testing::Lt(1200)));
  }
}

TEST(NodeMatcherTest, SelectsTheSameNodesAsASingleComparison) {
  const NodeSelector selector{
      {"proc-1", "proc-2?", "job-*", "*-spare", "rack[12]-a"}, {{"rack", "a"}}, {"job-7", "*3"}};
  const NodeMatcher matcher(selector);
  std::vector<std::string> selected;
  for (const std::string name : {"proc-1", "proc-10", "proc-", "proc-2", "proc-21", "proc-23",
                                 "job-", "job-7", "job-70", "x-spare", "rack1-a", "rack3-a", ""}) {
    EXPECT_FALSE(matcher.matches_node(name, {}));
    EXPECT_EQ(matcher.matches_node(name, selector.labels),
              matches_selector(selector, name, selector.labels));
    if (matcher.matches_node(name, selector.labels)) selected.push_back(name);
  }
  EXPECT_THAT(selected,
              testing::ElementsAre("proc-1", "proc-21", "job-", "job-70", "x-spare", "rack1-a"));
}

}  // namespace
}  // namespace tfb
