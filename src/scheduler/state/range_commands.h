// A range command applies the transitions of its frames one by one. Each frame has its own position
// and ledger record, and one that a rule forbids does not affect the others.
#pragma once

#include "scheduler/state/command.h"

namespace tfb {

// Replaces the adjacent commands of a frame group by a range command with the same effect.
std::vector<Command> pack_ranges(std::vector<Command> commands);
// Counts a range command once for each of its frames.
std::size_t count_single_commands(const std::vector<Command>& commands);

inline std::size_t count_next_frames(const ReleaseFrameRange& range) {
  return range.next_frame_count;
}
template <typename Range>
std::size_t count_next_frames(const Range& range) {
  return range.next_frames.size();
}

// These return the command of the frame that is `offset` after the first; `offset` is at least 1.
AssignFrame get_command(const AssignFrameRange& range, std::size_t offset);
SaveFrame get_command(const SaveFrameRange& range, std::size_t offset);
ReleaseFrame get_command(const ReleaseFrameRange& range, std::size_t offset);

// Calls `visit` with the command of each frame. Returns false unless `command` is a range command.
template <typename Visitor>
bool expand_range(const Command& command, const Visitor& visit) {
  const auto visit_frames = [&](const auto* range) {
    if (range == nullptr) return false;
    visit(range->first);
    for (std::size_t offset = 1; offset <= count_next_frames(*range); ++offset)
      visit(get_command(*range, offset));
    return true;
  };
  return visit_frames(std::get_if<AssignFrameRange>(&command)) ||
         visit_frames(std::get_if<SaveFrameRange>(&command)) ||
         visit_frames(std::get_if<ReleaseFrameRange>(&command));
}

}  // namespace tfb
