// Writes pieces to one socket, straight from the sender's buffer. See journal/large-pieces.md.
#pragma once

#include <memory>
#include <span>

#include "base/checksum.h"
#include "base/checksum_record.h"
#include "base/mapped_file.h"
#include "transfer/pacing/wire.h"

namespace tfb {

struct PieceSource {
  std::span<const ByteView> segments;
  ChecksumRecord* checksum_record = nullptr;  // Optional.
  // Optional. If the segments lie in this file, the kernel sends large ones without a copy.
  const MappedFile* file = nullptr;
};

enum class WriteResult : std::uint8_t { kWritten, kBlocked, kFailed };

// One thread uses it at a time. It never blocks.
class ChunkWriter {
 public:
  explicit ChunkWriter(int socket) : socket_(socket) {}

  // Any unfinished piece is abandoned. No payload may be pending. The peer has the bytes before
  // offset_bytes, which is 0 or less than size_bytes. It reads no payload.
  void begin_piece(AttemptId attempt, const PieceSource& source, std::uint64_t size_bytes,
                   std::uint64_t offset_bytes = 0);
  // `payload` has piece_count packed pieces, and lives until it is written. No payload may be
  // pending.
  void begin_packed_pieces(AttemptId first_attempt, std::uint32_t piece_count,
                           const ByteView& payload);
  // For a header without payload. It requires is_between_chunks().
  void queue_header(const ChunkHeader& header);

  // Completes the chunk in progress, then writes the piece up to the offset limit_bytes.
  // With is_corked, the kernel holds the last packet back for the next write.
  WriteResult write_piece(std::uint64_t limit_bytes, bool is_corked = false);
  // Completes the chunk or record in progress.
  WriteResult write_pending(bool is_corked = false);
  // Forgets the chunk in progress. Returns false if part of its payload is still owed to the peer.
  bool abandon_piece();

  bool is_between_chunks() const { return header_rest_bytes_ == 0 && chunk_rest_bytes_ == 0; }
  bool is_piece_written() const { return is_last_chunk_queued_ && is_between_chunks(); }

 private:
  // A position in a list of segments.
  struct Cursor {
    // Returns up to max_bytes contiguous bytes, and moves past them.
    ByteView take_bytes(std::uint64_t max_bytes);
    void skip_bytes(std::uint64_t byte_count);

    std::span<const ByteView> segments;
    std::size_t offset = 0;
  };

  void queue_chunk(std::uint64_t chunk_bytes);
  std::uint64_t update_checksum(Cursor cursor, std::uint64_t chunk_bytes);
  bool is_sent_from_file(const Cursor& cursor) const;
  ssize_t write_some(bool is_corked);
  void consume_bytes(std::uint64_t byte_count);

  const int socket_;

  AttemptId attempt_{};
  std::uint64_t piece_bytes_ = 0;
  std::uint64_t piece_offset_ = 0;
  std::span<const ByteView> segments_;
  Cursor cursor_;                       // At the next payload byte to write.
  std::unique_ptr<Checksum> checksum_;  // Only for a piece of several chunks or segments.
  std::optional<std::uint64_t> supplied_checksum_;
  ChecksumRecord* checksum_record_ = nullptr;
  const MappedFile* file_ = nullptr;
  bool is_last_chunk_queued_ = false;

  ChunkHeader header_;
  std::size_t header_rest_bytes_ = 0;
  std::uint64_t chunk_rest_bytes_ = 0;
};

}  // namespace tfb
