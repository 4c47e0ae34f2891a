#include "scheduler/leader/job_monitor.h"

#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/copies/loss_monitor.h"
#include "scheduler/copies/waiting_frames.h"

namespace tfb {
namespace {

constexpr auto kRetirementDelay = 10s;

// Commands commit at once.
struct JobMonitorTest : testing::Test {
  bool commit_command(const Command& command) {
    Effects effects;
    if (!apply_command(state, command, effects)) return false;
    if (const auto* removal = std::get_if<RemoveReceiver>(&command)) {
      farm.forget_receiver(removal->receiver_id, state.position);
    }
    return true;
  }

  RegisterReceiver make_job(std::size_t index) const {
    RegisterReceiver registration = make_registration(index);
    registration.profile.is_job = true;
    registration.profile.retire_after = kRetirementDelay;
    registration.process_token = index + 1;
    registration.view_position = state.position;
    return registration;
  }

  ReceiverId start_job(std::size_t index) {
    const RegisterReceiver registration = make_job(index);
    EXPECT_TRUE(commit_command(registration));
    const ReceiverId id = state.receiver_ids.at(registration.profile.name);
    send_report(id);
    return id;
  }

  void send_report(ReceiverId id, bool requests_removal = false) {
    farm.record_report({.receiver_id = id,
                        .incarnation = state.get_receiver(id).incarnation,
                        .sequence = ++sequence,
                        .lease_token = to_microseconds(now.time_since_epoch()),
                        .requests_removal = requests_removal},
                       true, now);
    monitor->check_jobs(now);
  }

  void end_job(ReceiverId id) {
    EXPECT_TRUE(commit_command(ShutDownReceiver{id, state.get_receiver(id).incarnation}));
    send_report(id, /*requests_removal=*/true);
  }

  void save_frame(ReceiverId id) {
    const FrameKey key{kRunId, 0};
    ASSERT_TRUE(
        commit_command(AssignFrame{key, id, state.get_receiver(id).incarnation, 1, 1, 64, 64}));
    ASSERT_TRUE(commit_command(SaveFrame{key, state.frames.at(key).attempt}));
  }

  void advance_by(Duration duration, bool has_served = true) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 50ms;
      if (is_sender_up) farm.record_status({}, now);
      farm.record_service(has_served, now);
      for (const ReceiverId id : heard_ids) send_report(id);
      monitor->check_jobs(now);
    }
  }

  void begin_term() {
    monitor.emplace(state, farm,
                    [this](const Command& command, TimePoint) { return commit_command(command); });
  }

  void SetUp() override {
    farm.record_service(false, now);
    begin_term();
  }

  ClusterState state = make_running_cluster(1, {});
  FarmMonitor farm{Timing{}};
  std::optional<JobMonitor> monitor;
  TimePoint now{1h};
  std::uint64_t sequence = 0;
  bool is_sender_up = true;
  std::vector<ReceiverId> heard_ids;
};

TEST_F(JobMonitorTest, TenThousandJobsLeaveTheStateBounded) {
  constexpr std::size_t kConcurrentCount = 20;
  std::deque<ReceiverId> running_ids;
  std::size_t early_state_bytes = 0;
  for (std::size_t index = 0; index < 10'000; ++index) {
    running_ids.push_back(start_job(index));
    if (running_ids.size() < kConcurrentCount) continue;
    end_job(running_ids.front());
    running_ids.pop_front();
    if (index == 1000) early_state_bytes = encode(state).size();
  }
  // Every other per-receiver table is indexed by ReceiverId.
  EXPECT_EQ(state.receivers.size(), kConcurrentCount);
  EXPECT_EQ(state.receiver_ids.size(), kConcurrentCount - 1);
  EXPECT_LT(encode(state).size(), early_state_bytes * 11 / 10);
}

TEST_F(JobMonitorTest, VanishedJobIsRetiredAfterItsDelayAndKeepsItsIdWhileAFrameNamesIt) {
  const ReceiverId id = start_job(0);
  save_frame(id);
  advance_by(kRetirementDelay - 50ms);
  EXPECT_FALSE(state.get_receiver(id).is_retired);
  advance_by(50ms);
  EXPECT_TRUE(state.receiver_ids.empty());
  EXPECT_FALSE(state.frames.begin()->second.receiver_id);
  const ReceiverId next_id = start_job(1);
  EXPECT_NE(next_id, id);
  ASSERT_TRUE(commit_command(
      AssignFrame{{kRunId, 0}, next_id, state.get_receiver(next_id).incarnation, 1, 1, 64, 64}));
  EXPECT_EQ(start_job(2), id);
}

TEST_F(JobMonitorTest, DropThatNamesARemovedJobAppliesWithoutItsName) {
  const ReceiverId id = start_job(0);
  end_job(id);
  ASSERT_TRUE(state.get_receiver(id).has_left);
  Effects effects;
  ASSERT_TRUE(
      apply_command(state, DropFrames{kRunId, {0, 0}, Outcome::kTransferTimeout, {}, id}, effects));
  EXPECT_EQ(std::get<FramesDropped>(effects.events.at(0)).receiver_id, std::nullopt);
}

TEST_F(JobMonitorTest, NeitherAnOutageNorTheTimeOfAnEarlierLeaderCounts) {
  const ReceiverId id = start_job(0);
  advance_by(2 * kRetirementDelay, /*has_served=*/false);
  advance_by(kRetirementDelay - 50ms);
  begin_term();
  advance_by(kRetirementDelay);
  EXPECT_FALSE(state.get_receiver(id).is_retired);
  advance_by(50ms);
  EXPECT_TRUE(state.get_receiver(id).has_left);
}

TEST_F(JobMonitorTest, JobThatMayHaveTheLastCopyOfAFrameIsNotRetired) {
  const ReceiverId id = start_job(0);
  save_frame(id);
  heard_ids = {start_job(1)};
  is_sender_up = false;
  advance_by(3 * kRetirementDelay);
  EXPECT_FALSE(state.get_receiver(id).is_retired);
  is_sender_up = true;
  advance_by(50ms);
  EXPECT_TRUE(state.get_receiver(id).has_left);
}

TEST_F(JobMonitorTest, JobWhoseClaimHasNoVerdictIsNotRetired) {
  const ReceiverId id = start_job(0);
  ReceiverReport report = farm.get_receiver(id).report;
  report.sequence = ++sequence;
  report.claims = {{.key = {kRunId, 7}, .is_saved = true}};
  farm.record_report(report, true, now);
  advance_by(3 * kRetirementDelay);
  EXPECT_FALSE(state.get_receiver(id).is_retired);
  send_report(id);
  advance_by(2 * kRetirementDelay);
  EXPECT_TRUE(state.get_receiver(id).has_left);
}

TEST_F(JobMonitorTest, JobWithAFrameIsNotRemoved) {
  const ReceiverId id = start_job(0);
  save_frame(id);
  end_job(id);
  EXPECT_FALSE(state.get_receiver(id).has_left);
}

TEST_F(JobMonitorTest, DelayedMessagesOfARemovedJobHaveNoEffect) {
  const RegisterReceiver registration = make_job(0);
  const ReceiverId id = start_job(0);
  const ReceiverReport report = farm.get_receiver(id).report;
  end_job(id);
  EXPECT_FALSE(commit_command(registration));
  EXPECT_FALSE(farm.record_report(report, true, now));
  EXPECT_EQ(start_job(1), id);
  EXPECT_FALSE(commit_command(ShutDownReceiver{id, report.incarnation}));
}

TEST_F(JobMonitorTest, OnlyAnOperatorRecordsTheFrameOfARetiredJobAsLost) {
  const FrameKey key{kRunId, 0};
  save_frame(start_job(0));
  advance_by(kRetirementDelay);
  const ReceiverId id = start_job(1);
  const Incarnation incarnation = state.get_receiver(id).incarnation;
  ASSERT_TRUE(commit_command(AssignFrame{key, id, incarnation, 1, 1, 64, 64}));
  commit_command(ReleaseFrame{key, incarnation, ReleaseResult::kLost});
  ASSERT_TRUE(state.frames.contains(key));
  EXPECT_FALSE(commit_command(ReleaseFrame{key, incarnation, ReleaseResult::kLost}));
  const WaitingFrame wait =
      list_waiting_frames(state, farm, {key.run_id, {0, kMaxFrameId}}, now).at(0);
  EXPECT_EQ(wait.cause, WaitCause::kHolders);
  EXPECT_EQ(wait.down_node_names, std::vector<std::string>{"receiver-0"});
  EXPECT_TRUE(commit_command(AbandonFrame{key, id}));
}

TEST_F(JobMonitorTest, JobThatRegistersAgainLearnsThatTheLogHasDroppedItsCopies) {
  start_job(0);
  const LogPosition journal_position = state.position;
  advance_by(kRetirementDelay);
  RegisterReceiver registration = make_job(0);
  ++registration.process_token;
  ASSERT_TRUE(commit_command(registration));
  EXPECT_GT(state.receivers.at(0).retirement_position, journal_position);
}

TEST_F(JobMonitorTest, TimeInWhichTheLeaderHearsNoReceiverRetiresNoJob) {
  const std::vector ids{start_job(0), start_job(1), start_job(2)};
  for (const bool hears_sender : {false, true}) {
    is_sender_up = hears_sender;
    advance_by(2 * kRetirementDelay);
    EXPECT_EQ(state.receiver_ids.size(), ids.size());
  }
  heard_ids = {ids[0]};
  advance_by(kRetirementDelay - 100ms);
  EXPECT_EQ(state.receiver_ids.size(), ids.size());
  advance_by(200ms);
  EXPECT_EQ(state.receiver_ids.size(), 1);
}

TEST_F(JobMonitorTest, LeaderThatHearsOnlyOneOfSeveralJobsAndNoSenderRetiresNone) {
  heard_ids = {start_job(0)};
  start_job(1);
  start_job(2);
  is_sender_up = false;
  advance_by(2 * kRetirementDelay);
  EXPECT_EQ(state.receiver_ids.size(), 3);
}

TEST_F(JobMonitorTest, JobsThatHaveAllExitedAreRetired) {
  for (const ReceiverId id : {start_job(0), start_job(1)}) farm.record_receiver_disconnect(id);
  is_sender_up = false;
  advance_by(kRetirementDelay);
  EXPECT_TRUE(state.receiver_ids.empty());
}

TEST_F(JobMonitorTest, ReturningJobIsAskedToLoadTheBackupThatItsRetirementHasDropped) {
  const FrameKey key{kRunId, 0};
  save_frame(start_job(0));
  const ReceiverId holder_id = start_job(1);
  ASSERT_TRUE(commit_command(AssignBackup{key, holder_id}));
  const AttemptId attempt{state.position};
  ASSERT_TRUE(commit_command(SaveBackup{key, attempt}));
  ASSERT_TRUE(commit_command(ReleasePieces{key}));
  ASSERT_TRUE(commit_command(RetireJob{holder_id, state.get_receiver(holder_id).incarnation}));
  now += 1min;
  const HandoverReply reply =
      create_handover_reply({.backups = {{key, attempt}}}, state, farm, nullptr, now);
  EXPECT_EQ(reply.backups, std::vector{attempt});
  ASSERT_EQ(reply.unlisted_backups.size(), 1);
  EXPECT_EQ(reply.unlisted_backups[0].key, key);
}

}  // namespace
}  // namespace tfb
