#include "scheduler/health/save_history.h"

#include <algorithm>
#include <utility>

#include "protocol/tuning.h"

namespace tfb {

namespace {

// Bounds the memory if the labels do not advance. It is a window at over 4 kHz.
constexpr std::size_t kMaxSaveCount = 1 << 18;

}  // namespace

void SaveHistory::record_entry(std::chrono::microseconds unix_time, bool is_new_term,
                               TimePoint now) {
  const double label_interval_s =
      std::chrono::duration<double>(unix_time - std::exchange(unix_time_, unix_time)).count();
  const double apply_interval_s = to_seconds(now - std::exchange(apply_time_, now));
  // A wall clock may be set to any time.
  log_time_ += convert_seconds(std::clamp(is_new_term ? apply_interval_s : label_interval_s, 0.0,
                                          2 * to_seconds(kBalanceWindow)));
}

void SaveHistory::record_save(ReceiverId receiver_id) {
  saves_.push_back({log_time_, receiver_id});
  // One older save shows that the window is complete.
  while (saves_.size() > kMaxSaveCount ||
         (saves_.size() > 1 && log_time_ - saves_[1].time > kBalanceWindow)) {
    saves_.pop_front();
  }
}

std::vector<SaveHistory::Save> SaveHistory::list_saves() const {
  std::vector<Save> saves(saves_.begin(), saves_.end());
  for (Save& save : saves) save.time = apply_time_ - (log_time_ - save.time);
  return saves;
}

}  // namespace tfb
