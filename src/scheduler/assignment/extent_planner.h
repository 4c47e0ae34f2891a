#pragma once

#include <set>

#include "protocol/free_extents.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// For a receiver with slot_bytes, it is 0 if the frame fits. It ignores the reservations below.
std::optional<std::uint64_t> find_extent_offset(const ClusterState& state, const FarmMonitor& farm,
                                                ReceiverId receiver_id, std::uint64_t frame_bytes);

// In an overload, every frame lacks an extent. This bounds the search.
inline constexpr std::size_t kMaxWaitingFrameCount = 16;

// A saved frame that waits for a slot and an extent on any of these receivers.
struct ExtentRequest {
  FrameKey key;
  std::vector<ReceiverId> receiver_ids;
};

// The leader's choice of extents on the receivers with buffer_bytes. A frame that fits no free
// extent reserves a few that will be free soon, so that smaller frames do not take them. Only this
// leader knows the reservations. See journal/credit-in-bytes.md.
class ExtentPlanner {
 public:
  ExtentPlanner(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Call after any change to the receiver's record or report, and then mark_trusted if it is.
  void update_receiver(ReceiverId receiver_id);
  void mark_trusted(ReceiverId receiver_id);

  // The largest frame that the receiver can take now, if it has a free slot.
  std::uint64_t get_max_frame_bytes(ReceiverId receiver_id) const;
  bool fits_frame(ReceiverId receiver_id, std::uint64_t frame_bytes) const {
    return frame_bytes <= get_max_frame_bytes(receiver_id) && get_max_frame_bytes(receiver_id) > 0;
  }
  // True if each of the `trusted_count` receivers has buffer_bytes, and the frame fits none.
  bool is_farm_full(std::uint64_t frame_bytes, std::size_t trusted_count) const;
  // Requires fits_frame.
  std::uint64_t get_extent_offset(ReceiverId receiver_id, std::uint64_t frame_bytes) const;

  // Makes or renews the frame's reservations. Returns false if it has none: larger frames have
  // them all, or no receiver could build it within `spare_time`.
  bool reserve_extents(FrameKey key, std::uint64_t frame_bytes, Duration spare_time, TimePoint now);
  // Replaces the frame's reservations. It takes those of unsaved frames, which can be refused.
  void reserve_extents(const ExtentRequest& request, TimePoint now);
  // Cancels the frame's reservations if one of them is free, so that the frame fits.
  void collect_reservation(FrameKey key);
  // Cancels a reservation of an unsaved frame without which the frame fits. Returns false if there
  // is none.
  bool preempt_reservation(std::uint64_t frame_bytes);
  void cancel_reservations(RunId run_id, FrameRange range);
  void expire_reservations(TimePoint now);

 private:
  struct Entry {
    FreeExtents free_extents;  // Without reserved_extent.
    Extent reserved_extent;
    bool is_trusted = false;
  };
  struct WaitingFrame {
    std::uint64_t frame_bytes = 0;
    TimePoint renewal_time;
    std::vector<ReceiverId> receiver_ids;  // Those with its reserved_extent.
  };
  using WaitingFrames = std::map<FrameKey, WaitingFrame>;

  bool is_saved(FrameKey key) const;
  bool can_hold_reservation(ReceiverId receiver_id, std::uint64_t frame_bytes) const;
  std::vector<ReceiverId> choose_reservations(std::uint64_t frame_bytes, Duration spare_time);
  std::vector<ReceiverId> reserve_earliest_extents(std::uint64_t frame_bytes,
                                                   const std::vector<ReceiverId>& receiver_ids);
  WaitingFrames::iterator cancel_reservations(WaitingFrames::iterator frame);
  void set_reservation(ReceiverId receiver_id, Extent extent);
  Entry& get_entry(ReceiverId receiver_id) { return entries_.at(to_integer(receiver_id)); }

  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::vector<Entry> entries_;
  // The trusted receivers with buffer_bytes, by their largest free extent.
  std::set<std::pair<std::uint64_t, ReceiverId>, std::greater<>> trusted_;
  WaitingFrames waiting_frames_;
};

}  // namespace tfb
