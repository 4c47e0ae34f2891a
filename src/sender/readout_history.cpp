#include "sender/readout_history.h"

#include <algorithm>

namespace tfb {

namespace {

// Sparse ids follow each other closely if their steps differ by at most this factor.
constexpr FrameId kMaxStepRatio = 4;

bool is_close_step(FrameId step, FrameId previous_step) {
  return step <= kMaxFrameIdStep ||
         (previous_step > 0 &&
          std::max(step, previous_step) / kMaxStepRatio <= std::min(step, previous_step));
}

}  // namespace

void ReadoutHistory::record_piece(FrameKey key, TimePoint publish_time) {
  record_frames(key.run_id, {key.frame_id, key.frame_id}, publish_time);
}

void ReadoutHistory::record_range(RunId run_id, FrameRange range) {
  record_frames(run_id, range, samples_.empty() ? kLongAgo : samples_.back().time);
}

void ReadoutHistory::record_frames(RunId run_id, FrameRange range, TimePoint time) {
  const auto is_continued = [&](const Sequence& sequence) {
    return range.first >= sequence.range.last &&
           is_close_step(range.first - sequence.range.last, sequence.step);
  };
  const auto extend_sequence = [&](const Sequence& sequence) {
    return Sequence{{sequence.range.first, range.last}, range.first - sequence.range.last};
  };
  if (samples_.empty() || samples_.back().run_id != run_id) {
    confirmed_ = latest_ = {range};
  } else if (is_continued(confirmed_)) {
    confirmed_ = latest_ = extend_sequence(confirmed_);
  } else if (is_continued(latest_) && range.first > latest_.range.last) {
    latest_ = extend_sequence(latest_);
  } else {
    latest_ = {range, range.first - std::min(range.first, latest_.range.last)};
  }
  if (latest_.range.first < latest_.range.last) {
    // The first id stays across a jump, and when the readout returns from stray ids.
    if (confirmed_.range.first < confirmed_.range.last) {
      latest_.range.first = std::min(latest_.range.first, confirmed_.range.first);
    }
    confirmed_ = latest_;
  }
  record_sample({time, run_id, confirmed_.range});
}

void ReadoutHistory::record_sample(const Sample& sample) {
  if (!samples_.empty() && merged_count_ < stride_) {
    ++merged_count_;
    samples_.back() = {samples_.back().time, sample.run_id, sample.range};
    return;
  }
  if (samples_.size() == kMaxSampleCount) {
    for (std::size_t index = 0; index < kMaxSampleCount / 2; ++index) {
      const Sample& second = samples_[2 * index + 1];
      samples_[index] = {samples_[2 * index].time, second.run_id, second.range};
    }
    samples_.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }
  samples_.push_back(sample);
  merged_count_ = 1;
}

void ReadoutHistory::remove_samples_before(TimePoint time) {
  while (samples_.size() > 1 && samples_[1].time <= time) samples_.pop_front();
  if (samples_.size() < kMaxSampleCount / 4) stride_ = 1;
}

std::optional<FrameRange> ReadoutHistory::find_range(const RunCatalog& catalog, RunId run_id,
                                                     TimePoint time) const {
  for (auto sample = samples_.rbegin(); sample != samples_.rend(); ++sample) {
    if (sample->time <= time && catalog.find_last_of_series(sample->run_id) == run_id)
      return sample->range;
  }
  return std::nullopt;
}

FrameRange merge_ranges(FrameRange left, FrameRange right) {
  const auto [low, high] =
      std::minmax(left, right, [](FrameRange a, FrameRange b) { return a.last < b.last; });
  if (high.first <= low.last || high.first - low.last <= kMaxFrameIdStep) {
    return FrameRange{std::min(low.first, high.first), high.last};
  }
  return high.first < high.last ? high : low;
}

}  // namespace tfb
