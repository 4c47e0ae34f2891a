#include "scheduler/policy/load_meter.h"

#include <algorithm>

namespace tfb {

namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kSampleFrameCount = 128;
constexpr Seconds kBalanceWindow = 60s;

// Whole frames use one frame of the bound, which is 10% of the share and at least 1.1 frames.
Duration compute_reorder_tolerance(double share_count) {
  const double spare_count = std::max(share_count / 10, 1.1) - 1;
  return std::chrono::duration_cast<Duration>(kBalanceWindow * spare_count /
                                              std::max(share_count, 1.0));
}

}  // namespace

void LoadMeter::record_arrival(TimePoint first_piece_time) {
  newest_frame_time_ = std::max(newest_frame_time_, first_piece_time);
  if (sample_start_time_ == kLongAgo) sample_start_time_ = newest_frame_time_;
  const Seconds duration = newest_frame_time_ - sample_start_time_;
  if (++sample_frame_count_ < kSampleFrameCount || duration.count() == 0) return;
  double capacity_hz = 0;
  double min_capacity_hz = std::numeric_limits<double>::max();
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (!receiver.is_selected || receiver.is_retired) continue;
    capacity_hz += receiver.capacity_hz;
    min_capacity_hz = std::min(min_capacity_hz, receiver.capacity_hz);
  }
  frame_rate_hz_ =
      std::min(static_cast<double>(sample_frame_count_) / duration.count(), capacity_hz);
  utilisation_ = capacity_hz > 0 ? frame_rate_hz_ / capacity_hz : 0;
  reorder_tolerance_ =
      compute_reorder_tolerance(utilisation_ * min_capacity_hz * kBalanceWindow.count());
  sample_frame_count_ = 0;
  sample_start_time_ = newest_frame_time_;
}

}  // namespace tfb
