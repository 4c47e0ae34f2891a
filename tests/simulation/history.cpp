#include "history.h"

#include <algorithm>

#include "protocol/extent.h"

namespace tfb::simulation {

bool ReceiverHistory::has_space(TimeInterval interval, std::uint64_t frame_bytes) const {
  return free_extent_bytes.holds_throughout(interval, [&](std::uint64_t free_bytes) {
    return free_bytes >= get_extent_bytes(frame_bytes);
  });
}

bool History::is_dropped(RunId run_id, FrameRange range) const {
  const auto run = runs.find(run_id);
  if (run == runs.end()) return false;
  const auto next_drop = run->second.drops.upper_bound(range.last);
  return next_drop != run->second.drops.begin() &&
         std::prev(next_drop)->second.range.last >= range.first;
}

const RunInfo& History::get_run(FrameKey key) const {
  const auto& parts = runs.at(key.run_id).parts;
  const auto part = std::find_if(parts.rbegin(), std::prev(parts.rend()), [&](const auto& entry) {
    return entry.second.first_frame_id <= key.frame_id;
  });
  return part->second;
}

const std::vector<SenderId>& History::get_senders(FrameKey key) const {
  const auto frame = frames.find(key);
  if (frame != frames.end() && !frame->second.saved_senders.empty())
    return frame->second.saved_senders;
  const auto& sets = runs.at(key.run_id).sender_sets.at(get_run(key).run_id);
  return std::prev(sets.upper_bound(key.frame_id))->second;
}

bool History::is_run_sender(FrameKey key, SenderId sender_id) const {
  return runs.contains(key.run_id) && std::ranges::binary_search(get_senders(key), sender_id);
}

bool History::is_in_run(FrameKey key) const {
  const auto run = runs.find(key.run_id);
  return run != runs.end() && key.frame_id >= run->second.info.first_frame_id &&
         key.frame_id < run->second.info.end_frame_id.value_or(UINT64_MAX);
}

bool History::can_take_frame(const Scenario& scenario, std::size_t receiver_index, FrameKey key,
                             TimeInterval interval) const {
  const ReceiverHistory& receiver = receivers[receiver_index];
  const RunId series_id = get_series_id(key.run_id);
  // Every run of a detector has its first receiver.
  const bool is_in_run =
      scenario.detector_count == 1 || receiver_index == scenario.get_detector_index(series_id) ||
      receiver.series_ids.holds_throughout(interval, [&](RunId id) { return id == series_id; });
  const std::uint64_t max_frame_bytes =
      frames.at(key).payload_bytes + scenario.sender_count * kPieceAlignmentBytes;
  return is_in_run &&
         receiver.has_space(interval, std::min(max_frame_bytes, scenario.get_slot_bytes()));
}

bool overlaps_any_interval(const std::vector<TimeInterval>& intervals, TimeInterval interval) {
  return std::ranges::any_of(intervals, [&](const TimeInterval& other) {
    return other.begin <= interval.end && interval.begin <= other.end;
  });
}

std::string make_receiver_name(std::size_t receiver_index) {
  return fmt::format("receiver-{}", receiver_index);
}

}  // namespace tfb::simulation
