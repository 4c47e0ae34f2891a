#include "sender/readout_history.h"

#include <algorithm>
#include <utility>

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
  record_frames(key.run_id, {key.frame_id, key.frame_id}, publish_time, publish_time != kLongAgo);
}

void ReadoutHistory::record_range(RunId run_id, FrameRange range) {
  record_frames(run_id, range, samples_.empty() ? kLongAgo : samples_.back().time,
                /*is_timed=*/false);
}

void ReadoutHistory::record_frames(RunId run_id, FrameRange range, TimePoint time, bool is_timed) {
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
  record_sample({time, run_id, confirmed_.range, is_timed ? time : kNever});
}

void ReadoutHistory::record_sample(const Sample& sample) {
  if (!samples_.empty() && merged_count_ < stride_) {
    ++merged_count_;
    samples_.back() = {samples_.back().time, sample.run_id, sample.range, sample.end_time};
    return;
  }
  if (get_samples().size() == kMaxSampleCount) {
    erase_removed_samples();
    for (std::size_t index = 0; index < kMaxSampleCount / 2; ++index) {
      const Sample& second = samples_[2 * index + 1];
      samples_[index] = {samples_[2 * index].time, second.run_id, second.range, second.end_time};
    }
    samples_.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }
  samples_.push_back(sample);
  merged_count_ = 1;
}

void ReadoutHistory::remove_samples_before(TimePoint time) {
  while (get_samples().size() > 1 && get_samples()[1].time <= time) ++removed_count_;
  if (removed_count_ > get_samples().size()) erase_removed_samples();
  if (get_samples().size() < kMaxSampleCount / 4) stride_ = 1;
}

void ReadoutHistory::erase_removed_samples() {
  samples_.erase(samples_.begin(),
                 samples_.begin() + static_cast<std::ptrdiff_t>(std::exchange(removed_count_, 0)));
}

std::optional<FrameRange> ReadoutHistory::find_range(const RunCatalog& catalog, RunId run_id,
                                                     TimePoint time) const {
  for (auto sample = get_samples().rbegin(); sample != get_samples().rend(); ++sample) {
    if (sample->time <= time && catalog.find_last_of_series(sample->run_id) == run_id)
      return sample->range;
  }
  return std::nullopt;
}

FrameId ReadoutHistory::find_timed_end(const RunCatalog& catalog, RunId run_id,
                                       TimePoint time) const {
  for (auto sample = get_samples().rbegin(); sample != get_samples().rend(); ++sample) {
    if (sample->end_time <= time && catalog.find_last_of_series(sample->run_id) == run_id)
      return sample->range.last + 1;
  }
  return 0;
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
