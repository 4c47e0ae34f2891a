// A sender restarts with a piece that is stamped with run 1, and that an earlier process has sent
// in run 2, which continues run 1. A recovery has lost both runs.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "sender/decision_journal.h"
#include "sender/sender.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PieceHandle kLostHandle{42};
constexpr std::uint64_t kSeriesToken = 9;
constexpr FrameKey kStampedKey{1, 30};
constexpr FrameIdentity kFrame{{2, 30}, RunUid{22}, FrameDigest{7}};
constexpr LogPoint kLostPoint{EpochId{5}, 100};

RunInfo make_run(RunId run_id, RunUid run_uid) {
  return {.run_id = run_id, .senders = {SenderId{0}}, .run_uid = run_uid};
}

class LostSeriesTest : public testing::Test, SenderOutput {
 protected:
  LostSeriesTest() {
    lost_.summary.lineage.epoch_id = kLostPoint.epoch_id;
    lost_.summary.runs.record_descriptor({make_run(1, RunUid{11})});
    lost_.summary.runs.record_descriptor({make_run(2, kFrame.run_uid)});
    lost_.run_catalog.entries = {{1, {.next_run_id = 2}},
                                 {2, {.previous_run_id = 1, .boundary = 20}}};
    lost_.summary.unreleased_frames[kFrame.key].frame_digest = kFrame.frame_digest;
    recovered_.summary.lineage.epoch_id = EpochId{6};
    recovered_.merged_points.add_point(kLostPoint);
  }

  // The log has restored the frame, and run 2 without its boundary.
  void restore_frame(RunUid first_run_uid) {
    recovered_.summary.runs.record_descriptor({make_run(1, first_run_uid)});
    recovered_.summary.runs.record_descriptor({make_run(2, kFrame.run_uid)}, /*is_restored=*/true);
    recovered_.run_catalog.entries = {{1, {}}, {2, {.lost_series_id = 1}}};
    recovered_.summary.unreleased_frames = lost_.summary.unreleased_frames;
    recovered_.history.record_outcome(2, {30, 30}, Outcome::kSaved);
    recovered_.included_run_ids = {2};
    recovered_.unreleased_frames = {kFrame.key};
  }

  void restart_sender() {
    DecisionJournal(journal_).record_snapshot(lost_);
    Sender sender({.process_token = kSeriesToken, .journal_memory = journal_}, *this);
    const TimePoint now{1h};
    sender.add_piece({.handle = kLostHandle, .key = kStampedKey, .is_recovered = true}, now);
    ASSERT_TRUE(sender.receive_message(0, encode(SenderMessage{recovered_}), now));
  }

  SenderSnapshot lost_{.position = kLostPoint.position};
  SenderSnapshot recovered_{200, Incarnation{199}, kSeriesToken};
  std::vector<Outcome> outcomes_;
  std::vector<PieceHandle> releases_;
  std::vector<FrameIdentity> quarantined_frames_;

 private:
  void send_to_replica(ReplicaIndex /*replica*/, ByteView /*message*/) override {}
  void start_transfer(const Transfer& /*transfer*/) override {}
  void end_transfer(AttemptId /*attempt*/) override {}
  void report_outcome(PieceHandle /*piece*/, Outcome outcome) override {
    outcomes_.push_back(outcome);
  }
  void release_piece(PieceHandle piece) override { releases_.push_back(piece); }
  void quarantine_piece(PieceHandle /*piece*/, const FrameIdentity& frame) override {
    quarantined_frames_.push_back(frame);
  }
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView /*state*/) override {}

  Bytes journal_ = Bytes(8 << 10);
};

TEST_F(LostSeriesTest, PieceOfARestoredFrameStaysIfAnotherRunHasItsStampedId) {
  restore_frame(RunUid{33});
  restart_sender();
  EXPECT_THAT(outcomes_, ElementsAre(Outcome::kSaved));
  EXPECT_THAT(releases_, IsEmpty());
}

TEST_F(LostSeriesTest, PieceStaysIfAnEarlierRecoveryHasAlreadyLostTheBoundary) {
  lost_.run_catalog.entries = {{1, {}}, {2, {.lost_series_id = 1}}};
  restore_frame(RunUid{33});
  restart_sender();
  EXPECT_THAT(outcomes_, ElementsAre(Outcome::kSaved));
  EXPECT_THAT(releases_, IsEmpty());
}

TEST_F(LostSeriesTest, PieceBecomesAFileIfAnotherRunHasTheIdOfItsFrame) {
  recovered_.summary.runs.record_descriptor({make_run(1, RunUid{11})});
  recovered_.summary.runs.record_descriptor({make_run(2, RunUid{33})});
  recovered_.run_catalog.entries = {{1, {}}, {2, {}}};
  recovered_.conflicting_frames = {kFrame};
  restart_sender();
  EXPECT_THAT(quarantined_frames_, ElementsAre(kFrame));
  EXPECT_THAT(releases_, testing::SizeIs(1));
}

}  // namespace
}  // namespace tfb
