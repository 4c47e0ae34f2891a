#include <gtest/gtest.h>

#include <set>

#include "receiver/loss_counter.h"

namespace tfb {
namespace {

TEST(LostBatchTest, FramesThatAreLostTogetherShareOneListOfKeys) {
  const ReceiverOptions options{.profile = {.slot_count = kMaxSlotCount, .capacity_hz = 1}};
  SlotTable table(options);
  RedeliveryQueue redeliveries;
  LossCounter losses(options, table, redeliveries);
  for (SlotIndex index = 0; index < kMaxSlotCount; ++index) {
    table.occupy_slot(index, {1, kMaxSlotCount - index});
    losses.record_loss(table.get_slot(index), /*is_abandoned=*/false);
  }
  losses.count_losses(WorkerWatchdog(1, 1), TimePoint{1h});
  std::set<LostBatch> batches;
  for (const Slot& slot : table.get_used_slots()) {
    EXPECT_TRUE(slot.losses.is_delivery_shared);
    batches.insert(slot.losses.batches.begin(), slot.losses.batches.end());
  }
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ((*batches.begin())->size(), kMaxSlotCount);
}

}  // namespace
}  // namespace tfb
