// The rules of the state for concurrent runs, and their restoration.
#include <random>

#include "base/codec.h"
#include "forked_log.h"

namespace tfb {
namespace {

// Partition i has sender i and receiver i.
RunInfo describe_run(const ForkedLog& log, RunId run_id, PartitionIndex index,
                     FrameId first_frame_id = 0) {
  RunInfo run = log.describe_next_run(run_id, first_frame_id);
  run.senders = {static_cast<SenderId>(index)};
  run.receivers = {{log.state.get_receiver(ReceiverId{index}).profile.name}};
  run.partition_index = index;
  return run;
}

bool assign_frame(ForkedLog& log, FrameKey key, ReceiverId id) {
  const ReceiverRecord& receiver = log.state.get_receiver(id);
  return log.commit_command(AssignFrame{key, id, receiver.incarnation,
                                        receiver.assignment_count + 1, UINT64_MAX, 128, 100});
}

void save_frame(ForkedLog& log, FrameKey key, ReceiverId id) {
  static std::uint64_t digest = 0;
  if (!assign_frame(log, key, id)) return;
  log.commit_command(SaveFrame{.key = key,
                               .attempt = log.state.frames.at(key).attempt,
                               .frame_digest = FrameDigest{++digest}});
}

void stop_run(ForkedLog& log, RunId run_id, FrameId end_frame_id) {
  const PartitionState& partition = *log.state.find_partition(run_id);
  log.commit_command(RunChanged{{run_id, RunState::kStopping, 0, end_frame_id}});
  log.commit_command(DropFrames{run_id, {0, end_frame_id + 5}, Outcome::kNoCredit});
  for (const RunInfo& run : log.state.list_stopping_runs(partition))
    log.commit_command(RunChanged{{run.run_id, RunState::kStopped}});
  log.commit_command(RunChanged{{run_id, RunState::kStopped}});
}

class ConcurrentRunsTest : public testing::Test {
 protected:
  ConcurrentRunsTest() {
    log_.commit_command(ListSenders{{"a", "b", "c"}});
    EXPECT_TRUE(log_.commit_command(RunChanged{describe_run(log_, 1, 0)}));
    EXPECT_TRUE(log_.commit_command(RunChanged{describe_run(log_, 2, 1)}));
  }

  ForkedLog log_;
};

TEST_F(ConcurrentRunsTest, NoNodeIsInTwoRuns) {
  const Bytes before = encode(log_.state);
  RunInfo run = describe_run(log_, 3, 2);
  run.senders = {SenderId{1}, SenderId{2}};
  EXPECT_FALSE(log_.commit_command(RunChanged{run}));
  run = describe_run(log_, 3, 2);
  run.receivers = {};
  EXPECT_FALSE(log_.commit_command(RunChanged{run}));
  EXPECT_FALSE(log_.commit_command(ChangeSenders{1, 5, {SenderId{0}, SenderId{1}}}));
  EXPECT_FALSE(assign_frame(log_, {1, 0}, ReceiverId{1}));
  EXPECT_EQ(encode(log_.state), before);
  EXPECT_TRUE(log_.commit_command(RunChanged{describe_run(log_, 3, 2)}));
}

TEST_F(ConcurrentRunsTest, ExcludedSenderIsFreeOnceItsFramesHaveOutcomes) {
  ASSERT_TRUE(log_.commit_command(ChangeSenders{1, 0, {SenderId{0}, SenderId{2}}}));
  ASSERT_TRUE(log_.commit_command(ChangeSenders{1, 1, {SenderId{0}}}));
  EXPECT_FALSE(log_.commit_command(RunChanged{describe_run(log_, 3, 2)}));
  save_frame(log_, {1, 0}, ReceiverId{0});
  EXPECT_TRUE(log_.commit_command(RunChanged{describe_run(log_, 3, 2)}));
}

TEST_F(ConcurrentRunsTest, ReceiverMovesAfterItsLastReleaseAndStaysAfterARestart) {
  const ReceiverId id{0};
  save_frame(log_, {1, 0}, id);
  ASSERT_TRUE(log_.commit_command(AssignReceivers{2, {id}}));
  EXPECT_FALSE(assign_frame(log_, {2, 0}, id));
  log_.release_frame({1, 0});
  RegisterReceiver registration = make_registration(0);
  registration.previous_incarnation = log_.state.get_receiver(id).incarnation;
  registration.process_token = log_.state.get_receiver(id).process_token + 100;
  ASSERT_TRUE(log_.commit_command(registration));
  EXPECT_FALSE(assign_frame(log_, {1, 1}, id));
  EXPECT_TRUE(assign_frame(log_, {2, 0}, id));
}

TEST_F(ConcurrentRunsTest, ShortRunsDoNotEvictALongOneFromTheCatalog) {
  ClusterState& state = log_.state;
  Effects effects;
  for (RunId run_id = 3; run_id < RunCatalog::kMaxRunCount + 10; ++run_id) {
    RunInfo run = describe_run(log_, run_id, 2);
    run.end_frame_id = 0;
    for (const RunState next : {RunState::kRunning, RunState::kStopping, RunState::kStopped}) {
      run.state = next;
      ASSERT_TRUE(apply_command(state, RunChanged{run}, effects));
    }
  }
  EXPECT_EQ(state.run_catalog.entries.size(), RunCatalog::kMaxRunCount);
  EXPECT_TRUE(state.run_catalog.entries.contains(1) && state.run_catalog.entries.contains(2));
}

TEST_F(ConcurrentRunsTest, ScatteredDropsOfOneRunLeaveTheOutcomesOfAnother) {
  OutcomeHistory& history = log_.state.history;
  history.record_outcome(1, {0, 9}, Outcome::kSaved);
  history.record_outcome(1, {10, 10}, Outcome::kNoCredit);
  for (FrameId id = 0; id < 2 * OutcomeHistory::kMaxSpanCount; ++id)
    history.record_outcome(2, {id, id}, id % 2 == 0 ? Outcome::kSaved : Outcome::kNoCredit);
  EXPECT_EQ(history.ranges.spans.size(), OutcomeHistory::kMaxSpanCount);
  EXPECT_EQ(history.find_outcome({1, 10}), Outcome::kNoCredit);
  EXPECT_EQ(history.find_outcome({2, 10}), Outcome::kUnknown);
}

void commit_random_run_command(ForkedLog& log, FrameId frame_id, std::mt19937_64& random) {
  const ClusterState& state = log.state;
  const auto index =
      static_cast<PartitionIndex>(random() % std::min<std::size_t>(state.partitions.size() + 1, 3));
  RunInfo next =
      describe_run(log, state.run_catalog.find_unused_run_id(random() % 100), index, frame_id);
  next.senders.clear();
  for (std::size_t sender = 0; sender < state.listed_sender_count; ++sender) {
    if (random() % 3 == 0) next.senders.push_back(static_cast<SenderId>(sender));
  }
  const std::uint64_t choice = random() % 24;
  if (index == state.partitions.size() || !state.partitions[index].run.is_active()) {
    std::vector<std::string> names = state.list_sender_names();
    if (choice == 0 && names.size() < 6) {
      names.push_back(std::to_string(names.size()));
    } else {
      std::ranges::shuffle(names, random);
    }
    if (choice < 6) log.commit_command(ListSenders{names});
    if (choice < 12 && log.commit_command(RunChanged{next}) && choice < 2)
      log.commit_command(SetRunStart{next.run_id});
    return;
  }
  const PartitionState& partition = state.partitions[index];
  const RunId run_id = partition.run.run_id;
  const std::vector<FrameKey>& keys = state.get_receiver(ReceiverId{index}).frames;
  if (choice < 3) {
    if (choice == 0) log.commit_command(OpenRunEnd{run_id});
    stop_run(log, run_id, frame_id);
  } else if (choice == 3) {
    next.first_frame_id += 3;
    log.commit_command(ContinueRun{run_id, next});
  } else if (choice < 8) {
    log.commit_command(ChangeSenders{run_id, frame_id, next.senders});
  } else if (choice < 12) {
    log.commit_command(DropFrames{run_id, {0, frame_id}, Outcome::kNoCredit});
  } else if (choice < 18) {
    save_frame(log, state.get_frame_key(partition, frame_id), ReceiverId{index});
  } else if (!keys.empty()) {
    log.release_frame(keys.front());
  }
}

TEST(ConcurrentRuns, SummaryRestoresEveryPartitionAlsoAfterAnInterruption) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    ForkedLog lost;
    lost.commit_command(ListSenders{{"a", "b", "c", "d"}});
    ForkedLog kept;
    for (std::uint64_t step = 0; step < 150; ++step) {
      if (step == seed % 300 / 2) kept = lost;
      commit_random_run_command(lost, step / 4, random);
    }
    if (seed % 2 == 1) {
      std::vector<Command> commands = kept.plan_restoration({lost.summary});
      commands.resize(random() % commands.size());
      for (const Command& command : commands) ASSERT_TRUE(kept.commit_command(command));
    }
    kept.restore_decisions({lost.summary});
    ASSERT_EQ(kept.state.partitions.size(), lost.state.partitions.size());
    for (const PartitionState& expected : lost.state.partitions) {
      const PartitionState& partition = kept.state.partitions[expected.get_index()];
      EXPECT_EQ(partition.run.run_id, expected.run.run_id);
      EXPECT_EQ(partition.run.state, expected.run.state);
      EXPECT_EQ(partition.is_run_start_open, expected.is_run_start_open);
      EXPECT_EQ(partition.provisional_runs.empty(), expected.provisional_runs.empty());
      if (!expected.run.is_active()) continue;
      EXPECT_EQ(encode(partition.run), encode(expected.run));
      EXPECT_TRUE(
          partition.has_receiver(kept.state.get_receiver(ReceiverId{expected.get_index()})));
    }
    EXPECT_EQ(encode(kept.state.history.ranges), encode(lost.state.history.ranges));
    EXPECT_EQ(encode(kept.state.releases), encode(lost.state.releases));
    ASSERT_EQ(kept.state.frames.size(), lost.state.frames.size());
    const auto list_names = [](const ClusterState& state, FrameKey key) {
      std::set<std::string> names;
      for (const SenderId id : state.get_senders(key))
        names.insert(state.senders[to_integer(id)].profile.name);
      return names;
    };
    for (const auto& [key, frame] : lost.state.frames) {
      EXPECT_EQ(kept.state.frames.at(key).frame_digest, frame.frame_digest);
      EXPECT_EQ(list_names(kept.state, key), list_names(lost.state, key));
    }
  }
}

}  // namespace
}  // namespace tfb
