#pragma once

#include "protocol/queue_report.h"

namespace tfb {

// Measures when a node's process did not run although one of its deadlines had passed.
class StallSampler {
 public:
  explicit StallSampler(const Timing& timing) : timing_(timing) {}

  // Call these two at the start and at the end of each step.
  void begin_step(TimePoint now) {
    if (now - kQueueDelay > deadline_) stalls_.add_interval(deadline_, {timing_, now});
  }
  void end_step(TimePoint next_deadline, TimePoint now) {
    deadline_ = std::max(next_deadline, now);
  }

  SampleMask get_samples(TimePoint now) const { return stalls_.get_samples({timing_, now}); }

 private:
  Timing timing_;
  TimePoint deadline_ = kNever;
  SampleHistory stalls_;
};

}  // namespace tfb
