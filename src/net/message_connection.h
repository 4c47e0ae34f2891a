// Messages over an authenticated socket, each preceded by its size as 4 little-endian bytes.
// The highest bit of the size marks a part that the next one continues.
#pragma once

#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "net/event_loop.h"

namespace tfb {

struct MessageLimits {
  static constexpr std::size_t kMaxPartBytes = 1 << 20;

  std::size_t max_input_bytes = 1 << 20;   // Of one message. Memory grows only as bytes arrive.
  std::size_t max_queued_bytes = 4 << 20;  // A send onto a longer queue closes the connection.
  std::size_t max_read_count = 1;          // Of 64 KiB each, for one wake-up.
  // If both ends set it, a message above kMaxPartBytes travels in parts, as fast as the peer reads.
  // max_input_bytes then limits a part, and max_queued_bytes what waits behind one such message.
  bool has_parts = false;
};

class MessageConnection {
 public:
  // Returns false if the message is malformed, which closes the connection. The view is valid
  // during the call. It must not destroy this connection; it may call close_connection.
  using MessageCallback = std::function<bool(ByteView message)>;
  // Called once, from the event loop, never within a method. It may destroy this connection.
  using CloseCallback = std::function<void(const std::string& cause)>;

  MessageConnection(EventLoop& loop, FileDescriptor socket, MessageLimits limits,
                    MessageCallback on_message, CloseCallback on_close);

  // Writes at once, and queues what the socket does not take. Ignored after a failure.
  void send_message(ByteView message);
  // Only queues, so that one flush_messages writes several messages with one system call.
  void queue_message(ByteView message);
  void flush_messages();
  // The only method that another thread may call, also during a callback. It writes as much of the
  // queue as the socket takes, and then `message`, which is discarded if the socket is full. The
  // loop's thread must call flush_messages later, for the rest of a partial write.
  void send_from_other_thread(ByteView message);
  std::size_t get_queued_bytes() const;
  bool is_sending_parts() const;
  // The memory of its queues.
  std::size_t get_capacity_bytes() const;
  // Discards the queue. on_close follows.
  void close_connection(std::string cause);

 private:
  // These three require output_mutex_.
  std::size_t count_queued_bytes() const { return output_.size() - output_offset_; }
  void queue_part(ByteView part, bool is_continued);
  // Returns the errno of a failure, or 0.
  int write_output();

  void handle_events(std::uint32_t events);
  // Returns true if the socket may have more input.
  bool read_messages();
  // Returns the bytes of the incomplete last message.
  ByteView dispatch_messages(ByteView input);
  // Returns false if it completes a malformed message.
  bool dispatch_part(ByteView part, bool is_continued);

  FileDescriptor socket_;
  MessageLimits limits_;
  MessageCallback on_message_;
  CloseCallback on_close_;
  Bytes input_;
  Bytes joined_parts_;
  mutable std::mutex output_mutex_;  // For the next three members, and for closing socket_.
  Bytes output_;
  std::size_t queued_part_bytes_ = 0;  // The head of the queue, up to the end of such a message.
  std::size_t output_offset_ = 0;
  bool is_blocked_ = false;  // The socket's buffer is full.
  std::string close_cause_;
  std::optional<Watch> watch_;  // Empty once closed.
  Timer close_timer_;
};

}  // namespace tfb
