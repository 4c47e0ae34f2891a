// One saved frame on a connection between two receivers: its FrameHeader, its PieceEntry table, and
// the payloads without padding.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "protocol/attempt.h"
#include "tfb/frame_view.h"

namespace tfb {

// The greeting of the receiver that fetches the frame.
struct CopyRequest {
  FrameKey key;
  std::uint64_t copy_token = 0;  // See CopySource.
  FrameDigest frame_digest{};    // The log's, or 0.
};

// These block, and throw std::runtime_error with the cause.
void send_bytes(int socket, ByteView bytes);
void send_frame(int socket, const FrameView& frame);
// Returns the verified pieces of `key` in `memory`. It only ever raises `received_bytes`.
std::vector<PieceLocation> receive_frame(int socket, FrameKey key, std::span<std::uint8_t> memory,
                                         std::atomic<std::uint64_t>& received_bytes);

void set_blocking(int socket);

// Runs `function` on its own thread, with the socket in blocking mode. The destructor makes the
// socket's calls fail, and joins the thread.
class SocketThread {
 public:
  SocketThread(FileDescriptor socket, std::function<void(int socket)> function);
  ~SocketThread();

 private:
  FileDescriptor socket_;
  std::jthread thread_;
};

}  // namespace tfb
