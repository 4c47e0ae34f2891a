#include "history.h"

#include <algorithm>

namespace tfb::simulation {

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

bool overlaps_any_interval(const std::vector<TimeInterval>& intervals, TimeInterval interval) {
  return std::ranges::any_of(intervals, [&](const TimeInterval& other) {
    return other.begin <= interval.end && interval.begin <= other.end;
  });
}

std::string make_receiver_name(std::size_t receiver_index) {
  return fmt::format("receiver-{}", receiver_index);
}

}  // namespace tfb::simulation
