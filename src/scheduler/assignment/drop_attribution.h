#pragma once

#include "scheduler/assignment/wait_recorder.h"

namespace tfb {

// Divides a frame's time among the recorded waits and the nodes' statements, and finds the longest.
// See journal/drop-attribution.md.
class DropAttribution {
 public:
  struct Result {
    Attribution attribution = Attribution::kUndetermined;
    std::vector<SenderId> senders;
    std::optional<ReceiverId> receiver_id;
    Duration duration{};
  };

  DropAttribution(const PolicyContext& context, const WaitRecorder& waits)
      : context_(context), waits_(waits) {}

  // Call it every progress_period.
  void update_bottleneck(TimePoint now);
  // The nodes whose stated queues limit the farm. One receiver stands for all that state one.
  const Result& get_bottleneck() const { return bottleneck_; }
  // Of the frame's time since `start_time` in which the schedulers served. It is undetermined
  // unless one cause took kSlackShare of that.
  Result find_longest_wait(FrameKey key, TimePoint start_time, bool is_overload,
                           TimePoint now) const;
  // Why the sender was slow between the two times, if one cause took kSlackShare of them.
  std::optional<Attribution> find_sender_cause(SenderId sender_id, TimePoint start_time,
                                               TimePoint end_time, TimePoint now) const;

 private:
  class Tally;

  // The result for the frames without a failed attempt that have these samples.
  struct SharedResult {
    TimePoint time = kLongAgo;
    SampleMask samples = 0;
    Result result;
  };

  bool is_selected(ReceiverId receiver_id) const;
  bool are_host_queues_rare(const SampleGrid& grid) const;
  bool are_receiver_links_busy(const SampleGrid& grid, TimePoint now) const;
  SampleMask get_link_samples(const StatedQueues& queues, NodeRole role,
                              const SampleGrid& grid) const;
  void add_sender_outages(Tally& tally) const;
  void add_sender_queues(Tally& tally) const;
  void add_receiver_waits(ReceiverId receiver_id, SampleMask samples, Tally& tally) const;
  Result tally_waits(SampleMask samples, const std::vector<AttemptMonitor::Failure>& failures,
                     const SampleGrid& grid) const;

  const PolicyContext& context_;
  const WaitRecorder& waits_;
  Result bottleneck_;
  // Whether StatedQueues::busy_link is evidence against the nodes of each role.
  bool counts_busy_senders_ = false;
  bool counts_busy_receivers_ = false;
  mutable SharedResult shared_result_;  // A backlog's consecutive frames have the same waits.
};

}  // namespace tfb
