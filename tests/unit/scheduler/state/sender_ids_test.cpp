// The sender ids that the state stores, through changes of the sender list and of the format.
#include "scheduler/state/sender_ids.h"

#include <gmock/gmock.h>

#include "cluster_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;
using testing::Pair;

std::vector<SenderId> make_ids(std::initializer_list<int> numbers) {
  std::vector<SenderId> ids;
  for (const int number : numbers) ids.push_back(static_cast<SenderId>(number));
  return ids;
}

class SenderIdsTest : public testing::Test {
 protected:
  void begin_cluster(std::uint32_t format_version = kStateFormatVersion) {
    begin_term(format_version);
    apply(ListSenders{{"a", "b", "c", "d"}});
  }

  void begin_term(std::uint32_t format_version = kStateFormatVersion) {
    format_version_ = format_version;
    ++term_;
    apply(BeginTerm{.term = term_, .epoch_id = EpochId{term_}, .base_state = encode(state_)});
  }

  void apply(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects, format_version_));
    if (format_version_ == kStateFormatVersion) {
      EXPECT_EQ(find_stale_sender_id(state_), std::nullopt);
    }
  }

  void start_run(RunId run_id, PartitionIndex index, std::initializer_list<int> senders) {
    apply(RunChanged{{.run_id = run_id,
                      .state = RunState::kRunning,
                      .senders = make_ids(senders),
                      .partition_index = index}});
  }

  void stop_run(RunId run_id) {
    apply(RunChanged{{.run_id = run_id, .state = RunState::kStopping, .end_frame_id = 0}});
    apply(RunChanged{{.run_id = run_id}});
  }

  // Partition 1 keeps run 2 of "c" and "d", which the start of run 3 removes from run_senders.
  void finish_concurrent_runs() {
    start_run(1, 0, {0, 1});
    start_run(2, 1, {2, 3});
    stop_run(1);
    stop_run(2);
    start_run(3, 0, {0, 1});
    stop_run(3);
  }

  ClusterState state_;
  std::uint32_t format_version_ = kStateFormatVersion;
  std::uint64_t term_ = 0;
};

TEST_F(SenderIdsTest, StoppedConcurrentRunKeepsItsSendersThroughAReordering) {
  begin_cluster();
  finish_concurrent_runs();
  apply(ListSenders{{"c", "d", "a", "b"}});
  EXPECT_EQ(state_.partitions[0].stopped_run.senders, make_ids({2, 3}));
  EXPECT_EQ(state_.partitions[1].run.senders, make_ids({0, 1}));
}

TEST_F(SenderIdsTest, StoppedConcurrentRunHasOnlyItsListedSenders) {
  begin_cluster();
  finish_concurrent_runs();
  apply(ListSenders{{"a", "b"}});
  EXPECT_EQ(state_.senders.size(), 2);
  EXPECT_THAT(state_.partitions[1].run.senders, IsEmpty());
  apply(ListSenders{{"d", "a", "b"}});
  EXPECT_EQ(state_.partitions[1].run.senders, make_ids({0}));
}

TEST_F(SenderIdsTest, SenderSetsOfAStoppedConcurrentRunAreRenumbered) {
  begin_cluster();
  start_run(2, 1, {1, 2, 3});
  apply(ChangeSenders{2, 10, make_ids({1, 3})});
  stop_run(2);
  start_run(3, 0, {0});
  stop_run(3);
  apply(ListSenders{{"c", "d", "a"}});
  EXPECT_EQ(state_.partitions[1].run.get_senders(9), make_ids({0, 1}));
  EXPECT_EQ(state_.partitions[1].run.get_senders(10), make_ids({1}));
}

TEST_F(SenderIdsTest, FirstTermRepairsTheIdsThatFormat4HasLeftOutOfRange) {
  begin_cluster(4);
  finish_concurrent_runs();
  apply(ListSenders{{"a", "b"}});
  EXPECT_THAT(find_stale_sender_id(state_), Optional(HasSubstr("sender_id=2")));
  begin_term();
  EXPECT_THAT(state_.partitions[1].run.senders, IsEmpty());
}

TEST_F(SenderIdsTest, FirstTermRepairsTheIdsThatFormat4HasNotReordered) {
  begin_cluster(4);
  finish_concurrent_runs();
  apply(ListSenders{{"c", "d", "a", "b"}});
  EXPECT_THAT(find_stale_sender_id(state_), Optional(HasSubstr("run_id=3")));
  begin_term();
  EXPECT_EQ(state_.partitions[1].run.senders, make_ids({0, 1}));
  EXPECT_EQ(state_.get_partition(SenderId{0}).run.run_id, 2);
  EXPECT_EQ(state_.get_partition(SenderId{2}).run.run_id, 3);
}

TEST_F(SenderIdsTest, AppendedSenderIsExcludedFromEveryEarlierRun) {
  for (const std::uint32_t format_version : {4U, kStateFormatVersion}) {
    state_ = {};
    begin_cluster(format_version);
    start_run(1, 0, {0, 1});
    start_run(2, 1, {2, 3});
    apply(ListSenders{{"a", "b", "c", "d", "e"}});
    begin_term();
    EXPECT_THAT(list_run_memberships(state_, SenderId{4}), Pair(ElementsAre(1, 2), IsEmpty()));
    EXPECT_THAT(list_run_memberships(state_, SenderId{3}), Pair(ElementsAre(1), ElementsAre(2)));
  }
}

TEST_F(SenderIdsTest, RunWhoseSetsDifferInTheSenderHasNoUniformMembership) {
  begin_cluster();
  start_run(1, 0, {0, 1});
  apply(ChangeSenders{1, 10, make_ids({0})});
  EXPECT_THAT(list_run_memberships(state_, SenderId{0}), Pair(IsEmpty(), ElementsAre(1)));
  EXPECT_THAT(list_run_memberships(state_, SenderId{1}), Pair(IsEmpty(), IsEmpty()));
}

TEST_F(SenderIdsTest, RunsOfFormat3KeepTheirMembersWithoutADescriptor) {
  format_version_ = 3;
  apply(ListSenders{{"a", "b"}});
  start_run(1, 0, {0});
  stop_run(1);
  start_run(2, 0, {1});
  stop_run(2);
  begin_term();
  apply(ListSenders{{"e", "b", "a"}});
  EXPECT_THAT(list_run_memberships(state_, SenderId{0}), Pair(ElementsAre(2), IsEmpty()));
  EXPECT_THAT(list_run_memberships(state_, SenderId{1}), Pair(ElementsAre(1), ElementsAre(2)));
  EXPECT_THAT(list_run_memberships(state_, SenderId{2}), Pair(ElementsAre(2), ElementsAre(1)));
}

TEST_F(SenderIdsTest, SenderFollowsTheRunThatTookItLast) {
  for (const std::uint32_t format_version : {4U, kStateFormatVersion}) {
    state_ = {};
    begin_cluster(format_version);
    start_run(1, 0, {0, 1});
    start_run(2, 1, {2, 3});
    stop_run(2);
    apply(ChangeSenders{1, 10, make_ids({0, 1, 2, 3})});
    apply(OpenRunEnd{1, make_ids({0, 1, 2, 3})});
    stop_run(1);
    begin_term();
    EXPECT_EQ(state_.get_partition(SenderId{3}).run.run_id, 1);
    apply(ConfirmRunEnd{1});
    EXPECT_EQ(state_.get_partition(SenderId{3}).run.run_id, 1);
  }
}

}  // namespace
}  // namespace tfb
