#pragma once

#include <deque>
#include <set>

#include "scheduler/assignment/frame_dispatcher.h"
#include "scheduler/copies/owner_ranking.h"

namespace tfb {

// Gives owners to the saved frames that have lost theirs, in every run, before any new frame is
// assigned. A step's work does not depend on the number of frames. Requeued frames are
// FrameRequeuer's. See journal/saved-frame-owners.md.
class SavedFrameQueue {
 public:
  using ProposeCommand = FrameDispatcher::ProposeCommand;

  // `dispatchers` has one for each partition, which knows its receivers' failures and extents.
  SavedFrameQueue(const ClusterState& state, const FarmMonitor& farm,
                  std::deque<FrameDispatcher>& dispatchers, ProposeCommand propose_command);

  // Call after each command.
  void record_effects(const Effects& effects);
  // Call after any change to the receiver's record or report.
  void record_receiver_change(ReceiverId receiver_id) {
    if (!runs_.empty()) changed_ids_.insert(receiver_id);
  }
  // Returns the frames that need an extent reserved, or renewed.
  std::vector<ExtentRequest> assign_frames(TimePoint now);

 private:
  struct RunQueue {
    std::set<FrameId> frame_ids;  // A frame that needs no owner any longer leaves at its visit.
    FrameId resume_id = 0;        // Of the search behind the oldest frames.
    std::optional<OwnerRanking> ranking;
  };
  // One visit of a run's frames.
  struct Pass {
    RunId run_id = 0;
    RunQueue& queue;
    std::vector<ReceiverId> receiver_ids;  // They have had credit at its start.
    // By rank: the smallest frame for which none of them had space.
    std::map<OwnerRank, std::uint64_t> min_refused_bytes;
    std::vector<FrameKey> skipped_keys;
  };

  // Visits further frames, for those that have lost their owners before this term.
  void scan_frames();
  void add_frame(FrameKey key);
  std::vector<ReceiverId> take_ready_receivers(bool is_full_check, TimePoint now);
  // Returns the id at which a further search continues, or 0 after the last frame.
  FrameId visit_frames(Pass& pass, FrameId first_id, std::size_t max_skip_count, TimePoint now);
  bool try_assign_frame(Pass& pass, FrameKey key, const FrameRecord& frame, TimePoint now);
  bool has_room_for_other_run(ReceiverId receiver_id) const;
  ExtentRequest create_extent_request(FrameKey key, const OwnerRanking& ranking,
                                      TimePoint now) const;
  FrameDispatcher& get_dispatcher(ReceiverId receiver_id) {
    return dispatchers_.at(state_.get_receiver(receiver_id).partition_index);
  }

  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::deque<FrameDispatcher>& dispatchers_;
  ProposeCommand propose_command_;
  std::map<RunId, RunQueue> runs_;
  std::optional<FrameKey> scan_key_ = FrameKey{};  // Empty once scan_frames has visited all.
  RunId next_run_id_ = 0;                          // The runs take turns at being the first.
  std::set<ReceiverId> changed_ids_;               // Since the latest step.
  // The latest frame that each receiver has got with OwnerRank::kActiveRun.
  std::map<ReceiverId, FrameKey> other_run_keys_;
  TimePoint check_time_ = kLongAgo;  // Of the next step that considers every receiver.
  ScanPacer check_pacer_;
  std::size_t step_frame_count_ = 0;  // That have left the queue in this step.
};

}  // namespace tfb
