// Decides when a saved frame is lost. A superseded receiver process may have its last copy.
#pragma once

#include "protocol/handover_timing.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// The leader's record of the saved frames that their owners cannot fetch from the senders.
class LossMonitor {
 public:
  // Call for each report that a sender lacks its piece of a saved frame with an open attempt.
  // Returns true if no process has reported a copy for kHandoverTimeout. The copy of a retired
  // receiver is not awaited, because the frame would meanwhile block a healthy receiver's slot.
  bool record_missing_piece(FrameKey key, TimePoint now);
  // The owner may have received the piece before the sender lost it. Returns true if a later report
  // of the owner shows that it has not. Requires an earlier record_missing_piece.
  bool is_confirmed_by_owner(const AttemptKey& unserved, SenderId sender_id,
                             const ReceiverHealth& owner) const;
  // Returns the releases of the frames that the superseded process has finished for their owner.
  std::vector<ReleaseFrame> record_handover(const HandoverReport& report,
                                            const ClusterState& state);
  void record_claims(const HandoverReport& report, TimePoint now);
  // True if a superseded process has recently reported that it has the frame.
  bool is_claimed(FrameKey key, TimePoint now) const;
  void record_event(const LedgerEvent& event);
  bool is_piece_missing(FrameKey key) const;

 private:
  struct Frame {
    TimePoint report_time = kNever;  // Of the latest record_missing_piece.
    Duration unclaimed_time{};       // Since a process last reported a copy.
    TimePoint first_report_time = kNever;
  };

  std::map<FrameKey, Frame> frames_;
  std::map<FrameKey, TimePoint> claim_times_;
};

// `state` is committed. `losses` is null on a follower.
HandoverReply create_handover_reply(const HandoverReport& report, const ClusterState& state,
                                    const FarmMonitor& farm, const LossMonitor* losses,
                                    TimePoint now);

}  // namespace tfb
