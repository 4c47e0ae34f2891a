#pragma once

#include "scheduler/assignment/attempt_monitor.h"

namespace tfb {

// Decides whom a no_bandwidth or transfer_timeout drop names. It uses only outages, the queues that
// nodes have stated and the stalls that receivers have reported. See journal/drop-attribution.md.
class DropAttribution {
 public:
  struct Result {
    Attribution attribution = Attribution::kUndetermined;
    std::vector<SenderId> senders;
    std::optional<ReceiverId> receiver_id;
  };

  DropAttribution(const PolicyContext& context, const AttemptMonitor& attempts)
      : context_(context), attempts_(attempts) {}

  // Call it every progress_period.
  void update_evidence(TimePoint now);
  // For a frame that all senders have reported.
  DropFrames create_drop(FrameKey key, Outcome reason, TimePoint now) const;
  // The nodes whose stated queues limit the farm. One receiver stands for all that state one.
  const Result& get_bottleneck() const { return bottleneck_; }
  // True if one of `senders` has been down or unreachable within the last frame_deadline.
  bool has_outage(const std::vector<SenderId>& senders) const {
    return std::ranges::any_of(senders, [&](SenderId id) { return outages_.contains(id); });
  }

 private:
  struct Outage {
    TimePoint start_time;
    TimePoint end_time;
  };

  void update_outages(TimePoint now);
  void record_outage(SenderId sender_id, TimePoint start_time, TimePoint now);
  std::vector<SenderId> list_unreached_senders(TimePoint now) const;
  std::optional<ReceiverId> find_busy_receiver(TimePoint now) const;
  Result find_bottleneck(TimePoint now) const;
  std::vector<SenderId> list_senders_with_outage(const FrameTracker::Frame& frame,
                                                 Duration min_duration) const;
  Result attribute_drop(FrameKey key, Outcome reason, TimePoint now) const;

  const PolicyContext& context_;
  const AttemptMonitor& attempts_;
  std::map<SenderId, Outage> outages_;  // The latest of each sender, for one frame_deadline.
  Result bottleneck_;
};

}  // namespace tfb
