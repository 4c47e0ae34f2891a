// Reads pieces from one socket, straight into their slots.
#pragma once

#include <memory>

#include "base/checksum.h"
#include "transfer/pacing/wire.h"

namespace tfb {

enum class ReadResult : std::uint8_t {
  kDrained,   // The socket is empty.
  kLimit,     // max_bytes were read.
  kHeader,    // get_header() does not continue the piece: call begin_piece or drop_header.
  kPieceEnd,  // The piece's last byte was read.
  kClosed,
};

// One thread uses it at a time. It never blocks.
class ChunkReader {
 public:
  explicit ChunkReader(int socket) : socket_(socket) {}

  // The socket may have input. With is_hung_up, a short read does not mean that it is empty.
  void mark_readable(bool is_hung_up);
  bool is_drained() const { return is_drained_; }
  ReadResult read_input(std::uint64_t max_bytes);

  // Not yet validated.
  const ChunkHeader& get_header() const { return header_; }
  void drop_header() { header_bytes_ = 0; }
  // Starts the piece that get_header() describes. It is discarded unless store_piece follows.
  // Packed pieces are read as one piece without a checksum.
  void begin_piece();
  // `destination` has the bytes before the header's offset already. The checksum covers them too;
  // read_input reads them.
  void store_piece(std::uint8_t* destination);
  void discard_piece();

  std::uint64_t get_received_bytes() const { return received_bytes_; }
  std::uint64_t get_piece_bytes() const { return piece_bytes_; }
  // The sender writes these without a further pause.
  std::uint64_t get_chunk_rest_bytes() const { return chunk_end_ - received_bytes_; }
  // After kPieceEnd: the checksum of the stored bytes, and the one that the sender computed.
  std::uint64_t get_checksum() const { return checksum_; }
  std::uint64_t get_expected_checksum() const { return expected_checksum_; }

 private:
  bool does_header_continue_piece() const;
  // Returns the number of bytes read, or -1 if the connection is closed.
  std::int64_t read_some();
  void add_payload(std::uint64_t byte_count);

  const int socket_;
  bool is_drained_ = false;
  bool is_hung_up_ = false;
  ChunkHeader header_;
  std::size_t header_bytes_ = 0;

  bool has_piece_ = false;
  bool has_chunk_ = false;
  ChunkKind kind_{};
  AttemptId attempt_{};
  std::uint64_t piece_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::uint64_t chunk_end_ = 0;
  std::uint8_t* destination_ = nullptr;
  std::unique_ptr<Checksum> partial_checksum_;  // Only for a piece that takes several reads.
  std::uint64_t checksum_ = 0;
  std::uint64_t expected_checksum_ = 0;
};

}  // namespace tfb
