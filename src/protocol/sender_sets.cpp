#include "protocol/sender_sets.h"

#include <algorithm>

namespace tfb {
namespace {

// Returns the first span that begins above `frame_id`. Most frames are in the last one.
auto find_next_span(const std::vector<SenderSets::Span>& spans, FrameId frame_id) {
  if (frame_id >= spans.back().first_frame_id) return spans.end();
  return std::ranges::upper_bound(spans, frame_id, {}, &SenderSets::Span::first_frame_id);
}

void append_range(FrameRange range, const SenderSets& source, SenderSets& sets) {
  for (const auto& [part, senders] : source.split_range(range)) {
    const auto index =
        static_cast<std::uint32_t>(std::ranges::find(sets.lists, *senders) - sets.lists.begin());
    if (index == sets.lists.size()) sets.lists.push_back(*senders);
    if (sets.is_empty() || sets.spans.back().list_index != index)
      sets.spans.push_back({part.first, index});
  }
}

}  // namespace

SenderSets SenderSets::create_uniform(const std::vector<SenderId>& senders) {
  return {{Span{}}, {senders}};
}

bool SenderSets::is_well_formed() const {
  const auto has_list = [&](const Span& span) {
    return span.list_index < lists.size() && span.first_frame_id <= kMaxFrameId;
  };
  return (is_empty() || spans.front().first_frame_id == 0) &&
         std::ranges::all_of(spans, has_list) &&
         std::ranges::adjacent_find(spans, std::greater_equal(), &Span::first_frame_id) ==
             spans.end() &&
         std::ranges::all_of(lists, std::ranges::is_sorted);
}

const std::vector<SenderId>& SenderSets::get_senders(FrameId frame_id) const {
  return lists[std::prev(find_next_span(spans, frame_id))->list_index];
}

std::vector<SenderSets::Part> SenderSets::split_range(FrameRange range) const {
  std::vector<Part> parts;
  for (auto next = find_next_span(spans, range.first); range.first <= range.last; ++next) {
    const bool is_last = next == spans.end() || next->first_frame_id > range.last;
    parts.push_back({{range.first, is_last ? range.last : next->first_frame_id - 1},
                     &lists[std::prev(next)->list_index]});
    if (is_last) break;
    range.first = next->first_frame_id;
  }
  return parts;
}

void SenderSets::replace_ranges(const std::vector<FrameRange>& ranges, const SenderSets& source) {
  SenderSets result;
  FrameId next_id = 0;
  for (const FrameRange range : ranges) {
    if (range.first > next_id) append_range({next_id, range.first - 1}, *this, result);
    append_range(range, source, result);
    next_id = range.last + 1;
  }
  append_range({next_id, kMaxFrameId}, *this, result);
  *this = std::move(result);
}

void SenderSets::replace_known_ranges(const SenderSets& source) {
  std::vector<FrameRange> ranges;
  for (const auto& [range, senders] : source.split_range({0, kMaxFrameId})) {
    if (!senders->empty()) ranges.push_back(range);
  }
  replace_ranges(ranges, source);
}

}  // namespace tfb
