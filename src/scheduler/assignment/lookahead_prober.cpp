#include "scheduler/assignment/lookahead_prober.h"

#include <algorithm>
#include <utility>

namespace tfb {

std::vector<ReceiverId> LookaheadProber::select_receivers(TimePoint now) {
  // A probe has one timeout for its way through the log, and one for the answer.
  const Timing& timing = farm_.get_timing();
  const Duration lookahead_time = 2 * timing.get_lag_timeout();
  // An exponential average of the turns in that time.
  lookahead_count_ =
      std::max(2 * kMinWindowCount, lookahead_count_ + std::exchange(turn_count_, 0));
  lookahead_count_ -=
      lookahead_count_ / static_cast<std::size_t>(lookahead_time / timing.progress_period + 1);
  if (!partition_.run.is_active()) return {};
  std::vector<ReceiverId> receivers = turns_.list_next_receivers(lookahead_count_);
  std::erase_if(receivers, [&](ReceiverId receiver_id) {
    const ReceiverHealth& health = farm_.get_receiver(receiver_id);
    const bool is_probe_open =
        health.probe_time != kNever ||
        state_.get_receiver(receiver_id).probe_position > committed_position_;
    return is_probe_open || now - health.report_time <= 2 * lookahead_time;
  });
  return receivers;
}

}  // namespace tfb
