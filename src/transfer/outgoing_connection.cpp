#include "transfer/outgoing_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "transfer/data_socket.h"

namespace tfb {

namespace {

constexpr std::uint32_t kReadEvents = EPOLLIN;
// Bounds the time for which one turn occupies a thread, and end_transfer waits for it.
constexpr std::uint64_t kMaxTurnBytes = 16 << 20;
// Only a transfer that ends this long after its piece was written is checked for packet loss.
constexpr Duration kLossCheckAge = 25ms;
constexpr Duration kKernelTick = 4ms;
// Such a piece is sent again in less time than a retransmission timeout takes.
constexpr std::uint64_t kMaxResentBytes = 64 << 10;

}  // namespace

bool OutgoingPiece::needs_connection(TimePoint now) const {
  return write_time == kNever || (!is_corked && write_time <= now - kLossCheckAge);
}

OutgoingConnection::OutgoingConnection(SenderContext& context, FileDescriptor socket,
                                       const DataGreeting& greeting)
    : context_(context),
      greeting_(greeting),
      socket_(std::move(socket)),
      watch_(context.loop, socket_.get(), kReadEvents,
             [this](std::uint32_t events) { handle_events(events); }),
      writer_(socket_.get()) {
  enable_reset_on_close(socket_.get());
  ++context_.counters.connected_receiver_count;
}

OutgoingConnection::~OutgoingConnection() {
  if (is_job_pending_) context_.workers.withdraw_job(*this);
  context_.scheduler.mark_idle(greeting_.receiver_id);
  context_.delay_detector.remove_socket(socket_.get());
  --context_.counters.connected_receiver_count;
}

void OutgoingConnection::add_piece(OutgoingPiece& piece) {
  const auto position = std::ranges::find_if(queue_, [&](const OutgoingPiece* other) {
    return other->transfer.publish_time > piece.transfer.publish_time;
  });
  queue_.insert(position, &piece);
  update_readiness();
}

void OutgoingConnection::remove_piece(OutgoingPiece& piece) {
  queue_.erase(std::remove(queue_.begin(), queue_.end(), &piece), queue_.end());
  if (piece_ == &piece) {
    if (std::exchange(is_job_pending_, false)) context_.workers.withdraw_job(*this);
    if (!writer_.abandon_piece()) return context_.close_connection(greeting_.receiver_id);
    end_piece();
  } else if (piece.write_time != kNever) {
    detect_loss(piece);
  }
  update_readiness();
}

std::uint64_t OutgoingConnection::write_next() {
  if (piece_ == nullptr && writer_.is_between_chunks()) begin_next_piece();
  std::uint64_t turn_bytes = 0;
  job_limit_bytes_.reset();
  if (piece_ != nullptr && !is_skipped_) {
    turn_bytes = std::min(granted_bytes_ - writer_.get_piece_offset(), kMaxTurnBytes);
    job_limit_bytes_ = writer_.get_piece_offset() + turn_bytes;
  }
  if (turn_bytes >= kMinWorkerBytes && context_.workers.is_enabled()) {
    is_job_pending_ = true;
    is_job_corked_ = false;
    context_.workers.submit_job(*this);
    return 0;
  }
  // If the next piece ends before its write, TCP sends the rest after a retransmission timeout.
  is_job_corked_ = turn_bytes > 0 && granted_bytes_ == piece_->size_bytes && !queue_.empty();
  run_job();
  finish_job();
  return turn_bytes;
}

void OutgoingConnection::handle_events(std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0 && !read_feedback()) {
    return context_.close_connection(greeting_.receiver_id);
  }
  if ((events & EPOLLOUT) != 0) {
    is_blocked_ = false;
    watch_.set_events(kReadEvents);
  }
  update_readiness();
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
  const bool is_current = piece_ != nullptr && piece_->transfer.attempt == feedback.attempt;
  switch (feedback.kind) {
    case FeedbackKind::kGrant:
      if (is_current)
        granted_bytes_ = std::clamp(feedback.bytes, granted_bytes_, piece_->size_bytes);
      return true;
    case FeedbackKind::kSkip:
      is_skipped_ = is_skipped_ || is_current;
      return true;
    case FeedbackKind::kProbe:
      return answer_probe(feedback);
    case FeedbackKind::kBurstLimit:
      greeting_.burst_limit_bytes = feedback.bytes;
      return true;
  }
  ++context_.counters.malformed_input_count;
  return false;
}

// The probe shows that the path works, so do not wait for the next retransmission timeout.
// Returns false if a new connection is the faster way.
bool OutgoingConnection::answer_probe(const Feedback& probe) {
  if (get_unacknowledged_bytes(socket_.get()) == 0) return true;
  // Behind a queue the piece is only late. A reply to every probe, with the tail loss probe and the
  // acknowledgements that follow it, would keep the queue from draining.
  const PathDelayDetector& detector = context_.delay_detector;
  if (probe.bytes == 0 && detector.has_recent_sample(context_.loop.get_time()) &&
      detector.is_path_delayed()) {
    return !get_retransmission_state(socket_.get()).is_in_backoff;
  }
  // An acknowledgement has overtaken the piece and the reply. TCP repeats a lost retransmission
  // only after a timeout.
  const bool is_stuck =
      std::exchange(replied_attempt_, probe.attempt) == probe.attempt && probe.bytes != 0;
  if (is_stuck && is_piece_small_) return false;
  queue_notice(ChunkKind::kProbeReply, probe.attempt);
  return !get_retransmission_state(socket_.get()).is_in_backoff;
}

void OutgoingConnection::begin_next_piece() {
  piece_ = queue_.front();
  queue_.erase(queue_.begin());
  if (std::exchange(piece_->was_begun, true)) ++context_.counters.resent_piece_count;
  is_piece_small_ = piece_->size_bytes <= kMaxResentBytes;
  writer_.begin_piece(piece_->transfer.attempt, piece_->segments, piece_->size_bytes);
  // Frames whose pieces follow each other reach the receiver as one burst.
  burst_bytes_ = (is_job_corked_ ? burst_bytes_ : 0) + piece_->transfer.frame_bytes;
  // An announcement of a tiny piece would be about as long as the piece.
  const bool needs_grant =
      burst_bytes_ > greeting_.burst_limit_bytes && piece_->size_bytes > sizeof(ChunkHeader);
  granted_bytes_ = needs_grant ? 0 : piece_->size_bytes;
  if (needs_grant) writer_.queue_announcement();
}

void OutgoingConnection::run_job() {
  job_result_ = job_limit_bytes_ ? writer_.write_piece(*job_limit_bytes_, is_job_corked_)
                                 : writer_.write_pending();
}

void OutgoingConnection::finish_job() {
  is_job_pending_ = false;
  if (job_result_ == WriteResult::kFailed) return context_.close_connection(greeting_.receiver_id);
  if (job_result_ == WriteResult::kBlocked) {
    is_blocked_ = true;
    watch_.set_events(kReadEvents | EPOLLOUT);
    return context_.scheduler.mark_blocked(greeting_.receiver_id, context_.loop.get_time());
  }
  if (piece_ != nullptr && (is_skipped_ || writer_.is_piece_written())) end_piece();
  update_readiness();
}

void OutgoingConnection::end_piece() {
  if (writer_.is_piece_written()) {
    ++context_.counters.sent_piece_count;
    context_.counters.sent_bytes += piece_->size_bytes;
    context_.delay_detector.record_write(socket_.get(), context_.loop.get_time());
  }
  piece_->write_time = context_.loop.get_time();
  piece_->is_corked = is_job_corked_;
  piece_ = nullptr;
  is_skipped_ = false;
}

// Tells the receiver if TCP had to retransmit part of the piece after it was written. Behind a
// queue the retransmission is spurious, and the grants that a report leads to would add to that
// queue.
void OutgoingConnection::detect_loss(const OutgoingPiece& piece) {
  const RetransmissionState state = get_retransmission_state(socket_.get());
  const TimePoint transmission_time = context_.loop.get_time() - state.time_since_transmission;
  const bool has_new_loss =
      state.lost_segment_count > std::exchange(lost_segment_count_, state.lost_segment_count);
  if (has_new_loss && transmission_time > piece.write_time + kKernelTick &&
      !context_.delay_detector.is_path_delayed()) {
    queue_notice(ChunkKind::kLossReport, piece.transfer.attempt);
  }
}

// A notice is only a hint, so it is omitted while a chunk is being written.
void OutgoingConnection::queue_notice(ChunkKind kind, AttemptId attempt) {
  if (!is_job_pending_ && writer_.is_between_chunks()) writer_.queue_notice(kind, attempt);
}

void OutgoingConnection::update_readiness() {
  if (is_job_pending_ || is_blocked_) return;
  const bool has_payload = piece_ != nullptr
                               ? is_skipped_ || granted_bytes_ > writer_.get_piece_offset()
                               : !queue_.empty();
  if (!has_payload && writer_.is_between_chunks()) {
    return context_.scheduler.mark_idle(greeting_.receiver_id);
  }
  const OutgoingPiece* const next = piece_ != nullptr || queue_.empty() ? piece_ : queue_.front();
  context_.scheduler.mark_ready(greeting_.receiver_id,
                                next != nullptr ? next->transfer.publish_time : kNever);
}

}  // namespace tfb
