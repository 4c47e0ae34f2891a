#include "transfer/outgoing_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/transport_tuning.h"
#include "transfer/data_socket.h"

namespace tfb {

namespace {

constexpr std::uint32_t kReadEvents = EPOLLIN;

}  // namespace

OutgoingConnection::OutgoingConnection(SenderContext& context, FileDescriptor socket,
                                       const DataGreeting& greeting)
    : context_(context),
      receiver_id_(greeting.receiver_id),
      incarnation_(greeting.incarnation),
      socket_(std::move(socket)),
      watch_(context.loop, socket_.get(), kReadEvents,
             [this](std::uint32_t events) { handle_events(events); }),
      writer_(socket_.get()) {
  enable_reset_on_close(socket_.get());
  ++context_.counters.connected_receiver_count;
}

OutgoingConnection::~OutgoingConnection() {
  if (is_job_pending_) context_.workers.withdraw_job(*this);
  --context_.counters.connected_receiver_count;
}

SocketBacklog OutgoingConnection::read_backlog() const {
  return read_socket_backlog(socket_.get());
}

std::uint64_t OutgoingConnection::begin_write(const PieceWrite& write, const PieceSource& source) {
  write_ = write;
  if (write.is_first)
    writer_.begin_piece(write.attempt, source, write.piece_bytes, write.offset_bytes);
  // The first write of a resumed piece also reads the bytes before its offset.
  return continue_write() ? 0 : write.end_bytes - (write.is_first ? 0 : write.offset_bytes);
}

void OutgoingConnection::abandon_piece(AttemptId attempt) {
  if (!write_ || write_->attempt != attempt) return;
  if (std::exchange(is_job_pending_, false)) context_.workers.withdraw_job(*this);
  if (!writer_.abandon_piece()) return context_.close_connection(receiver_id_);
  end_write();
}

void OutgoingConnection::send_tail_probe() {
  if (write_ || !writer_.is_between_chunks()) return;
  ++context_.counters.tail_probe_count;
  writer_.queue_tail_probe();
  continue_write();
}

void OutgoingConnection::handle_events(std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0 && !read_feedback()) return context_.close_connection(receiver_id_);
  if ((events & EPOLLOUT) != 0 && !is_job_pending_) continue_write();
}

// Returns false if the connection must be closed.
bool OutgoingConnection::read_feedback() {
  std::array<std::uint8_t, 32 * sizeof(Feedback)> buffer;
  const std::size_t prefix_bytes = feedback_prefix_.size();
  std::ranges::copy(feedback_prefix_, buffer.begin());
  const ssize_t byte_count =
      recv(socket_.get(), buffer.data() + prefix_bytes, buffer.size() - prefix_bytes, 0);
  if (byte_count <= 0) return byte_count < 0 && errno == EAGAIN;
  ByteView input(buffer.data(), prefix_bytes + static_cast<std::size_t>(byte_count));
  for (Feedback feedback; input.size() >= sizeof feedback; input = input.subspan(sizeof feedback)) {
    std::memcpy(&feedback, input.data(), sizeof feedback);
    if (!apply_feedback(feedback)) return false;
  }
  feedback_prefix_.assign(input.begin(), input.end());
  return true;
}

bool OutgoingConnection::apply_feedback(const Feedback& feedback) {
  if (!context_.scheduler.apply_feedback(receiver_id_, feedback, context_.loop.get_time())) {
    ++context_.counters.malformed_input_count;
    return false;
  }
  // The probe shows that the path works again.
  return feedback.kind != FeedbackKind::kProbe || !is_in_retransmission_backoff(socket_.get());
}

bool OutgoingConnection::continue_write() {
  watch_.set_events(kReadEvents);
  if (write_ && write_->piece_bytes >= kCacheBlockBytes && context_.workers.is_enabled()) {
    is_job_pending_ = true;
    context_.workers.submit_job(*this);
    return true;
  }
  run_job();
  finish_job();
  return false;
}

void OutgoingConnection::run_job() {
  job_result_ = write_ ? writer_.write_piece(write_->end_bytes, write_->is_followed)
                       : writer_.write_pending();
}

void OutgoingConnection::finish_job() {
  is_job_pending_ = false;
  if (job_result_ == WriteResult::kFailed) return context_.close_connection(receiver_id_);
  if (job_result_ == WriteResult::kBlocked) {
    watch_.set_events(kReadEvents | EPOLLOUT);
    return context_.scheduler.mark_blocked(receiver_id_, context_.loop.get_time());
  }
  if (write_) end_write();
}

void OutgoingConnection::end_write() {
  if (writer_.is_piece_written()) {
    ++context_.counters.sent_piece_count;
    context_.counters.sent_bytes += write_->piece_bytes;
  }
  write_.reset();
  context_.scheduler.end_write(receiver_id_, context_.loop.get_time());
}

}  // namespace tfb
