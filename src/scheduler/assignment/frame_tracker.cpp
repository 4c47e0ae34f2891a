#include "scheduler/assignment/frame_tracker.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "scheduler/state/unsaved_frames.h"

namespace tfb {

namespace {

constexpr std::chrono::microseconds kMaxAge = 24h;
constexpr std::size_t kSliceSize = 64;  // In pieces. The slice and its frames fit the first cache.

// It is coarse, so that the other senders' times seldom move a frame in age_order_.
std::int64_t get_age_rank(TimePoint first_piece_time) {
  return first_piece_time.time_since_epoch() / 4ms;
}

}  // namespace

FrameTracker::FrameTracker(const ClusterState& state, const PartitionState& partition,
                           const Timing& timing)
    : state_(state),
      partition_(partition),
      timing_(timing),
      max_started_count_(kMinStartedFrameLimit),
      position_(timing.get_drop_age()) {}

void FrameTracker::set_frame_rate(double frame_rate_hz) {
  const double frame_count = frame_rate_hz * to_seconds(2 * timing_.frame_deadline);
  max_started_count_ = std::max(kMinStartedFrameLimit, static_cast<FrameId>(frame_count));
}

void FrameTracker::begin_run(TimePoint now) {
  frames_.clear();
  age_order_.clear();
  frame_memory_.release();
  frame_index_.assign(1, frames_.end());
  started_frame_counts_.assign(kMaxSenderCount, {});
  readouts_.assign(kMaxSenderCount, {});
  lagging_frame_id_.reset();
  activity_time_ = completion_time_ = now;
  run_start_ = {partition_.run.run_id, partition_.run.first_frame_id};
  restore_position(now);
  for (const FrameKey key : list_unsaved_frames(state_)) {
    const FrameRecord& record = state_.frames.at(key);
    if (state_.find_partition(key.run_id) != &partition_) continue;
    Frame& frame =
        add_frame(key.frame_id, now - record.assignment_age, SenderId{}, /*was_expired=*/false);
    if (record.is_incomplete()) continue;
    std::ranges::fill(frame.piece_bits, UINT64_MAX);
    frame.piece_count = state_.get_senders(partition_, key.frame_id).size();
  }
}

// The outcomes without a hole are behind the readouts. The others need confirmation again.
void FrameTracker::restore_position(TimePoint now) {
  std::vector<RunInfo> runs = state_.list_stopping_runs(partition_);
  runs.push_back(partition_.run);
  FrameId start = settled_end_ = runs.front().first_frame_id;
  std::vector<FrameId> frame_ids;
  std::vector<FrameId> settled_ids;  // The last ids of each span of complete frames.
  const auto& spans = state_.history.ranges.spans;
  for (const RunInfo& run : runs) {
    for (auto entry = spans.lower_bound({run.run_id, run.first_frame_id});
         entry != spans.end() && run.contains_frame(entry->first); ++entry) {
      const FrameId first = entry->first.frame_id;
      const auto [last, outcome] = entry->second;
      const FrameId count = std::min<FrameId>(last - first, ReadoutPosition::kConfirmationCount);
      if (first == settled_end_) {
        settled_end_ = last + 1;
        if (implies_all_pieces(outcome) || outcome == Outcome::kUnknown) start = settled_end_;
        if (!implies_all_pieces(outcome)) continue;
        for (FrameId id = last - count; id <= last; ++id) settled_ids.push_back(id);
      } else if (implies_all_pieces(outcome) && partition_.newest_frame.run_id == run.run_id &&
                 first <= partition_.newest_frame.frame_id) {
        for (FrameId id = last - count; id <= last; ++id) frame_ids.push_back(id);
      }
    }
  }
  for (const FrameKey key : list_unsaved_frames(state_)) {
    if (state_.find_partition(key.run_id) == &partition_) frame_ids.push_back(key.frame_id);
  }
  std::ranges::sort(frame_ids);
  position_ = ReadoutPosition(timing_.get_drop_age(), settled_ids);
  position_.set_start(start);
  for (const FrameId id : frame_ids) position_.record_frame(id, kLongAgo, now);
}

// The senders report the frames beyond a boundary again, for the next run.
void FrameTracker::record_run_change(const RunInfo& run, TimePoint now) {
  const FrameKey run_start{run.run_id, run.first_frame_id};
  if (run.run_id == run_start_.run_id && run_start != run_start_) {  // An open start has moved up.
    remove_frames({0, run.first_frame_id - 1});
    settled_end_ = run.first_frame_id;
    position_.set_start(run.first_frame_id);
  } else if (run.state == RunState::kStopping) {
    activity_time_ = now;
    return remove_frames({*run.end_frame_id, kMaxFrameId});
  } else if (run.state == RunState::kStopped) {
    return;
  } else if (state_.list_stopping_runs(partition_).empty()) {
    begin_run(now);
    run_start_time_ = now;
  } else {
    // The drops beyond the boundary that the run does not inherit are void.
    settled_end_ = std::min(settled_end_, run.first_frame_id);
    for (Readout& readout : readouts_) readout.declared_last_frame_id.reset();
  }
  run_start_ = run_start;
  lagging_frame_id_.reset();
}

// The senders report the frames beyond the boundary again, for the next set.
void FrameTracker::record_sender_change(FrameId boundary, TimePoint now) {
  remove_frames({boundary, kMaxFrameId});
  settled_end_ = std::min(settled_end_, boundary);
  activity_time_ = now;
  lagging_frame_id_.reset();
}

std::vector<FrameId> FrameTracker::record_pieces(const SenderStatus& status, TimePoint now) {
  std::vector<FrameId> complete_frames;
  if (state_.run_catalog.find_last_of_series(status.run_id) != partition_.run.run_id) {
    return complete_frames;
  }
  if (!partition_.provisional_runs.empty() && status.run_id == partition_.run.run_id) {
    readouts_.at(to_integer(status.sender_id)).stop_report = status.stop_report;
  }
  if (!partition_.run.is_active()) return complete_frames;
  std::array<SlicePiece, kSliceSize> slice;
  std::size_t count = 0;
  visit_pieces(status.pieces, [&](PieceReport piece) {
    slice[count++] = {piece.frame_id, std::min(piece.size_bytes, kMaxPieceBytes),
                      now - std::clamp(piece.age, 0us, kMaxAge)};
    if (count < slice.size()) return;
    add_pieces(status.sender_id, slice, now, complete_frames);
    count = 0;
  });
  add_pieces(status.sender_id, std::span(slice).first(count), now, complete_frames);
  if (!complete_frames.empty()) completion_time_ = now;
  record_readout(status, now);
  return complete_frames;
}

// The lookups come first, so that their loads overlap. Between the stores of the second pass, each
// would wait for the previous piece's. See journal/status-merging.md.
void FrameTracker::add_pieces(SenderId sender_id, std::span<SlicePiece> pieces, TimePoint now,
                              std::vector<FrameId>& complete_frames) {
  const std::size_t word_index = to_integer(sender_id) / 64;
  const std::uint64_t sender_bit = std::uint64_t{1} << to_integer(sender_id) % 64;
  for (SlicePiece& piece : pieces) {
    piece.frame = find_indexed_frame(piece.frame_id);
    if (piece.frame != nullptr) piece.word = &piece.frame->piece_bits.at(word_index);
  }
  const std::vector<SenderId>* senders = &partition_.run.senders;
  std::size_t sender_count = senders->size();
  bool is_in_set = partition_.run.contains_sender(sender_id);
  const bool has_one_set =
      state_.list_stopping_runs(partition_).empty() && partition_.run.sender_sets.is_empty();
  for (auto [frame_id, size_bytes, publish_time, frame, word] : pieces) {
    if (!has_one_set) {
      const std::vector<SenderId>& next = state_.get_senders(partition_, frame_id);
      if (std::exchange(senders, &next) != &next)
        is_in_set = std::ranges::binary_search(next, sender_id);
      sender_count = next.size();
    }
    if (!is_in_set) continue;
    if (frame == nullptr) {
      frame = find_or_add_frame(frame_id, sender_id, now - publish_time, now);
      if (frame == nullptr) continue;
      word = &frame->piece_bits.at(word_index);
    }
    if (publish_time < frame->first_piece_time) lower_first_piece_time(*frame, publish_time);
    if ((*word & sender_bit) != 0) continue;
    *word |= sender_bit;
    frame->frame_bytes += get_aligned_size(size_bytes);
    frame->payload_bytes += size_bytes;
    if (size_bytes > frame->largest_piece.size_bytes)
      frame->largest_piece = {sender_id, size_bytes};
    frame->last_sender = sender_id;
    frame->last_piece_time = now;
    const bool is_latest = publish_time > frame->last_publish_time;
    frame->last_publisher = is_latest ? sender_id : frame->last_publisher;
    frame->last_publish_time = std::max(frame->last_publish_time, publish_time);
    ++frame->piece_count;
    if (frame->piece_count == sender_count / 2 + 1) {
      activity_time_ = frame->majority_time = now;
      position_.record_frame(frame_id, frame->first_piece_time, now);
    }
    if (frame->piece_count == sender_count) complete_frames.push_back(frame_id);
  }
}

void FrameTracker::record_readout(const SenderStatus& status, TimePoint now) {
  Readout& readout = readouts_.at(to_integer(status.sender_id));
  (status.has_unreported_pieces ? readout.backlog_time : readout.report_time) = now;
  readout.declared_last_frame_id =
      status.run_id == partition_.run.run_id ? status.declared_last_frame_id : std::nullopt;
  readout.omissions = status.omissions;
  if (!status.pieces.empty() && status.pieces.back().size_bytes > 0)
    readout.piece_bytes = std::min(status.pieces.back().size_bytes, kMaxPieceBytes);
  if (!status.latest_piece) return;
  if (readout.publish_time == kLongAgo || readout.latest_frame_id != status.latest_piece->frame_id)
    readout.advance_time = now;
  readout.latest_frame_id = status.latest_piece->frame_id;
  readout.publish_time = now - std::clamp(status.latest_piece->age, 0us, kMaxAge);
  readout.skip_duration = std::clamp(status.skip_duration, 0us, kMaxAge);
  // The senders report no piece beyond a planned end, so only their latest ids show its passing.
  const std::optional<FrameId> end = partition_.run.end_frame_id;
  if (!end || partition_.is_run_end_reached || readout.latest_frame_id < *end) return;
  if (const auto id = find_reached_frame_id(partition_.run.senders);
      id >= *end && id <= kMaxFrameId) {
    position_.record_frame(*id, kLongAgo, now);
  }
}

// A sender reports an overdue piece again, so a refusal only delays its outcome.
FrameTracker::Frame* FrameTracker::find_or_add_frame(FrameId frame_id, SenderId sender_id,
                                                     Duration age, TimePoint now) {
  if (const auto entry = frames_.find(frame_id); entry != frames_.end()) {
    index_frame(entry);
    return &entry->second;
  }
  const bool is_expired = age >= timing_.get_drop_age();
  const FrameKey key = state_.get_frame_key(partition_, frame_id);
  const std::uint32_t started_count = started_frame_counts_.at(to_integer(sender_id))[is_expired];
  // These ids are bounded in number, and must not be refused because of a sender's wrong ids.
  const bool is_expected = frame_id - settled_end_ < max_started_count_ ||
                           frame_id - partition_.newest_frame.frame_id < max_started_count_;
  if (!state_.get_run(partition_, frame_id).contains_frame(key) ||
      state_.history.find_outcome(key) || (started_count >= max_started_count_ && !is_expected)) {
    return nullptr;
  }
  return &add_frame(frame_id, now - age, sender_id, is_expired);
}

FrameTracker::Frame& FrameTracker::add_frame(FrameId frame_id, TimePoint first_piece_time,
                                             SenderId first_sender, bool was_expired) {
  if (frames_.size() == frame_index_.size()) {
    frame_index_.assign(4 * frames_.size(), frames_.end());
    for (auto entry = frames_.begin(); entry != frames_.end(); ++entry) index_frame(entry);
  }
  ++started_frame_counts_.at(to_integer(first_sender))[was_expired];
  Frame frame{.frame_id = frame_id,
              .first_piece_time = first_piece_time,
              .first_sender = first_sender,
              .was_expired = was_expired,
              .piece_bits = PieceBits(state_.senders.size() / 64 + 1, &frame_memory_),
              .age_entry = age_order_.emplace_hint(age_order_.end(), get_age_rank(first_piece_time),
                                                   frame_id)};
  const auto entry = frames_.emplace_hint(frames_.end(), frame_id, std::move(frame));
  index_frame(entry);
  return entry->second;
}

void FrameTracker::lower_first_piece_time(Frame& frame, TimePoint time) {
  const std::int64_t previous_rank = get_age_rank(std::exchange(frame.first_piece_time, time));
  if (previous_rank == get_age_rank(time)) return;
  frame.age_entry = age_order_.emplace_hint(age_order_.erase(frame.age_entry), get_age_rank(time),
                                            frame.frame_id);
}

std::vector<FrameId> FrameTracker::list_oldest_frames(TimePoint max_time,
                                                      std::size_t max_count) const {
  std::vector<FrameId> frame_ids;
  for (const auto& [rank, frame_id] : age_order_) {
    if (rank > get_age_rank(max_time) || frame_ids.size() == max_count) break;
    if (get_frame(frame_id).first_piece_time <= max_time) frame_ids.push_back(frame_id);
  }
  std::ranges::sort(frame_ids);
  return frame_ids;
}

void FrameTracker::remove_frames(FrameRange range) {
  auto entry = find_indexed_frame(range.first) != nullptr
                   ? frame_index_[get_index_slot(range.first)]
                   : frames_.lower_bound(range.first);
  while (entry != frames_.end() && entry->first <= range.last) {
    const Frame& frame = entry->second;
    if (2 * frame.piece_count < state_.get_senders(partition_, frame.frame_id).size() &&
        !has_wrong_frame_id(frame)) {
      lagging_frame_id_ = frame.frame_id;
    }
    auto& started_count =
        started_frame_counts_.at(to_integer(frame.first_sender))[frame.was_expired];
    check_invariant(started_count > 0, "a tracked frame counts for its first sender");
    --started_count;
    check_invariant(
        *frame.age_entry == std::pair(get_age_rank(frame.first_piece_time), frame.frame_id),
        "a tracked frame is ordered by its age");
    age_order_.erase(frame.age_entry);
    if (find_indexed_frame(frame.frame_id) != nullptr)
      frame_index_[get_index_slot(frame.frame_id)] = frames_.end();
    entry = frames_.erase(entry);
  }
}

std::chrono::microseconds FrameTracker::get_age(FrameKey key, TimePoint now) const {
  const bool is_tracked =
      find_indexed_frame(key.frame_id) != nullptr || frames_.contains(key.frame_id);
  if (!is_tracked || key != state_.get_frame_key(partition_, key.frame_id)) return {};
  return to_microseconds(now - get_frame(key.frame_id).first_piece_time);
}

std::vector<SenderId> FrameTracker::list_missing_senders(const Frame& frame) const {
  std::vector<SenderId> senders;
  for (const SenderId sender_id : state_.get_senders(partition_, frame.frame_id)) {
    if (!frame.has_piece_of(sender_id)) senders.push_back(sender_id);
  }
  return senders;
}

std::vector<SenderId> FrameTracker::list_responsible_senders(const Frame& frame) const {
  std::vector<SenderId> senders = state_.get_senders(partition_, frame.frame_id);
  const bool is_wrong = has_wrong_frame_id(frame);
  std::erase_if(senders, [&](SenderId id) { return frame.has_piece_of(id) != is_wrong; });
  return senders;
}

// True if the readouts that lack the frame keep publishing lower ids, and are in the majority, or
// if those that have it have gone back to lower ids themselves.
bool FrameTracker::has_wrong_frame_id(const Frame& frame) const {
  const std::vector<SenderId>& senders = state_.get_senders(partition_, frame.frame_id);
  if (frame.piece_count == 0 || 2 * frame.piece_count > senders.size()) return false;
  const auto is_below = [&](SenderId id, TimePoint min_publish_time) {
    const Readout& readout = readouts_.at(to_integer(id));
    return readout.latest_frame_id < frame.frame_id && readout.publish_time > min_publish_time;
  };
  TimePoint holder_time = frame.first_piece_time;
  bool have_holders_gone_back = true;
  for (const SenderId id : senders) {
    if (!frame.has_piece_of(id)) continue;
    holder_time = std::max(holder_time, readouts_.at(to_integer(id)).publish_time);
    have_holders_gone_back &= is_below(id, frame.first_piece_time + timing_.drop_margin);
  }
  if (have_holders_gone_back) return true;
  // Readouts that resume after a pause also publish lower ids, but they are late. Frames with
  // nearly equal times expire in either order.
  if (lagging_frame_id_) {
    const auto [low_id, high_id] = std::minmax(frame.frame_id, *lagging_frame_id_);
    if (high_id - low_id <= ReadoutPosition::kOutlierDistance) return false;
  }
  const auto publishes_lower_ids = [&](SenderId id) {
    return !frame.has_piece_of(id) && is_below(id, holder_time - timing_.drop_margin);
  };
  return std::cmp_greater(std::ranges::count_if(senders, publishes_lower_ids), frame.piece_count);
}

bool FrameTracker::is_ahead_of_readouts(FrameId frame_id) const {
  const Frame& frame = get_frame(frame_id);
  if (!has_wrong_frame_id(frame)) return false;
  const std::vector<SenderId>& senders = state_.get_senders(partition_, frame_id);
  const std::optional<FrameId> reached_id = find_reached_frame_id(senders);
  const auto present = reached_id ? frames_.find(*reached_id) : frames_.end();
  return present != frames_.end() && present->first < frame_id &&
         std::ranges::all_of(senders, [&](SenderId id) {
           return !frame.has_piece_of(id) || (get_readout(id).latest_frame_id >= frame_id &&
                                              !present->second.has_piece_of(id));
         });
}

// Returns the id below which the readouts have had drop_age to fill any gap.
FrameId FrameTracker::find_passed_frame_id(TimePoint now) {
  const FrameId end = partition_.run.end_frame_id.value_or(kMaxFrameId);
  if (partition_.is_run_end_reached && now - activity_time_ >= timing_.get_drop_age()) return end;
  return std::min(position_.update_passed_frame_id(now), end);
}

std::vector<FrameRange> FrameTracker::take_expired_gaps(TimePoint now) {
  if (partition_.is_run_start_open) return {};
  const FrameId passed_id = find_passed_frame_id(now);
  if (passed_id <= settled_end_) return {};
  std::vector<FrameRange> gaps;
  for (FrameRange hole :
       state_.history.ranges.find_holes(partition_.run.run_id, {settled_end_, passed_id - 1})) {
    for (auto entry = frames_.lower_bound(hole.first);
         entry != frames_.end() && entry->first <= hole.last; ++entry) {
      if (entry->first > hole.first) gaps.push_back({hole.first, entry->first - 1});
      hole.first = entry->first + 1;
    }
    if (hole.first <= hole.last) gaps.push_back(hole);
  }
  settled_end_ = passed_id;
  return gaps;
}

bool FrameTracker::admit_drop(RunFrames frames, TimePoint now) {
  const auto [run_id, range] = frames;
  const OutcomeRanges& decided = state_.history.ranges;
  const FrameId end = position_.get_end_frame_id();
  const auto frame = frames_.find(range.first);
  if (range.first < end || range.first - end < max_started_count_ ||
      decided.spans.size() < OutcomeHistory::kMaxStraySpanCount ||
      decided.find_outcome({run_id, range.first - 1}) ||
      decided.find_outcome({run_id, range.first}) ||
      (frame != frames_.end() && 2 * frame->second.piece_count > partition_.run.senders.size()) ||
      state_.find_frame({run_id, range.first}) != nullptr) {
    return true;
  }
  if (now - stray_count_time_ >= timing_.stall_timeout) {
    stray_count_time_ = now;
    stray_span_count_ =
        std::distance(decided.spans.lower_bound({partition_.run.run_id, end + max_started_count_}),
                      decided.spans.upper_bound({partition_.run.run_id, kMaxFrameId}));
  }
  if (stray_span_count_ < OutcomeHistory::kMaxStraySpanCount) {
    ++stray_span_count_;
    return true;
  }
  if (frame != frames_.end() && run_id == partition_.run.run_id)
    remove_frames({range.first, range.first});
  return false;
}

std::optional<FrameId> FrameTracker::find_reached_frame_id(
    const std::vector<SenderId>& senders) const {
  std::vector<std::optional<FrameId>> frame_ids;
  for (const SenderId id : senders) {
    if (!partition_.run.contains_sender(id)) continue;
    const Readout& readout = get_readout(id);
    frame_ids.push_back(readout.publish_time == kLongAgo ? std::nullopt
                                                         : std::optional(readout.latest_frame_id));
  }
  std::ranges::sort(frame_ids, std::greater());
  return frame_ids.empty() ? std::nullopt : frame_ids[frame_ids.size() / 2];
}

}  // namespace tfb
