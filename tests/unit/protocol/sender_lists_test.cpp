#include "protocol/sender_lists.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

TEST(SenderListsTest, SendsEqualListsOnceAndRestoresThem) {
  const std::vector both{SenderId{1}, SenderId{2}};
  const std::vector<SlotReport> expected{
      {.missing_senders = both}, {.missing_senders = both},         {.missing_senders = both}, {},
      {.missing_senders = both}, {.missing_senders = {SenderId{2}}}};
  std::vector<SlotReport> slots = expected;
  pack_sender_lists(slots);
  EXPECT_TRUE(slots[1].missing_senders.empty());
  EXPECT_TRUE(slots[2].missing_senders.empty());
  ASSERT_TRUE(unpack_sender_lists(slots));
  EXPECT_EQ(slots, expected);
}

TEST(SenderListsTest, RejectsARepetitionOfNoListOrOfAnOversizedOne) {
  std::vector<ListedFrame> frames{{.repeats_senders = true}};
  EXPECT_FALSE(unpack_sender_lists(frames));
  frames = {{.senders = std::vector<SenderId>(kMaxSenderCount + 1)}, {.repeats_senders = true}};
  EXPECT_FALSE(unpack_sender_lists(frames));
}

}  // namespace
}  // namespace tfb
