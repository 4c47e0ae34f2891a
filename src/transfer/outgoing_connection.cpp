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
  const std::uint64_t byte_count = get_write_bytes();
  return continue_write() ? 0 : byte_count;
}

std::uint64_t OutgoingConnection::begin_packed_write(const PieceWrite& write,
                                                     UninitializedBytes payload) {
  write_ = write;
  packed_buffer_ = std::move(payload);
  packed_payload_ = {packed_buffer_.get(), write.end_bytes};
  writer_.begin_packed_pieces(write.attempt, write.packed_count, packed_payload_);
  return continue_write() ? 0 : write.end_bytes;
}

// Packed pieces are copies, so their write continues.
void OutgoingConnection::abandon_piece(AttemptId attempt) {
  if (!write_ || write_->attempt != attempt || write_->packed_count > 0) return;
  if (std::exchange(is_job_pending_, false)) context_.workers.withdraw_job(*this);
  if (!writer_.abandon_piece()) return context_.close_connection(receiver_id_);
  end_write();
}

void OutgoingConnection::send_tail_probe() {
  if (!can_send_message()) return;
  ++context_.counters.tail_probe_count;
  send_message({.kind = ChunkKind::kTailProbe});
}

void OutgoingConnection::send_echo_request(std::uint64_t timestamp) {
  if (can_send_message()) send_message({.checksum = timestamp, .kind = ChunkKind::kEchoRequest});
}

void OutgoingConnection::answer_loss_query() {
  if (!loss_query_ || !can_send_message()) return;
  const std::uint32_t earlier_count =
      std::exchange(lost_packet_count_, count_lost_packets(socket_.get()));
  if (lost_packet_count_ > earlier_count) context_.scheduler.record_loss(receiver_id_);
  send_message({.attempt = *std::exchange(loss_query_, std::nullopt),
                .checksum = lost_packet_count_,
                .kind = ChunkKind::kLossReport});
}

void OutgoingConnection::send_message(const ChunkHeader& header) {
  writer_.queue_header(header);
  continue_write();
}

void OutgoingConnection::handle_events(std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0 && !read_feedback()) return context_.close_connection(receiver_id_);
  if ((events & EPOLLOUT) != 0 && !is_job_pending_) {
    continue_write();
  } else {
    answer_loss_query();
  }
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
  if (feedback.kind == FeedbackKind::kLossQuery) {
    loss_query_ = feedback.attempt;
    return true;
  }
  if (!context_.scheduler.apply_feedback(receiver_id_, feedback, context_.loop.get_time())) {
    ++context_.counters.malformed_input_count;
    return false;
  }
  // The probe shows that the path works again.
  return feedback.kind != FeedbackKind::kProbe || !is_in_retransmission_backoff(socket_.get());
}

bool OutgoingConnection::needs_worker() const {
  if (!write_ || !context_.workers.is_enabled()) return false;
  if (write_->piece_bytes < kCacheBlockBytes) return context_.delegates_small_pieces;
  return get_write_bytes() >= kCacheBlockBytes || !context_.budget.has_time();
}

bool OutgoingConnection::continue_write() {
  watch_.set_events(kReadEvents);
  if (needs_worker()) {
    write_->is_followed = false;  // The connection's next write may have to wait for the window.
    is_job_pending_ = true;
    context_.workers.queue_job(*this, get_write_bytes());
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
    context_.counters.sent_piece_count += std::max(write_->packed_count, 1U);
    context_.counters.sent_bytes += write_->piece_bytes - write_->packed_count * kPackedHeaderBytes;
  }
  packed_buffer_.reset();
  write_.reset();
  context_.scheduler.end_write(receiver_id_, context_.loop.get_time());
  answer_loss_query();
}

}  // namespace tfb
