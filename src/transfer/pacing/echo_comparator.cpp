#include "transfer/pacing/echo_comparator.h"

#include <algorithm>

namespace tfb {

bool EchoComparator::is_due(TimePoint now) const {
  if (!echoes_[0].delay || !echoes_[1].delay) return now - request_time_ >= kQueueWindow;
  return !differences_ || now - request_time_ >= kPeriod;
}

std::optional<ReceiverId> EchoComparator::get_candidate(TimePoint now) const {
  if (!differences_ || now - request_time_ > 2 * kQueueWindow) return std::nullopt;
  return echoes_[0].receiver_id;
}

void EchoComparator::begin_comparison(ReceiverId candidate_id, ReceiverId reference_id,
                                      TimePoint now) {
  if (get_candidate(now) != candidate_id) differences_.reset();
  echoes_ = {{{candidate_id, std::nullopt}, {reference_id, std::nullopt}}};
  request_time_ = now;
}

void EchoComparator::record_echo(ReceiverId receiver_id, TimePoint request_time, Duration delay,
                                 TimePoint now) {
  const auto echo = std::ranges::find(echoes_, receiver_id, &Echo::receiver_id);
  if (request_time != request_time_ || echo == echoes_.end() || echo->delay) return;
  echo->delay = std::max(delay, 0ns);
  if (!echoes_[0].delay || !echoes_[1].delay) return;
  const Duration difference = *echoes_[0].delay - *echoes_[1].delay;
  // Pacing alone can keep a healthy link's queue above kQueueDelay for a whole transfer.
  if (!differences_) {
    if (difference <= kMaxQueueTime) return;
    differences_.emplace(kQueueWindow, kMinDelaySampleCount);
    first_request_time_ = request_time;
    slow_count_ = 0;
  }
  slow_count_ += difference > kMaxQueueTime;
  differences_->add_sample(difference, now);
  if (differences_->find_quantile(0.5, now).value_or(Duration::max()) <= kMaxQueueTime)
    differences_.reset();
}

std::optional<ReceiverId> EchoComparator::find_queued_receiver(TimePoint now) const {
  if (!differences_) return std::nullopt;
  // Behind a long queue, each sample takes long, and the first ones already decide the median.
  const bool is_decided = 2 * slow_count_ > kMinDelaySampleCount &&
                          now - first_request_time_ >= kQueueWindow &&
                          now - request_time_ < kQueueWindow;
  if (!is_decided && !differences_->find_quantile(0.5, now)) return std::nullopt;
  return echoes_[0].receiver_id;
}

}  // namespace tfb
