#include "transfer/chunk_writer.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxVectorCount = 64;

iovec make_vector(ByteView bytes) {
  return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
}

}  // namespace

ByteView ChunkWriter::Cursor::take_bytes(std::uint64_t max_bytes) {
  const ByteView rest = segments.front().subspan(offset);
  if (max_bytes < rest.size()) {
    offset += max_bytes;
    return rest.first(max_bytes);
  }
  segments = segments.subspan(1);
  offset = 0;
  return rest;
}

void ChunkWriter::Cursor::skip_bytes(std::uint64_t byte_count) {
  while (byte_count > 0) byte_count -= take_bytes(byte_count).size();
}

void ChunkWriter::begin_piece(AttemptId attempt, const PieceSource& source,
                              std::uint64_t size_bytes, std::uint64_t offset_bytes) {
  attempt_ = attempt;
  piece_bytes_ = size_bytes;
  piece_offset_ = offset_bytes;
  cursor_ = {source.segments};
  checksum_record_ = source.checksum_record;
  supplied_checksum_ =
      checksum_record_ != nullptr ? checksum_record_->take_supplied_checksum() : std::nullopt;
  file_ = source.file;
  checksum_.reset();
  is_last_chunk_queued_ = false;
  segments_ = source.segments;
  cursor_.skip_bytes(offset_bytes);
}

void ChunkWriter::begin_packed_pieces(AttemptId first_attempt, std::uint32_t piece_count,
                                      const ByteView& payload) {
  begin_piece(first_attempt, {{&payload, 1}}, payload.size());
  is_last_chunk_queued_ = true;
  queue_header({.attempt = first_attempt,
                .piece_bytes = payload.size(),
                .checksum = piece_count,
                .chunk_bytes = static_cast<std::uint32_t>(payload.size()),
                .kind = ChunkKind::kPackedPieces});
}

WriteResult ChunkWriter::write_piece(std::uint64_t limit_bytes, bool is_corked) {
  while (true) {
    const WriteResult result = write_pending(is_corked);
    const bool is_limit_reached = piece_offset_ >= limit_bytes && piece_bytes_ > 0;
    if (result != WriteResult::kWritten || is_last_chunk_queued_ || is_limit_reached) return result;
    queue_chunk(std::min<std::uint64_t>(limit_bytes - piece_offset_, kMaxChunkBytes));
  }
}

WriteResult ChunkWriter::write_pending(bool is_corked) {
  while (!is_between_chunks()) {
    const ssize_t byte_count = write_some(is_corked);
    if (byte_count < 0 && errno == EAGAIN) return WriteResult::kBlocked;
    if (byte_count <= 0) return WriteResult::kFailed;
    consume_bytes(static_cast<std::uint64_t>(byte_count));
  }
  return WriteResult::kWritten;
}

bool ChunkWriter::abandon_piece() {
  if (header_rest_bytes_ == sizeof header_) {
    header_rest_bytes_ = chunk_rest_bytes_ = 0;
    is_last_chunk_queued_ = false;
  }
  checksum_.reset();
  return chunk_rest_bytes_ == 0;
}

void ChunkWriter::queue_header(const ChunkHeader& header) {
  header_ = seal_header(header);
  header_rest_bytes_ = sizeof header_;
  chunk_rest_bytes_ = header.chunk_bytes;
}

void ChunkWriter::queue_chunk(std::uint64_t chunk_bytes) {
  // A resumed piece's first part is read here, so that it is on the thread that writes the piece.
  if (piece_offset_ > 0 && !checksum_) update_checksum({segments_}, piece_offset_);
  is_last_chunk_queued_ = piece_offset_ + chunk_bytes == piece_bytes_;
  std::uint64_t checksum = update_checksum(cursor_, chunk_bytes);
  if (is_last_chunk_queued_ && checksum_record_ != nullptr) {
    checksum = checksum_record_->record_checksum(checksum);
  }
  queue_header({.attempt = attempt_,
                .piece_bytes = piece_bytes_,
                .offset_bytes = piece_offset_,
                .checksum = checksum,
                .chunk_bytes = static_cast<std::uint32_t>(chunk_bytes),
                .kind = ChunkKind::kPayload});
  piece_offset_ += chunk_bytes;
}

// Returns the piece's checksum if the chunk is the last, and otherwise 0.
std::uint64_t ChunkWriter::update_checksum(Cursor cursor, std::uint64_t chunk_bytes) {
  if (supplied_checksum_) return is_last_chunk_queued_ ? *supplied_checksum_ : 0;
  if (chunk_bytes == piece_bytes_ && cursor.segments.size() == 1) {
    return compute_checksum(cursor.segments.front());
  }
  const auto add_chunk = [&](Checksum& checksum) {
    while (chunk_bytes > 0) {
      const ByteView bytes = cursor.take_bytes(chunk_bytes);
      checksum.add_bytes(bytes);
      chunk_bytes -= bytes.size();
    }
    return is_last_chunk_queued_ ? checksum.get_value() : 0;
  };
  if (chunk_bytes == piece_bytes_) {
    Checksum checksum;
    return add_chunk(checksum);
  }
  if (!checksum_) checksum_ = std::make_unique<Checksum>();
  return add_chunk(is_last_chunk_queued_ ? *std::exchange(checksum_, nullptr) : *checksum_);
}

bool ChunkWriter::is_sent_from_file(const Cursor& cursor) const {
  return file_ != nullptr && cursor.segments.front().size() >= kCacheBlockBytes;
}

ssize_t ChunkWriter::write_some(bool is_corked) {
  if (header_rest_bytes_ == 0 && is_sent_from_file(cursor_)) {
    const ByteView bytes = Cursor(cursor_).take_bytes(chunk_rest_bytes_);
    auto offset = static_cast<off_t>(file_->get_offset(bytes.data()));
    return sendfile(socket_, file_->get_descriptor(), &offset, bytes.size());
  }
  std::array<iovec, kMaxVectorCount> vectors;
  msghdr message{.msg_iov = vectors.data()};
  if (header_rest_bytes_ > 0) {
    const ByteView header(reinterpret_cast<const std::uint8_t*>(&header_), sizeof header_);
    vectors[message.msg_iovlen++] = make_vector(header.last(header_rest_bytes_));
  }
  Cursor cursor = cursor_;
  std::uint64_t rest_bytes = chunk_rest_bytes_;
  while (rest_bytes > 0 && message.msg_iovlen < vectors.size() && !is_sent_from_file(cursor)) {
    const ByteView bytes = cursor.take_bytes(rest_bytes);
    vectors[message.msg_iovlen++] = make_vector(bytes);
    rest_bytes -= bytes.size();
  }
  return sendmsg(socket_, &message, MSG_NOSIGNAL | (rest_bytes > 0 || is_corked ? MSG_MORE : 0));
}

void ChunkWriter::consume_bytes(std::uint64_t byte_count) {
  const std::size_t header_bytes = std::min<std::uint64_t>(byte_count, header_rest_bytes_);
  header_rest_bytes_ -= header_bytes;
  byte_count -= header_bytes;
  chunk_rest_bytes_ -= byte_count;
  cursor_.skip_bytes(byte_count);
}

}  // namespace tfb
