#include "transfer/pacing/send_scheduler.h"

#include <bit>
#include <utility>

#include "base/transport_tuning.h"
#include "protocol/tuning.h"

namespace tfb {

namespace {

std::uint64_t compute_max_write_bytes(std::uint64_t bytes_per_s) {
  if (bytes_per_s == 0) return kMaxJobBytes;
  const double byte_count = static_cast<double>(bytes_per_s) * to_seconds(kQueueDelay);
  return std::min(kMaxJobBytes, 1 + static_cast<std::uint64_t>(byte_count));
}

// Every sender reaches every receiver, so four of each sixteen find a queue. More would only add to
// the load of a farm whose frames are late.
bool compares_echoes(SenderId sender_id) { return to_integer(sender_id) % 16 < 4; }

}  // namespace

SendScheduler::SendScheduler(std::uint64_t link_bytes_per_s, std::size_t max_write_count,
                             SocketBacklogReader read_backlog)
    : link_bytes_per_s_(link_bytes_per_s),
      max_write_bytes_(compute_max_write_bytes(link_bytes_per_s)),
      max_write_count_(max_write_count),
      window_(std::move(read_backlog)) {}

void SendScheduler::connect_receiver(const DataGreeting& greeting, TimePoint now,
                                     Duration round_trip) {
  input_time_ = now;
  prober_.record_connection(greeting.receiver_id, greeting.incarnation, round_trip);
  disconnect_receiver(greeting.receiver_id);
  window_.set_round_trip(greeting.receiver_id, prober_.get_min_round_trip(greeting.receiver_id));
  Flow& flow = obtain_flow(greeting.receiver_id);
  flow = {FlowState::kIdle, false, greeting, {}, now, std::move(flow.pieces)};
  // Pieces that were added before the first connection have empty intervals.
  TimePoint end_time = kLongAgo;
  for (Piece& piece : flow.pieces) {
    skip_received_bytes(flow, piece);
    piece.interval.start = std::max(piece.interval.start, end_time);
    end_time = piece.interval.end =
        piece.interval.start + greeting.link.get_wire_time(piece.group.get_wire_bytes());
  }
  update_flow(flow, now);
}

void SendScheduler::disconnect_receiver(ReceiverId receiver_id) {
  Flow* const flow = find_flow(receiver_id);
  if (flow == nullptr) return;
  dequeue_flow(*flow);
  flow->state = FlowState::kDisconnected;
  for (Piece& piece : flow->pieces) {
    piece.offset_bytes = piece.written_mask = 0;
    piece.is_begun = false;
  }
  window_.discard_writes(receiver_id);
}

void SendScheduler::add_piece(const Transfer& transfer, std::uint64_t size_bytes, TimePoint now) {
  Flow& flow = obtain_flow(transfer.receiver_id);
  if (transfer.frame_bytes > 0) latest_frame_bytes_ = transfer.frame_bytes;
  if (add_packed_piece(flow, transfer, size_bytes, now)) return;
  prober_.record_piece_age(now - transfer.publish_time, compares_echoes(flow.greeting.sender_id),
                           now);
  const Duration wire_time = flow.greeting.link.get_wire_time(latest_frame_bytes_);
  flow.pieces.push_back({FrameGroup(transfer.attempt, latest_frame_bytes_, now),
                         transfer.receiver_incarnation, transfer.key.frame_id, size_bytes,
                         transfer.publish_time, reserve_interval(flow.pieces, wire_time, now)});
  if (transfer.frame_bytes == 0) flow.pieces.back().group.seal_group();
  if (flow.state != FlowState::kDisconnected) skip_received_bytes(flow, flow.pieces.back());
  update_flow(flow, now);
}

bool SendScheduler::add_packed_piece(Flow& flow, const Transfer& transfer, std::uint64_t size_bytes,
                                     TimePoint now) {
  if (flow.pieces.empty() || transfer.frame_bytes == 0) return false;
  Piece& piece = flow.pieces.back();
  const ReceiverLink& link = flow.greeting.link;
  const bool was_packed = piece.group.is_packed();
  if (std::max(size_bytes, was_packed ? 0 : piece.size_bytes) > link.get_max_packed_bytes() ||
      piece.incarnation != transfer.receiver_incarnation || piece.offset_bytes > 0 ||
      !piece.group.add_frame(link, transfer.attempt, transfer.frame_bytes, transfer.payload_bytes,
                             now)) {
    return false;
  }
  if (!was_packed) {
    piece.size_bytes += kPackedHeaderBytes;
    piece.end_offsets.reserve(kMaxPackedPieceCount);
    piece.end_offsets.push_back(static_cast<std::uint32_t>(piece.size_bytes));
  }
  piece.open_mask |= std::uint64_t{1} << piece.end_offsets.size();
  piece.size_bytes += kPackedHeaderBytes + size_bytes;
  piece.end_offsets.push_back(static_cast<std::uint32_t>(piece.size_bytes));
  piece.interval.end = piece.interval.start + link.get_wire_time(piece.group.get_wire_bytes());
  if (!was_packed) grown_receivers_.push_back(transfer.receiver_id);
  return true;
}

void SendScheduler::remove_piece(ReceiverId receiver_id, AttemptId attempt, TimePoint now) {
  Flow* const flow = find_flow(receiver_id);
  if (flow == nullptr) return;
  const auto piece = std::ranges::find_if(
      flow->pieces, [&](const Piece& candidate) { return candidate.contains_attempt(attempt); });
  if (piece == flow->pieces.end()) return;
  const bool was_written = piece->is_written();
  piece->open_mask &= ~(std::uint64_t{1} << piece->group.find_index(attempt));
  if (piece->open_mask == 0) {
    prober_.record_piece_age(now - piece->publish_time, /*starts_comparisons=*/false, now);
    window_.settle_writes(piece->get_attempt(), now);
    release_interval(flow->pieces, piece, now);
  } else if (piece->is_written() == was_written) {
    return;
  }
  update_flow(*flow, now);
}

bool SendScheduler::apply_feedback(ReceiverId receiver_id, const Feedback& feedback,
                                   TimePoint now) {
  Flow* const flow = find_flow(receiver_id);
  if (flow == nullptr) return true;
  input_time_ = now;
  if (feedback.kind == FeedbackKind::kEcho) {
    const std::chrono::milliseconds answer_delay(
        static_cast<std::uint32_t>(feedback.answer_delay_ms));
    return prober_.record_echo(receiver_id, feedback.bytes, answer_delay, now);
  }
  if (feedback.kind == FeedbackKind::kGrantMode) {
    flow->requires_grants = feedback.bytes != 0;
  } else if (feedback.kind != FeedbackKind::kGrant && feedback.kind != FeedbackKind::kProbe) {
    return false;
  } else if (std::tie(feedback.attempt, feedback.bytes) >
             std::tie(flow->grant.attempt, flow->grant.bytes)) {
    flow->grant = feedback;
  }
  // Bytes that are due already keep their due time.
  if (flow->state == FlowState::kIdle || flow->state == FlowState::kWaiting) {
    flow->permission_time = now;
  }
  update_flow(*flow, now);
  return true;
}

std::optional<PieceWrite> SendScheduler::begin_write(TimePoint now) {
  for (const ReceiverId receiver_id : grown_receivers_) {
    Flow& flow = *find_flow(receiver_id);
    if (!flow.pieces.empty()) flow.pieces.back().group.seal_group();
    update_flow(flow, now);
  }
  grown_receivers_.clear();
  Flow* const selected_flow = select_flow(now);
  if (selected_flow == nullptr) return std::nullopt;
  Flow& flow = *selected_flow;
  const ReceiverId receiver_id = flow.greeting.receiver_id;
  dequeue_flow(flow);
  flow.state = FlowState::kWriting;

  Piece& piece = *find_next_piece(flow);
  const std::uint64_t byte_count = std::min(
      {get_due_bytes(flow, piece, now) - piece.offset_bytes, max_write_bytes_,
       std::max(get_link_limit(flow), kInitialWindowBytes),
       std::max(window_.get_write_limit(receiver_id, ready_.size() + 1), kInitialWindowBytes)});
  piece.group.seal_group();
  PieceWrite write = piece.group.is_packed() ? take_packed_pieces(piece, byte_count)
                                             : take_chunk(piece, byte_count);
  write.receiver_id = receiver_id;
  flow.was_write_counted = piece.size_bytes >= kCacheBlockBytes;
  if (flow.was_write_counted) writing_.push_back({receiver_id, kNever});
  const Piece* const next = piece.is_written() ? find_next_piece(flow) : nullptr;
  write.is_followed =
      next != nullptr && piece.size_bytes < kCacheBlockBytes && get_due_time(flow, *next) <= now;
  if (write.is_followed) follower_id_ = receiver_id;
  window_.begin_write(receiver_id, piece.get_attempt(), write.end_bytes - write.offset_bytes,
                      write.is_first && flow.pieces.size() == 1, now);
  return write;
}

PieceWrite SendScheduler::take_chunk(Piece& piece, std::uint64_t max_bytes) {
  const PieceWrite write{.attempt = piece.get_attempt(),
                         .offset_bytes = piece.offset_bytes,
                         .end_bytes = piece.offset_bytes + max_bytes,
                         .piece_bytes = piece.size_bytes,
                         .is_first = !std::exchange(piece.is_begun, true)};
  piece.offset_bytes = write.end_bytes;
  piece.written_mask = write.end_bytes == piece.size_bytes;
  return write;
}

// The attempts of a chunk are consecutive, so it ends before a piece that was removed.
PieceWrite SendScheduler::take_packed_pieces(Piece& piece, std::uint64_t max_bytes) {
  const std::uint64_t unwritten_mask = piece.get_unwritten_mask();
  const int first_index = std::countr_zero(unwritten_mask);
  const int end_index = first_index + std::countr_one(unwritten_mask >> first_index);
  const std::uint64_t start_bytes = first_index == 0 ? 0 : piece.end_offsets[first_index - 1];
  PieceWrite write{.attempt = piece.group.get_attempt(first_index),
                   .is_first = !std::exchange(piece.is_begun, true)};
  for (int index = first_index; index < end_index && write.end_bytes < max_bytes; ++index) {
    piece.written_mask |= std::uint64_t{1} << index;
    piece.offset_bytes = piece.end_offsets[index];
    write.piece_bytes = write.end_bytes = piece.offset_bytes - start_bytes;
    ++write.packed_count;
  }
  return write;
}

void SendScheduler::mark_blocked(ReceiverId receiver_id, TimePoint now) {
  if (!is_writing(receiver_id)) return;
  const auto entry = std::ranges::find(writing_, receiver_id, &Entry::receiver_id);
  if (entry != writing_.end()) {
    entry->time = now + kQueueDelay;
  } else if (!std::exchange(find_flow(receiver_id)->was_write_counted, true)) {
    writing_.push_back({receiver_id, now + kQueueDelay});
  }
}

void SendScheduler::end_write(ReceiverId receiver_id, TimePoint now) {
  Flow* const flow = find_flow(receiver_id);
  if (flow == nullptr || flow->state != FlowState::kWriting) return;
  window_.end_write(receiver_id, now);
  flow->permission_time = now;
  dequeue_flow(*flow);
  update_flow(*flow, now);
}

bool SendScheduler::is_writing(ReceiverId receiver_id) const {
  const std::size_t index = to_integer(receiver_id);
  return index < flows_.size() && flows_[index].state == FlowState::kWriting;
}

TimePoint SendScheduler::get_next_deadline() const {
  const TimePoint deadline =
      std::min({release_deadline_, window_.get_next_poll_time(), prober_.get_next_deadline()});
  if (!find_writable_receiver()) return deadline;
  const TimePoint vacancy_time = writing_.size() < max_write_count_
                                     ? TimePoint()
                                     : std::ranges::min(writing_, {}, &Entry::time).time;
  return std::min(deadline, vacancy_time);
}

std::vector<EchoRequest> SendScheduler::take_echo_requests(TimePoint now) {
  const auto is_idle = [this](ReceiverId receiver_id) {
    const Flow& flow = flows_[to_integer(receiver_id)];
    return flow.state == FlowState::kIdle && flow.pieces.empty();
  };
  const auto is_drained = [this](ReceiverId receiver_id) {
    const FlowState state = flows_[to_integer(receiver_id)].state;
    return state != FlowState::kDisconnected && !window_.has_unacknowledged_write(receiver_id);
  };
  return prober_.take_requests(is_idle, is_drained, now);
}

QueueReport SendScheduler::create_queue_report(TimePoint now) const {
  QueueReport report = prober_.create_report(now);
  report.link_bytes_per_s = window_.estimate_link_bytes_per_s(now);
  report.link_busy_percent = window_.get_link_busy_percent(now);
  report.unacknowledging_receivers = window_.list_unacknowledging_receivers();
  report.declared_bytes_per_s = link_bytes_per_s_;
  report.has_data_contact =
      now - std::max(input_time_, window_.get_acknowledgement_time()) < kToleratedOutage;
  return report;
}

SendBacklog SendScheduler::get_backlog(TimePoint now) const {
  SendBacklog backlog{.delivered_bytes = window_.get_delivered_bytes()};
  for (const Entry& entry : ready_) {
    const Flow& flow = flows_[to_integer(entry.receiver_id)];
    if (get_link_limit(flow) == 0) continue;
    for (const Piece& piece : flow.pieces) {
      if (!piece.is_written() && get_due_time(flow, piece) <= now)
        backlog.piece_count += std::popcount(piece.get_unwritten_mask());
    }
    backlog.longest_wait = std::max(backlog.longest_wait, now - entry.due_time);
  }
  return backlog;
}

std::size_t SendScheduler::count_queued_pieces() const {
  std::size_t count = 0;
  for (const Flow& flow : flows_) {
    std::size_t unwritten_count = 0;
    for (const Piece& piece : flow.pieces)
      unwritten_count += std::popcount(piece.get_unwritten_mask());
    count += std::max<std::size_t>(unwritten_count, flow.state == FlowState::kWriting);
  }
  return count;
}

SendScheduler::Flow* SendScheduler::find_flow(ReceiverId receiver_id) {
  return to_integer(receiver_id) < flows_.size() ? &flows_[to_integer(receiver_id)] : nullptr;
}

SendScheduler::Flow& SendScheduler::obtain_flow(ReceiverId receiver_id) {
  if (find_flow(receiver_id) == nullptr) flows_.resize(std::size_t{to_integer(receiver_id)} + 1);
  return *find_flow(receiver_id);
}

SendScheduler::Piece* SendScheduler::find_next_piece(Flow& flow) {
  const auto next = std::ranges::find_if(flow.pieces, [&](const Piece& piece) {
    return !piece.is_written() && piece.incarnation == flow.greeting.incarnation;
  });
  return next == flow.pieces.end() ? nullptr : &*next;
}

void SendScheduler::skip_received_bytes(const Flow& flow, Piece& piece) {
  const auto& [attempt, received_bytes] = flow.greeting.partial_piece;
  if (attempt == piece.get_attempt() && !piece.group.is_packed() &&
      received_bytes < piece.size_bytes)
    piece.offset_bytes = received_bytes;
}

PieceSchedule SendScheduler::create_schedule(const Flow& flow, const Piece& piece) {
  return {flow.greeting.link, flow.greeting.sender_id, piece.frame_id, piece.group.get_wire_bytes(),
          piece.size_bytes};
}

// A grant also covers earlier attempts, and every piece that is ahead of one that it covers.
std::uint64_t SendScheduler::get_granted_bytes(const Flow& flow, const Piece& piece) {
  for (const Piece* other = &flow.pieces.back(); other != &piece; --other) {
    if (other->get_attempt() <= flow.grant.attempt) return kWholePiece;
  }
  if (piece.get_attempt() == flow.grant.attempt && !piece.group.is_packed())
    return flow.grant.bytes;
  return piece.get_attempt() <= flow.grant.attempt ? kWholePiece : 0;
}

// Of the piece's next byte.
TimePoint SendScheduler::get_due_time(const Flow& flow, const Piece& piece) {
  if (get_granted_bytes(flow, piece) > piece.offset_bytes)
    return std::max(flow.permission_time, piece.group.get_start_time());
  if (flow.requires_grants) return kNever;
  const Duration delay = create_schedule(flow, piece).get_due_delay(piece.offset_bytes);
  return std::max(flow.permission_time, piece.interval.start + delay);
}

// For a flow that is ready.
std::uint64_t SendScheduler::get_due_bytes(const Flow& flow, const Piece& piece, TimePoint now) {
  const std::uint64_t granted_bytes = get_granted_bytes(flow, piece);
  if (granted_bytes > piece.offset_bytes) return std::min(granted_bytes, piece.size_bytes);
  const Duration elapsed = now + flow.greeting.link.get_slack() - piece.interval.start;
  return create_schedule(flow, piece).get_due_bytes(piece.offset_bytes, elapsed);
}

// Grants limit the bytes in flight themselves, also on a link that is faster than declared.
std::uint64_t SendScheduler::get_link_limit(const Flow& flow) const {
  return window_.get_link_limit(flow.greeting.receiver_id,
                                flow.requires_grants ? 0 : flow.greeting.link.bytes_per_s);
}

SendScheduler::Flow* SendScheduler::select_flow(TimePoint now) {
  // The kernel holds the end of the previous write back until this one.
  if (const auto receiver_id = std::exchange(follower_id_, std::nullopt)) {
    if (Flow* const flow = find_flow(*receiver_id); flow->state == FlowState::kReady) return flow;
  }
  if (now >= release_time_) release_waiting_flows(now);
  window_.poll_acknowledgements(now);
  std::erase_if(writing_, [&](const Entry& entry) { return entry.time <= now; });
  const auto receiver_id =
      writing_.size() < max_write_count_ ? find_writable_receiver() : std::nullopt;
  return receiver_id ? find_flow(*receiver_id) : nullptr;
}

std::optional<ReceiverId> SendScheduler::find_writable_receiver() const {
  if (window_.is_full()) return std::nullopt;
  const auto entry = std::find_if(ready_.rbegin(), ready_.rend(), [&](const Entry& ready) {
    return window_.get_write_limit(ready.receiver_id, ready_.size()) > 0 &&
           get_link_limit(flows_[to_integer(ready.receiver_id)]) > 0;
  });
  return entry == ready_.rend() ? std::nullopt : std::optional(entry->receiver_id);
}

void SendScheduler::dequeue_flow(Flow& flow) {
  const auto matches_flow = [&](const Entry& entry) {
    return entry.receiver_id == flow.greeting.receiver_id;
  };
  if (flow.state == FlowState::kWaiting) std::erase_if(waiting_, matches_flow);
  if (flow.state == FlowState::kReady) std::erase_if(ready_, matches_flow);
  if (flow.state == FlowState::kWriting) std::erase_if(writing_, matches_flow);
  flow.state = FlowState::kIdle;
}

void SendScheduler::update_flow(Flow& flow, TimePoint now) {
  if (flow.state == FlowState::kDisconnected || flow.state == FlowState::kWriting) return;
  dequeue_flow(flow);
  const Piece* const piece = find_next_piece(flow);
  const TimePoint due_time = piece != nullptr ? get_due_time(flow, *piece) : kNever;
  if (due_time == kNever) return;
  if (due_time <= now) return mark_ready(flow, due_time);
  flow.state = FlowState::kWaiting;
  const ReceiverLink& link = flow.greeting.link;
  waiting_.push_back({flow.greeting.receiver_id, due_time - link.get_slack(), due_time,
                      due_time + link.get_max_lateness()});
  plan_release(waiting_.back());
}

void SendScheduler::mark_ready(Flow& flow, TimePoint due_time) {
  flow.state = FlowState::kReady;
  const TimePoint publish_time = find_next_piece(flow)->publish_time;
  ready_.insert(std::ranges::lower_bound(ready_, publish_time, std::greater(), &Entry::time),
                {flow.greeting.receiver_id, publish_time, due_time});
}

// Releases are half a slack apart, so that a loop that wakes often still writes in batches.
void SendScheduler::plan_release(const Entry& entry) {
  const Duration slack = entry.due_time - entry.time;
  release_deadline_ = std::min(release_deadline_, entry.release_deadline);
  release_time_ = std::min(release_time_, release_deadline_);
  if (entry.release_deadline == entry.due_time) return;
  release_time_ = std::min(release_time_, std::max(entry.time, latest_release_time_ + slack / 2));
}

// The decision stream wakes all senders at once. A receiver's queue then gets the bytes of the
// slack and the lateness together, which are at most a third of its size.
void SendScheduler::release_waiting_flows(TimePoint now) {
  latest_release_time_ = now;
  release_time_ = release_deadline_ = kNever;
  std::erase_if(waiting_, [&](const Entry& entry) {
    if (entry.time > now) {
      plan_release(entry);
      return false;
    }
    mark_ready(*find_flow(entry.receiver_id), entry.due_time);
    return true;
  });
}

}  // namespace tfb
