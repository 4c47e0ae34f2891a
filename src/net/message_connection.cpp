#include "net/message_connection.h"

#include <endian.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <cstring>

#include "base/check.h"
#include "net/counters.h"

namespace tfb {
namespace {

constexpr std::size_t kPrefixBytes = sizeof(std::uint32_t);
constexpr std::size_t kReadBytes = 64 << 10;
constexpr std::uint32_t kContinuationBit = 1U << 31;
// It only keeps a faulty peer from exhausting the memory.
constexpr std::size_t kMaxJoinedBytes = 1 << 30;

// Frees the memory that a burst left: a scheduler has thousands of connections, and in time each
// has one.
void clear_buffer(Bytes& buffer) {
  constexpr std::size_t kMaxIdleBytes = 1 << 10;
  buffer.clear();
  if (buffer.capacity() > kMaxIdleBytes) buffer.shrink_to_fit();
}

}  // namespace

MessageConnection::MessageConnection(EventLoop& loop, FileDescriptor socket, MessageLimits limits,
                                     MessageCallback on_message, CloseCallback on_close)
    : socket_(std::move(socket)),
      limits_(limits),
      on_message_(std::move(on_message)),
      on_close_(std::move(on_close)),
      watch_(std::in_place, loop, socket_.get(), EPOLLIN,
             [this](std::uint32_t events) { handle_events(events); }),
      close_timer_(loop, [this] {
        // The callback may destroy the members.
        std::exchange(on_close_, {})(std::exchange(close_cause_, {}));
      }) {}

void MessageConnection::send_message(ByteView message) {
  queue_message(message);
  flush_messages();
}

void MessageConnection::queue_message(ByteView message) {
  if (!watch_) return;
  std::unique_lock lock(output_mutex_);
  if (count_queued_bytes() - queued_part_bytes_ > limits_.max_queued_bytes) {
    lock.unlock();
    ++get_network_counters().queue_overflow_count;
    return close_connection(fmt::format("the peer does not read: {} bytes are queued, limit {}",
                                        get_queued_bytes(), limits_.max_queued_bytes));
  }
  const bool needs_parts = limits_.has_parts && message.size() > MessageLimits::kMaxPartBytes;
  for (; needs_parts && message.size() > MessageLimits::kMaxPartBytes;
       message = message.subspan(MessageLimits::kMaxPartBytes)) {
    queue_part(message.first(MessageLimits::kMaxPartBytes), /*is_continued=*/true);
  }
  queue_part(message, /*is_continued=*/false);
  if (needs_parts && queued_part_bytes_ == 0) queued_part_bytes_ = count_queued_bytes();
}

void MessageConnection::queue_part(ByteView part, bool is_continued) {
  check_invariant(part.size() < kContinuationBit, "the message size fits in its prefix");
  const std::uint32_t prefix =
      htole32(static_cast<std::uint32_t>(part.size()) | (is_continued ? kContinuationBit : 0));
  const auto* prefix_bytes = reinterpret_cast<const std::uint8_t*>(&prefix);
  output_.insert(output_.end(), prefix_bytes, prefix_bytes + kPrefixBytes);
  output_.insert(output_.end(), part.begin(), part.end());
}

int MessageConnection::write_output() {
  if (output_.empty()) return 0;
  const ssize_t count =
      send(socket_.get(), output_.data() + output_offset_, count_queued_bytes(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN ? 0 : errno;
  output_offset_ += count;
  queued_part_bytes_ -= std::min<std::size_t>(queued_part_bytes_, count);
  if (output_offset_ < count_queued_bytes()) return 0;
  output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(output_offset_));
  output_offset_ = 0;
  if (output_.empty()) clear_buffer(output_);
  return 0;
}

void MessageConnection::flush_messages() {
  if (!watch_ || is_blocked_) return;
  std::unique_lock lock(output_mutex_);
  const int error = write_output();
  is_blocked_ = !output_.empty();
  lock.unlock();
  if (error != 0) return close_connection(std::generic_category().message(error));
  watch_->set_events(is_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

// After a failure, the loop's thread closes the connection at its next read or write.
void MessageConnection::send_from_other_thread(ByteView message) {
  const std::lock_guard lock(output_mutex_);
  if (!socket_.is_open() || write_output() != 0 || !output_.empty()) return;
  queue_part(message, /*is_continued=*/false);
  write_output();
}

std::size_t MessageConnection::get_queued_bytes() const {
  const std::lock_guard lock(output_mutex_);
  return count_queued_bytes();
}

bool MessageConnection::is_sending_parts() const {
  const std::lock_guard lock(output_mutex_);
  return queued_part_bytes_ > 0;
}

std::size_t MessageConnection::get_capacity_bytes() const {
  const std::lock_guard lock(output_mutex_);
  return input_.capacity() + joined_parts_.capacity() + output_.capacity();
}

void MessageConnection::close_connection(std::string cause) {
  if (!watch_) return;
  close_cause_ = std::move(cause);
  watch_.reset();
  close_timer_.set_timeout({});
  const std::lock_guard lock(output_mutex_);
  socket_ = {};
}

void MessageConnection::handle_events(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    is_blocked_ = false;
    flush_messages();
  }
  if (events == EPOLLOUT) return;
  // The watch is level-triggered, so the reads can be limited, and no peer can hold the loop.
  for (std::size_t count = 0; watch_ && count < limits_.max_read_count; ++count) {
    if (!read_messages()) return;
  }
}

bool MessageConnection::read_messages() {
  std::array<std::uint8_t, kReadBytes> buffer;  // NOLINT(*-member-init): recv writes it.
  const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (count == 0) close_connection("the peer closed the connection");
  if (count < 0 && errno != EAGAIN) close_connection(std::generic_category().message(errno));
  if (count <= 0) return false;
  const ByteView received(buffer.data(), count);
  if (input_.empty()) {
    const ByteView incomplete = dispatch_messages(received);
    input_.assign(incomplete.begin(), incomplete.end());
  } else {
    input_.insert(input_.end(), received.begin(), received.end());
    input_.erase(input_.begin(), input_.end() - std::ssize(dispatch_messages(input_)));
    if (input_.empty()) clear_buffer(input_);
  }
  return received.size() == buffer.size();
}

ByteView MessageConnection::dispatch_messages(ByteView input) {
  const auto reject_input = [this](std::string cause) {
    ++get_network_counters().malformed_message_count;
    close_connection(std::move(cause));
  };
  while (watch_ && input.size() >= kPrefixBytes) {
    std::uint32_t prefix = 0;
    std::memcpy(&prefix, input.data(), kPrefixBytes);
    const std::uint32_t continuation_bit =
        limits_.has_parts ? le32toh(prefix) & kContinuationBit : 0;
    const std::size_t size = le32toh(prefix) ^ continuation_bit;
    if (size > limits_.max_input_bytes) {
      reject_input(fmt::format("a message has {} bytes, limit {}", size, limits_.max_input_bytes));
    } else if (joined_parts_.size() + size > kMaxJoinedBytes) {
      reject_input(
          fmt::format("the parts of a message exceed the limit of {} bytes", kMaxJoinedBytes));
    } else if (input.size() < kPrefixBytes + size) {
      break;
    } else if (dispatch_part(input.subspan(kPrefixBytes, size), continuation_bit != 0)) {
      input = input.subspan(kPrefixBytes + size);
    } else {
      reject_input("a message is malformed");
    }
  }
  return input;
}

bool MessageConnection::dispatch_part(ByteView part, bool is_continued) {
  if (!is_continued && joined_parts_.empty()) return on_message_(part);
  joined_parts_.insert(joined_parts_.end(), part.begin(), part.end());
  return is_continued || on_message_(std::exchange(joined_parts_, {}));
}

}  // namespace tfb
