// A forced recovery loses a save that only the frame's receiver has learned of.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replica_copy.h"

namespace tfb::simulation {
namespace {

using testing::ElementsAre;

class UnrecordedSaveTest : public testing::Test {
 protected:
  // Returns after the receiver has offered the frame and has been removed.
  void SetUp() override {
    cluster_.environment.run_for(3s);
    for (ForkingReceiver& receiver : cluster_.receivers) receiver.has_worker = false;
    const StartRunRequest request{.first_frame_id = 0, .allow_unready_receivers = true};
    ASSERT_EQ(cluster_.execute_command({"start", request}, 20s).status, CommandStatus::kDone);
    cluster_.environment.run_for(1s);
    log_ = cluster_.replicas[0].log;
    ledger_ = cluster_.replicas[0].ledger;
    cluster_.publish_frame({1, 0}, 0);
    run_until([&] { return get_frame().sending_senders.size() == cluster_.senders.size(); });
    std::vector<const Host*> replicas;
    std::vector<const Host*> senders;
    for (const Host& replica : cluster_.replicas) replicas.push_back(&replica);
    for (const Host& sender : cluster_.senders) senders.push_back(&sender);
    const auto rule = cluster_.network.add_rule({{replicas.begin(), replicas.end()},
                                                 {senders.begin(), senders.end()},
                                                 {.is_blocked = true}});
    const auto has_offer = [](const ForkingReceiver& receiver) {
      return !receiver.slots.empty() && receiver.slots.begin()->second.was_offered;
    };
    run_until([&] { return std::ranges::any_of(cluster_.receivers, has_offer); });
    owner_ = &*std::ranges::find_if(cluster_.receivers, has_offer);
    remove_owner();
    for (ForkingReplica& replica : cluster_.replicas) replica.kill_process();
    for (ForkingSender& sender : cluster_.senders) {
      sender.kill_process();
      sender.start_process();
    }
    cluster_.network.remove_rule(rule);
    for (ForkingReceiver& receiver : cluster_.receivers) receiver.has_worker = true;
    ASSERT_TRUE(get_frame().outcomes.empty());
  }

  virtual void remove_owner() { owner_->kill_process(); }

  const PublishedFrame& get_frame() const { return cluster_.checker.frames.at(0); }

  void run_until(const std::function<bool()>& condition) {
    for (int count = 0; !condition(); ++count) {
      require_property(count < 100'000, "the condition is false after 1 s");
      cluster_.environment.run_for(10us);
    }
  }

  void recover_cluster() {
    recover_from_copy(cluster_, log_, ledger_);
    cluster_.environment.run_for(5s);
  }

  ForkingCluster cluster_{/*seed=*/1, kSenderJournalBytes};
  StoredConsensusState log_;
  std::vector<LedgerRecord> ledger_;
  ForkingReceiver* owner_ = nullptr;
};

TEST_F(UnrecordedSaveTest, FrameOfAnAbsentReceiverIsDeliveredOnceFromItsPieces) {
  recover_cluster();
  EXPECT_THAT(get_frame().outcomes, ElementsAre(Outcome::kSaved));
  EXPECT_EQ(get_frame().delivery_count, 1);
  EXPECT_EQ(get_frame().unmarked_delivery_count, 0);
  owner_->start_process();
  cluster_.environment.run_for(5s);
  EXPECT_EQ(get_frame().delivery_count, 1);
  EXPECT_TRUE(owner_->slots.empty());
  EXPECT_FALSE(get_frame().is_quarantined);
}

TEST_F(UnrecordedSaveTest, FrameIsNotReportedAsSavedIfASenderHasLostItsPiece) {
  ForkingSender& sender = cluster_.senders.front();
  sender.kill_process();
  sender.pieces.clear();
  sender.start_process();
  recover_cluster();
  EXPECT_THAT(get_frame().outcomes, ElementsAre(Outcome::kUnknown));
  for (const ForkingSender& other : cluster_.senders) EXPECT_TRUE(other.quarantined_pieces.empty());
}

TEST_F(UnrecordedSaveTest, EverySenderKeepsItsPieceAsAFileIfOneOfThemIsAbsent) {
  ForkingSender& absent_sender = cluster_.senders.front();
  absent_sender.kill_process();
  recover_cluster();
  absent_sender.start_process();
  cluster_.environment.run_for(5s);
  EXPECT_THAT(get_frame().outcomes, ElementsAre(Outcome::kUnknown));
  for (const ForkingSender& sender : cluster_.senders) {
    EXPECT_THAT(sender.quarantined_pieces, ElementsAre(0));
    EXPECT_TRUE(sender.pieces.empty());
  }
}

// An expected failure: nothing builds the frame from the senders' files.
TEST_F(UnrecordedSaveTest, KnownIssueFrameIsNotDeliveredIfOneSenderIsAbsent) {
  ForkingSender& absent_sender = cluster_.senders.front();
  absent_sender.kill_process();
  recover_cluster();
  absent_sender.start_process();
  cluster_.environment.run_for(5s);
  const auto delivery_count = get_frame().delivery_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivery_count, 1), "delivery_count");
}

class CutOffOwnerTest : public UnrecordedSaveTest {
 protected:
  void remove_owner() override {
    for (const Host& replica : cluster_.replicas) {
      cluster_.network.add_rule({{&replica}, {owner_}, {.is_blocked = true}});
      cluster_.network.add_rule({{owner_}, {&replica}, {.is_blocked = true}});
    }
  }
};

TEST_F(CutOffOwnerTest, ItsDeliveryAfterThatOfAnotherReceiverIsMarked) {
  owner_->has_worker = false;
  recover_cluster();
  ASSERT_EQ(get_frame().delivery_count, 1);
  owner_->has_worker = true;
  cluster_.environment.run_for(5s);
  EXPECT_EQ(get_frame().delivery_count, 2);
  EXPECT_EQ(get_frame().unmarked_delivery_count, 0);
}

}  // namespace
}  // namespace tfb::simulation
