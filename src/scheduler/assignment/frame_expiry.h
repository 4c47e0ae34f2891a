#pragma once

#include "scheduler/assignment/drop_attribution.h"
#include "scheduler/assignment/load_limiter.h"

namespace tfb {

// Finds the frames that have reached the drop age, and the reason to report for each.
class FrameExpiry {
 public:
  FrameExpiry(const PolicyContext& context, const AttemptMonitor& attempts,
              const WaitRecorder& waits, const DropAttribution& attribution,
              const LoadLimiter& limiter)
      : context_(context),
        attempts_(attempts),
        waits_(waits),
        attribution_(attribution),
        limiter_(limiter) {}

  // Returns the drops by ascending frame id. One covers consecutive frames that were never
  // assigned. Of a large backlog, one call covers only the oldest frames.
  std::vector<DropFrames> find_drops(TimePoint now) const;
  // Names the cause that took most of the frame's time.
  DropFrames create_drop(FrameId frame_id, TimePoint now) const;
  DropFrames create_bandwidth_drop(FrameKey key, TimePoint now) const;
  // For frames that the leader's thread has no time for.
  static DropFrames create_overload_drop(FrameKey key);
  // For a frame that would be late on the link of `receiver_id`, the best that is available.
  DropFrames create_slow_link_drop(FrameKey key, ReceiverId receiver_id, TimePoint now) const;
  // For frames that the sender reports it will never send.
  DropFrames create_reported_drop(SenderId sender_id, RunFrames frames, Outcome reason,
                                  TimePoint now) const;

  TimePoint get_log_stall_time(TimePoint now) const { return waits_.get_log_stall_time(now); }

 private:
  // The senders whose pieces took over `min_wait` of a complete frame's time.
  std::vector<SenderId> list_late_senders(const FrameTracker::Frame& frame, Duration min_wait,
                                          TimePoint now) const;
  // For a frame whose pieces were in time.
  DropFrames create_transfer_drop(FrameKey key, bool is_overload, TimePoint now) const;
  // The senders of a continued run that the latest run excludes, and that a receiver lacks.
  std::vector<SenderId> list_cut_excluded_senders(FrameId frame_id) const;
  // How long the frame has waited for this term.
  Duration get_election_time(const FrameTracker::Frame& frame) const;
  // How long the frame has waited for this term, or for this leader or its log.
  Duration get_outage_time(const FrameTracker::Frame& frame, TimePoint now) const;
  // True if the frame has waited for the start of its run for over half of its age.
  bool is_before_run(TimePoint first_piece_time, TimePoint now) const;
  // Those that were down or silent for over half of the frame's time, as far as this replica saw.
  std::vector<SenderId> list_returned_senders(const FrameTracker::Frame& frame) const;
  // The sender may have a piece, and not yet have told this new leader.
  bool is_unreported(SenderId sender_id, TimePoint now) const;

  const PolicyContext& context_;
  const AttemptMonitor& attempts_;
  const WaitRecorder& waits_;
  const DropAttribution& attribution_;
  const LoadLimiter& limiter_;
};

}  // namespace tfb
