#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <future>

#include "base/checksum.h"
#include "base/mapped_file.h"
#include "node/receiver/slot_writer.h"
#include "support/disk_faults.h"
#include "support/loop_utilities.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

constexpr std::uint64_t kSlotBytes = 8 << 20;

// Slot n has frame n.
class SlotVerificationTest : public testing::Test {
 protected:
  SlotVerificationTest() {
    for (SlotIndex index = 0; index < 2; ++index) {
      const auto memory = store_->get_slot_memory(index);
      std::ranges::fill(memory, 0xAB);
      const PieceLocation piece{SenderId{0}, 0, kSlotBytes, compute_checksum(memory)};
      store_->seal_slot(index, {1, index}, {&piece, 1});
    }
  }

  TemporaryDirectory directory_;
  DiskFaultScope fault_scope_;
  const FrameStoreOptions options_{directory_.get_path(), 2, kSlotBytes, 1};
  const std::filesystem::path quarantine_directory_ = directory_.get_path() / "quarantine";
  EventLoop loop_;
  std::optional<FrameStore> store_{options_};
};

TEST_F(SlotVerificationTest, CorruptSlotIsNotWrittenAsAFailedFrame) {
  SlotWriter writer(loop_, *store_, 2, quarantine_directory_);
  store_->get_slot_memory(1)[5] ^= 1;
  std::optional<bool> is_written;
  writer.quarantine_slot(
      1, [&] { is_written = true; }, [&] { is_written = false; });
  wait_until(loop_, [&] { return is_written.has_value(); });
  EXPECT_EQ(is_written, false);
  EXPECT_FALSE(exists(quarantine_directory_));
}

TEST_F(SlotVerificationTest, UnreadableFileInTheQuarantineDirectoryIsKept) {
  create_directories(quarantine_directory_ / "run-1-frame-1.tfb");
  EXPECT_EQ(store_->quarantine_slot(1, quarantine_directory_).filename(), "run-1-frame-1-2.tfb");
}

TEST_F(SlotVerificationTest, FrameBufferWithAnUnreadableSectorKeepsItsOtherFrames) {
  if (!store_->is_sync_required()) GTEST_SKIP() << "the temporary directory is on tmpfs";
  store_.reset();
  const std::filesystem::path path = directory_.get_path() / "frames.buffer";
  disk_faults.set_unreadable(path, file_size(path) - kSlotBytes / 2);
  store_.emplace(options_);
  ASSERT_EQ(store_->get_stored_slots().size(), 1);
  EXPECT_EQ(store_->get_stored_slots()[0].key, (FrameKey{1, 0}));
  EXPECT_THAT(store_->get_damaged_slots(), testing::ElementsAre(1));
  EXPECT_TRUE(exists(directory_.get_path() / "frames.buffer.damaged"));
}

TEST_F(SlotVerificationTest, QuarantineDirectoryMayBeTheLockedDataDirectory) {
  std::future<std::filesystem::path> path;
  const FileDescriptor lock = open_file(directory_.get_path(), O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(flock(lock.get(), LOCK_EX), 0);
  path = std::async(std::launch::async,
                    [&] { return store_->quarantine_slot(1, directory_.get_path()); });
  EXPECT_EQ(path.wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace tfb
