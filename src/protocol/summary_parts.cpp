#include "protocol/summary_parts.h"

#include "protocol/tuning.h"

namespace tfb {
namespace {

// Moves the first frames of `source`, at most `max_count`.
template <typename Value>
void move_frames(FrameMap<Value>& source, FrameMap<Value>& target,
                 std::size_t max_count = SIZE_MAX) {
  for (auto entry = source.begin(); entry != source.end() && max_count > 0; --max_count) {
    target.insert(*entry);
    entry = source.erase(entry);
  }
}

}  // namespace

SummaryPart SummarySplitter::take_part() {
  SummaryPart part{.part_index = part_count_++,
                   .is_last = rest_.unreleased_frames.size() + rest_.assigned_frames.size() <=
                              kMaxPartFrameCount};
  HistorySummary& summary = part.summary;
  if (part.is_last) {
    summary = std::move(rest_);
  } else {
    move_frames(rest_.unreleased_frames, summary.unreleased_frames, kMaxPartFrameCount);
    move_frames(rest_.assigned_frames, summary.assigned_frames,
                kMaxPartFrameCount - summary.unreleased_frames.size());
  }
  return part;
}

std::optional<HistorySummary> SummaryAssembler::add_part(SummaryPart part) {
  check_invariant(part.part_index == part_count_, "the parts of a summary are consecutive");
  ++part_count_;
  move_frames(part.summary.unreleased_frames, unreleased_frames_);
  move_frames(part.summary.assigned_frames, assigned_frames_);
  if (!part.is_last) return std::nullopt;
  part.summary.unreleased_frames = std::move(unreleased_frames_);
  part.summary.assigned_frames = std::move(assigned_frames_);
  *this = {};
  return std::move(part.summary);
}

}  // namespace tfb
