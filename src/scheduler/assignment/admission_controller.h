#pragma once

#include <cstdint>
#include <optional>

#include "protocol/timing.h"
#include "scheduler/health/flow_estimate.h"

namespace tfb {

struct AttemptSample {
  std::size_t open_count = 0;  // At its start, itself included.
  Duration duration{};
  Duration wire_time{};  // On its receiver's link.
  std::uint64_t frame_bytes = 0;
  Duration undeclared_time{};             // wire_time less the declared one.
  std::optional<Duration> save_interval;  // Since the previous save of any attempt.
  // The part of `duration` in which a sender or a majority of the replicas did not run.
  Duration stall_time{};
};

// The window of open attempts: the rate that the farm has shown, times the duration of an attempt
// with the permitted queue. It sees every bottleneck, because each one delays the attempts. It
// alone decides whether the farm is overloaded. See journal/admission.md and
// journal/overload-evidence.md.
class AdmissionController {
 public:
  AdmissionController(const FlowEstimate& estimate, const Timing& timing)
      : estimate_(estimate),
        drop_age_s_(to_seconds(timing.get_drop_age())),
        frame_deadline_(timing.frame_deadline) {}

  void record_start(Duration wire_time);
  void record_sample(const AttemptSample& sample);
  // `sample.duration` ends at the expiry. `has_later_save` is true if another attempt was saved in
  // the second half of it.
  void record_expiry(AttemptSample sample, bool has_later_save);
  // The farm is assumed to carry this rate until attempts queue.
  void set_offered_rate(double frame_rate_hz) { offered_rate_hz_ = frame_rate_hz; }
  // The number of links that may each be a bottleneck, or 0. The window keeps them all busy.
  void set_parallel_link_count(std::size_t count) { parallel_link_count_ = count; }

  bool has_room(std::size_t open_count) const;
  // True if the attempts wait for a saturated resource. Stalls do not count.
  bool has_queue() const;
  // True if such a resource carries less than the offered rate.
  bool is_overloaded() const { return get_rate_hz() < offered_rate_hz_; }
  // The part of the offered rate that the farm carries.
  double get_carried_share() const {
    return is_overloaded() ? get_rate_hz() / offered_rate_hz_ : 1;
  }
  // What the farm carries. Without a queue, it is at least the offered rate.
  double get_rate_hz() const;
  // Of an attempt without a queue, with the usual stalls.
  Duration get_base_duration() const { return convert_seconds(get_base_duration_s()); }
  // The mean time that attempts spend in queues.
  Duration get_queue_delay() const;
  // Of an attempt that the window admits.
  Duration predict_duration() const;
  // The time that a frame needs if the farm is overloaded although its window cannot shrink
  // further: the mean duration and the allowance. Otherwise 0.
  Duration get_min_available_time() const;
  // When an attempt that starts behind `open_count` others has passed the bottleneck.
  Duration predict_drain_time(std::size_t open_count) const;
  // What an attempt without a queue needs beyond its wire time.
  Duration get_overhead(std::uint64_t frame_bytes) const;
  // How long attempts may queue, and how much time a backlog leaves for a retry.
  Duration get_allowance() const { return convert_seconds(get_allowance_s()); }
  const FlowEstimate& get_estimate() const { return estimate_; }

 private:
  void test_base_duration(double span);
  bool is_duration_steady() const;
  double get_current_overhead() const;
  double get_stall_time_s() const;
  double get_base_duration_s() const;
  double get_allowance_s() const;
  double get_target_duration_s() const;

  FlowEstimate estimate_;
  double drop_age_s_;
  Duration frame_deadline_;
  double offered_rate_hz_ = 0;
  std::size_t parallel_link_count_ = 0;
};

}  // namespace tfb
