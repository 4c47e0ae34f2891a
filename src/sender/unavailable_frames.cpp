#include "sender/unavailable_frames.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace tfb {

namespace {

// Only a readout with scattered wrong frame ids reaches this. The highest ids are forgotten first.
constexpr std::size_t kMaxRangeCount = 4096;
constexpr FrameKey kAnyFrame{UINT64_MAX, UINT64_MAX};

// The stored state is the highest released frame, then a sequence of these. One with kUnknown has
// the readout's last ids, and one with kSaved the three values of their TimedEnd; every release
// skips a range whose reason is no drop.
struct StoredRange {
  RunId run_id = 0;
  FrameRange range;
  Outcome reason{};
};

}  // namespace

UnavailableFrames::UnavailableFrames(ByteView stored_state) {
  Decoder decoder(stored_state, kPositionalVersion);
  if (!decoder.read_value(highest_released_key_)) highest_released_key_ = {};
  for (StoredRange stored; decoder.read_value(stored);) {
    if (stored.reason == Outcome::kUnknown) readout_frames_ = {stored.run_id, stored.range};
    if (stored.reason == Outcome::kSaved) {
      timed_end_ = {stored.run_id, TimePoint(Duration(stored.range.first)), stored.range.last};
    }
    add_range(stored.run_id, stored.range, stored.reason);
  }
}

void UnavailableFrames::set_readout_frames(RunFrames frames, TimedEnd timed_end) {
  const bool is_same_run = readout_frames_ && readout_frames_->run_id == frames.run_id;
  if (timed_end.end_frame_id > 0 || !is_same_run) timed_end_ = timed_end;
  readout_frames_ = frames;
}

void UnavailableFrames::add_range(RunId run_id, FrameRange range, Outcome reason) {
  if (!is_drop_reason(reason)) return;
  ranges_.fill_range(run_id, {range.first, std::min(range.last, kMaxFrameId)}, reason);
  while (ranges_.spans.size() > kMaxRangeCount) ranges_.spans.erase(std::prev(ranges_.spans.end()));
}

bool UnavailableFrames::record_release(FrameKey key) {
  // In a run with a lower id, only the state's version shows that a restored buffer is older.
  if (key <= highest_released_key_) return key.run_id < highest_released_key_.run_id;
  highest_released_key_ = key;
  return true;
}

void UnavailableFrames::forget_releases() { highest_released_key_ = kAnyFrame; }

bool UnavailableFrames::restore_releases(RunId run_id, const OutcomeHistory& history) {
  if (highest_released_key_ != kAnyFrame) return false;
  highest_released_key_ = {};
  for (const auto& [first, span] : history.ranges.spans) {
    if (first.run_id == run_id && !is_drop_reason(span.outcome))
      highest_released_key_ = {run_id, span.last};
  }
  return true;
}

bool UnavailableFrames::resolve_keys(const RunCatalog& catalog) {
  bool is_changed = false;
  const OutcomeRanges stamped = std::exchange(ranges_, {});
  for (const auto& [first, span] : stamped.spans) {
    for (const RunFrames& part : catalog.resolve_range(first.run_id, {first.frame_id, span.last})) {
      add_range(part.run_id, part.range, span.outcome);
      is_changed |= part.run_id != first.run_id;
    }
  }
  return is_changed;
}

void UnavailableFrames::remove_decided(const RunInfo& latest_run, const RunCatalog& catalog,
                                       const OutcomeHistory& history) {
  std::erase_if(ranges_.spans, [&](const auto& span) {
    const FrameKey first = span.first;
    const auto stopping = std::ranges::find(catalog.stopping_runs, first.run_id, &RunInfo::run_id);
    const RunInfo& run = stopping != catalog.stopping_runs.end() ? *stopping : latest_run;
    if (first.run_id != run.run_id) return catalog.has_started(first.run_id);
    const FrameRange in_run{std::max(first.frame_id, run.first_frame_id), span.second.last};
    return !run.is_active() || history.ranges.find_holes(run.run_id, in_run).empty();
  });
}

Bytes UnavailableFrames::encode_state(std::size_t max_size_bytes) const {
  Bytes state = encode<Encoding::kPositional>(highest_released_key_);
  if (readout_frames_) {
    append_encoded<Encoding::kPositional>(
        StoredRange{readout_frames_->run_id, readout_frames_->range, Outcome::kUnknown}, state);
    const auto time_ns = static_cast<std::uint64_t>(timed_end_.time.time_since_epoch() / 1ns);
    append_encoded<Encoding::kPositional>(
        StoredRange{timed_end_.clock_id, {time_ns, timed_end_.end_frame_id}, Outcome::kSaved},
        state);
  }
  for (const auto& [first, span] : ranges_.spans) {
    const std::size_t previous_size = state.size();
    append_encoded<Encoding::kPositional>(
        StoredRange{first.run_id, {first.frame_id, span.last}, span.outcome}, state);
    if (state.size() > max_size_bytes) {
      state.resize(previous_size);
      break;
    }
  }
  return state;
}

}  // namespace tfb
