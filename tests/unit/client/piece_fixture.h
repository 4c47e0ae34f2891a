#pragma once

#include "shm/buffer_file.h"
#include "shm/piece_store.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"
#include "tfb/piece_producer.h"

namespace tfb {

// A sender's store and its producer. `emplace` restarts either one.
struct PieceBufferTest : testing::Test {
  static constexpr std::uint64_t kRegionBytes = 4096;
  static constexpr std::uint32_t kDescriptorCount = 8;

  PublishResult publish_text(FrameId frame_id, std::string_view text) {
    PieceLoan loan = producer->loan_buffer(text.size()).value();
    std::ranges::copy(text, loan.get_payload().begin());
    return producer->publish_loan({1, frame_id, 100 + frame_id}, std::move(loan));
  }

  std::vector<PublishedPiece> poll_pieces() {
    std::vector<PublishedPiece> pieces;
    while (auto piece = store->poll_piece(std::chrono::steady_clock::now())) {
      pieces.push_back(*piece);
    }
    return pieces;
  }

  std::string read_text(const PublishedPiece& piece) {
    std::string text;
    for (const ByteView segment : store->get_segments(piece.handle))
      text += convert_to_text(segment);
    return text;
  }

  void finish_piece(const PublishedPiece& piece, Outcome outcome = Outcome::kSaved) {
    store->report_outcome(piece.handle, outcome);
    store->release_piece(piece.handle);
  }

  // A file on tmpfs reaches another boot only as a copy.
  void move_buffer_to_other_boot() const {
    const std::filesystem::path copy_path = buffer_path.string() + ".copy";
    copy_file(buffer_path, copy_path);
    overwrite_file_bytes(copy_path, offsetof(BufferHeader, boot_id), get_text_bytes("other"));
    rename(copy_path, buffer_path);
  }

  // Each event as "FRAME_ID OUTCOME" or "FRAME_ID released".
  std::vector<std::string> poll_events() {
    std::vector<std::string> events;
    while (const auto event = producer->poll_event()) {
      const bool is_release = event->kind == PieceEvent::Kind::kReleased;
      events.push_back(std::to_string(event->id.frame_id) + " " +
                       std::string(is_release ? "released" : get_name(event->outcome)));
    }
    return events;
  }

  TemporaryDirectory directory{"/dev/shm"};
  std::filesystem::path buffer_path = directory.get_path() / "pieces.buffer";
  PieceStoreOptions options{directory.get_path(), kRegionBytes, kDescriptorCount};
  std::optional<PieceStore> store{options};
  std::optional<PieceProducer> producer{directory.get_path()};
};

}  // namespace tfb
