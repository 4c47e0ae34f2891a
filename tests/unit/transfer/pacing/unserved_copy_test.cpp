#include <gtest/gtest.h>

#include "base/transport_tuning.h"
#include "transfer/pacing/grant_scheduler.h"

namespace tfb {
namespace {

// Returns whether a new frame gets a grant while the sender leaves an earlier attempt unanswered.
bool is_later_frame_granted(bool is_earlier_frame_saved) {
  const TimePoint now(1s);
  GrantScheduler grants(ReceiverLink{1'000'000, 64'000, 1});
  const FrameAssembly earlier({.attempt = AttemptId{1},
                               .frame_bytes = 1'000'000,
                               .senders = {SenderId{0}},
                               .is_saved = is_earlier_frame_saved});
  const FrameAssembly later(
      {.attempt = AttemptId{2}, .frame_bytes = 1'000'000, .senders = {SenderId{0}}});
  grants.add_frame(earlier, now);
  grants.add_frame(later, now);
  EXPECT_EQ(grants.issue_grants(now).size(), 1);
  return std::ranges::count(grants.issue_grants(now + kOverdueDelay), AttemptId{2},
                            &Grant::attempt) > 0;
}

TEST(UnservedCopyTest, CopyOfASavedFrameThatASenderDoesNotBeginBlocksNoGrant) {
  EXPECT_TRUE(is_later_frame_granted(true));
  EXPECT_FALSE(is_later_frame_granted(false));
}

}  // namespace
}  // namespace tfb
