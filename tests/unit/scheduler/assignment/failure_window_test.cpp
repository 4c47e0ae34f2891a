#include "scheduler/assignment/failure_window.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

class FailureWindowTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kRackSize = 32;
  static constexpr ReceiverId kHealthyId{1000};

  // Each receiver of the rack for which the window has room gets an attempt, and all end together.
  // Returns their number.
  std::size_t run_round(bool is_saved, bool is_frame_dropped = false) {
    std::vector<ReceiverId> ids;
    for (std::uint32_t count = 0; count < kRackSize; ++count) {
      const ReceiverId id{(next_index_ + count) % kRackSize};
      if (window_.is_full(id)) continue;
      window_.update_receiver(id, true);
      ids.push_back(id);
    }
    next_index_ = to_integer(ids.back()) + 1;
    if (has_healthy_receiver_) window_.record_save(kHealthyId);
    for (const ReceiverId id : ids) {
      is_saved ? window_.record_save(id) : window_.record_failure(id, is_frame_dropped);
      window_.update_receiver(id, false);
    }
    return ids.size();
  }

  FailureWindow window_;
  bool has_healthy_receiver_ = true;
  std::uint32_t next_index_ = 0;
};

TEST_F(FailureWindowTest, ClosesAfterTwoFailuresAndDoublesWithEachRoundOfSaves) {
  for (const std::size_t expected : {32, 32, 2, 2}) EXPECT_EQ(run_round(false), expected);
  EXPECT_FALSE(window_.is_full(kHealthyId));
  for (const std::size_t expected : {2, 4, 8, 16, 32}) EXPECT_GE(run_round(true), expected);
}

TEST_F(FailureWindowTest, ClosesAfterOneDroppedFrame) {
  run_round(false, /*is_frame_dropped=*/true);
  EXPECT_EQ(run_round(false), 2);
}

TEST_F(FailureWindowTest, IgnoresAFaultOfTheWholeFarm) {
  has_healthy_receiver_ = false;
  for (int round = 0; round < 5; ++round) EXPECT_EQ(run_round(false), kRackSize);
}

TEST_F(FailureWindowTest, IgnoresOccasionalFailures) {
  for (int round = 0; round < 10; ++round) EXPECT_EQ(run_round(round % 2 == 0), kRackSize);
}

TEST_F(FailureWindowTest, ForgetsTheFailuresOfAnEarlierProcess) {
  run_round(false, /*is_frame_dropped=*/true);
  for (std::uint32_t index = 0; index < kRackSize; ++index)
    window_.record_event(ReceiverRegistered{.receiver_id = ReceiverId{index}});
  EXPECT_EQ(run_round(false), kRackSize);
}

}  // namespace
}  // namespace tfb
