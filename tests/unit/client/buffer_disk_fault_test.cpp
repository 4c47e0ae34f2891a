// Buffers on a disk that fails, and a sender whose first start fails.
#include <sys/mman.h>

#include <future>

#include "piece_fixture.h"
#include "shm/piece_layout.h"
#include "shm/sync_tracker.h"
#include "support/disk_faults.h"

namespace tfb {
namespace {

TEST_F(PieceBufferTest, UnreadableSectorCostsOnlyItsOwnPiecesAndGivesNoZeros) {
  const DiskFaultScope fault_scope;
  const TemporaryDirectory disk_directory(std::filesystem::current_path());
  options = {disk_directory.get_path(), 3 * DiskFaults::kSectorBytes, kDescriptorCount};
  store.emplace(options);
  producer.emplace(options.data_directory);
  if (store->get_file().is_on_tmpfs()) GTEST_SKIP() << "the working directory is on tmpfs";
  const std::string text(DiskFaults::kSectorBytes, 'a');
  const std::uint64_t checksum = compute_checksum(get_text_bytes(text));
  for (FrameId id = 0; id < 3; ++id) {
    publish_text(id, text);
    const PieceHandle handle = poll_pieces().at(0).handle;
    if (id < 2) store->get_checksum_record(handle).record_checksum(checksum);
  }
  const MappedFile& file = store->get_file();
  disk_faults.set_unreadable(
      file.get_path(), file.get_offset(&PieceLayout(file).region[text.size()]), 2 * text.size());

  store.emplace(options);
  EXPECT_TRUE(exists(options.data_directory / "pieces.buffer.damaged"));
  const auto pieces = poll_pieces();
  EXPECT_EQ(read_text(pieces.at(0)), text);
  EXPECT_EQ(store->get_checksum_record(pieces.at(1).handle).record_checksum(1), checksum);
  EXPECT_TRUE(pieces.at(2).is_corrupt);
}

TEST_F(PieceBufferTest, StateOfAReplacedBufferStaysOutdatedUntilItIsStoredAgain) {
  store->store_state(get_text_bytes("old"));
  store.reset();
  remove(buffer_path);
  EXPECT_TRUE(store.emplace(options).may_have_lost_state());
  EXPECT_TRUE(store.emplace(options).may_have_lost_state());
  store->store_state(get_text_bytes("new"));
  EXPECT_FALSE(store.emplace(options).may_have_lost_state());
}

TEST(SyncTrackerTest, SyncFailsIfAnOverlappingOrEarlierOneGetsAnError) {
  SyncTracker tracker;
  std::promise<void> has_begun;
  std::promise<void> has_succeeded;
  auto failing_call = std::async(std::launch::async, [&] {
    tracker.run_sync([&] {
      has_begun.set_value();
      has_succeeded.get_future().wait();
      throw std::runtime_error("write error");
    });
  });
  has_begun.get_future().wait();
  EXPECT_THROW(tracker.run_sync([&] { has_succeeded.set_value(); }), std::runtime_error);
  EXPECT_THROW(failing_call.get(), std::runtime_error);
  EXPECT_THROW(tracker.run_sync([] {}), std::runtime_error);
}

}  // namespace
}  // namespace tfb
