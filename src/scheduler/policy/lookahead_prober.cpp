#include "scheduler/policy/lookahead_prober.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

constexpr std::size_t kLookaheadPeriodCount = 7;
constexpr std::size_t kMinLookaheadCount = 4;
constexpr Duration kProbeValidity = 250ms;

}  // namespace

std::vector<ReceiverId> LookaheadProber::select_receivers(TimePoint now) {
  // An exponential average of the turns in kLookaheadPeriodCount periods.
  lookahead_count_ += std::exchange(turn_count_, 0);
  lookahead_count_ = std::max(kMinLookaheadCount, lookahead_count_);
  lookahead_count_ -= lookahead_count_ / (kLookaheadPeriodCount + 1);
  if (!state_.run.is_active()) return {};
  std::vector<ReceiverId> receivers = turns_.list_next_receivers(lookahead_count_);
  std::erase_if(receivers, [&](ReceiverId receiver_id) {
    const ReceiverHealth& health = farm_.get_receiver(receiver_id);
    const bool is_probe_open =
        health.probe_time != kNever ||
        state_.get_receiver(receiver_id).probe_position > committed_position_;
    return is_probe_open || now - health.report_time <= kProbeValidity;
  });
  return receivers;
}

}  // namespace tfb
