#include "transfer/incoming_connection.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/log.h"
#include "net/socket.h"
#include "transfer/data_socket.h"

namespace tfb {

namespace {

constexpr std::uint32_t kEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

}  // namespace

IncomingConnection::IncomingConnection(ReceiverContext& context, SenderId sender_id,
                                       FileDescriptor socket)
    : context_(context),
      sender_id_(sender_id),
      socket_(std::move(socket)),
      watch_(context.socket_loop, socket_.get(), kEvents,
             [this](std::uint32_t events) { handle_events(events); }),
      reader_(socket_.get()) {
  enable_reset_on_close(socket_.get());
}

IncomingConnection::~IncomingConnection() {
  if (is_job_pending_) context_.workers.withdraw_job(*this);
}

InputState IncomingConnection::process_input() {
  if (has_failed_) return InputState::kFailed;
  // The limit lets other connections run.
  for (std::size_t count = 0; count < kMaxSlotCount && !is_job_pending_; ++count) {
    const ReadResult result = read_input();
    if (is_job_pending_) break;
    record_progress();
    if (result == ReadResult::kClosed) return InputState::kFailed;
    if (result == ReadResult::kLimit) return InputState::kMoreInput;
    if (result == ReadResult::kPieceEnd && !complete_piece()) return InputState::kFailed;
    if (result == ReadResult::kHeader) {
      const InputState state = accept_header();
      if (state != InputState::kMoreInput) return state;
    }
    if (result == ReadResult::kDrained) {
      finish_pieces();
      update_low_water_mark();
      watch_.set_events(kEvents);
      return has_event_ ? InputState::kMoreInput : InputState::kIdle;
    }
  }
  return is_job_pending_ ? InputState::kIdle : InputState::kMoreInput;
}

void IncomingConnection::abandon_attempt(AttemptId attempt) {
  if (assembly_ == nullptr || assembly_->frame.get_assembly().attempt != attempt) return;
  if (std::exchange(is_job_pending_, false)) context_.workers.withdraw_job(*this);
  ++context_.counters.discarded_piece_count;
  reader_.discard_piece();
  assembly_ = nullptr;
  has_event_ = true;
  context_.schedule_input(sender_id_);
}

// Feedback is never queued: a sender that leaves a whole socket buffer unread is disconnected.
void IncomingConnection::send_feedback(const Feedback& feedback) {
  context_.counters.grant_count += feedback.kind == FeedbackKind::kGrant;
  context_.counters.probe_count += feedback.kind == FeedbackKind::kProbe;
  if (send(socket_.get(), &feedback, sizeof feedback, MSG_NOSIGNAL) == sizeof feedback) return;
  has_failed_ = true;
  context_.schedule_input(sender_id_);
}

bool IncomingConnection::has_unacknowledged_feedback() const {
  return get_unacknowledged_bytes(socket_.get()) > 0;
}

bool IncomingConnection::has_answered(Duration duration) const {
  return !has_unacknowledged_feedback() ||
         get_acknowledgement_age(socket_.get()) + kOverdueDelay < duration;
}

void IncomingConnection::poll_partial_chunk() {
  if (low_water_bytes_ > 1 && !is_job_pending_) handle_events(EPOLLIN);
}

void IncomingConnection::handle_events(std::uint32_t events) {
  has_event_ = true;
  is_hung_up_ = is_hung_up_ || (events & ~EPOLLIN) != 0;
  context_.schedule_input(sender_id_);
}

void IncomingConnection::run_job() { job_result_ = reader_.read_input(kMaxJobBytes); }

void IncomingConnection::finish_job() {
  is_job_pending_ = false;
  context_.schedule_input(sender_id_);
}

// Returns the result of a finished job, or reads on this thread, or submits a job.
ReadResult IncomingConnection::read_input() {
  if (job_result_) return *std::exchange(job_result_, std::nullopt);
  if (std::exchange(has_event_, false)) reader_.mark_readable(is_hung_up_);
  if (assembly_ == nullptr || !context_.workers.is_enabled() || reader_.is_drained() ||
      reader_.get_piece_bytes() < kCacheBlockBytes) {
    return reader_.read_input(kMaxChunkBytes);
  }
  watch_.set_events(EPOLLET);
  is_job_pending_ = true;
  context_.workers.submit_job(*this);
  return ReadResult::kDrained;
}

void IncomingConnection::record_progress() {
  const std::uint64_t byte_count = reader_.get_received_bytes() - received_bytes_;
  if (byte_count == 0) return;
  received_bytes_ += byte_count;
  if (assembly_ == nullptr) return;
  context_.counters.received_bytes += byte_count;
  assembly_->frame.record_progress(sender_id_, received_bytes_, context_.loop.get_time());
}

InputState IncomingConnection::accept_header() {
  const ChunkHeader header = reader_.get_header();
  if (!is_valid_header(header)) return reject_input("the chunk header is invalid");
  if (header.kind == ChunkKind::kPayload) return begin_piece(header);
  reader_.drop_header();
  return InputState::kMoreInput;
}

InputState IncomingConnection::begin_piece(const ChunkHeader& header) {
  assembly_ = nullptr;
  const auto entry = context_.assemblies.find(header.attempt);
  const bool is_begun = entry != context_.assemblies.end();
  if (!is_begun && to_integer(header.attempt) > context_.log_position) {
    return InputState::kEarlyPiece;
  }
  reader_.begin_piece();
  received_bytes_ = header.offset_bytes;
  if (!is_begun || !entry->second->frame.is_missing(sender_id_)) {
    ++context_.counters.discarded_piece_count;
    return InputState::kMoreInput;
  }
  SlotAssembly& assembly = *entry->second;
  if (header.offset_bytes > assembly.frame.get_received_bytes(sender_id_))
    return reject_input("the chunk does not continue its piece");
  const auto offset = assembly.frame.allocate_piece(sender_id_, header.piece_bytes);
  if (!offset) return reject_input("piece_bytes does not match the frame");
  reader_.store_piece(assembly.slot.data() + *offset);
  assembly_ = &assembly;
  context_.has_large_pieces = context_.has_large_pieces || header.piece_bytes >= kCacheBlockBytes;
  return InputState::kMoreInput;
}

bool IncomingConnection::complete_piece() {
  if (assembly_ == nullptr) return true;
  if (reader_.get_checksum() != reader_.get_expected_checksum()) {
    ++context_.counters.checksum_error_count;
    log_warning("piece_checksum_mismatch",
                {{"sender_id", to_integer(sender_id_)},
                 {"frame_id", assembly_->frame.get_assembly().key.frame_id}});
    assembly_->frame.record_progress(sender_id_, 0, context_.loop.get_time());
    return false;
  }
  ++context_.counters.received_piece_count;
  assembly_->frame.complete_piece(sender_id_, reader_.get_checksum());
  completed_attempt_ = assembly_->frame.get_assembly().attempt;
  assembly_ = nullptr;
  return true;
}

// Pieces that arrive together share these system calls.
void IncomingConnection::finish_pieces() {
  const auto attempt = std::exchange(completed_attempt_, std::nullopt);
  if (!attempt) return;
  const InputStatistics earlier = std::exchange(statistics_, get_input_statistics(socket_.get()));
  if (statistics_.data_packet_count - earlier.data_packet_count > 1) {
    flush_acknowledgement(socket_.get());
  }
  if (statistics_.out_of_order_count == earlier.out_of_order_count) return;
  context_.grants.record_loss(*attempt, context_.loop.get_time());
}

// A large piece then wakes this process once per chunk instead of once per packet.
void IncomingConnection::update_low_water_mark() {
  const std::uint64_t rest_bytes = reader_.get_chunk_rest_bytes();
  const bool is_large = assembly_ != nullptr && rest_bytes > kInitialWindowBytes;
  context_.has_partial_chunks = context_.has_partial_chunks || is_large;
  const int byte_count = is_large ? static_cast<int>(rest_bytes) : 1;
  if (std::exchange(low_water_bytes_, byte_count) == byte_count) return;
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, byte_count);
}

InputState IncomingConnection::reject_input(std::string_view cause) {
  ++context_.counters.malformed_input_count;
  log_warning("malformed_piece", {{"sender_id", to_integer(sender_id_)}, {"cause", cause}});
  return InputState::kFailed;
}

}  // namespace tfb
