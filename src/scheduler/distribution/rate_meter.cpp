#include "scheduler/distribution/rate_meter.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// A jump of the frame ids is dropped as one range, which is no traffic.
constexpr FrameId kMaxCountedRangeLength = 64;

}  // namespace

void RateMeter::record_event(const LedgerEvent& event) {
  if (const auto* save = std::get_if<FrameSaved>(&event); save != nullptr && !save->is_copy) {
    Reading& totals = totals_[save->key.run_id];
    ++totals.frame_rate_hz;
    ++totals.save_rate_hz;
    totals.max_frame_age = std::max(totals.max_frame_age, save->age);
  } else if (const auto* drop = std::get_if<FramesDropped>(&event)) {
    totals_[drop->run_id].frame_rate_hz += static_cast<double>(
        std::min(drop->range.last - drop->range.first + 1, kMaxCountedRangeLength));
  } else if (const auto* release = std::get_if<FrameReleased>(&event)) {
    ++totals_[release->key.run_id].release_rate_hz;
  }
}

void RateMeter::advance_time(TimePoint now) {
  const double elapsed_s = to_seconds(now - start_time_);
  if (elapsed_s < 1) return;
  reading_ = {};
  run_readings_ = std::exchange(totals_, {});
  for (auto& [run_id, run] : run_readings_) {
    for (const auto rate_hz :
         {&Reading::frame_rate_hz, &Reading::release_rate_hz, &Reading::save_rate_hz}) {
      run.*rate_hz /= elapsed_s;
      reading_.*rate_hz += run.*rate_hz;
    }
    reading_.max_frame_age = std::max(reading_.max_frame_age, run.max_frame_age);
  }
  start_time_ = now;
}

}  // namespace tfb
