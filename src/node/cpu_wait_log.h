#pragma once

#include "base/log.h"
#include "protocol/queue_report.h"

namespace tfb {

// Logs the reports on which a drop can name this node for its CPU.
class CpuWaitLog {
 public:
  static constexpr Duration kPeriod = 1s;

  explicit CpuWaitLog(const Timing& timing) : timing_(timing) {}

  void record_report(const QueueReport& report, TimePoint now) {
    if (!report.has_cpu_wait() || now - log_time_ < kPeriod) return;
    log_time_ = now;
    const Duration stall_duration = SampleGrid(timing_, now).get_duration(report.stall_samples);
    log_info("cpu_wait", {{"stall_ms", stall_duration / 1ms},
                          {"timer_lateness_ms", report.timer_lateness / 1ms}});
  }

 private:
  Timing timing_;
  TimePoint log_time_ = kLongAgo;
};

}  // namespace tfb
