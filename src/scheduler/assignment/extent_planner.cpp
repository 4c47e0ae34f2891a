#include "scheduler/assignment/extent_planner.h"

#include <deque>

#include "base/check.h"

namespace tfb {

namespace {

// With kMaxWaitingFrameCount, it bounds the search.
constexpr std::size_t kMaxCandidateCount = 64;
// The order of releases is only predicted, so a frame waits for the first of several extents.
constexpr std::size_t kReservationsPerFrame = 4;

struct Candidate {
  double wait_s = 0;
  LogPosition position = 0;  // Of the latest assignment that overlaps `extent`.
  ReceiverId receiver_id{};
  Extent extent;
};

FreeExtents list_free_extents(const ClusterState& state, const FarmMonitor& farm,
                              ReceiverId receiver_id, Extent reserved_extent = {}) {
  const ReceiverRecord& receiver = state.get_receiver(receiver_id);
  const ReceiverReport* report = farm.find_report(state, receiver_id);
  if (report == nullptr || receiver.profile.buffer_bytes == 0) return {};
  std::vector<Extent> used_extents;
  used_extents.reserve(receiver.extents.entries.size() + report->unlisted_extents.size() + 2);
  for (const FrameExtent& entry : receiver.extents.entries) used_extents.push_back(entry.extent);
  std::ranges::copy(report->unlisted_extents, std::back_inserter(used_extents));
  if (!reserved_extent.is_empty()) used_extents.push_back(reserved_extent);
  return {receiver.profile.buffer_bytes, std::move(used_extents)};
}

// Workers take frames in order, so the extent whose latest assignment is the oldest is free first.
// No worker takes an exhausted frame, which may itself wait for an extent.
std::optional<Candidate> find_earliest_extent(const ClusterState& state, const FarmMonitor& farm,
                                              ReceiverId receiver_id, std::uint64_t size_bytes) {
  constexpr LogPosition kNeverReleased = UINT64_MAX;
  const ReceiverRecord& receiver = state.get_receiver(receiver_id);
  const std::vector<FrameKey>& exhausted_keys =
      farm.get_receiver(receiver_id).report.workers.exhausted_frames;
  std::vector<FrameExtent> entries = receiver.extents.entries;
  for (FrameExtent& entry : entries) {
    if (std::ranges::count(exhausted_keys, entry.key) > 0) entry.position = kNeverReleased;
  }
  std::optional<Candidate> best;
  std::deque<std::size_t> maxima;  // The sliding maximum of the overlapping entries' positions.
  for (std::size_t first = 0, next = 0; first <= entries.size(); ++first) {
    const Extent extent{first == 0 ? 0 : entries[first - 1].extent.get_end(), size_bytes};
    if (extent.get_end() > receiver.profile.buffer_bytes) break;
    for (; next < entries.size() && entries[next].extent.offset_bytes < extent.get_end(); ++next) {
      while (!maxima.empty() && entries[maxima.back()].position < entries[next].position) {
        maxima.pop_back();
      }
      maxima.push_back(next);
    }
    while (!maxima.empty() && maxima.front() < first) maxima.pop_front();
    const LogPosition position = maxima.empty() ? 0 : entries[maxima.front()].position;
    if (!best || position < best->position) best = {0, position, receiver_id, extent};
  }
  if (!best || best->position == kNeverReleased) return std::nullopt;
  const auto release_count = std::ranges::count_if(
      entries, [&](const FrameExtent& entry) { return entry.position <= best->position; });
  best->wait_s = static_cast<double>(release_count) / receiver.capacity_hz;
  return best;
}

}  // namespace

std::optional<std::uint64_t> find_extent_offset(const ClusterState& state, const FarmMonitor& farm,
                                                ReceiverId receiver_id, std::uint64_t frame_bytes) {
  const ReceiverProfile& profile = state.get_receiver(receiver_id).profile;
  if (frame_bytes > profile.slot_bytes) return std::nullopt;
  if (profile.buffer_bytes == 0) return 0;
  const auto extent = list_free_extents(state, farm, receiver_id).find_extent(frame_bytes);
  return extent ? std::optional(extent->offset_bytes) : std::nullopt;
}

void ExtentPlanner::update_receiver(ReceiverId receiver_id) {
  entries_.resize(state_.receivers.size());
  Entry& entry = get_entry(receiver_id);
  if (std::exchange(entry.is_trusted, false)) {
    trusted_.erase({entry.free_extents.get_max_bytes(), receiver_id});
  }
  entry.free_extents = list_free_extents(state_, farm_, receiver_id, entry.reserved_extent);
}

void ExtentPlanner::mark_trusted(ReceiverId receiver_id) {
  if (state_.get_receiver(receiver_id).profile.buffer_bytes == 0) return;
  Entry& entry = get_entry(receiver_id);
  entry.is_trusted = true;
  trusted_.emplace(entry.free_extents.get_max_bytes(), receiver_id);
}

std::uint64_t ExtentPlanner::get_max_frame_bytes(ReceiverId receiver_id) const {
  const ReceiverProfile& profile = state_.get_receiver(receiver_id).profile;
  if (profile.buffer_bytes == 0) return profile.slot_bytes;
  return entries_.at(to_integer(receiver_id)).free_extents.get_max_bytes();
}

bool ExtentPlanner::is_farm_full(std::uint64_t frame_bytes, std::size_t trusted_count) const {
  return !trusted_.empty() && trusted_.size() == trusted_count &&
         !fits_frame(trusted_.begin()->second, frame_bytes);
}

std::uint64_t ExtentPlanner::get_extent_offset(ReceiverId receiver_id,
                                               std::uint64_t frame_bytes) const {
  if (state_.get_receiver(receiver_id).profile.buffer_bytes == 0) return 0;
  const auto extent = entries_.at(to_integer(receiver_id)).free_extents.find_extent(frame_bytes);
  check_invariant(extent.has_value(), "the chosen receiver has a free extent for the frame");
  return extent.value_or(Extent{}).offset_bytes;
}

bool ExtentPlanner::reserve_extents(FrameKey key, std::uint64_t frame_bytes, Duration spare_time,
                                    TimePoint now) {
  if (const auto frame = waiting_frames_.find(key); frame != waiting_frames_.end()) {
    frame->second.renewal_time = now;
    const auto is_usable = [&](ReceiverId id) {
      return get_entry(id).is_trusted && farm_.get_wire_time(id, frame_bytes) < spare_time;
    };
    if (std::ranges::any_of(frame->second.receiver_ids, is_usable)) return true;
    cancel_reservations(frame);
  }
  if (trusted_.empty() || spare_time <= 0ns) return false;
  std::vector<ReceiverId> receiver_ids;
  if (waiting_frames_.size() < kMaxWaitingFrameCount) {
    receiver_ids = choose_reservations(frame_bytes, spare_time);
  }
  if (receiver_ids.empty()) {
    // A frame that has had an attempt comes first, as it does for a slot.
    const auto get_rank = [&](FrameKey frame_key, std::uint64_t size_bytes) {
      return std::tuple(is_saved(frame_key), state_.frames.contains(frame_key), size_bytes);
    };
    const auto smallest = std::ranges::min_element(waiting_frames_, {}, [&](const auto& entry) {
      return get_rank(entry.first, entry.second.frame_bytes);
    });
    const auto can_hold_frame = [&](ReceiverId id) {
      return state_.get_receiver(id).profile.buffer_bytes >= frame_bytes;
    };
    if (smallest == waiting_frames_.end() ||
        get_rank(smallest->first, smallest->second.frame_bytes) >= get_rank(key, frame_bytes) ||
        std::ranges::none_of(smallest->second.receiver_ids, can_hold_frame)) {
      return false;
    }
    cancel_reservations(smallest);
    receiver_ids = choose_reservations(frame_bytes, spare_time);
  }
  if (receiver_ids.empty()) return false;
  waiting_frames_[key] = {frame_bytes, now, std::move(receiver_ids)};
  return true;
}

void ExtentPlanner::reserve_extents(const ExtentRequest& request, TimePoint now) {
  const FrameKey key = request.key;
  cancel_reservations(key.run_id, {key.frame_id, key.frame_id});
  const std::uint64_t frame_bytes = state_.frames.at(key).frame_bytes;
  std::set<ReceiverId> taken_ids;
  for (const auto& [other_key, frame] : waiting_frames_) {
    if (is_saved(other_key)) taken_ids.insert(frame.receiver_ids.begin(), frame.receiver_ids.end());
  }
  std::vector<ReceiverId> receiver_ids;
  for (const ReceiverId id : request.receiver_ids) {
    if (receiver_ids.size() == kMaxCandidateCount) break;
    if (!taken_ids.contains(id) && can_hold_reservation(id, frame_bytes))
      receiver_ids.push_back(id);
  }
  receiver_ids = reserve_earliest_extents(frame_bytes, receiver_ids);
  if (receiver_ids.empty()) return;
  for (auto& [other_key, frame] : waiting_frames_) {
    std::erase_if(frame.receiver_ids,
                  [&](ReceiverId id) { return std::ranges::count(receiver_ids, id) > 0; });
  }
  waiting_frames_[key] = {frame_bytes, now, std::move(receiver_ids)};
}

bool ExtentPlanner::is_saved(FrameKey key) const {
  const FrameRecord* frame = state_.find_frame(key);
  return frame != nullptr && frame->is_saved;
}

bool ExtentPlanner::can_hold_reservation(ReceiverId receiver_id, std::uint64_t frame_bytes) const {
  return state_.get_receiver(receiver_id).profile.buffer_bytes >= get_extent_bytes(frame_bytes) &&
         farm_.get_receiver(receiver_id).report.unlisted_extents.empty();
}

std::vector<ReceiverId> ExtentPlanner::choose_reservations(std::uint64_t frame_bytes,
                                                           Duration spare_time) {
  std::vector<ReceiverId> receiver_ids;
  for (auto next = trusted_.begin();
       next != trusted_.end() && receiver_ids.size() < kMaxCandidateCount; ++next) {
    const ReceiverId id = next->second;
    if (get_entry(id).reserved_extent.is_empty() && can_hold_reservation(id, frame_bytes) &&
        farm_.get_wire_time(id, frame_bytes) < spare_time) {
      receiver_ids.push_back(id);
    }
  }
  return reserve_earliest_extents(frame_bytes, receiver_ids);
}

// Returns those of `receiver_ids` on which it has reserved an extent.
std::vector<ReceiverId> ExtentPlanner::reserve_earliest_extents(
    std::uint64_t frame_bytes, const std::vector<ReceiverId>& receiver_ids) {
  std::vector<Candidate> candidates;
  for (const ReceiverId id : receiver_ids) {
    if (const auto candidate =
            find_earliest_extent(state_, farm_, id, get_extent_bytes(frame_bytes))) {
      candidates.push_back(*candidate);
    }
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.wait_s, candidate.position, candidate.receiver_id);
  });
  candidates.resize(std::min(candidates.size(), kReservationsPerFrame));
  std::vector<ReceiverId> reserved_ids;
  for (const Candidate& candidate : candidates) {
    set_reservation(candidate.receiver_id, candidate.extent);
    reserved_ids.push_back(candidate.receiver_id);
  }
  return reserved_ids;
}

void ExtentPlanner::collect_reservation(FrameKey key) {
  const auto frame = waiting_frames_.find(key);
  if (frame == waiting_frames_.end()) return;
  const auto has_extent = [&](ReceiverId id) {
    return get_entry(id).is_trusted &&
           find_extent_offset(state_, farm_, id, frame->second.frame_bytes).has_value();
  };
  if (std::ranges::any_of(frame->second.receiver_ids, has_extent)) cancel_reservations(frame);
}

bool ExtentPlanner::preempt_reservation(std::uint64_t frame_bytes) {
  WaitingFrame* smallest = nullptr;
  ReceiverId receiver_id{};
  for (auto& [key, frame] : waiting_frames_) {
    if (is_saved(key) || (smallest != nullptr && frame.frame_bytes >= smallest->frame_bytes))
      continue;
    for (const ReceiverId id : frame.receiver_ids) {
      if (!get_entry(id).is_trusted || !find_extent_offset(state_, farm_, id, frame_bytes))
        continue;
      smallest = &frame;
      receiver_id = id;
    }
  }
  if (smallest == nullptr) return false;
  std::erase(smallest->receiver_ids, receiver_id);
  set_reservation(receiver_id, {});
  return true;
}

void ExtentPlanner::cancel_reservations(RunId run_id, FrameRange range) {
  auto frame = waiting_frames_.lower_bound({run_id, range.first});
  while (frame != waiting_frames_.end() && frame->first <= FrameKey{run_id, range.last}) {
    frame = cancel_reservations(frame);
  }
}

// A frame that has changed its run, or that admission holds back, does not renew its reservations.
void ExtentPlanner::expire_reservations(TimePoint now) {
  for (auto frame = waiting_frames_.begin(); frame != waiting_frames_.end();) {
    const bool is_expired = now - frame->second.renewal_time > farm_.get_timing().credit_wait;
    frame = is_expired ? cancel_reservations(frame) : std::next(frame);
  }
}

ExtentPlanner::WaitingFrames::iterator ExtentPlanner::cancel_reservations(
    WaitingFrames::iterator frame) {
  for (const ReceiverId id : frame->second.receiver_ids) set_reservation(id, {});
  return waiting_frames_.erase(frame);
}

void ExtentPlanner::set_reservation(ReceiverId receiver_id, Extent extent) {
  get_entry(receiver_id).reserved_extent = extent;
  const bool is_trusted = get_entry(receiver_id).is_trusted;
  update_receiver(receiver_id);
  if (is_trusted) mark_trusted(receiver_id);
}

}  // namespace tfb
