#include "copies/frame_stream.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include "base/checksum.h"
#include "base/transport_tuning.h"
#include "recording/format.h"

namespace tfb {
namespace {

// Returns the part of `buffer` that one call has filled.
ByteView receive_part(int socket, std::span<std::uint8_t> buffer) {
  const ssize_t count = recv(socket, buffer.data(), std::min(buffer.size(), kCacheBlockBytes), 0);
  if (count == 0) throw std::runtime_error("the source closed the connection");
  if (count < 0 && errno == EINTR) return {};
  return buffer.first(check_system_call(count, "cannot receive the frame"));
}

template <typename T>
void receive_objects(int socket, std::span<T> objects) {
  std::span rest(reinterpret_cast<std::uint8_t*>(objects.data()), objects.size_bytes());
  while (!rest.empty()) rest = rest.subspan(receive_part(socket, rest).size());
}

}  // namespace

void send_bytes(int socket, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    bytes = bytes.subspan(check_system_call(count, "cannot send the frame"));
  }
}

void send_frame(int socket, const FrameView& frame) {
  const std::vector<PieceEntry> entries = make_piece_table(frame.pieces);
  send_bytes(socket, get_object_bytes(make_frame_header(frame.run_id, frame.frame_id, entries)));
  send_bytes(socket, get_array_bytes<PieceEntry>(entries));
  for (const PieceView& piece : frame.pieces) send_bytes(socket, piece.payload);
}

std::vector<PieceLocation> receive_frame(int socket, FrameKey key, std::span<std::uint8_t> memory,
                                         std::atomic<std::uint64_t>& received_bytes) {
  FrameHeader header;
  receive_objects(socket, std::span(&header, 1));
  if (FrameKey{header.run_id, header.frame_id} != key || header.piece_count > kMaxSenderCount) {
    throw std::runtime_error("the source sent a corrupt frame header");
  }
  std::vector<PieceEntry> entries(header.piece_count);
  receive_objects(socket, std::span(entries));
  if (!read_piece_table(header, entries, memory)) {
    throw std::runtime_error("the source sent a corrupt piece table");
  }
  std::vector<PieceLocation> locations;
  std::uint64_t total_bytes = 0;
  for (const PieceEntry& entry : entries) {
    Checksum checksum;
    for (auto rest = memory.subspan(entry.offset_bytes, entry.size_bytes); !rest.empty();) {
      const ByteView part = receive_part(socket, rest);
      checksum.add_bytes(part);
      rest = rest.subspan(part.size());
      total_bytes += part.size();
      received_bytes = std::max(received_bytes.load(), total_bytes);
    }
    if (checksum.get_value() != entry.checksum) {
      throw std::runtime_error(fmt::format("wrong checksum for sender_id={}", entry.sender_id));
    }
    locations.push_back({static_cast<SenderId>(entry.sender_id), entry.offset_bytes,
                         entry.size_bytes, entry.checksum});
  }
  return locations;
}

void set_blocking(int socket) {
  check_system_call(fcntl(socket, F_SETFL, 0), "cannot make a socket blocking");
}

SocketThread::SocketThread(FileDescriptor socket, std::function<void(int socket)> function)
    : socket_(std::move(socket)) {
  set_blocking(socket_.get());
  thread_ = std::jthread(std::move(function), socket_.get());
}

SocketThread::~SocketThread() { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace tfb
