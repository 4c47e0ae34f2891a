#include "scheduler/distribution/state_comparator.h"

#include <gtest/gtest.h>

#include "recorded_output.h"

namespace tfb {
namespace {

struct ComparedReplica {
  explicit ComparedReplica(ReplicaIndex index) : options{.replica_index = index} {}

  ConsensusOptions options;
  ClusterState state{.base_revision = get_base_revision(kStateFormatVersion)};
  RecordedOutput output;
  StateComparator comparator{state, options, output};
};

class StateComparatorTest : public testing::Test {
 protected:
  void apply_entries(std::uint64_t entry_count) {
    for (; entry_count > 0; --entry_count) {
      ++entry_.index;
      for (ComparedReplica& replica : replicas_) replica.comparator.record_entry(entry_);
    }
    advance_time(1ms);
  }

  void advance_time(Duration duration) {
    now_ += duration;
    for (ComparedReplica& replica : replicas_) replica.comparator.advance_time(now_);
  }

  void deliver_checksums(ReplicaIndex source, ReplicaIndex target) {
    for (const ReplicaMessage& message : replicas_.at(source).output.replica_messages) {
      get_comparator(target).receive_checksums(source, std::get<StateChecksums>(message));
    }
  }

  void exchange_checksums(ReplicaIndex first, ReplicaIndex second) {
    deliver_checksums(first, second);
    deliver_checksums(second, first);
  }

  StateComparator& get_comparator(ReplicaIndex index) { return replicas_.at(index).comparator; }

  std::array<ComparedReplica, 3> replicas_{ComparedReplica(0), ComparedReplica(1),
                                           ComparedReplica(2)};
  EntryId entry_{1, 0};
  TimePoint now_{100s};
};

TEST_F(StateComparatorTest, EqualStatesAreConfirmedOncePerInterval) {
  apply_entries(200);
  exchange_checksums(0, 1);
  exchange_checksums(0, 2);
  EXPECT_FALSE(get_comparator(0).is_disputed());
  EXPECT_EQ(get_comparator(0).get_counters().confirmed_count, 3);
  EXPECT_EQ(get_comparator(0).get_counters().mismatch_count, 0);
}

TEST_F(StateComparatorTest, BothSidesOfAMismatchWaitForTheMajority) {
  ++replicas_[0].state.position;
  apply_entries(64);
  exchange_checksums(0, 1);
  advance_time(1ms);
  EXPECT_TRUE(get_comparator(0).is_disputed());
  EXPECT_TRUE(get_comparator(1).is_disputed());
  exchange_checksums(1, 2);
  exchange_checksums(0, 2);
  EXPECT_FALSE(get_comparator(1).is_disputed());
  EXPECT_FALSE(get_comparator(2).is_disputed());
  EXPECT_EQ(get_comparator(1).get_counters().mismatch_count, 1);
  EXPECT_THROW(get_comparator(0).advance_time(now_), StateDivergedError);
}

TEST_F(StateComparatorTest, ThreeDifferentStatesEndNoReplica) {
  replicas_[1].state.partitions[0].virtual_time = 1;
  replicas_[2].state.partitions[0].virtual_time = 2;
  apply_entries(64);
  exchange_checksums(0, 1);
  exchange_checksums(0, 2);
  EXPECT_NO_THROW(advance_time(1ms));
  EXPECT_TRUE(get_comparator(0).is_disputed());
}

TEST_F(StateComparatorTest, DisputeEndsWhenThePeerIsStopped) {
  ++replicas_[1].state.record_count;
  apply_entries(64);
  exchange_checksums(0, 1);
  get_comparator(0).handle_peer_disconnect(1);
  EXPECT_FALSE(get_comparator(0).is_disputed());
}

TEST_F(StateComparatorTest, IdleReplicasCompareTheirLastEntry) {
  replicas_[1].state.frames[{1, 2}].frame_digest = FrameDigest{3};
  apply_entries(5);
  advance_time(1s);
  exchange_checksums(0, 1);
  EXPECT_TRUE(get_comparator(0).is_disputed());
}

TEST_F(StateComparatorTest, StatesOfEarlierFormatsAreComparedAfterTheyAdoptTheLeaders) {
  for (ComparedReplica& replica : replicas_) replica.state.base_revision = 0;
  replicas_[0].state.total_release_counts[0] = 7;  // A snapshot of version 2 lacks it.
  replicas_[2].state.record_count = 1;             // Every version has it.
  apply_entries(64);
  EXPECT_TRUE(replicas_[0].output.replica_messages.empty());
  const BeginTerm term{.term = 1, .base_state = encode(replicas_[0].state)};
  Effects effects;
  for (ComparedReplica& replica : replicas_)
    ASSERT_TRUE(apply_command(replica.state, term, effects));
  apply_entries(64);
  exchange_checksums(0, 1);
  exchange_checksums(0, 2);
  EXPECT_EQ(get_comparator(1).get_counters().confirmed_count, 1);
  EXPECT_TRUE(get_comparator(2).is_disputed());
}

TEST_F(StateComparatorTest, LargeStatesAreComparedInSlicesAsOfOneEntry) {
  constexpr FrameId kFrameCount = 60'000;
  for (ComparedReplica& replica : replicas_) {
    for (FrameId id = 0; id < kFrameCount; ++id) replica.state.frames[{1, id}].is_saved = true;
  }
  replicas_[2].state.frames.at({1, kFrameCount - 1}).is_saved = false;
  apply_entries(4096);
  EXPECT_TRUE(replicas_[0].output.replica_messages.empty());
  replicas_[1].state.frames.erase({1, kFrameCount - 2});  // By a later entry.
  for (int step = 0; step < 200; ++step) advance_time(1ms);
  exchange_checksums(0, 1);
  exchange_checksums(0, 2);
  EXPECT_EQ(get_comparator(1).get_counters().confirmed_count, 1);
  EXPECT_TRUE(get_comparator(2).is_disputed());
}

}  // namespace
}  // namespace tfb
