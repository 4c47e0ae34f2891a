#include <random>

#include "large_state.h"
#include "recorded_output.h"
#include "scheduler/distribution/decision_stream.h"
#include "sender/snapshot_collector.h"

namespace tfb {
namespace {

constexpr ConnectionId kConnection{1};
constexpr std::size_t kMaxPartBytes = 200'000;

// One replica's stream, and the sender's side of its snapshots.
class SenderSnapshotTest : public testing::TestWithParam<FrameId> {
 protected:
  void subscribe_sender(std::uint64_t process_token = 1) {
    stream_.add_subscriber(kConnection, {.process_token = process_token});
  }

  // Returns the parts of one step.
  std::vector<SenderSnapshot> send_parts() {
    now_ += 1ms;
    stream_.send_batches(1, now_);
    std::vector<SenderSnapshot> parts;
    for (const SenderMessage& message : std::exchange(output_.messages, {})) {
      EXPECT_LT(encode(message).size(), kMaxPartBytes);
      if (const auto* part = std::get_if<SenderSnapshot>(&message)) parts.push_back(*part);
    }
    EXPECT_LE(parts.size(), 2);
    return parts;
  }

  void send_receipt(TimePoint now) {
    const auto receipt = collector_.take_receipt(now);
    if (!receipt) return;
    receipt_destinations_.push_back(receipt->replica);
    stream_.record_receipt(kConnection, receipt->message);
  }

  SenderSnapshot transfer_snapshot(const std::function<void()>& change_state) {
    for (const TimePoint deadline = now_ + 1s; now_ < deadline; change_state()) {
      for (SenderSnapshot& part : send_parts()) {
        if (auto snapshot = collector_.add_part(0, std::move(part))) return *snapshot;
      }
      send_receipt(now_);
    }
    ADD_FAILURE() << "the snapshot has no last part";
    return {};
  }

  // Releases, fetches again, or backs up some frames, and adds others.
  void change_frames(int change_count) {
    std::vector<LedgerEvent> events;
    const AttemptId attempt{++state_.position};
    for (; change_count > 0; --change_count) {
      const FrameKey key{kRunId, random_() % (2 * GetParam() + 100)};
      const std::uint64_t choice = random_() % 3;
      state_.frames[key] = {.is_saved = true, .frame_digest = FrameDigest{random_()}};
      if (choice == 0) {
        state_.frames.erase(key);
        events.emplace_back(FrameReleased{key});
      } else if (choice == 1) {
        state_.frames.at(key).receiver_id = ReceiverId{0};
        state_.frames.at(key).attempt = attempt;
        events.emplace_back(FrameAssigned{key, attempt});
      } else {
        state_.frames.at(key).copies.backups = {{ReceiverId{0}, attempt}};
        events.emplace_back(BackupAssigned{key, attempt});
      }
    }
    stream_.append_events(events);
  }

  void expect_present_state(const SenderSnapshot& snapshot) const {
    EXPECT_EQ(snapshot.position, state_.position);
    std::vector<FrameKey> keys;
    std::vector<AttemptKey> expected_attempts;
    std::vector<AttemptKey> expected_backups;
    for (const auto& [key, frame] : state_.frames) {
      keys.push_back(key);
      ASSERT_EQ(snapshot.summary.unreleased_frames.at(key).frame_digest, frame.frame_digest);
      if (frame.attempt != AttemptId{}) expected_attempts.push_back({key, frame.attempt});
      for (const BackupRecord& backup : frame.copies.backups)
        expected_backups.push_back({key, backup.attempt});
    }
    EXPECT_TRUE(snapshot.unreleased_frames == keys);
    EXPECT_EQ(snapshot.summary.unreleased_frames.size(), keys.size());
    const auto is_equal = [](const auto& open, AttemptKey expected) {
      return open.key == expected.key && open.attempt == expected.attempt;
    };
    EXPECT_TRUE(std::ranges::equal(snapshot.open_attempts, expected_attempts, is_equal));
    EXPECT_TRUE(std::ranges::equal(snapshot.open_backups, expected_backups, is_equal));
  }

  std::mt19937_64 random_{1};
  TimePoint now_{1h};
  ClusterState state_ = make_large_state(GetParam());
  RecordedOutput output_;
  DecisionStream stream_{state_, Timing(), output_};
  SnapshotCollector collector_{Timing()};
  std::vector<ReplicaIndex> receipt_destinations_;
};

INSTANTIATE_TEST_SUITE_P(FrameCounts, SenderSnapshotTest, testing::Values(25'000, 150'000));

TEST_P(SenderSnapshotTest, BoundedPartsAddUpToTheStateAtTheLastOne) {
  subscribe_sender();
  expect_present_state(transfer_snapshot([&] { change_frames(300); }));
}

TEST_P(SenderSnapshotTest, PausedSenderGetsFewPartsAndThenThePresentState) {
  subscribe_sender();
  std::size_t part_count = 0;
  for (int step = 0; step < 100; ++step, change_frames(300)) {
    for (SenderSnapshot& part : send_parts()) {
      ASSERT_FALSE(collector_.add_part(0, std::move(part)));
      ++part_count;
    }
  }
  EXPECT_EQ(part_count, 4);
  expect_present_state(transfer_snapshot([] {}));
}

TEST_P(SenderSnapshotTest, BeginsAgainAfterAChangeWithoutEvents) {
  subscribe_sender();
  bool is_changed = false;
  expect_present_state(transfer_snapshot([&] {
    if (receipt_destinations_.size() < 2 || std::exchange(is_changed, true)) return;
    state_.frames.erase({kRunId, 0});
    stream_.clear_backlog();
  }));
  EXPECT_TRUE(is_changed);
}

TEST_P(SenderSnapshotTest, UnregisteredProcessGetsNoFrames) {
  subscribe_sender(/*process_token=*/2);
  const SenderSnapshot snapshot = transfer_snapshot([] {});
  EXPECT_EQ(snapshot.process_token, 1);
  EXPECT_TRUE(snapshot.unreleased_frames.empty());
  EXPECT_TRUE(receipt_destinations_.empty());
}

TEST_P(SenderSnapshotTest, LastPartIsUselessWithoutEveryEarlierOne) {
  ASSERT_FALSE(collector_.add_part(0, {.is_last_part = false}));
  EXPECT_TRUE(collector_.can_add_part(0, {.part_index = 1}));
  EXPECT_FALSE(collector_.can_add_part(0, {.part_index = 2}));
  EXPECT_FALSE(collector_.can_add_part(1, {.part_index = 1}));
  collector_.discard_parts(0);
  EXPECT_FALSE(collector_.can_add_part(0, {.part_index = 1}));
}

TEST_P(SenderSnapshotTest, SenderAsksAnotherReplicaOnlyWhenTheFirstIsSilent) {
  for (const ReplicaIndex replica : {2, 1}) {
    ASSERT_FALSE(collector_.add_part(replica, {.is_last_part = false}));
    send_receipt(now_);
  }
  EXPECT_EQ(receipt_destinations_, (std::vector<ReplicaIndex>{2}));
  send_receipt(now_ + Timing().get_sender_timeout());
  EXPECT_EQ(receipt_destinations_, (std::vector<ReplicaIndex>{2, 1}));
}

}  // namespace
}  // namespace tfb
