#include "node/sender/piece_quarantine.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/log.h"
#include "base/mapped_file.h"

namespace tfb {
namespace {

constexpr Duration kQuarantineRetryPeriod = 1s;

std::filesystem::path write_quarantined_piece(const std::filesystem::path& data_directory,
                                              const FrameIdentity& frame,
                                              std::span<const ByteView> segments) {
  std::filesystem::path path =
      data_directory / "quarantine" /
      fmt::format("run-{}-frame-{}-{:016x}-{:016x}.piece", frame.key.run_id, frame.key.frame_id,
                  to_integer(frame.run_uid), to_integer(frame.frame_digest));
  try {
    create_synced_directories(path.parent_path());
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
    std::uint64_t offset_bytes = 0;
    for (const ByteView segment : segments) {
      write_at_offset(file.get(), offset_bytes, segment);
      offset_bytes += segment.size();
    }
    sync_file_and_directory(file.get(), path);
  } catch (const std::system_error& error) {
    std::error_code ignored_error;
    remove(path, ignored_error);  // A part of the piece would only keep the file system full.
    throw std::system_error(error.code(), "cannot quarantine a saved piece as " + path.string());
  }
  return path;
}

}  // namespace

void PieceQuarantine::add_piece(PieceHandle piece, const FrameIdentity& frame) {
  try {
    write_piece(piece, frame);
  } catch (const std::system_error& error) {
    if (frame.frame_digest != FrameDigest{} || frame.run_uid == RunUid{}) throw;
    log_error("piece_not_quarantined", {{"run_id", frame.key.run_id},
                                        {"frame_id", frame.key.frame_id},
                                        {"cause", std::string(error.what())}});
    store_.record_run_id(piece, frame.key.run_id);
    store_.set_quarantine_run_uid(piece, frame.run_uid);
    pending_pieces_[piece] = {frame};
  }
}

bool PieceQuarantine::recover_piece(const PublishedPiece& piece) {
  const RunUid run_uid = store_.get_quarantine_run_uid(piece.handle);
  if (run_uid == RunUid{}) return false;
  // Its key may by now be that of another run's frame, so a decided piece is never sent again.
  const bool has_outcome = store_.has_outcome(piece.handle);
  pending_pieces_[piece.handle] = {{piece.key, run_uid}, has_outcome};
  return has_outcome;
}

bool PieceQuarantine::defer_release(PieceHandle piece) {
  const auto entry = pending_pieces_.find(piece);
  if (entry == pending_pieces_.end()) return false;
  entry->second.is_release_deferred = true;
  return true;
}

std::optional<PieceHandle> PieceQuarantine::retry_write(TimePoint now) {
  if (pending_pieces_.empty() || now < retry_time_) return std::nullopt;
  const auto [piece, pending] = *pending_pieces_.begin();
  try {
    if (store_.find_checksum(piece)) {
      write_piece(piece, pending.frame);
    } else {
      log_error("piece_corrupt",
                {{"run_id", pending.frame.key.run_id}, {"frame_id", pending.frame.key.frame_id}});
      pending_pieces_.erase(piece);
    }
  } catch (const std::system_error&) {
    retry_time_ = now + kQuarantineRetryPeriod;
    return std::nullopt;
  }
  return pending.is_release_deferred ? std::optional(piece) : std::nullopt;
}

void PieceQuarantine::write_piece(PieceHandle piece, const FrameIdentity& frame) {
  const auto path = write_quarantined_piece(data_directory_, frame, store_.get_segments(piece));
  log_error(
      "piece_quarantined",
      {{"run_id", frame.key.run_id}, {"frame_id", frame.key.frame_id}, {"path", path.string()}});
  const auto entry = pending_pieces_.extract(piece);
  if (entry && !entry.mapped().is_release_deferred) store_.set_quarantine_run_uid(piece, RunUid{});
}

}  // namespace tfb
