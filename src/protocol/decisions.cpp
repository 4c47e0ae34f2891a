#include "protocol/decisions.h"

#include <limits>

namespace tfb {
namespace {

// Returns the content of the last range, if no other event follows it and `can_extend` accepts it
// with the offset of `key` from its first id. Otherwise it begins a range with `empty_content`.
template <typename Content, typename Predicate>
Content& select_range(Decisions& decisions, FrameKey key, Content empty_content,
                      Predicate can_extend) {
  if (!decisions.ranges.empty()) {
    EventRange& last = decisions.ranges.back();
    auto* content = std::get_if<Content>(&last.content);
    if (content != nullptr && last.event_index == decisions.events.size() &&
        last.first_key.run_id == key.run_id &&
        can_extend(*content, key.frame_id - last.first_key.frame_id)) {
      return *content;
    }
  }
  decisions.ranges.push_back({decisions.events.size(), key, std::move(empty_content)});
  return std::get<Content>(decisions.ranges.back().content);
}

void append_assignment(Decisions& decisions, const FrameAssigned& event) {
  const auto can_extend = [&](const AssignmentRange& range, FrameId offset) {
    return offset == range.frames.size() &&
           to_integer(event.attempt) == to_integer(range.first_attempt) + offset &&
           event.receiver_id == range.receiver_id && event.incarnation == range.incarnation;
  };
  select_range(decisions, event.key,
               AssignmentRange{event.attempt, event.receiver_id, event.incarnation}, can_extend)
      .frames.push_back({event.frame_bytes, event.frame_bytes - event.payload_bytes});
}

void append_save(Decisions& decisions, const FrameSaved& event) {
  const auto can_extend = [](const SaveRange& range, FrameId offset) {
    return offset == range.frames.size();
  };
  select_range(decisions, event.key, SaveRange{}, can_extend)
      .frames.push_back({event.payload_bytes, event.frame_digest});
}

void append_release(Decisions& decisions, const FrameReleased& event) {
  const auto can_extend = [&](const ReleaseRange& range, FrameId offset) {
    return offset < std::numeric_limits<std::uint64_t>::digits && event.result == range.result &&
           (range.frame_bits >> offset & 1) == 0;
  };
  ReleaseRange& range =
      select_range(decisions, event.key, ReleaseRange{0, event.result}, can_extend);
  const FrameId offset = event.key.frame_id - decisions.ranges.back().first_key.frame_id;
  range.frame_bits |= std::uint64_t{1} << offset;
}

}  // namespace

void Decisions::append_event(const LedgerEvent& event) {
  const auto* assignment = std::get_if<FrameAssigned>(&event);
  const auto* save = std::get_if<FrameSaved>(&event);
  const auto* release = std::get_if<FrameReleased>(&event);
  if (assignment != nullptr && !assignment->is_saved) {
    append_assignment(*this, *assignment);
  } else if (save != nullptr && !save->is_copy) {
    append_save(*this, *save);
  } else if (release != nullptr && !release->is_late) {
    append_release(*this, *release);
  } else {
    events.push_back(event);
  }
}

}  // namespace tfb
