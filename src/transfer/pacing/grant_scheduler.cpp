#include "transfer/pacing/grant_scheduler.h"

#include <bit>

#include "base/transport_tuning.h"

namespace tfb {

void GrantScheduler::record_round_trip(SenderId sender_id, Duration round_trip) {
  round_trips_.resize(std::max<std::size_t>(round_trips_.size(), to_integer(sender_id) + 1));
  std::optional<Duration>& minimum = round_trips_[to_integer(sender_id)];
  minimum = std::min(round_trip, minimum.value_or(round_trip));
}

Duration GrantScheduler::get_round_trip(SenderId sender_id) const {
  return to_integer(sender_id) < round_trips_.size()
             ? round_trips_[to_integer(sender_id)].value_or(0ns)
             : 0ns;
}

void GrantScheduler::add_frame(const FrameAssembly& assembly, TimePoint now) {
  if (groups_.empty()) {
    busy_time_ = now;
    removed_bytes_ = 0;
  }
  const Assembly& description = assembly.get_assembly();
  if (!description.is_incomplete) latest_frame_bytes_ = description.frame_bytes;
  estimator_.record_frame(
      link_.get_wire_time(latest_frame_bytes_ > 0 ? latest_frame_bytes_ : description.frame_bytes),
      groups_.empty());
  if (add_packed_frame(assembly, now)) return;
  Group group{FrameGroup(description.attempt, latest_frame_bytes_, now),
              {&assembly},
              reserve_interval(groups_, link_.get_wire_time(latest_frame_bytes_), now)};
  if (description.is_incomplete) group.extent.seal_group();
  group.pieces.reserve(description.senders.size());
  for (const SenderId sender_id : description.senders) {
    const PieceSchedule schedule(link_, sender_id, description.key.frame_id, latest_frame_bytes_,
                                 0);
    group.pieces.push_back({.first_delay = schedule.get_due_delay(0)});
  }
  groups_.push_back(std::move(group));
  // Rounding up keeps the loss on one sender's path from counting as congestion of this link.
  loss_allowances_[description.attempt] = {
      description.attempt, static_cast<std::ptrdiff_t>(
                               (description.senders.size() + kPiecesPerLoss - 1) / kPiecesPerLoss)};
  while (loss_allowances_.size() > groups_.size() + kProbeBudget)
    loss_allowances_.erase(loss_allowances_.begin());
}

bool GrantScheduler::add_packed_frame(const FrameAssembly& assembly, TimePoint now) {
  const Assembly& description = assembly.get_assembly();
  if (groups_.empty() || description.is_incomplete) return false;
  Group& group = groups_.back();
  const Assembly& previous = group.get_last_frame().get_assembly();
  if (description.is_saved != previous.is_saved || description.senders != previous.senders ||
      !group.extent.add_frame(link_, description.attempt, description.frame_bytes,
                              description.payload_bytes, now)) {
    return false;
  }
  group.frames.push_back(&assembly);
  group.interval.end = group.interval.start + link_.get_wire_time(group.extent.get_wire_bytes());
  if (auto allowance = loss_allowances_.extract(previous.attempt)) {
    allowance.key() = description.attempt;
    loss_allowances_.insert(std::move(allowance));
  }
  return true;
}

void GrantScheduler::remove_frame(AttemptId attempt, TimePoint now) {
  const auto [group_index, frame] = find_frame(attempt);
  if (frame == nullptr) return;
  const auto group = groups_.begin() + static_cast<std::ptrdiff_t>(group_index);
  check_timed_grant(now);
  if (timed_grant_ && timed_grant_->attempt == attempt) timed_grant_.reset();
  if (group->frames.size() > 1) {
    removed_bytes_ += frame->get_received_bytes();
    group->extent.seal_group();
    group->frames.erase(std::ranges::find(group->frames, frame));
    return;
  }
  update_estimator(now);
  if (groups_.size() == 1 && frame->get_missing_count() == 0) estimator_.record_idle();
  removed_bytes_ += frame->get_received_bytes();
  for (auto later = group + 1; later != groups_.end(); ++later) {
    const std::vector<SenderId>& senders = later->get_last_frame().get_assembly().senders;
    for (std::size_t index = 0; index < senders.size(); ++index) {
      TimePoint& input_time = later->pieces[index].earlier_input_time;
      input_time = std::max(input_time, frame->get_input_time(senders[index]));
    }
  }
  release_interval(groups_, group, now);
}

void GrantScheduler::record_loss(AttemptId attempt, TimePoint now) {
  const auto entry = loss_allowances_.lower_bound(attempt);
  if (entry == loss_allowances_.end() || attempt < entry->second.first_attempt ||
      entry->second.loss_count-- != 0) {
    return;
  }
  if (!groups_.empty()) update_estimator(now);
  estimator_.record_congestion();
}

std::vector<Grant> GrantScheduler::issue_grants(TimePoint now) {
  std::vector<Grant> grants;
  if (!requires_grants() || groups_.empty()) return grants;
  update_estimator(now);
  check_timed_grant(now);
  const auto window_bytes = static_cast<double>(estimator_.get_window_bytes());
  double in_flight_bytes = count_bytes_in_flight(now);
  for (Group& group : groups_) {
    const FrameAssembly& frame = group.get_last_frame();
    const Assembly& description = frame.get_assembly();
    // If consecutive frames began with consecutive senders, they could all reach one sender at
    // once.
    const auto first_index = static_cast<std::size_t>(compute_phase({}, description.key.frame_id) *
                                                      static_cast<double>(group.pieces.size()));
    for (std::size_t count = 0; count < group.pieces.size(); ++count) {
      if (in_flight_bytes >= window_bytes) return grants;
      const std::size_t index = (first_index + count) % group.pieces.size();
      const SenderId sender_id = description.senders[index];
      const auto limit_bytes = choose_grant_bytes(group, index);
      if (!limit_bytes || is_behind_earlier_piece(group, sender_id, now)) continue;
      Piece& piece = group.pieces[index];
      const std::uint64_t earlier_bytes = get_outstanding_bytes(group, index);
      if (!timed_grant_)
        timed_grant_ = {
            description.attempt, index,
            std::max(piece.granted_bytes, frame.get_piece_progress(index).received_bytes), now,
            count_received_bytes()};
      piece.granted_bytes = *limit_bytes;
      piece.grant_time = now;
      group.extent.seal_group();
      group.has_grant = true;
      in_flight_bytes += static_cast<double>(get_outstanding_bytes(group, index) - earlier_bytes) /
                         get_window_factor(group, index);
      grants.push_back({sender_id, description.attempt, piece.granted_bytes});
    }
  }
  return grants;
}

std::optional<std::uint64_t> GrantScheduler::choose_grant_bytes(const Group& group,
                                                                std::size_t index) const {
  const std::uint64_t granted_bytes = group.pieces[index].granted_bytes;
  const auto has_piece = [&](const FrameAssembly* frame) {
    return frame->get_piece_progress(index).is_complete;
  };
  if (granted_bytes == kWholePiece || std::ranges::all_of(group.frames, has_piece))
    return std::nullopt;
  if (group.extent.is_packed()) return kWholePiece;
  const FrameAssembly& frame = group.get_last_frame();
  const PieceProgress& progress = frame.get_piece_progress(index);
  const auto flow_count = static_cast<double>(
      std::clamp<std::size_t>(frame.get_missing_count(), 1, kParallelFlowCount));
  const double window_bytes =
      get_window_factor(group, index) * static_cast<double>(estimator_.get_window_bytes());
  const std::uint64_t share_bytes =
      std::max(static_cast<std::uint64_t>(window_bytes / flow_count), kInitialWindowBytes);
  // A grant is renewed before it is used up, which keeps its connection busy.
  if (granted_bytes >= std::min(progress.size_bytes.value_or(UINT64_MAX),
                                progress.received_bytes + share_bytes / kQueueMargin)) {
    return std::nullopt;
  }
  return progress.received_bytes + share_bytes;
}

std::vector<SenderId> GrantScheduler::list_overdue_senders(AttemptId attempt, TimePoint now) const {
  std::vector<SenderId> senders;
  const auto [group_index, frame] = find_frame(attempt);
  if (frame == nullptr) return senders;
  const Group& group = groups_[group_index];
  const TimePoint first_due_time =
      group.extent.is_packed() && !group.has_grant ? group.interval.end : kLongAgo;
  if (now < first_due_time + kOverdueDelay) return senders;
  for (std::size_t index = 0; index < group.pieces.size(); ++index) {
    if (!is_piece_overdue(group, *frame, index, now)) continue;
    senders.push_back(frame->get_assembly().senders[index]);
  }
  return senders;
}

bool GrantScheduler::is_last_of_group(AttemptId attempt) const {
  return std::ranges::any_of(groups_, [&](const Group& group) {
    return group.get_last_frame().get_assembly().attempt == attempt;
  });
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
  for (const Group& group : groups_) {
    for (const FrameAssembly* frame : group.frames) {
      if (frame->is_missing(sender_id) && frame->get_received_bytes(sender_id) > 0)
        return {frame->get_assembly().attempt, frame->get_received_bytes(sender_id)};
    }
  }
  return {};
}

bool GrantScheduler::is_overdue(AttemptId attempt, SenderId sender_id, TimePoint now) const {
  const auto [group_index, frame] = find_frame(attempt);
  if (frame == nullptr) return false;
  const std::vector<SenderId>& senders = frame->get_assembly().senders;
  const std::size_t index = std::ranges::lower_bound(senders, sender_id) - senders.begin();
  return frame->get_piece_progress(index).received_bytes > 0 ||
         is_piece_overdue(groups_[group_index], *frame, index, now);
}

Duration GrantScheduler::get_min_idle_time() const {
  if (groups_.empty()) return {};
  std::uint64_t byte_count = requires_grants() ? estimator_.get_window_bytes() : UINT64_MAX;
  for (const Group& group : groups_) {
    std::uint64_t pending_bytes = 0;
    for (const FrameAssembly* frame : group.frames) {
      const std::uint64_t frame_bytes = group.extent.is_packed() ? frame->get_assembly().frame_bytes
                                                                 : group.extent.get_wire_bytes();
      pending_bytes += frame_bytes - std::min(frame_bytes, frame->get_received_bytes());
    }
    byte_count = std::min(byte_count, pending_bytes);
  }
  return compute_link_time(byte_count, estimator_.get_bytes_per_s());
}

// A connection carries its pieces one after another, so the input for earlier frames counts too.
void GrantScheduler::visit_overdue_times(const auto& visit) const {
  constexpr std::size_t kInlineSenderCount = 256;
  boost::container::small_vector<TimePoint, kInlineSenderCount> input_times;  // By SenderId.
  for (const Group& group : groups_) {
    const std::vector<SenderId>& senders = group.get_last_frame().get_assembly().senders;
    if (!senders.empty() && to_integer(senders.back()) >= input_times.size())
      input_times.resize(to_integer(senders.back()) + std::size_t{1}, kLongAgo);
    for (std::size_t index = 0; index < senders.size(); ++index) {
      TimePoint& input_time = input_times[to_integer(senders[index])];
      input_time = std::max(input_time, group.get_input_time(senders[index]));
      visit(group, index,
            std::max(get_min_overdue_time(group, group.get_last_frame(), index),
                     input_time + kOverdueDelay));
    }
  }
}

TimePoint GrantScheduler::get_next_overdue_time(TimePoint now) const {
  TimePoint next_time = kNever;
  visit_overdue_times([&](const Group& /*group*/, std::size_t /*index*/, TimePoint time) {
    if (time > now) next_time = std::min(next_time, time);
  });
  return next_time;
}

std::pair<std::size_t, const FrameAssembly*> GrantScheduler::find_frame(AttemptId attempt) const {
  // The attempts usually ascend, so the search begins at the group that then has it.
  std::size_t first_index = 0;
  for (std::size_t step = std::bit_floor(groups_.size()); step > 0; step /= 2) {
    if (first_index + step < groups_.size() &&
        groups_[first_index + step].frames.front()->get_assembly().attempt <= attempt)
      first_index += step;
  }
  for (std::size_t count = 0; count < groups_.size(); ++count) {
    const std::size_t index = (first_index + count) % groups_.size();
    if (!groups_[index].extent.contains_attempt(attempt)) continue;
    for (const FrameAssembly* frame : groups_[index].frames) {
      if (frame->get_assembly().attempt == attempt) return {index, frame};
    }
  }
  return {groups_.size(), nullptr};
}

void GrantScheduler::check_timed_grant(TimePoint now) {
  if (!timed_grant_) return;
  const auto& [attempt, index, offset_bytes, time, earlier_bytes] = *timed_grant_;
  const PieceProgress& progress = find_frame(attempt).second->get_piece_progress(index);
  if (progress.received_bytes <= offset_bytes && !progress.is_complete) return;
  if (progress.received_bytes > offset_bytes)
    estimator_.record_answer(std::max(count_received_bytes(), earlier_bytes) - earlier_bytes,
                             now - time);
  timed_grant_.reset();
}

double GrantScheduler::get_window_factor(const Group& group, std::size_t index) const {
  const Duration round_trip = estimator_.get_round_trip(
      get_round_trip(group.get_last_frame().get_assembly().senders[index]));
  return static_cast<double>(estimator_.get_window_bytes(round_trip)) /
         static_cast<double>(estimator_.get_window_bytes());
}

// Of the piece's next byte. A sender may split a packed group, so only its end is certain.
TimePoint GrantScheduler::get_scheduled_time(const Group& group, std::size_t index) const {
  if (group.extent.is_packed()) return group.interval.end;
  const PieceProgress& progress = group.get_last_frame().get_piece_progress(index);
  if (!progress.size_bytes) return group.interval.start + group.pieces[index].first_delay;
  const Assembly& description = group.get_last_frame().get_assembly();
  const PieceSchedule schedule(link_, description.senders[index], description.key.frame_id,
                               group.extent.get_wire_bytes(), *progress.size_bytes);
  return group.interval.start + schedule.get_due_delay(progress.received_bytes);
}

TimePoint GrantScheduler::get_min_overdue_time(const Group& group, const FrameAssembly& frame,
                                               std::size_t index) const {
  const PieceProgress& progress = frame.get_piece_progress(index);
  if (progress.is_complete) return kNever;
  const Piece& piece = group.pieces[index];
  const bool is_granted = piece.granted_bytes > progress.received_bytes;
  if (!is_granted && requires_grants()) return kNever;
  const Duration round_trip = get_round_trip(frame.get_assembly().senders[index]);
  const TimePoint due_time = is_granted ? piece.grant_time + estimator_.get_round_trip(round_trip)
                                        : get_scheduled_time(group, index) + round_trip;
  return std::max(due_time, piece.earlier_input_time) + kOverdueDelay;
}

// The oldest groups get the input, so the search ends early unless the sender has stalled.
bool GrantScheduler::is_piece_overdue(const Group& group, const FrameAssembly& frame,
                                      std::size_t index, TimePoint now) const {
  const SenderId sender_id = group.get_last_frame().get_assembly().senders[index];
  return get_min_overdue_time(group, frame, index) <= now &&
         std::none_of(groups_.data(), &group + 1, [&](const Group& other) {
           return other.get_input_time(sender_id) + kOverdueDelay > now;
         });
}

// Granted and not yet received. Until its header arrives, a piece is taken to have the mean size.
std::uint64_t GrantScheduler::get_outstanding_bytes(const Group& group, std::size_t index) {
  const FrameAssembly& frame = group.get_last_frame();
  const PieceProgress& progress = frame.get_piece_progress(index);
  const std::uint64_t mean_bytes = (group.extent.is_packed() ? group.extent.get_wire_bytes()
                                                             : frame.get_assembly().frame_bytes) /
                                   group.pieces.size();
  const std::uint64_t end_bytes =
      std::min(group.pieces[index].granted_bytes, progress.size_bytes.value_or(mean_bytes));
  return end_bytes - std::min(end_bytes, progress.received_bytes);
}

// An overdue piece does not count, so that a paused sender does not hold the window.
double GrantScheduler::count_bytes_in_flight(TimePoint now) const {
  double byte_count = 0;
  visit_overdue_times([&](const Group& group, std::size_t index, TimePoint overdue_time) {
    if (overdue_time <= now || overdue_time == kNever) return;
    byte_count +=
        static_cast<double>(get_outstanding_bytes(group, index)) / get_window_factor(group, index);
  });
  return byte_count;
}

// A grant for this piece would release the whole earlier one. A sender that does not begin its
// piece of a saved frame may lack it, and the attempt then stays open for seconds.
bool GrantScheduler::is_behind_earlier_piece(const Group& group, SenderId sender_id,
                                             TimePoint now) const {
  return std::any_of(groups_.data(), &group, [&](const Group& earlier) {
    const FrameAssembly& frame = earlier.get_last_frame();
    return frame.is_missing(sender_id) &&
           !(frame.get_assembly().is_saved && frame.get_received_bytes(sender_id) == 0 &&
             is_overdue(frame.get_assembly().attempt, sender_id, now));
  });
}

// Since busy_time_.
std::uint64_t GrantScheduler::count_received_bytes() const {
  std::uint64_t byte_count = removed_bytes_;
  for (const Group& group : groups_) {
    for (const FrameAssembly* frame : group.frames) byte_count += frame->get_received_bytes();
  }
  return byte_count;
}

void GrantScheduler::update_estimator(TimePoint now) {
  estimator_.record_delivery(count_received_bytes(), now - busy_time_);
}

}  // namespace tfb
