// Message sequences that random simulation produces too rarely.
#include "consensus/raft_instance.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tfb {
namespace {

constexpr RaftId kOwnId = make_raft_id(0, 1);
constexpr RaftId kPeerId = make_raft_id(1, 1);

// A voter in term 2, whose log has entries 1 and 2.
class RaftInstanceTest : public testing::Test, public ConsensusOutput, public RaftTransport {
 protected:
  static StoredConsensusState make_state() {
    StoredConsensusState state = make_bootstrap_state();
    state.metadata.term = 2;
    const Membership membership = {{kOwnId, true}, {kPeerId, true}, {make_raft_id(2, 1), true}};
    state.entries.push_back({2, EntryType::kMembership, encode<Encoding::kPositional>(membership)});
    return state;
  }

  static MessageHeader make_header(std::uint64_t term) { return {kPeerId, kOwnId, term}; }

  void send_consensus_message(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void store_restart_record(const RestartRecord& /*record*/) override {}
  void write_storage(std::uint64_t sequence, StorageWrite /*write*/) override {
    last_sequence_ = sequence;
    EXPECT_GE(recorded_term_, log_.get_metadata().term);
  }
  void record_term(std::uint64_t term) override { recorded_term_ = term; }
  void send_body(RaftId /*destination*/, const MessageBody& body) override { last_body_ = body; }
  bool is_id_reachable(RaftId /*destination*/) const override { return true; }

  void complete_writes(std::uint64_t sequence) {
    log_.complete_writes(sequence);
    raft_.record_durable_index();
  }

  std::uint64_t recorded_term_ = 2;
  std::uint64_t last_sequence_ = 0;
  MessageBody last_body_;
  ActiveClock clock_{{}, 1s};
  RaftLog log_{make_state(), *this};
  RaftInstance raft_{kOwnId, /*may_have_voted=*/false, log_, *this, 6ms, clock_};
};

TEST_F(RaftInstanceTest, RefusedPreVoteRevealsAHigherTerm) {
  raft_.start_campaign();
  raft_.receive_vote_result(make_header(7), {.election_term = 3, .is_pre_vote = true});
  EXPECT_EQ(log_.get_metadata().term, 7U);
}

TEST_F(RaftInstanceTest, FailedElectionIsFollowedByAPreVote) {
  raft_.start_campaign();
  raft_.receive_vote_result(make_header(2), {3, true, true});
  ASSERT_FALSE(std::get<VoteRequest>(last_body_).is_pre_vote);
  raft_.start_campaign();
  EXPECT_TRUE(std::get<VoteRequest>(last_body_).is_pre_vote);
  EXPECT_EQ(log_.get_metadata().term, 3U);
}

TEST_F(RaftInstanceTest, WriteOfReplacedEntriesAcknowledgesNothing) {
  raft_.receive_append(make_header(2), {{2, 2}, 0, {{2}, {2}}}, {});
  const std::uint64_t replaced_sequence = last_sequence_;
  raft_.receive_append(make_header(3), {{2, 2}, 0, {{3}, {3}}}, {});
  complete_writes(replaced_sequence);
  EXPECT_FALSE(std::holds_alternative<AppendResult>(last_body_));
  complete_writes(last_sequence_);
  EXPECT_EQ(std::get<AppendResult>(last_body_).last_index, 4U);
}

TEST_F(RaftInstanceTest, AppendBeforeTheSnapshotIsAccepted) {
  raft_.receive_append(make_header(2), {{2, 2}, 5, {{2}, {2}, {2}}}, {});
  complete_writes(last_sequence_);
  raft_.compact_log({{2, 5}, raft_.get_membership()}, 1);
  raft_.receive_append(make_header(2), {{2, 2}, 6, {{2}}}, {2, 5});
  EXPECT_EQ(std::get<AppendResult>(last_body_).rejected_index, 0U);
  EXPECT_EQ(std::get<AppendResult>(last_body_).last_index, 5U);
}

TEST_F(RaftInstanceTest, TruncatedMembershipGivesWayToThePreviousOne) {
  const Membership first = raft_.get_membership();
  raft_.record_membership_applied(2, first);
  Membership second = first;
  second.push_back({make_raft_id(2, 3)});
  Membership third = second;
  third.back().is_voter = true;
  raft_.receive_append(
      make_header(2),
      {{2, 2}, 2, {{2, EntryType::kMembership, encode<Encoding::kPositional>(second)}}}, {2, 2});
  // The commit of the second membership is first reported by the request that carries the third.
  raft_.receive_append(
      make_header(2),
      {{2, 3}, 3, {{2, EntryType::kMembership, encode<Encoding::kPositional>(third)}}}, {2, 2});
  raft_.record_membership_applied(3, second);
  EXPECT_EQ(raft_.get_membership(), third);
  raft_.receive_append(make_header(3), {{2, 3}, 3, {{3}}}, {2, 3});
  EXPECT_EQ(raft_.get_membership(), second);
}

TEST_F(RaftInstanceTest, ReplayAfterARestartKeepsThePreviousMembership) {
  std::vector<Membership> memberships(3, raft_.get_membership());
  for (const std::size_t index : {1, 2}) {
    memberships[index].push_back({make_raft_id(2, 2 * index)});
    log_.append_entries(2 + index, {{2, EntryType::kMembership,
                                     encode<Encoding::kPositional>(memberships[index])}});
  }
  RaftInstance restarted(kOwnId, /*may_have_voted=*/true, log_, *this, 6ms, clock_);
  restarted.record_membership_applied(2, memberships[0]);
  restarted.receive_append(make_header(3), {{2, 3}, 2, {{3}}}, {2, 2});
  EXPECT_EQ(restarted.get_membership(), memberships[1]);
}

TEST_F(RaftInstanceTest, SnapshotOfUnsyncedEntriesDoesNotAcknowledgeThem) {
  raft_.receive_append(make_header(2), {{2, 2}, 0, {{2}, {2}}}, {});
  raft_.receive_snapshot(make_header(2), {{2, 4}, raft_.get_membership()});
  EXPECT_EQ(std::get<AppendResult>(last_body_).last_index, 2U);
}

TEST_F(RaftInstanceTest, CommitNoticeNeedsTheSameEntry) {
  raft_.receive_append(make_header(3), {{2, 2}, 0, {{2}}}, {});
  raft_.receive_commit_notice(make_header(3), {{3, 3}});
  EXPECT_EQ(raft_.get_commit_index(), 1U);
  raft_.receive_commit_notice(make_header(3), {{2, 3}});
  EXPECT_EQ(raft_.get_commit_index(), 3U);
}

}  // namespace
}  // namespace tfb
