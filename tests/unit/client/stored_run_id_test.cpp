#include "piece_fixture.h"

namespace tfb {
namespace {

TEST_F(PieceBufferTest, RestartedSenderGetsTheRunOfTheFrameAndTheProducerItsStampedRun) {
  publish_text(5, "a");
  store->record_run_id(poll_pieces().at(0).handle, 2);
  store.emplace(options);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_EQ(piece.key, (FrameKey{2, 5}));
  finish_piece(piece);
  EXPECT_EQ(producer->poll_event().value().id.run_id, 1);
}

TEST_F(PieceBufferTest, CorruptPieceIsNamedByTheRunOfItsFrame) {
  publish_text(5, "a");
  const PieceHandle handle = poll_pieces().at(0).handle;
  store->record_run_id(handle, 2);
  for (const std::uint64_t checksum : {1, 2}) {
    store->get_checksum_record(handle).record_checksum(checksum);
  }
  EXPECT_THAT(store->take_corrupt_pieces(), testing::ElementsAre(FrameKey{2, 5}));
}

}  // namespace
}  // namespace tfb
