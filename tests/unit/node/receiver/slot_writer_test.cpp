#include "node/receiver/slot_writer.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/loop_utilities.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

class SlotWriterTest : public testing::Test {
 protected:
  SlotWriterTest() { store_.seal_slot(1, {1, 7}, {}); }

  void quarantine_slot() {
    writer_.quarantine_slot(
        1, [this] { ++completion_count_; }, [] { FAIL(); });
  }

  TemporaryDirectory directory_;
  std::filesystem::path quarantine_directory_ = directory_.get_path() / "quarantine";
  EventLoop loop_;
  FrameStore store_{{directory_.get_path(), 2, 4096, 1}};
  SlotWriter writer_{loop_, store_, 2, quarantine_directory_, 5ms};
  int completion_count_ = 0;
};

TEST_F(SlotWriterTest, SyncCompletesAtOnceOnlyOnTmpfs) {
  writer_.sync_slot(1, [this] { ++completion_count_; });
  EXPECT_EQ(completion_count_, store_.is_sync_required() ? 0 : 1);
  wait_until(loop_, [this] { return completion_count_ == 1; });
}

TEST_F(SlotWriterTest, QuarantineCompletesOnlyOnceTheFileIsWritten) {
  std::ofstream(quarantine_directory_) << "a file where the directory belongs";
  quarantine_slot();
  run_loop_for(loop_, 30ms);
  EXPECT_EQ(completion_count_, 0);
  remove(quarantine_directory_);
  wait_until(loop_, [this] { return completion_count_ == 1; });
  EXPECT_FALSE(is_empty(quarantine_directory_));
}

TEST_F(SlotWriterTest, CancelledQuarantineDoesNotComplete) {
  quarantine_slot();
  writer_.cancel_quarantine(1);
  loop_.run_once();
  EXPECT_EQ(completion_count_, 0);
}

}  // namespace
}  // namespace tfb
