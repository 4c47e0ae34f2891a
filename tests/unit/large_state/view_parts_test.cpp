#include <random>

#include "large_cluster.h"
#include "receiver/view_assembler.h"
#include "recorded_output.h"
#include "scheduler/distribution/committed_state.h"

namespace tfb {
namespace {

constexpr ReceiverId kReceiver{0};
constexpr std::size_t kMaxMessageBytes = 1 << 20;

class ViewPartsTest : public testing::Test, RecordedOutput {
 protected:
  void start_replica(const ClusterState& state) {
    committed_.restore_snapshot(encode(state));
    subscribe(ConnectionId{1});
  }
  void subscribe(ConnectionId connection) {
    committed_.get_views().add_subscriber(connection, {get_state().receivers[0].profile.name});
    send_views();
  }
  void apply_entry(const Command& command) {
    committed_.apply_entry(encode(CommandBatch{.commands = {command}}), true, TimePoint{1h});
  }
  void send_round() {
    committed_.get_views().send_views({}, [](PartitionIndex) { return 0.0; });
  }
  void send_views() {
    while (committed_.get_views().has_views_to_send()) send_round();
  }
  const ClusterState& get_state() const { return committed_.get_state(); }

  // The connection's view, in an order that does not depend on its parts.
  Bytes encode_view(ConnectionId connection) {
    ReceiverView view = views_.at(connection);
    std::ranges::sort(view.frames, {}, &ListedFrame::key);
    std::ranges::sort(view.backups, {}, &ListedFrame::attempt);
    return encode(std::pair(view.frames, view.backups));
  }

  Command draw_command(std::mt19937_64& random) const {
    const ClusterState& state = get_state();
    const FrameKey key{kRunId, random() % 6000};
    const FrameRecord* frame = state.find_frame(key);
    const auto other_id = static_cast<ReceiverId>(random() % 2);
    if (frame == nullptr || !frame->receiver_id)
      return make_assignment(state, key.frame_id, other_id);
    const Incarnation incarnation = state.get_receiver(*frame->receiver_id).incarnation;
    switch (random() % 9) {
      case 0:
        return RevokeAttempt{key, frame->attempt};
      case 1:
        return DropFrames{kRunId, {key.frame_id, key.frame_id + 3}, Outcome::kNoCredit};
      case 2:
        return ReleaseFrame{key, incarnation};
      case 3:
        return RefetchFrame{key, incarnation};
      case 4:
        return BeginMove{.key = key,
                         .receiver_id = other_id,
                         .incarnation = state.get_receiver(other_id).incarnation,
                         .credit_limit = UINT64_MAX};
      case 5:
        return DeferDelivery{key, !state.deferrals.contains(key)};
      case 6:
        return AssignBackup{key, other_id};
      default:
        return make_save(state, key.frame_id);
    }
  }

  std::map<ConnectionId, ReceiverView> views_;
  std::size_t byte_count_ = 0;

 private:
  void send_to_node(ConnectionId connection, ByteView message) override {
    EXPECT_LE(message.size(), kMaxMessageBytes);
    byte_count_ += message.size();
    ViewAssembler& assembler =
        assemblers_.try_emplace(connection, get_state().list_sender_names()).first->second;
    auto decoded = decode<ReceiverMessage>(message).value();
    if (auto* view = std::get_if<ReceiverView>(&decoded)) {
      ASSERT_TRUE(assembler.unpack_view(*view));
      views_[connection] = std::move(*view);
      return;
    }
    const bool is_complete = std::get<ViewPart>(decoded).is_complete;
    const ReceiverView* view = assembler.add_part(std::get<ViewPart>(std::move(decoded)));
    ASSERT_NE(view, nullptr);
    if (is_complete) views_[connection] = *view;
  }

  std::map<ConnectionId, ViewAssembler> assemblers_;
  Timing timing_;
  FarmMonitor farm_{timing_};
  CommittedState committed_{farm_, timing_, *this};
};

TEST_F(ViewPartsTest, BytesForANewFrameDoNotGrowWithTheHeldFrames) {
  std::vector<std::size_t> byte_counts;
  for (const FrameId held_count : {200, 4000}) {
    ClusterState state = make_large_cluster(3, 1);
    save_frames(state, {0, held_count - 1}, kReceiver);
    start_replica(state);
    byte_count_ = 0;
    apply_entry(make_assignment(get_state(), held_count, kReceiver));
    send_views();
    apply_entry(make_save(get_state(), held_count));
    send_views();
    EXPECT_EQ(views_.at(ConnectionId{1}).frames.size(), held_count + 1);
    byte_counts.push_back(byte_count_);
  }
  EXPECT_LT(byte_counts[1], 2 * byte_counts[0]);
}

TEST_F(ViewPartsTest, FetchOfEverySlotFromManySendersIsListedInBoundedMessages) {
  constexpr std::size_t kSenderCount = 1000;
  ClusterState state = make_large_cluster(kSenderCount, 1);
  for (std::size_t index = 0; index < kSenderCount; ++index)
    state.senders[index].profile.name = std::string(60, 's') + std::to_string(index);
  state.listed_sender_count = kSenderCount;
  save_frames(state, {0, kMaxSlotCount - 1}, kReceiver);
  for (const FrameKey key : std::vector(state.receivers[0].frames)) {
    Effects effects;
    ASSERT_TRUE(apply_command(state, RefetchFrame{key, state.receivers[0].incarnation}, effects));
  }
  start_replica(state);
  const ReceiverView& view = views_.at(ConnectionId{1});
  ASSERT_EQ(view.frames.size(), kMaxSlotCount);
  for (const ListedFrame& frame : view.frames)
    ASSERT_EQ(frame.senders, state.get_senders(frame.key));
}

TEST_F(ViewPartsTest, PartsAddUpToTheViewOfANewSubscriber) {
  std::mt19937_64 random(1);
  ClusterState state = make_large_cluster(3, 2);
  save_frames(state, {0, 2999}, kReceiver);
  start_replica(state);
  for (int check = 0; check < 20; ++check) {
    for (int count = 0; count < 500; ++count) {
      apply_entry(draw_command(random));
      if (random() % 8 == 0) send_round();
    }
    subscribe(ConnectionId{2});
    ASSERT_EQ(encode_view(ConnectionId{1}), encode_view(ConnectionId{2}));
    ClusterState indexed = get_state();
    index_open_attempts(indexed);
    ASSERT_TRUE(std::ranges::is_permutation(indexed.receivers[0].open_attempts,
                                            get_state().receivers[0].open_attempts));
  }
  EXPECT_FALSE(views_.at(ConnectionId{1}).backups.empty());
  EXPECT_FALSE(get_state().moves.empty());
}

TEST(ViewAssemblerTest, RefusesAPartWithoutItsPredecessors) {
  ViewAssembler assembler({});
  EXPECT_EQ(assembler.add_part({}), nullptr);
  EXPECT_NE(assembler.add_part({.is_first = true}), nullptr);
  EXPECT_NE(assembler.add_part({}), nullptr);
  assembler.discard_parts(0);
  EXPECT_EQ(assembler.add_part({}), nullptr);
}

TEST(OpenAttemptsTest, AreDerivedForASnapshotOfFormatVersion4) {
  ClusterState state = make_large_cluster(1, 1);
  Effects effects;
  ASSERT_TRUE(apply_command(state, make_assignment(state, 0, kReceiver), effects));
  state.format_version = 4;
  state.receivers[0].open_attempts.clear();
  EXPECT_TRUE(decode_snapshot(encode(state)).has_unsaved_frame(kReceiver));
}

}  // namespace
}  // namespace tfb
