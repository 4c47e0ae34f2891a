#include "scheduler/policy/frame_tracker.h"

#include <algorithm>

namespace tfb {

namespace {

// Bounds what one sender's wrong ids can add. Over 4 s of frames at 3,571 Hz.
constexpr std::uint32_t kMaxStartedFrameCount = 16384;
// A single frame id with no other this close below it is an outlier, unless it is the newest.
constexpr FrameId kOutlierDistance = 1024;
constexpr std::chrono::microseconds kMaxAge = 24h;

bool implies_all_pieces(Outcome outcome) {
  return outcome == Outcome::kSaved || outcome == Outcome::kNoCredit ||
         outcome == Outcome::kFrameTooLarge || outcome == Outcome::kTransferTimeout;
}

}  // namespace

FrameTracker::FrameTracker(const ClusterState& state, const Timing& timing)
    : state_(state), timing_(timing) {}

void FrameTracker::begin_run(TimePoint now) {
  frames_.clear();
  majority_arrivals_.clear();
  started_frame_counts_.assign(kMaxSenderCount, 0);
  activity_time_ = now;
  settled_end_ = state_.run.first_frame_id;
  for (const auto& [key, record] : state_.frames) {
    if (record.is_saved) continue;
    frames_[key.frame_id] = {
        .first_piece_time = now - record.assignment_age,
        .has_piece = std::vector(state_.senders.size(), !record.is_incomplete()),
        .piece_count = record.is_incomplete() ? 0 : state_.run.senders.size()};
    ++started_frame_counts_[0];
  }
}

std::vector<FrameId> FrameTracker::record_pieces(const SenderStatus& status, TimePoint now) {
  std::vector<FrameId> complete_frames;
  const std::size_t sender_count = state_.run.senders.size();
  auto next = frames_.end();
  for (const PieceReport& piece : status.pieces) {
    // The ids mostly ascend by one, and a backlog has too many for a search each.
    const auto entry = next != frames_.end() && next->first == piece.frame_id
                           ? next
                           : find_or_add_frame(piece.frame_id, status.sender_id);
    if (entry == frames_.end()) continue;
    next = std::next(entry);
    Frame* frame = &entry->second;
    frame->first_piece_time =
        std::min(frame->first_piece_time, now - std::clamp(piece.age, 0us, kMaxAge));
    auto has_piece = frame->has_piece.at(to_integer(status.sender_id));
    if (has_piece) continue;
    has_piece = true;
    const std::uint64_t size_bytes = std::min(piece.size_bytes, kMaxPieceBytes);
    frame->frame_bytes += get_aligned_size(size_bytes);
    frame->payload_bytes += size_bytes;
    frame->last_sender = status.sender_id;
    frame->last_piece_time = now;
    ++frame->piece_count;
    if (frame->piece_count == sender_count / 2 + 1) record_majority_arrival(piece.frame_id, now);
    if (frame->piece_count == sender_count) complete_frames.push_back(piece.frame_id);
  }
  return complete_frames;
}

FrameTracker::FrameMap::iterator FrameTracker::find_or_add_frame(FrameId frame_id,
                                                                 SenderId sender_id) {
  const auto entry = frames_.lower_bound(frame_id);
  if (entry != frames_.end() && entry->first == frame_id) return entry;
  const FrameKey key{state_.run.run_id, frame_id};
  std::uint32_t& started_count = started_frame_counts_.at(to_integer(sender_id));
  // Each dropped outlier takes a span of the history, which cannot merge it with its neighbours.
  const bool is_history_full =
      state_.history.ranges.spans.size() > 2 * OutcomeHistory::kMaxSpanCount;
  if (!state_.run.contains_frame(key) || state_.history.find_outcome(key) ||
      started_count == kMaxStartedFrameCount ||
      (is_history_full && frame_id > settled_end_ + kMaxStartedFrameCount)) {
    return frames_.end();
  }
  ++started_count;
  Frame frame{.has_piece = std::vector(state_.senders.size(), false), .first_sender = sender_id};
  return frames_.emplace_hint(entry, frame_id, std::move(frame));
}

void FrameTracker::remove_frames(FrameRange range) {
  auto entry = frames_.lower_bound(range.first);
  while (entry != frames_.end() && entry->first <= range.last) {
    --started_frame_counts_.at(to_integer(entry->second.first_sender));
    entry = frames_.erase(entry);
  }
}

std::chrono::microseconds FrameTracker::get_age(FrameKey key, TimePoint now) const {
  const auto entry = frames_.find(key.frame_id);
  if (key.run_id != state_.run.run_id || entry == frames_.end()) return {};
  return to_microseconds(now - entry->second.first_piece_time);
}

std::vector<SenderId> FrameTracker::list_missing_senders(const Frame& frame) const {
  std::vector<SenderId> senders;
  for (const SenderId sender_id : state_.run.senders) {
    if (!frame.has_piece.at(to_integer(sender_id))) senders.push_back(sender_id);
  }
  return senders;
}

void FrameTracker::record_majority_arrival(FrameId frame_id, TimePoint now) {
  activity_time_ = now;
  while (!majority_arrivals_.empty() && majority_arrivals_.back().frame_id > frame_id)
    majority_arrivals_.pop_back();
  majority_arrivals_.push_back({now, frame_id});
}

// Returns the id below which the readout has had drop_age to fill any gap.
FrameId FrameTracker::find_passed_frame_id(TimePoint now) {
  const Duration drop_age = timing_.get_drop_age();
  const FrameId end = state_.run.end_frame_id.value_or(kMaxFrameId);
  if (state_.run.end_frame_id && now - activity_time_ >= drop_age) return end;
  FrameId passed_id = 0;
  for (; majority_arrivals_.size() > 1 && now - majority_arrivals_.front().time >= drop_age;
       majority_arrivals_.pop_front()) {
    passed_id = majority_arrivals_.front().frame_id;
  }
  return std::min(passed_id, end);
}

std::vector<FrameRange> FrameTracker::take_expired_gaps(TimePoint now) {
  const FrameId passed_id = find_passed_frame_id(now);
  if (passed_id <= settled_end_) return {};
  std::vector<FrameRange> gaps;
  for (FrameRange hole :
       state_.history.ranges.find_holes(state_.run.run_id, {settled_end_, passed_id - 1})) {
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

FrameId FrameTracker::find_end_frame_id() const {
  const RunInfo& run = state_.run;
  OutcomeRanges known = state_.history.ranges;
  for (const auto& [frame_id, frame] : frames_) {
    const bool has_most_pieces = 2 * frame.piece_count > run.senders.size();
    known.fill_range(run.run_id, {frame_id, frame_id},
                     has_most_pieces ? Outcome::kSaved : Outcome::kMissingPiece);
  }
  FrameId end = run.first_frame_id;
  for (auto entry = known.spans.lower_bound({run.run_id, 0}); entry != known.spans.end(); ++entry) {
    const FrameId first = entry->first.frame_id;
    const auto [last, outcome] = entry->second;
    const bool is_newest = majority_arrivals_.empty() ? state_.newest_frame == entry->first
                                                      : majority_arrivals_.back().frame_id == last;
    const bool is_isolated = first == last && !known.spans.contains({run.run_id, last + 1});
    const bool is_outlier = is_isolated && first - end > kOutlierDistance && !is_newest;
    if (first == end || (implies_all_pieces(outcome) && !is_outlier)) end = last + 1;
  }
  return end;
}

}  // namespace tfb
