#include "protocol/outcome_ranges.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// While the spans cannot be merged, one in this many new ones repeats the search.
constexpr std::size_t kSearchPeriod = 256;
constexpr std::size_t kMinRunSpanCount = OutcomeHistory::kMaxSpanCount / kMaxPartitionCount / 2;

template <typename SpanIterator>
bool is_followed_by(SpanIterator span, FrameKey key) {
  return span->first.run_id == key.run_id && span->second.last + 1 == key.frame_id;
}

}  // namespace

template <typename Value>
std::optional<Value> FrameRangeMap<Value>::find_outcome(FrameKey key) const {
  auto span = spans.upper_bound(key);
  if (span == spans.begin()) return std::nullopt;
  --span;
  if (span->first.run_id != key.run_id || span->second.last < key.frame_id) return std::nullopt;
  return span->second.outcome;
}

template <typename Value>
std::vector<FrameRange> FrameRangeMap<Value>::find_holes(RunId run_id, FrameRange range) const {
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

template <typename Value>
void FrameRangeMap<Value>::fill_range(RunId run_id, FrameRange range, Value outcome) {
  // Each iteration fills the hole that precedes `next`.
  while (range.first <= range.last) {
    const auto next = spans.upper_bound({run_id, range.first});
    auto span = next == spans.begin() ? spans.end() : std::prev(next);
    if (span != spans.end() && span->first.run_id == run_id && span->second.last >= range.first) {
      if (span->second.last >= range.last) return;
      range.first = span->second.last + 1;
    }
    const FrameKey key{run_id, range.first};
    const bool is_last_hole = next == spans.end() || next->first > FrameKey{run_id, range.last};
    if (!is_last_hole && next->first == key) continue;
    const FrameId last = is_last_hole ? range.last : next->first.frame_id - 1;
    if (span != spans.end() && span->second.outcome == outcome && is_followed_by(span, key)) {
      span->second.last = last;
    } else {
      span = spans.emplace_hint(next, key, Span{last, outcome});
    }
    if (next != spans.end() && next->second.outcome == outcome &&
        is_followed_by(span, next->first)) {
      span->second.last = next->second.last;
      spans.erase(next);
    }
    if (is_last_hole) return;
    range.first = last + 1;
  }
}

template <typename Value>
std::vector<std::pair<FrameRange, Value>> FrameRangeMap<Value>::list_spans(RunId run_id,
                                                                           FrameRange range) const {
  std::vector<std::pair<FrameRange, Value>> parts;
  auto span = spans.upper_bound({run_id, range.first});
  if (span != spans.begin()) --span;
  for (; span != spans.end() && span->first <= FrameKey{run_id, range.last}; ++span) {
    const FrameRange part{std::max(span->first.frame_id, range.first),
                          std::min(span->second.last, range.last)};
    if (span->first.run_id == run_id && part.first <= part.last)
      parts.emplace_back(part, span->second.outcome);
  }
  return parts;
}

template <typename Value>
void FrameRangeMap<Value>::limit_span_count(std::size_t max_count, RunId latest_run_id) {
  while (spans.size() > max_count) {
    const bool is_last_removed = spans.begin()->first.run_id == latest_run_id &&
                                 spans.rbegin()->first.run_id != latest_run_id;
    spans.erase(is_last_removed ? std::prev(spans.end()) : spans.begin());
  }
}

template struct FrameRangeMap<Outcome>;
template struct FrameRangeMap<ReleaseResult>;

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
  RunId entered_run_id = 0;
  for (auto span = spans.begin(); spans.size() > kMaxSpanCount && std::next(span) != spans.end();) {
    // The scattered drops of one run must not cost a concurrent one its few spans.
    if (std::exchange(entered_run_id, span->first.run_id) != span->first.run_id &&
        active_run_ids.size() > 1) {
      auto end = span;
      for (std::size_t count = 0;
           count < kMinRunSpanCount && end != spans.end() && end->first.run_id == entered_run_id;
           ++count)
        ++end;
      if (end == spans.end()) return;
      if (end->first.run_id != entered_run_id) {
        span = end;
        continue;
      }
    }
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
