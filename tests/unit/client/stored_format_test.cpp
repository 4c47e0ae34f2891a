// Later releases must keep reading the files in tests/samples.
#include <sys/mman.h>

#include "frame_fixture.h"
#include "piece_fixture.h"
#include "shm/piece_layout.h"

namespace tfb {
namespace {

void install_sample(const std::string& name, const std::filesystem::path& destination) {
  remove(destination);
  copy_file(std::filesystem::path(TFB_SAMPLE_DIRECTORY) / name, destination);
}

TEST_F(PieceBufferTest, SampleOfVersion1IsRead) {
  install_sample("pieces-v1.buffer", buffer_path);
  install_sample("sender-v1.state", directory.get_path() / "sender.state");
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id),
                       get_object_bytes(read_boot_id()));
  store.emplace(options);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_EQ(piece.key, (FrameKey{7, 100}));
  EXPECT_EQ(read_text(piece), "sample");
  EXPECT_EQ(convert_to_text(store->load_state()), "state");
  EXPECT_EQ(producer.emplace(directory.get_path()).get_held_pieces().at(0).id.tag, 42);
}

// Version 1 does not record whether such a piece was sent.
TEST_F(PieceBufferTest, PieceOfVersion1WithoutAnOutcomeHasNoRecordOfATransfer) {
  install_sample("pieces-v1.buffer", buffer_path);
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id),
                       get_object_bytes(read_boot_id()));
  {
    const MappedFile file(buffer_path, O_RDWR, PROT_READ | PROT_WRITE);
    for (SharedWord& result : PieceLayout(file).results) result.store(0);
  }
  store.emplace(options);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_TRUE(piece.is_checksum_missing);
  EXPECT_EQ(read_text(piece), "sample");
}

TEST_F(PieceBufferTest, Version1WithPiecesIsUpgradedOnlyAfterItsProducerHasClosedIt) {
  install_sample("pieces-v1.buffer", buffer_path);
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id),
                       get_object_bytes(read_boot_id()));
  {
    const MappedFile old_producer(buffer_path, O_RDONLY, PROT_READ);
    ASSERT_TRUE(old_producer.try_lock(kClientLockOffset, /*is_shared=*/true));
    EXPECT_THAT([&] { store.emplace(options); }, throws_message("open with format version 1"));
  }
  {
    // The piece is saved, so the upgrade stores its checksum.
    const MappedFile file(buffer_path, O_RDWR, PROT_READ | PROT_WRITE);
    const PieceLayout layout(file);
    for (std::size_t index = 0; index < layout.results.size(); ++index)
      layout.results[index].store(layout.descriptors[index].sequence.load() << 8);
  }
  resize_file(buffer_path, file_size(buffer_path) + 4096);  // As after an interrupted upgrade.
  store.emplace(options);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_EQ(store->get_checksum_record(piece.handle).record_checksum(1),
            compute_checksum(get_text_bytes("sample")));
}

TEST_F(FrameBufferTest, SampleOfVersion1IsRead) {
  install_sample("frames-v1.buffer", directory.get_path() / "frames.buffer");
  options.slot_count = 1;
  EXPECT_EQ(store.emplace(options).get_stored_slots().at(0).key, (FrameKey{7, 100}));
  store->offer_slot(0, false);
  consumer.emplace(directory.get_path());
  EXPECT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()), "sample");
}

}  // namespace
}  // namespace tfb
