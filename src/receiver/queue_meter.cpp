#include "receiver/queue_meter.h"

#include <utility>

namespace tfb {

void QueueMeter::record_view(ViewTimestamp timestamp, TimePoint now) {
  unanswered_views_[timestamp.replica_index] = {timestamp, now};
}

void QueueMeter::advance_time(TimePoint now) {
  now_ = now;
  stalls_.begin_step(now);
  if (new_wire_time_ > 0ns) link_use_.add_busy_time(std::exchange(new_wire_time_, {}), now);
  if (now >= deadline_) timer_lateness_.add_sample(now - std::exchange(deadline_, kNever), now);
}

// A timer that is cancelled counts as punctual: in a quick farm, only the late ones expire.
void QueueMeter::watch_deadline(TimePoint deadline) {
  if (deadline > deadline_) timer_lateness_.add_sample(0ns, now_);
  deadline_ = deadline > now_ ? deadline : kNever;
  stalls_.end_step(deadline, now_);
}

QueueReport QueueMeter::create_report() const {
  return {link_use_.get_percent(now_),
          to_microseconds(timer_lateness_.find_quantile(0.5, now_).value_or(0ns)),
          stalls_.get_samples(now_)};
}

std::vector<ViewEcho> QueueMeter::take_echoes() {
  std::vector<ViewEcho> echoes;
  for (const auto& [replica_index, view] : std::exchange(unanswered_views_, {}))
    echoes.push_back({view.timestamp, to_microseconds(now_ - view.time)});
  return echoes;
}

}  // namespace tfb
