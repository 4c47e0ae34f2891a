#pragma once

#include "base/checksum.h"
#include "shm/frame_store.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"
#include "tfb/frame_consumer.h"

namespace tfb {

// A receiver's store and one worker. `emplace` restarts either one.
struct FrameBufferTest : testing::Test {
  // Senders 5 and 2 send "frame FRAME_ID" and an empty piece.
  void seal_frame(SlotIndex slot_index, FrameId frame_id) {
    const std::string text = "frame " + std::to_string(frame_id);
    std::ranges::copy(text, store->get_slot_memory(slot_index).begin() + 64);
    const std::vector<PieceLocation> pieces{
        {SenderId{5}, 64, text.size(), compute_checksum(get_text_bytes(text))},
        {SenderId{2}, 0, 0, compute_checksum({})}};
    store->seal_slot(slot_index, {1, frame_id}, pieces);
    store->sync_slot(slot_index);
  }

  void offer_frame(SlotIndex slot_index, FrameId frame_id) {
    seal_frame(slot_index, frame_id);
    store->offer_slot(slot_index, false);
  }

  static std::string read_text(const FrameView& frame) {
    return convert_to_text(frame.find_piece(5)->payload);
  }

  TemporaryDirectory directory;
  FrameStoreOptions options{directory.get_path(), 3, 1000, 8};
  std::optional<FrameStore> store{options};
  std::optional<FrameConsumer> consumer{directory.get_path()};
};

}  // namespace tfb
