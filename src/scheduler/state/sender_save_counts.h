#pragma once

#include "protocol/registration.h"

namespace tfb {

// Counts the saved frames of a run that have each sender's piece. A frame of the latest set needs
// no call, because the run's total has it.
struct SenderSaveCounts {
  // `total_count` is that of the run's saved frames.
  std::uint64_t get_count(const RunInfo& run, SenderId id, std::uint64_t total_count) const {
    return (to_integer(id) < counts.size() ? counts[to_integer(id)] : 0) +
           (run.contains_sender(id) ? total_count - counted_frame_count : 0);
  }
  void record_saves(const RunInfo& run, FrameRange range) {
    if (run.sender_sets.is_empty()) return;
    for (const auto& [part, senders] : run.sender_sets.split_range(range)) {
      if (*senders != run.senders) add_frames(*senders, part.last - part.first + 1);
    }
  }
  // Call before `run` gets another set.
  void end_latest_set(const RunInfo& run, std::uint64_t total_count) {
    add_frames(run.senders, total_count - counted_frame_count);
  }
  void add_frames(const std::vector<SenderId>& senders, std::uint64_t frame_count) {
    counted_frame_count += frame_count;
    for (const SenderId id : senders) {
      if (to_integer(id) >= counts.size()) counts.resize(to_integer(id) + 1);
      counts[to_integer(id)] += frame_count;
    }
  }

  std::vector<std::uint64_t> counts;  // Indexed by piece id.
  std::uint64_t counted_frame_count = 0;
};

}  // namespace tfb
