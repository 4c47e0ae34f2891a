#pragma once

#include <filesystem>
#include <map>

#include "protocol/history_summary.h"
#include "shm/piece_store.h"

namespace tfb {

// Writes pieces to synced files in the subdirectory `quarantine`. Invariant: an intact piece that
// was passed to add_piece stays in the buffer until it has its file, also across processes.
class PieceQuarantine {
 public:
  PieceQuarantine(std::filesystem::path data_directory, PieceStore& store)
      : data_directory_(std::move(data_directory)), store_(store) {}

  // Throws std::system_error if it cannot write the piece of a saved frame. A frame without a
  // digest is not known to be saved, so its piece waits for a retry and the run continues.
  void add_piece(PieceHandle piece, const FrameIdentity& frame);
  // Resumes the retries of an earlier process. Returns true if the piece only awaits its file.
  bool recover_piece(const PublishedPiece& piece);
  // Returns true if the piece awaits its file. retry_write then returns it for the release.
  bool defer_release(PieceHandle piece);
  // Writes one file at most, so that the event loop continues. Returns a piece to release.
  std::optional<PieceHandle> retry_write(TimePoint now);

 private:
  struct PendingPiece {
    FrameIdentity frame;
    bool is_release_deferred = false;
  };

  void write_piece(PieceHandle piece, const FrameIdentity& frame);

  std::filesystem::path data_directory_;
  PieceStore& store_;
  std::map<PieceHandle, PendingPiece> pending_pieces_;  // The handles ascend by publication.
  TimePoint retry_time_ = kLongAgo;
};

}  // namespace tfb
