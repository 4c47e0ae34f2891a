// Moves the saved frames that running receivers give back.
#pragma once

#include <functional>
#include <set>

#include "scheduler/assignment/extent_planner.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/owner_ranking.h"

namespace tfb {

bool has_free_credit(const ClusterState& state, const FarmMonitor& farm, ReceiverId receiver_id);

// A receiver is the owner of at most one move and the target of at most one, so that moves leave
// room on its link for new frames.
class FrameMover {
 public:
  // An exhausted frame occupies its slot at most this long before it fails without a second
  // receiver. That covers a restart of the others, or their full queues.
  static constexpr Duration kSecondReceiverTimeout = 30s;

  // An owner gets this long without a byte from senders that have the frame: several frames ahead
  // of it on a slow link. A receiver as the source gets frame_deadline, after each has been tried.
  static constexpr Duration kSenderFetchTimeout = 10s;

  using ProposeCommand = std::function<bool(const Command&, TimePoint)>;

  FrameMover(const ClusterState& state, const FarmMonitor& farm, const Timing& timing,
             ProposeCommand propose_command);

  void advance_time(TimePoint now);
  // True if a frame waits for a target, and one has got credit since advance_time. Call that again
  // before the leader assigns new frames, which would take every credit in a full farm.
  bool has_awaited_credit() const;
  // Of the frames that waited for a target in the latest advance_time, oldest first. Without
  // reservations, smaller new frames would take every extent in a full farm.
  const std::vector<ExtentRequest>& get_extent_requests() const { return extent_requests_; }

 private:
  struct Progress {
    std::uint64_t received_bytes = 0;
    TimePoint time;
  };

  // Of an owner that fetches its frame.
  struct Fetch {
    AttemptId attempt{};
    std::size_t attempt_count = 0;
    Progress progress;
  };

  // In the order of preference. A frame waits for a receiver whose network and workers are not
  // known to fail.
  struct Target {
    bool has_broken_path = false;  // To a sender. It gets no new frames, so it is rarely busy.
    bool has_last_delivery_failed = false;
    bool is_busy = false;  // It has no credit, or is the target of a move.
    TimePoint cancellation_time;
    std::size_t frame_count = 0;
    VirtualTime turn_proximity = 0;
    ReceiverId receiver_id{};
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
    auto operator<=>(const Target&) const = default;
  };

  // Where the frames of one run can move. Those of an active run stay on its receivers.
  struct RunTargets {
    OwnerRanking ranking;
    std::vector<ReceiverId> possible_ids;  // Also those that are down.
    // If exhausted frames fill every slot of these, one must fail before any can move.
    bool has_usable_slot = false;
    // The largest extent that is free of exhausted frames, on the receivers that have such frames.
    std::map<ReceiverId, std::uint64_t> usable_bytes;
    std::size_t waiting_frame_count = 0;  // The first of them get an ExtentRequest.
  };

  void check_move(FrameKey key, const FrameMove& move, TimePoint now);
  bool is_fetch_stalled(const SlotReport& slot, Fetch& fetch, const CopyInventory& inventory,
                        TimePoint now) const;
  void handle_exhausted_frame(FrameKey key, ReceiverId owner_id, TimePoint now);
  void try_move(FrameKey key, ReceiverId owner_id, ReturnCause cause, TimePoint now);
  std::vector<FrameKey> list_unbuilt_frames(ReceiverId owner_id) const;
  // Returns nullopt for the owner's slot, or without `is_in_slot` if no copy is available.
  std::optional<MoveSource> choose_source(FrameKey key, ReceiverId owner_id, bool is_in_slot) const;
  bool is_waiting(FrameKey key, ReceiverId owner_id) const;
  const FrameFailures& get_failures(FrameKey key) const;
  void list_targets(TimePoint now);
  RunTargets& get_run_targets(RunId run_id, TimePoint now);
  // True if exhausted frames that wait for a move fill the receiver's slots.
  bool is_full_of_exhausted_frames(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  Timing timing_;
  ProposeCommand propose_command_;
  std::map<FrameKey, Progress> progress_;  // Of the open moves.
  std::map<FrameKey, Fetch> fetches_;
  std::map<ReceiverId, TimePoint> unbuilt_times_;  // Since when each has had such frames.
  std::map<FrameKey, TimePoint> exhaustion_times_;
  std::map<ReceiverId, TimePoint> cancellation_times_;
  // By owner, while it has frames. Each cancellation selects the next source.
  std::map<ReceiverId, std::size_t> cancellation_counts_;

  // These are as of the latest advance_time.
  std::size_t scan_index_ = 0;
  std::optional<CopyInventory> inventory_;
  std::set<FrameKey> unbuilt_keys_;  // Those that are due to move.
  bool is_target_awaited_ = false;
  std::vector<ReceiverId> full_targets_;
  std::vector<ExtentRequest> extent_requests_;
  std::set<ReceiverId> moving_owners_;
  std::optional<std::set<Target>> targets_;
  std::map<RunId, RunTargets> run_targets_;
};

}  // namespace tfb
