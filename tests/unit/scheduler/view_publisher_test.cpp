#include "scheduler/distribution/view_publisher.h"

#include <gmock/gmock.h>

#include "cluster_fixture.h"
#include "receiver/view_journal.h"
#include "recorded_output.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RunId kLostRunId = kRunId + 1;
constexpr FrameKey kLowKey{kLostRunId, 2};
constexpr FrameKey kHighKey{kLostRunId, 7};
constexpr LogPosition kLostPosition = 50;

struct ViewOutput : RecordedOutput {
  void send_to_node(ConnectionId /*connection*/, ByteView message) override {
    views.push_back(std::get<ReceiverView>(decode<ReceiverMessage>(message).value()));
  }

  std::vector<ReceiverView> views;
};

// The receiver's journal has two saved frames of a run that a recovery has lost.
class ViewPublisherTest : public testing::Test {
 protected:
  ViewPublisherTest() {
    journal_->record_view(
        {.position = kLostPosition,
         .frames = {{.key = kLowKey, .is_saved = true}, {.key = kHighKey, .is_saved = true}}},
        {});
    apply_to_state(RecordLoss{.min_position = 100});
    apply_to_state(RecordLoss{.known_position = kLostPosition});
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = 0}});
    }
  }

  void apply_to_state(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects));
    for (const ReceiverId id : effects.changed_receivers) publisher_.mark_changed(id);
  }

  void start_run(FrameId first_frame_id, bool is_start_open) {
    apply_to_state(RunChanged{{kLostRunId, RunState::kRunning, first_frame_id, {}, {SenderId{0}}}});
    if (is_start_open) apply_to_state(SetRunStart{kLostRunId});
  }

  // Returns the number of views that the receiver gets.
  std::size_t exchange_views() {
    publisher_.send_views();
    for (const ReceiverView& view : output_.views) {
      journal_->record_view(view, journal_->find_orphaned_frames(view));
    }
    return std::exchange(output_.views, {}).size();
  }

  void restart_receiver() {
    journal_.emplace(journal_memory_);
    publisher_.add_subscriber(ConnectionId{1},
                              {state_.receivers[0].profile.name, journal_->get_knowledge()});
    ASSERT_EQ(exchange_views(), 1);
  }

  std::vector<FrameKey> get_conflicts() const {
    return journal_->get_knowledge().conflicting_frames;
  }

  ClusterState state_ = make_running_cluster(1, {1, 1});
  ViewOutput output_;
  ViewPublisher publisher_{state_, output_};
  Bytes journal_memory_ = Bytes(kReceiverJournalBytes);
  std::optional<ViewJournal> journal_{std::in_place, journal_memory_};
};

TEST_F(ViewPublisherTest, SettledStartSendsItsConflictsToAnUnchangedReceiver) {
  start_run(0, /*is_start_open=*/true);
  restart_receiver();
  EXPECT_THAT(get_conflicts(), IsEmpty());
  EXPECT_EQ(exchange_views(), 0);
  apply_to_state(SetRunStart{kLostRunId, 5});
  EXPECT_EQ(exchange_views(), 1);
  EXPECT_THAT(get_conflicts(), ElementsAre(kHighKey));
  EXPECT_EQ(exchange_views(), 0);
}

TEST_F(ViewPublisherTest, LaterSubscriptionsGetTheConflictsOfOrphanedFrames) {
  start_run(0, /*is_start_open=*/true);
  for (int count = 0; count < 3; ++count) restart_receiver();
  ASSERT_THAT(get_conflicts(), IsEmpty());
  apply_to_state(SetRunStart{kLostRunId, 5});
  restart_receiver();
  EXPECT_THAT(get_conflicts(), ElementsAre(kHighKey));
}

TEST_F(ViewPublisherTest, SaveOnAnotherReceiverIsAConflictWhileTheStartIsOpen) {
  start_run(0, /*is_start_open=*/true);
  restart_receiver();
  apply_to_state(AssignFrame{kLowKey, ReceiverId{1}, state_.receivers[1].incarnation, 1, 1});
  apply_to_state(SaveFrame{kLowKey, state_.frames.at(kLowKey).attempt});
  exchange_views();
  EXPECT_THAT(get_conflicts(), ElementsAre(kLowKey));
}

// The subscription's RecordLostRun is only proposed if it reaches the leader.
TEST_F(ViewPublisherTest, RunThatStartsAfterTheSubscriptionIsAConflict) {
  restart_receiver();
  start_run(0, /*is_start_open=*/false);
  exchange_views();
  EXPECT_THAT(get_conflicts(), ElementsAre(kLowKey, kHighKey));
}

TEST_F(ViewPublisherTest, FrameOfALaterLossHasItsOwnPosition) {
  restart_receiver();
  ASSERT_EQ(journal_->get_knowledge().journal_position, kLostPosition);
  const FrameKey key{kLostRunId, 9};
  journal_->record_view({.position = 200, .frames = {{.key = key, .is_saved = true}}}, {kLowKey});
  journal_->record_view({.position = 300}, {key});
  EXPECT_EQ(journal_->get_knowledge().journal_position, 200);
}

TEST_F(ViewPublisherTest, OlderOrphanedFrameMakesNoFrameOfALaterLossAConflict) {
  start_run(10, /*is_start_open=*/false);
  restart_receiver();
  const FrameKey key{kLostRunId, 12};
  const LogPosition save_position = state_.position + 10;
  journal_->record_view({.position = save_position, .frames = {{.key = key, .is_saved = true}}},
                        {kLowKey});
  apply_to_state(RecordLoss{.min_position = save_position + 100});
  apply_to_state(RecordLoss{.known_position = save_position});
  restart_receiver();
  ASSERT_THAT(journal_->get_knowledge().orphaned_frames, ElementsAre(kLowKey, key));
  ASSERT_THAT(get_conflicts(), IsEmpty());
  restart_receiver();
  EXPECT_THAT(get_conflicts(), IsEmpty());
}

TEST_F(ViewPublisherTest, FrameOfALaterLossHidesNoConflictOfAnOlderOrphanedFrame) {
  start_run(0, /*is_start_open=*/true);
  restart_receiver();
  const FrameKey key{kLostRunId, 12};
  const LogPosition save_position = state_.position + 10;
  journal_->record_view({.position = save_position, .frames = {{.key = key, .is_saved = true}}},
                        {kLowKey, kHighKey});
  apply_to_state(RecordLoss{.min_position = save_position + 100});
  apply_to_state(RecordLoss{.known_position = save_position});
  // The keys are in slot order, and kLowKey has been released.
  journal_->record_view({.position = state_.position}, {key, kHighKey});
  restart_receiver();
  apply_to_state(SetRunStart{kLostRunId, 5});
  restart_receiver();
  EXPECT_THAT(get_conflicts(), ElementsAre(kHighKey));
}

TEST_F(ViewPublisherTest, RecordWithoutLostPositionsKeepsItsSinglePosition) {
  Bytes record = encode(NodeKnowledge{.position = state_.position,
                                      .journal_position = kLostPosition,
                                      .orphaned_frames = {kLowKey}});
  record.resize(record.size() - 2);  // Without lost_positions and copy_token.
  RecordJournal(journal_memory_).begin_segment(record);
  restart_receiver();
  start_run(0, /*is_start_open=*/false);
  restart_receiver();
  EXPECT_THAT(get_conflicts(), ElementsAre(kLowKey));
}

// Release 0.2.0 recorded no lost position for its orphaned frames.
TEST_F(ViewPublisherTest, OrphanedFrameOfTheEarlierReleaseConflictsWithALaterRun) {
  RecordJournal(journal_memory_)
      .begin_segment(
          encode(NodeKnowledge{.position = state_.position, .orphaned_frames = {kLowKey}}));
  start_run(0, /*is_start_open=*/false);
  restart_receiver();
  ASSERT_THAT(journal_->get_knowledge().orphaned_frames, ElementsAre(kLowKey));
  EXPECT_THAT(get_conflicts(), ElementsAre(kLowKey));
}

TEST_F(ViewPublisherTest, OrphanedFrameOfTheEarlierReleaseDoesNotConflictWithItsOwnRun) {
  start_run(0, /*is_start_open=*/false);
  RecordJournal(journal_memory_)
      .begin_segment(
          encode(NodeKnowledge{.position = state_.position, .orphaned_frames = {kLowKey}}));
  restart_receiver();
  ASSERT_THAT(journal_->get_knowledge().orphaned_frames, ElementsAre(kLowKey));
  EXPECT_THAT(get_conflicts(), ElementsAre());
}

}  // namespace
}  // namespace tfb
