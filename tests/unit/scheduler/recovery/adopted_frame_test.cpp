#include "leader_fixture.h"
#include "scheduler/state/claim_rules.h"

namespace tfb {
namespace {

constexpr ClusterUid kClusterUid{5};
constexpr ReceiverId kClaimant{1};

// The log lacks the run of `claim_`.
class AdoptedFrameTest : public LeaderTest {
 protected:
  AdoptedFrameTest() {
    is_reconstruction_stalled_ = true;
    proposer_.emplace(make_running_cluster(kSenderCount, {1, 1}),
                      BeginTerm{.term = 1, .epoch_id = EpochId{to_integer(kClusterUid)}}, farm_,
                      timing_, now_, now_);
    advance_by(10ms);
  }

  const ClusterState& get_state() const { return proposer_->get_state(); }

  AttachCopy make_copy(ReceiverId receiver_id) const {
    return {receiver_id, get_state().get_receiver(receiver_id).incarnation, claim_};
  }

  void adopt_slot() {
    claim_.is_run_journaled = true;
    ASSERT_TRUE(proposer_->propose_command(AdoptFrame{make_copy(kOwner)}, now_));
  }

  CopyClaim claim_{.key = {kRunId + 1, 0},
                   .run_uid = RunUid{9},
                   .frame_digest = FrameDigest{3},
                   .frame_bytes = 128,
                   .payload_bytes = 100,
                   .is_saved = true};
};

TEST_F(AdoptedFrameTest, BackupWithoutAJournalIsAdoptedOnlyByItsOwnCluster) {
  claim_.backup_attempt = AttemptId{1};
  EXPECT_FALSE(can_adopt_frame(get_state(), claim_));
  claim_.origin.cluster_uid = ClusterUid{6};
  EXPECT_FALSE(can_adopt_frame(get_state(), claim_));
  claim_.origin.cluster_uid = kClusterUid;
  EXPECT_TRUE(can_adopt_frame(get_state(), claim_));
}

TEST_F(AdoptedFrameTest, FrameThatItsOwnerCannotRefetchIsAssignedOnceABackupIsKnown) {
  adopt_slot();
  ASSERT_TRUE(proposer_->propose_command(RefetchFrame{.key = claim_.key,
                                                      .incarnation = make_copy(kOwner).incarnation,
                                                      .view_position = get_state().position},
                                         now_));
  advance_by(1s);
  ASSERT_EQ(get_state().frames.at(claim_.key).receiver_id, std::nullopt);

  claim_.backup_attempt = AttemptId{1};
  ASSERT_TRUE(proposer_->propose_command(make_copy(kClaimant), now_));
  advance_by(1s);
  EXPECT_NE(get_state().frames.at(claim_.key).receiver_id, std::nullopt);
}

TEST_F(AdoptedFrameTest, OnlyASavedSlotTakesTheFrameFromAnOwnerThatIsDown) {
  adopt_slot();
  silent_receivers_ = {kOwner};
  claim_.is_saved = false;
  edit_report_ = [&](ReceiverReport& report) { report.claims = {claim_}; };
  advance_by(5 * kReceiverHeartbeatPeriod);
  EXPECT_EQ(get_state().frames.at(claim_.key).receiver_id, kOwner);

  claim_.is_saved = true;
  advance_by(10ms);
  EXPECT_EQ(get_state().frames.at(claim_.key).receiver_id, kClaimant);
}

}  // namespace
}  // namespace tfb
