// Where a receiver with buffer_bytes builds its frames.
#include "copies_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReceiverExtentTest : public ReceiverCopiesTest {
 protected:
  void start_with_buffer(std::vector<StoredSlot> stored_slots = {}) {
    receiver_.emplace(ReceiverOptions{.profile = {.slot_count = kMaxSlotCount,
                                                  .slot_bytes = 1024,
                                                  .capacity_hz = 1,
                                                  .buffer_bytes = 1024},
                                      .sender_count = 3,
                                      .process_token = kToken,
                                      .stored_slots = std::move(stored_slots)},
                      output_);
  }

  static ListedFrame create_attempt(FrameId frame_id, Extent extent) {
    return {.key = {1, frame_id},
            .attempt = AttemptId{10 + frame_id},
            .frame_bytes = extent.size_bytes,
            .extent = extent};
  }

  // A worker holds a frame that the log does not list.
  void start_with_held_extent(Extent extent) {
    output_.is_slot_held = true;
    start_with_buffer({{.slot_index = 7, .state = StoredSlotState::kHeld, .extent = extent}});
  }
};

TEST_F(ReceiverExtentTest, FrameTakesOverTheExtentOfAnAttemptThatTheSameViewRevokes) {
  start_with_buffer();
  receive_view({create_attempt(0, {256, 512})});
  receive_view({create_attempt(1, {512, 512})});
  EXPECT_EQ(output_.cleared_slot_count, 1);
  EXPECT_EQ(output_.assemblies.at(1).extent, (Extent{512, 512}));
  EXPECT_THAT(output_.report.unlisted_extents, IsEmpty());
  EXPECT_EQ(receiver_->get_counters().used_bytes, 512);
}

TEST_F(ReceiverExtentTest, FrameAvoidsAHeldExtentAndThoseOfOtherListedFrames) {
  start_with_held_extent({0, 256});
  receive_view({create_attempt(0, {128, 256}), create_attempt(1, {384, 256})});
  EXPECT_EQ(output_.assemblies.at(0).extent, (Extent{640, 256}));
  EXPECT_EQ(output_.assemblies.at(1).extent, (Extent{384, 256}));
  EXPECT_THAT(output_.report.unlisted_extents, ElementsAre(Extent{0, 256}, Extent{640, 256}));
}

TEST_F(ReceiverExtentTest, FrameWithoutAFreeExtentWaitsForTheReleaseAndBlocksTheCredit) {
  start_with_held_extent({0, 768});
  receive_view({create_attempt(0, {0, 512})});
  EXPECT_THAT(output_.assemblies, IsEmpty());
  EXPECT_THAT(output_.report.unlisted_extents, ElementsAre(Extent{0, 1024}));
  receiver_->release_slot(7);
  receiver_->advance_time(now_);
  EXPECT_EQ(output_.assemblies.at(0).extent, (Extent{0, 512}));
  EXPECT_THAT(output_.report.unlisted_extents, IsEmpty());
}

TEST_F(ReceiverExtentTest, RefetchIsRequestedOnlyWithAnExtent) {
  start_with_held_extent({0, 768});
  receive_view({{.key = kKey, .is_saved = true, .frame_bytes = 512}});
  EXPECT_THAT(output_.report.slots, IsEmpty());
  EXPECT_THAT(output_.report.unplaced_frames, ElementsAre(kKey));
  receiver_->release_slot(7);
  receiver_->advance_time(now_);
  EXPECT_EQ(output_.report.slots.at(0).status, SlotStatus::kMissing);
  EXPECT_THAT(output_.report.unlisted_extents, ElementsAre(Extent{0, 512}));
}

TEST_F(ReceiverExtentTest, SavedFrameWithoutAListedExtentIsFetchedIntoAFreeOne) {
  start_with_buffer();
  ListedFrame saved = create_attempt(0, {0, 256});
  saved.is_saved = true;
  saved.extent = {};
  receive_view({saved, create_attempt(1, {0, 512})});
  EXPECT_EQ(output_.assemblies.at(0).extent, (Extent{512, 256}));
  EXPECT_THAT(output_.report.unlisted_extents, ElementsAre(Extent{512, 256}));
}

}  // namespace
}  // namespace tfb
