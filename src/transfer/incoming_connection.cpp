#include "transfer/incoming_connection.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/log.h"
#include "base/prefetch.h"
#include "net/socket.h"
#include "protocol/queue_report.h"
#include "transfer/data_socket.h"

namespace tfb {

namespace {

constexpr std::uint32_t kEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;
// Paced chunks may wait this long in their socket, which is a small part of kOverdueDelay.
constexpr Duration kMaxReadDelay = kQueueDelay / kQueueMargin;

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

void IncomingConnection::prefetch_state() const {
  prefetch_object(*this);
  if (!context_.assemblies.empty())
    context_.assemblies.begin()->second->frame.prefetch_piece(sender_id_);
}

InputState IncomingConnection::process_input() {
  if (has_failed_) return InputState::kFailed;
  constexpr std::size_t kMaxReadCount = 64;  // It lets other connections run.
  for (std::size_t count = 0; count < kMaxReadCount && !is_job_pending_; ++count) {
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
  if (header.kind == ChunkKind::kPackedPieces) return begin_packed_pieces(header);
  if (header.kind == ChunkKind::kEchoRequest) {
    echo_time_ = context_.loop.get_time();
    send_feedback({FeedbackKind::kEcho, {}, header.checksum, get_input_age_ms(socket_.get())});
  }
  if (header.kind == ChunkKind::kLossReport) handle_loss_report(header);
  reader_.drop_header();
  return InputState::kMoreInput;
}

InputState IncomingConnection::begin_piece(const ChunkHeader& header) {
  assembly_ = nullptr;
  if (is_early(header.attempt)) return InputState::kEarlyPiece;
  confirm_mismatch(header.attempt);
  reader_.begin_piece();
  received_bytes_ = header.offset_bytes;
  const auto entry = context_.assemblies.find(header.attempt);
  if (entry == context_.assemblies.end() || !entry->second->frame.is_missing(sender_id_)) {
    ++context_.counters.discarded_piece_count;
    return InputState::kMoreInput;
  }
  SlotAssembly& assembly = *entry->second;
  if (header.offset_bytes > assembly.frame.get_received_bytes(sender_id_))
    return reject_input("the chunk does not continue its piece");
  const auto offset = assembly.frame.allocate_piece(sender_id_, header.piece_bytes);
  if (!offset) return handle_unplaced_piece(assembly);
  reader_.store_piece(assembly.slot.data() + *offset);
  assembly_ = &assembly;
  context_.has_large_pieces = context_.has_large_pieces || header.piece_bytes >= kCacheBlockBytes;
  context_.max_piece_bytes = std::max(context_.max_piece_bytes, header.piece_bytes);
  return InputState::kMoreInput;
}

InputState IncomingConnection::begin_packed_pieces(const ChunkHeader& header) {
  assembly_ = nullptr;
  if (is_early(AttemptId{to_integer(header.attempt) + header.checksum - 1}))
    return InputState::kEarlyPiece;
  first_packed_attempt_ = header.attempt;
  context_.max_piece_bytes = std::max(context_.max_piece_bytes, header.piece_bytes);
  prefetch_pieces(header);
  packed_buffer_ = allocate_bytes(header.chunk_bytes);
  reader_.begin_piece();
  reader_.store_piece(packed_buffer_.get());
  received_bytes_ = 0;
  return InputState::kMoreInput;
}

// The cache misses of all frames then overlap with each other, and with the read of the payload.
void IncomingConnection::prefetch_pieces(const ChunkHeader& header) const {
  for (auto entry = context_.assemblies.lower_bound(header.attempt);
       entry != context_.assemblies.end() &&
       to_integer(entry->first) - to_integer(header.attempt) < header.checksum;
       ++entry) {
    const SlotAssembly& assembly = *entry->second;
    __builtin_prefetch(assembly.slot.data() + assembly.frame.prefetch_piece(sender_id_), 1);
  }
}

bool IncomingConnection::is_early(AttemptId attempt) const {
  return to_integer(attempt) > context_.log_position && !context_.assemblies.contains(attempt) &&
         !context_.completed_assemblies.contains(attempt);
}

bool IncomingConnection::complete_packed_pieces() {
  const UninitializedBytes buffer = std::move(packed_buffer_);
  reader_.discard_piece();
  ByteView input(buffer.get(), reader_.get_piece_bytes());
  auto entry = context_.assemblies.lower_bound(first_packed_attempt_);
  for (std::uint64_t index = 0; index < reader_.get_expected_checksum(); ++index) {
    const auto piece = unpack_piece(input);
    if (!piece) {
      reject_input("the packed pieces exceed chunk_bytes");
      return false;
    }
    const bool is_begun = entry != context_.assemblies.end() &&
                          to_integer(entry->first) == to_integer(first_packed_attempt_) + index;
    SlotAssembly* const assembly = is_begun ? (entry++)->second.get() : nullptr;
    if (assembly == nullptr || !assembly->frame.is_missing(sender_id_)) {
      ++context_.counters.discarded_piece_count;
    } else if (!store_packed_piece(*assembly, *piece)) {
      return false;
    }
  }
  return true;
}

// No header checksum covers the size, so the piece is verified before it gets a location.
bool IncomingConnection::store_packed_piece(SlotAssembly& assembly, const PackedPiece& piece) {
  if (!verify_checksum(assembly, compute_checksum(piece.payload), piece.checksum)) return false;
  const auto offset = assembly.frame.allocate_piece(sender_id_, piece.payload.size());
  if (!offset) return handle_unplaced_piece(assembly) != InputState::kFailed;
  copy_bytes(piece.payload, assembly.slot.data() + *offset);
  assembly.frame.record_progress(sender_id_, piece.payload.size(), context_.loop.get_time());
  assembly.frame.complete_piece(sender_id_, piece.checksum);
  ++context_.counters.received_piece_count;
  context_.counters.received_bytes += piece.payload.size();
  completed_attempt_ = assembly.frame.get_assembly().attempt;
  return true;
}

// The size of an incomplete frame is an estimate. The leader reassigns a frame that exceeds it.
InputState IncomingConnection::handle_unplaced_piece(const SlotAssembly& assembly) {
  if (!assembly.frame.get_assembly().is_incomplete)
    return reject_input("piece_bytes does not match the frame");
  ++context_.counters.discarded_piece_count;
  return InputState::kMoreInput;
}

bool IncomingConnection::verify_checksum(SlotAssembly& assembly, std::uint64_t checksum,
                                         std::uint64_t expected_checksum) {
  if (checksum == expected_checksum) return true;
  const Assembly& failed = assembly.frame.get_assembly();
  // sendfile leaves a large piece's pages in the socket, and the readout reuses them after a
  // release.
  if (assembly_ != nullptr && reader_.get_piece_bytes() >= kCacheBlockBytes) {
    ++context_.counters.discarded_piece_count;
    context_.unconfirmed_mismatches[sender_id_] = {failed.attempt, failed.key.frame_id};
  } else {
    count_checksum_error(failed.key.frame_id);
  }
  assembly.frame.record_progress(sender_id_, 0, context_.loop.get_time());
  return false;
}

// A mismatch closes its connection. A sender that repeats the piece has held it all the time.
void IncomingConnection::confirm_mismatch(AttemptId attempt) {
  const auto entry = context_.unconfirmed_mismatches.find(sender_id_);
  if (entry == context_.unconfirmed_mismatches.end() || entry->second.first != attempt) return;
  count_checksum_error(entry->second.second);
  context_.unconfirmed_mismatches.erase(entry);
}

void IncomingConnection::count_checksum_error(FrameId frame_id) {
  ++context_.counters.checksum_error_count;
  log_warning("piece_checksum_mismatch",
              {{"sender_id", to_integer(sender_id_)}, {"frame_id", frame_id}});
}

bool IncomingConnection::complete_piece() {
  if (packed_buffer_) return complete_packed_pieces();
  if (assembly_ == nullptr) return true;
  if (!verify_checksum(*assembly_, reader_.get_checksum(), reader_.get_expected_checksum()))
    return false;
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
    if (reader_.get_piece_bytes() <= kMaxUnreadPieceBytes && !std::exchange(has_reserve_, true)) {
      reserve_receive_space(socket_.get());
      low_water_bytes_ = 1;
    }
  }
  if (statistics_.out_of_order_count == earlier.out_of_order_count) return;
  send_feedback({FeedbackKind::kLossQuery, *attempt});
}

// The first report may count a needless retransmission that was still on its way. The second query
// follows this host's acknowledgement of that duplicate.
void IncomingConnection::handle_loss_report(const ChunkHeader& report) {
  const bool has_loss = report.checksum > lost_packet_count_;
  is_loss_query_repeated_ = has_loss && !is_loss_query_repeated_;
  if (is_loss_query_repeated_) return send_feedback({FeedbackKind::kLossQuery, report.attempt});
  lost_packet_count_ = report.checksum;
  if (has_loss) context_.grants.record_loss(report.attempt, context_.loop.get_time());
}

// Returns what the schedule brings of the piece in kMaxReadDelay.
std::uint64_t IncomingConnection::get_read_batch_bytes() const {
  const std::uint64_t piece_bytes = reader_.get_piece_bytes();
  if (assembly_ == nullptr || piece_bytes < kCacheBlockBytes || context_.grants.requires_grants())
    return 0;
  // An echo request that waits in a batch would look like a queue in front of this receiver.
  if (context_.loop.get_time() - echo_time_ < kQueueWindow) return 0;
  const double share = static_cast<double>(piece_bytes) /
                       static_cast<double>(assembly_->frame.get_assembly().frame_bytes);
  const double byte_count = share * context_.link_bytes_per_s * to_seconds(kMaxReadDelay);
  return std::min({static_cast<std::uint64_t>(byte_count), piece_bytes - received_bytes_,
                   std::uint64_t{kMaxChunkBytes}});
}

// A large piece then wakes this process once per chunk or batch instead of once per packet.
void IncomingConnection::update_low_water_mark() {
  const std::uint64_t rest_bytes = std::max(reader_.get_chunk_rest_bytes(), get_read_batch_bytes());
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
