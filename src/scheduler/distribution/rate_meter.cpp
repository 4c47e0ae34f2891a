#include "scheduler/distribution/rate_meter.h"

#include <algorithm>

namespace tfb {

namespace {

// A jump of the frame ids is dropped as one range, which is no traffic.
constexpr FrameId kMaxCountedRangeLength = 64;

}  // namespace

void RateMeter::record_event(const LedgerEvent& event) {
  if (const auto* save = std::get_if<FrameSaved>(&event); save != nullptr && !save->is_copy) {
    ++totals_.frame_rate_hz;
    ++totals_.save_rate_hz;
    totals_.max_frame_age = std::max(totals_.max_frame_age, save->age);
  } else if (const auto* drop = std::get_if<FramesDropped>(&event)) {
    totals_.frame_rate_hz += static_cast<double>(
        std::min(drop->range.last - drop->range.first + 1, kMaxCountedRangeLength));
  } else if (std::holds_alternative<FrameReleased>(event)) {
    ++totals_.release_rate_hz;
  }
}

void RateMeter::advance_time(TimePoint now) {
  const double elapsed_s = to_seconds(now - start_time_);
  if (elapsed_s < 1) return;
  reading_ = {totals_.frame_rate_hz / elapsed_s, totals_.release_rate_hz / elapsed_s,
              totals_.max_frame_age, totals_.save_rate_hz / elapsed_s};
  totals_ = {};
  start_time_ = now;
}

}  // namespace tfb
