#pragma once

#include "net/event_loop.h"

namespace tfb {

// An event loop for traffic of lower priority, run between the iterations of a parent loop. While
// it is busy it is polled once per period, so that many messages share one wake-up. When a poll
// finds nothing, the next event wakes the parent at once.
class ModeratedLoop {
 public:
  ModeratedLoop(EventLoop& parent, Duration period)
      : parent_(parent),
        period_(period),
        watch_(parent, loop_.get_descriptor(), EPOLLIN,
               [this](std::uint32_t) { poll_time_ = parent_.get_time(); }) {}

  EventLoop& get_loop() { return loop_; }
  // True if the latest poll has left events for the next one.
  bool has_backlog() const { return has_backlog_; }
  TimePoint get_next_deadline() const { return std::min(poll_time_, loop_.get_next_deadline()); }

  // Call it after each iteration of the parent. Before busy_time, polls may be three periods apart.
  void poll_if_due(TimePoint busy_time = kLongAgo) {
    if (parent_.get_time() < get_next_deadline()) return;
    std::size_t event_count = loop_.run_once(parent_.get_time(), kSliceEventCount);
    const TimePoint now = loop_.get_time();
    has_backlog_ = event_count == kSliceEventCount;
    while (has_backlog_ && event_count < EventLoop::kMaxEventCount &&
           std::chrono::steady_clock::now() - now < 2 * period_) {
      const std::size_t slice_count = loop_.run_once(now, kSliceEventCount);
      event_count += slice_count;
      has_backlog_ = slice_count == kSliceEventCount;
    }
    poll_time_ = has_backlog_ ? now : std::clamp(busy_time, now + period_, now + 3 * period_);
    if (event_count == 0) poll_time_ = kNever;
    watch_.set_events(event_count == 0 ? std::uint32_t{EPOLLIN} : 0);
  }

 private:
  // A poll takes such slices for at most two periods, so that the parent's timers are not late.
  static constexpr std::size_t kSliceEventCount = 32;

  EventLoop& parent_;
  Duration period_;
  EventLoop loop_;
  TimePoint poll_time_ = kNever;
  bool has_backlog_ = false;
  Watch watch_;
};

}  // namespace tfb
