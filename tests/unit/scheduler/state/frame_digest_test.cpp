#include "protocol/frame_digest.h"

#include <set>

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kPeer{1};
constexpr FrameDigest kDigest{5};
constexpr FrameDigest kOtherDigest{6};

TEST(FrameDigest, DependsOnEveryFieldExceptOffsetsAndOrder) {
  const auto compute_digest = [](FrameKey key, const std::vector<PieceLocation>& pieces) {
    return compute_frame_digest(key, pieces);
  };
  const PieceLocation first{SenderId{0}, 0, 10, 100};
  const PieceLocation second{SenderId{1}, 64, 10, 200};
  const FrameDigest digest = compute_digest({1, 2}, {first, second});
  EXPECT_EQ(compute_digest({1, 2}, {{SenderId{1}, 0, 10, 200}, first}), digest);
  const std::set digests{
      digest,
      compute_digest({2, 2}, {first, second}),
      compute_digest({1, 3}, {first, second}),
      compute_digest({1, 2}, {first}),
      compute_digest({1, 2}, {first, {SenderId{2}, 64, 10, 200}}),
      compute_digest({1, 2}, {first, {SenderId{1}, 64, 11, 200}}),
      compute_digest({1, 2}, {{SenderId{0}, 0, 10, 200}, {SenderId{1}, 64, 10, 100}})};
  EXPECT_EQ(digests.size(), 7);
}

class SavedDigestTest : public testing::Test {
 protected:
  bool commit_command(const Command& command) { return apply_command(state_, command, effects_); }
  Incarnation get_incarnation(ReceiverId id) const { return state_.get_receiver(id).incarnation; }

  AttemptId open_attempt(const Command& command) {
    EXPECT_TRUE(commit_command(command));
    return AttemptId{state_.position};
  }

  void save_frame(FrameDigest digest) {
    const AttemptId attempt =
        open_attempt(AssignFrame{kKey, kOwner, get_incarnation(kOwner), 1, 1});
    ASSERT_TRUE(commit_command(SaveFrame{kKey, attempt, {}, digest}));
  }

  template <typename Save>
  void expect_only_saved_digest(Save save) {
    for (const FrameDigest digest : {FrameDigest{}, kOtherDigest, kDigest}) {
      save.frame_digest = digest;
      EXPECT_EQ(commit_command(save), digest == kDigest);
    }
  }

  ClusterState state_ = make_running_cluster(2, {1, 1});
  Effects effects_;
};

TEST_F(SavedDigestTest, RefetchNeedsIt) {
  save_frame(kDigest);
  expect_only_saved_digest(
      SaveFrame{kKey, open_attempt(RefetchFrame{kKey, get_incarnation(kOwner)})});
}

TEST_F(SavedDigestTest, BackupNeedsIt) {
  save_frame(kDigest);
  expect_only_saved_digest(SaveBackup{kKey, open_attempt(AssignBackup{kKey, kPeer})});
}

TEST_F(SavedDigestTest, MoveNeedsIt) {
  save_frame(kDigest);
  expect_only_saved_digest(
      FinishMove{kKey, open_attempt(BeginMove{kKey, kPeer, get_incarnation(kPeer), 1})});
}

TEST_F(SavedDigestTest, OnlyTheOwnersFirstReportSetsThatOfAnEarlierFormat) {
  save_frame({});
  EXPECT_FALSE(commit_command(RecordDigest{kKey, get_incarnation(kPeer), kOtherDigest}));
  EXPECT_TRUE(commit_command(RecordDigest{kKey, get_incarnation(kOwner), kDigest}));
  EXPECT_FALSE(commit_command(RecordDigest{kKey, get_incarnation(kOwner), kOtherDigest}));
  ASSERT_TRUE(commit_command(ReleaseFrame{kKey, get_incarnation(kOwner)}));
  EXPECT_EQ(std::get<FrameReleased>(effects_.events.back()).frame_digest, kDigest);
}

}  // namespace
}  // namespace tfb
