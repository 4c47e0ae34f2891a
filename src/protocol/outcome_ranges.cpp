#include "protocol/outcome_ranges.h"

#include <algorithm>

namespace tfb {

namespace {

// While the spans cannot be merged, one in this many new ones repeats the search.
constexpr std::size_t kSearchPeriod = 256;

using SpanIterator = std::map<FrameKey, OutcomeRanges::Span>::iterator;

bool is_followed_by(SpanIterator span, FrameKey key) {
  return span->first.run_id == key.run_id && span->second.last + 1 == key.frame_id;
}

}  // namespace

std::optional<Outcome> OutcomeRanges::find_outcome(FrameKey key) const {
  auto span = spans.upper_bound(key);
  if (span == spans.begin()) return std::nullopt;
  --span;
  if (span->first.run_id != key.run_id || span->second.last < key.frame_id) return std::nullopt;
  return span->second.outcome;
}

std::vector<FrameRange> OutcomeRanges::find_holes(RunId run_id, FrameRange range) const {
  std::vector<FrameRange> holes;
  FrameId next = range.first;
  auto span = spans.upper_bound({run_id, range.first});
  if (span != spans.begin()) --span;
  for (; span != spans.end() && span->first <= FrameKey{run_id, range.last}; ++span) {
    if (span->first.run_id != run_id || span->second.last < next) continue;
    if (span->first.frame_id > next) holes.push_back({next, span->first.frame_id - 1});
    if (span->second.last >= range.last) return holes;
    next = span->second.last + 1;
  }
  if (next <= range.last) holes.push_back({next, range.last});
  return holes;
}

void OutcomeRanges::fill_range(RunId run_id, FrameRange range, Outcome outcome) {
  for (const FrameRange hole : find_holes(run_id, range)) {
    const FrameKey key{run_id, hole.first};
    const auto next = spans.upper_bound(key);
    auto span = next == spans.begin() ? spans.end() : std::prev(next);
    if (span != spans.end() && span->second.outcome == outcome && is_followed_by(span, key)) {
      span->second.last = hole.last;
    } else {
      span = spans.emplace_hint(next, key, Span{hole.last, outcome});
    }
    if (next != spans.end() && next->second.outcome == outcome &&
        is_followed_by(span, next->first)) {
      span->second.last = next->second.last;
      spans.erase(next);
    }
  }
}

std::optional<Outcome> OutcomeHistory::find_outcome(FrameKey key) const {
  const auto outcome = ranges.find_outcome(key);
  const bool may_be_forgotten = key.run_id != 0 && key.run_id <= forgotten_run_id &&
                                std::ranges::count(active_run_ids, key.run_id) == 0;
  return !outcome && may_be_forgotten ? Outcome::kUnknown : outcome;
}

void OutcomeHistory::record_run(RunId run_id, bool is_active) {
  std::erase(active_run_ids, run_id);
  if (is_active) active_run_ids.push_back(run_id);
}

void OutcomeHistory::record_outcome(RunId run_id, FrameRange range, Outcome outcome) {
  ranges.fill_range(run_id, range, outcome);
  auto& spans = ranges.spans;
  if (spans.size() > kMaxSpanCount + kSearchPeriod && spans.size() % kSearchPeriod != 0) return;
  for (auto span = spans.begin(); spans.size() > kMaxSpanCount && span != spans.end();) {
    const RunId span_run_id = span->first.run_id;
    if (span_run_id == run_id || std::ranges::count(active_run_ids, span_run_id) > 0) {
      span = spans.upper_bound({span_run_id, kMaxFrameId});
    } else {
      forgotten_run_id = std::max(forgotten_run_id, span_run_id);
      span = spans.erase(span);
    }
  }
  // A hole may never get an outcome: it can lie below the run's start, or between stray ids.
  for (auto span = spans.begin(); spans.size() > kMaxSpanCount && std::next(span) != spans.end();) {
    const auto next = std::next(span);
    if (is_followed_by(span, next->first)) {
      span->second = {next->second.last, Outcome::kUnknown};
      spans.erase(next);
    } else {
      span = next;
    }
  }
}

}  // namespace tfb
