#include "scheduler/policy/sender_monitor.h"

#include <algorithm>

namespace tfb {

void SenderMonitor::update_silences(TimePoint now) {
  bool is_any_slow = false;
  for (const SenderId sender_id : context_.state.run.senders) {
    if (context_.farm.is_sender_heard(sender_id, context_.timing.get_lag_timeout(), now)) continue;
    silence_time_ = now;
    is_any_slow |= context_.farm.is_sender_up(sender_id, now);
  }
  if (silence_time_ == now && !is_any_slow) outage_time_ = now;
}

void SenderMonitor::record_delay(const std::vector<SenderId>& missing_senders, Duration delay) {
  if (delay == 0ns) return;
  mean_delays_.resize(context_.state.senders.size());
  for (Duration& mean : mean_delays_) mean -= mean / kAverageSampleCount;
  for (const SenderId sender_id : missing_senders) {
    if (to_integer(sender_id) < mean_delays_.size())
      mean_delays_[to_integer(sender_id)] += delay / kAverageSampleCount;
  }
}

bool SenderMonitor::is_any_queued(const std::vector<SenderId>& senders, Duration delay) const {
  return std::ranges::any_of(senders, [&](SenderId sender_id) {
    return scale_duration(context_.farm.get_sender(sender_id).queue_delay, kLagMargin) > delay;
  });
}

bool SenderMonitor::has_bottleneck() const {
  return std::ranges::any_of(context_.state.run.senders, [&](SenderId sender_id) {
    return context_.farm.get_sender(sender_id).mean_queue_delay > context_.timing.progress_period;
  });
}

// A queue is either in a sender, which reports it, or on its path, where the receivers notice it.
std::vector<SenderId> SenderMonitor::list_bottleneck_senders() const {
  const auto get_delay = [&, is_reported = has_bottleneck()](SenderId sender_id) {
    const std::size_t index = to_integer(sender_id);
    if (is_reported) return context_.farm.get_sender(sender_id).mean_queue_delay;
    return index < mean_delays_.size() ? mean_delays_[index] : 0ns;
  };
  std::vector<SenderId> senders = context_.state.run.senders;
  const Duration max_delay = get_delay(std::ranges::max(senders, {}, get_delay));
  std::erase_if(senders, [&](SenderId sender_id) { return 2 * get_delay(sender_id) < max_delay; });
  return senders;
}

}  // namespace tfb
