#include "scheduler/state/range_commands.h"

#include <boost/pfr/ops_fields.hpp>

namespace tfb {

AssignFrame get_command(const AssignFrameRange& range, std::size_t offset) {
  AssignFrame command = range.first;
  command.key.frame_id += offset;
  command.number += offset;
  command.turn += offset * range.stride;
  const AssignFrameRange::Frame& frame = range.next_frames[offset - 1];
  command.frame_bytes = frame.frame_bytes;
  command.payload_bytes = frame.payload_bytes;
  command.age = frame.age;
  command.extent_offset = frame.extent_offset;
  return command;
}

SaveFrame get_command(const SaveFrameRange& range, std::size_t offset) {
  const SaveFrame& first = range.first;
  const SaveFrameRange::Frame& frame = range.next_frames[offset - 1];
  return {{first.key.run_id, first.key.frame_id + offset},
          AttemptId{to_integer(first.attempt) + offset},
          frame.age,
          frame.frame_digest};
}

ReleaseFrame get_command(const ReleaseFrameRange& range, std::size_t offset) {
  ReleaseFrame command = range.first;
  command.key.frame_id += offset;
  return command;
}

namespace {

void append_frame(AssignFrameRange& range, const AssignFrame& next) {
  if (range.next_frames.empty()) range.stride = next.turn - range.first.turn;
  range.next_frames.push_back({next.frame_bytes, next.payload_bytes, next.age, next.extent_offset});
}

void append_frame(SaveFrameRange& range, const SaveFrame& next) {
  range.next_frames.push_back({next.age, next.frame_digest});
}

void append_frame(ReleaseFrameRange& range, const ReleaseFrame& /*next*/) {
  ++range.next_frame_count;
}

void remove_last_frame(ReleaseFrameRange& range) { --range.next_frame_count; }

template <typename Range>
void remove_last_frame(Range& range) {
  range.next_frames.pop_back();
}

// Appends `next` to `previous`, which is a range or its first command, if the range reproduces it.
template <typename Range, typename Single>
bool try_extend_range(Command& previous, const Single& next) {
  Range new_range;
  Range* range = std::get_if<Range>(&previous);
  if (const auto* first = std::get_if<Single>(&previous)) {
    new_range.first = *first;
    range = &new_range;
  }
  if (range == nullptr || count_next_frames(*range) == UINT8_MAX) return false;
  append_frame(*range, next);
  if (!boost::pfr::eq_fields(get_command(*range, count_next_frames(*range)), next)) {
    remove_last_frame(*range);
    return false;
  }
  if (range == &new_range) previous = std::move(new_range);
  return true;
}

bool try_extend_command(Command& previous, const Command& next) {
  if (const auto* assignment = std::get_if<AssignFrame>(&next))
    return try_extend_range<AssignFrameRange>(previous, *assignment);
  if (const auto* save = std::get_if<SaveFrame>(&next))
    return try_extend_range<SaveFrameRange>(previous, *save);
  const auto* release = std::get_if<ReleaseFrame>(&next);
  return release != nullptr && try_extend_range<ReleaseFrameRange>(previous, *release);
}

}  // namespace

std::vector<Command> pack_ranges(std::vector<Command> commands) {
  std::vector<Command> packed;
  for (Command& command : commands) {
    if (packed.empty() || !try_extend_command(packed.back(), command))
      packed.push_back(std::move(command));
  }
  return packed;
}

std::size_t count_single_commands(const std::vector<Command>& commands) {
  std::size_t count = 0;
  for (const Command& command : commands) {
    if (!expand_range(command, [&](const auto& /*single*/) { ++count; })) ++count;
  }
  return count;
}

}  // namespace tfb
