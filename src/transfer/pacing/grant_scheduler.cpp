#include "transfer/pacing/grant_scheduler.h"

#include "base/transport_tuning.h"

namespace tfb {

void GrantScheduler::add_frame(const FrameAssembly& assembly, TimePoint now) {
  if (frames_.empty()) {
    busy_time_ = now;
    removed_bytes_ = 0;
  }
  const Assembly& description = assembly.get_assembly();
  if (!description.is_incomplete) latest_frame_bytes_ = description.frame_bytes;
  estimator_.record_frame(
      link_.get_wire_time(latest_frame_bytes_ > 0 ? latest_frame_bytes_ : description.frame_bytes));
  Frame frame{&assembly, latest_frame_bytes_,
              reserve_interval(frames_, link_.get_wire_time(latest_frame_bytes_), now)};
  frame.pieces.reserve(description.senders.size());
  for (const SenderId sender_id : description.senders) {
    const PieceSchedule schedule(link_, sender_id, description.key.frame_id, frame.frame_bytes, 0);
    frame.pieces.push_back({.first_delay = schedule.get_due_delay(0)});
  }
  frames_.push_back(std::move(frame));
}

void GrantScheduler::remove_frame(AttemptId attempt, TimePoint now) {
  const auto frame = frames_.begin() + static_cast<std::ptrdiff_t>(find_frame(attempt));
  if (frame == frames_.end()) return;
  update_estimator(now);
  if (frames_.size() == 1 && frame->assembly->get_missing_count() == 0) estimator_.record_idle();
  removed_bytes_ += frame->assembly->get_received_bytes();
  for (auto later = frame + 1; later != frames_.end(); ++later) {
    const std::vector<SenderId>& senders = later->assembly->get_assembly().senders;
    for (std::size_t index = 0; index < senders.size(); ++index) {
      TimePoint& input_time = later->pieces[index].earlier_input_time;
      input_time = std::max(input_time, frame->assembly->get_input_time(senders[index]));
    }
  }
  release_interval(frames_, frame, now);
}

void GrantScheduler::record_loss(AttemptId attempt, TimePoint now) {
  const std::size_t index = find_frame(attempt);
  if (index == frames_.size()) return;
  Frame& frame = frames_[index];
  // Rounding up keeps the loss on one sender's path from counting as congestion of this link.
  const std::size_t tolerated_count = (frame.pieces.size() + kPiecesPerLoss - 1) / kPiecesPerLoss;
  if (frame.loss_count++ != tolerated_count) return;
  update_estimator(now);
  estimator_.record_congestion();
}

std::vector<Grant> GrantScheduler::issue_grants(TimePoint now) {
  std::vector<Grant> grants;
  if (!requires_grants() || frames_.empty()) return grants;
  update_estimator(now);
  const std::uint64_t window_bytes = estimator_.get_window_bytes();
  std::uint64_t in_flight_bytes = count_bytes_in_flight(now);
  for (Frame& frame : frames_) {
    const Assembly& description = frame.assembly->get_assembly();
    const std::size_t flow_count =
        std::clamp<std::size_t>(frame.assembly->get_missing_count(), 1, kParallelFlowCount);
    const std::uint64_t share_bytes = std::max(window_bytes / flow_count, kInitialWindowBytes);
    // If consecutive frames began with consecutive senders, they could all reach one sender at
    // once.
    const auto first_index = static_cast<std::size_t>(compute_phase({}, description.key.frame_id) *
                                                      static_cast<double>(frame.pieces.size()));
    for (std::size_t count = 0; count < frame.pieces.size(); ++count) {
      if (in_flight_bytes >= window_bytes) return grants;
      const std::size_t index = (first_index + count) % frame.pieces.size();
      const PieceProgress& progress = frame.assembly->get_piece_progress(index);
      Piece& piece = frame.pieces[index];
      // A grant is renewed before it is used up, which keeps its connection busy.
      const bool is_sufficient =
          piece.granted_bytes >= std::min(progress.size_bytes.value_or(UINT64_MAX),
                                          progress.received_bytes + share_bytes / kQueueMargin);
      const SenderId sender_id = description.senders[index];
      if (progress.is_complete || is_sufficient || is_behind_earlier_piece(frame, sender_id, now)) {
        continue;
      }
      const std::uint64_t earlier_bytes = get_outstanding_bytes(frame, index);
      piece.granted_bytes = progress.received_bytes + share_bytes;
      piece.grant_time = now;
      in_flight_bytes += get_outstanding_bytes(frame, index) - earlier_bytes;
      grants.push_back({sender_id, description.attempt, piece.granted_bytes});
    }
  }
  return grants;
}

std::vector<SenderId> GrantScheduler::list_overdue_senders(AttemptId attempt, TimePoint now) const {
  std::vector<SenderId> senders;
  const std::size_t frame_index = find_frame(attempt);
  if (frame_index == frames_.size()) return senders;
  const Frame& frame = frames_[frame_index];
  for (std::size_t index = 0; index < frame.pieces.size(); ++index) {
    if (get_overdue_time(frame, index) > now) continue;
    senders.push_back(frame.assembly->get_assembly().senders[index]);
  }
  return senders;
}

AssemblyProgress GrantScheduler::get_progress(const FrameAssembly& assembly, TimePoint now) const {
  const Assembly& description = assembly.get_assembly();
  // Each end assumes another size for an incomplete frame, so their schedules differ.
  const bool has_exact_schedule = !description.is_incomplete || requires_grants();
  AssemblyProgress progress{
      assembly.get_received_bytes(), assembly.get_missing_senders(),
      has_exact_schedule ? list_overdue_senders(description.attempt, now) : std::vector<SenderId>(),
      estimator_.exceeds_declared_rate()};
  if (progress.overdue_senders.empty()) return progress;
  std::ranges::set_difference(progress.missing_senders, progress.overdue_senders,
                              std::back_inserter(progress.progressing_senders));
  std::erase_if(progress.progressing_senders,
                [&](SenderId id) { return assembly.get_received_bytes(id) == 0; });
  return progress;
}

PartialPiece GrantScheduler::find_partial_piece(SenderId sender_id) const {
  for (const Frame& frame : frames_) {
    const FrameAssembly& assembly = *frame.assembly;
    if (assembly.is_missing(sender_id) && assembly.get_received_bytes(sender_id) > 0) {
      return {assembly.get_assembly().attempt, assembly.get_received_bytes(sender_id)};
    }
  }
  return {};
}

bool GrantScheduler::is_overdue(AttemptId attempt, SenderId sender_id, TimePoint now) const {
  const std::size_t frame_index = find_frame(attempt);
  if (frame_index == frames_.size()) return false;
  const Frame& frame = frames_[frame_index];
  const std::vector<SenderId>& senders = frame.assembly->get_assembly().senders;
  const std::size_t index = std::ranges::lower_bound(senders, sender_id) - senders.begin();
  return frame.assembly->get_piece_progress(index).received_bytes > 0 ||
         get_overdue_time(frame, index) <= now;
}

Duration GrantScheduler::get_min_idle_time() const {
  if (frames_.empty()) return {};
  std::uint64_t byte_count = requires_grants() ? estimator_.get_window_bytes() : UINT64_MAX;
  for (const Frame& frame : frames_) {
    const std::uint64_t received_bytes = frame.assembly->get_received_bytes();
    byte_count = std::min(byte_count, std::max(frame.frame_bytes, received_bytes) - received_bytes);
  }
  return compute_link_time(byte_count, estimator_.get_bytes_per_s());
}

TimePoint GrantScheduler::get_next_overdue_time(TimePoint now) const {
  TimePoint next_time = kNever;
  for (const Frame& frame : frames_) {
    for (std::size_t index = 0; index < frame.pieces.size(); ++index) {
      const TimePoint time = get_overdue_time(frame, index);
      if (time > now) next_time = std::min(next_time, time);
    }
  }
  return next_time;
}

// Returns frames_.size() for an unknown attempt.
std::size_t GrantScheduler::find_frame(AttemptId attempt) const {
  const auto get_attempt = [](const Frame& frame) {
    return frame.assembly->get_assembly().attempt;
  };
  return std::ranges::find(frames_, attempt, get_attempt) - frames_.begin();
}

TimePoint GrantScheduler::get_overdue_time(const Frame& frame, std::size_t index) const {
  const PieceProgress& progress = frame.assembly->get_piece_progress(index);
  if (progress.is_complete) return kNever;
  const Piece& piece = frame.pieces[index];
  TimePoint due_time = piece.grant_time;
  if (piece.granted_bytes <= progress.received_bytes) {
    if (requires_grants()) return kNever;
    const Assembly& description = frame.assembly->get_assembly();
    due_time = frame.interval.start +
               (progress.size_bytes
                    ? PieceSchedule(link_, description.senders[index], description.key.frame_id,
                                    frame.frame_bytes, *progress.size_bytes)
                          .get_due_delay(progress.received_bytes)
                    : piece.first_delay);
  }
  return std::max(due_time, get_input_time(frame, index)) + kOverdueDelay;
}

// A connection carries its pieces one after another, so those of earlier frames count too.
TimePoint GrantScheduler::get_input_time(const Frame& frame, std::size_t index) const {
  const SenderId sender_id = frame.assembly->get_assembly().senders[index];
  TimePoint input_time = frame.pieces[index].earlier_input_time;
  for (const Frame* other = frames_.data(); other <= &frame; ++other)
    input_time = std::max(input_time, other->assembly->get_input_time(sender_id));
  return input_time;
}

// Granted and not yet received. Until its header arrives, a piece is taken to have the mean size.
std::uint64_t GrantScheduler::get_outstanding_bytes(const Frame& frame, std::size_t index) {
  const PieceProgress& progress = frame.assembly->get_piece_progress(index);
  const std::uint64_t mean_bytes = frame.assembly->get_assembly().frame_bytes / frame.pieces.size();
  const std::uint64_t end_bytes =
      std::min(frame.pieces[index].granted_bytes, progress.size_bytes.value_or(mean_bytes));
  return end_bytes - std::min(end_bytes, progress.received_bytes);
}

// An overdue piece does not count, so that a paused sender does not hold the window.
std::uint64_t GrantScheduler::count_bytes_in_flight(TimePoint now) const {
  std::uint64_t byte_count = 0;
  for (const Frame& frame : frames_) {
    for (std::size_t index = 0; index < frame.pieces.size(); ++index) {
      const TimePoint overdue_time = get_overdue_time(frame, index);
      if (overdue_time > now && overdue_time != kNever) {
        byte_count += get_outstanding_bytes(frame, index);
      }
    }
  }
  return byte_count;
}

// A grant for this piece would release the whole earlier one. A sender that does not begin its
// piece of a saved frame may lack it, and the attempt then stays open for seconds.
bool GrantScheduler::is_behind_earlier_piece(const Frame& frame, SenderId sender_id,
                                             TimePoint now) const {
  return std::any_of(frames_.data(), &frame, [&](const Frame& earlier) {
    const FrameAssembly& assembly = *earlier.assembly;
    return assembly.is_missing(sender_id) &&
           !(assembly.get_assembly().is_saved && assembly.get_received_bytes(sender_id) == 0 &&
             is_overdue(assembly.get_assembly().attempt, sender_id, now));
  });
}

void GrantScheduler::update_estimator(TimePoint now) {
  std::uint64_t byte_count = removed_bytes_;
  for (const Frame& frame : frames_) byte_count += frame.assembly->get_received_bytes();
  estimator_.record_delivery(byte_count, now - busy_time_);
}

}  // namespace tfb
