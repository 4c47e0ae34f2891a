#include "transfer/chunk_reader.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

namespace {

// Receives discarded payload. Only the event loop's thread discards.
std::span<std::uint8_t> get_discard_buffer() {
  thread_local Bytes buffer(kCacheBlockBytes);
  return buffer;
}

}  // namespace

void ChunkReader::mark_readable(bool is_hung_up) {
  is_drained_ = false;
  is_hung_up_ = is_hung_up;
}

ReadResult ChunkReader::read_input(std::uint64_t max_bytes) {
  for (std::uint64_t total_bytes = 0;;) {
    if (!has_chunk_ && header_bytes_ == sizeof header_) {
      if (!does_header_continue_piece()) return ReadResult::kHeader;
      has_chunk_ = true;
      chunk_end_ = received_bytes_ + header_.chunk_bytes;
      expected_checksum_ = header_.checksum;
      header_bytes_ = 0;
      if (piece_bytes_ == 0) checksum_ = compute_checksum({});
    }
    if (has_chunk_ && received_bytes_ == chunk_end_) {
      has_chunk_ = false;
      has_piece_ = received_bytes_ < piece_bytes_;
      if (!has_piece_) return ReadResult::kPieceEnd;
      continue;
    }
    if (is_drained_) return ReadResult::kDrained;
    if (total_bytes >= max_bytes) return ReadResult::kLimit;
    const std::int64_t byte_count = read_some();
    if (byte_count < 0) return ReadResult::kClosed;
    total_bytes += static_cast<std::uint64_t>(byte_count);
  }
}

void ChunkReader::begin_piece() {
  discard_piece();
  has_piece_ = true;
  kind_ = header_.kind;
  attempt_ = header_.attempt;
  piece_bytes_ = header_.piece_bytes;
  received_bytes_ = chunk_end_ = header_.offset_bytes;
}

void ChunkReader::store_piece(std::uint8_t* destination) { destination_ = destination; }

void ChunkReader::discard_piece() {
  destination_ = nullptr;
  partial_checksum_.reset();
}

bool ChunkReader::does_header_continue_piece() const {
  return has_piece_ && header_.kind == kind_ && header_.attempt == attempt_ &&
         header_.piece_bytes == piece_bytes_ && header_.offset_bytes == received_bytes_ &&
         is_valid_header(header_);
}

// Reads the chunk's payload and the next header with one system call. A short read shows that the
// socket is empty, which saves the call that would return EAGAIN.
std::int64_t ChunkReader::read_some() {
  const std::uint64_t rest_bytes = chunk_end_ - received_bytes_;
  std::span<std::uint8_t> payload;
  if (rest_bytes > 0) {
    payload = destination_ != nullptr ? std::span(destination_ + received_bytes_,
                                                  std::min(rest_bytes, kCacheBlockBytes))
                                      : get_discard_buffer();
    payload = payload.first(std::min(rest_bytes, payload.size()));
  }
  const std::size_t header_rest = payload.size() == rest_bytes ? sizeof header_ - header_bytes_ : 0;
  std::array vectors{iovec{payload.data(), payload.size()},
                     iovec{reinterpret_cast<std::uint8_t*>(&header_) + header_bytes_, header_rest}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result = recvmsg(socket_, &message, 0);
  if (result == 0 || (result < 0 && errno != EAGAIN)) return -1;
  const std::size_t byte_count = result < 0 ? 0 : static_cast<std::size_t>(result);
  is_drained_ = result < 0 || (byte_count < payload.size() + header_rest && !is_hung_up_);
  const std::size_t payload_bytes = std::min(byte_count, payload.size());
  if (payload_bytes > 0) add_payload(payload_bytes);
  header_bytes_ += byte_count - payload_bytes;
  return static_cast<std::int64_t>(byte_count);
}

void ChunkReader::add_payload(std::uint64_t byte_count) {
  const std::uint64_t offset = std::exchange(received_bytes_, received_bytes_ + byte_count);
  if (destination_ == nullptr || kind_ == ChunkKind::kPackedPieces) return;
  const ByteView bytes(destination_ + offset, byte_count);
  if (byte_count == piece_bytes_) {
    checksum_ = compute_checksum(bytes);
    return;
  }
  if (!partial_checksum_) {
    partial_checksum_ = std::make_unique<Checksum>();
    partial_checksum_->add_bytes({destination_, offset});  // The first part of a resumed piece.
  }
  partial_checksum_->add_bytes(bytes);
  if (received_bytes_ == piece_bytes_) {
    checksum_ = std::exchange(partial_checksum_, nullptr)->get_value();
  }
}

}  // namespace tfb
