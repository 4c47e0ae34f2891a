// Takes the frames that wait for a redelivery out of scarce slots, and assigns them again.
#pragma once

#include <functional>

#include "scheduler/assignment/extent_planner.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/owner_ranking.h"

namespace tfb {

class FrameRequeuer {
 public:
  // The least time between two writes of one frame by its owner, whose disk may be failing.
  static constexpr Duration kWriteRetryDelay = 5s;

  using ProposeCommand = std::function<bool(const Command&, TimePoint)>;

  FrameRequeuer(const ClusterState& state, const FarmMonitor& farm, ProposeCommand propose_command)
      : state_(state), farm_(farm), propose_command_(std::move(propose_command)) {}

  // The log must have the reports' DeliveryCounts already, because a requeue deletes the slot's.
  void advance_time(TimePoint now);
  // These two are as in FrameMover.
  bool has_awaited_credit() const;
  const std::vector<ExtentRequest>& get_extent_requests() const { return extent_requests_; }

 private:
  void handle_request(const ReceiverReport& report, const RequeueRequest& request, TimePoint now);
  void assign_frames(const std::map<LogPosition, FrameKey>& queue, TimePoint now);
  bool is_copy_unlikely(const CopyInventory& inventory, FrameKey key) const;
  std::optional<std::uint64_t> find_offset(ReceiverId receiver_id, FrameKey key) const;
  void assign_frame(FrameKey key, ReceiverId receiver_id, TimePoint now);
  bool has_redelivery(ReceiverId receiver_id) const;
  bool is_eligible(ReceiverId receiver_id, FrameKey key, const OwnerRanking& ranking,
                   const std::vector<ReceiverId>& available_ids) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  ProposeCommand propose_command_;
  std::map<std::pair<ReceiverId, FrameKey>, TimePoint> write_times_;
  // These are as of the latest advance_time.
  std::size_t scan_index_ = 0;
  std::vector<ReceiverId> full_targets_;
  std::vector<ExtentRequest> extent_requests_;
};

}  // namespace tfb
