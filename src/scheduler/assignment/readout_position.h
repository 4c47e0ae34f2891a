#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "protocol/run_catalog.h"
#include "tfb/outcome.h"

namespace tfb {

// True if a frame with `outcome` had every piece.
constexpr bool implies_all_pieces(Outcome outcome) {
  return outcome == Outcome::kSaved || outcome == Outcome::kNoCredit ||
         outcome == Outcome::kFrameTooLarge || outcome == Outcome::kTransferTimeout ||
         outcome == Outcome::kNoBandwidth;
}

// How far the readouts have come in the frame ids. Only ids that most senders have count, and one
// that leaves a gap counts only when the readouts have continued from it. So neither a stray id nor
// a minority of the senders moves the position.
//
// The *recent ids* are the last kConfirmationCount, in order of arrival. One is *isolated* if no
// other is within kOutlierDistance. If all are, the ids are sparse, and none counts as isolated.
class ReadoutPosition {
 public:
  // After a gap of at most this many ids, the adjacent id confirms the position.
  static constexpr FrameId kOutlierDistance = kMaxFrameIdStep;
  // After any gap, this many ascending ids do.
  static constexpr std::size_t kConfirmationCount = 16;

  // `earlier_ids` ascend, and precede the recorded frames.
  explicit ReadoutPosition(Duration drop_age, std::span<const FrameId> earlier_ids = {});

  // Moves the position up to `frame_id` without evidence, and forgets the lower ids.
  void set_start(FrameId frame_id);
  // Most senders have `frame_id`. `publish_time` is kLongAgo if it is not known.
  void record_frame(FrameId frame_id, TimePoint publish_time, TimePoint now);
  // Returns the id below which the readouts have had the drop age to fill any gap.
  FrameId update_passed_frame_id(TimePoint now);

  // One past the highest confirmed id.
  FrameId get_end_frame_id() const;
  // The latest recent id that is not isolated and satisfies `is_eligible`.
  std::optional<FrameId> find_anchor(const std::function<bool(FrameId)>& is_eligible) const;
  // One past the highest recent id within kOutlierDistance of the anchor, or 0 without any.
  FrameId find_recent_end() const;
  // True if most of kConfirmationCount recent ids are above the latest one, which is then late.
  bool is_latest_id_late() const;
  std::size_t get_recent_count() const { return recent_ids_.size(); }
  // The latest recorded id, confirmed or not.
  std::optional<FrameId> get_newest_frame_id() const;
  // When the oldest remembered frame was recorded, or kLongAgo.
  TimePoint get_first_arrival_time() const;
  // The longest gap that the recent ids make usual; above 4 only if they are not consecutive.
  FrameId estimate_usual_gap() const;
  // By the times of publication, which a backlog does not compress. 0 after a pause.
  double estimate_frame_rate_hz(Duration min_duration, TimePoint now) const;

 private:
  struct Arrival {
    FrameId frame_id = 0;
    TimePoint publish_time;
    TimePoint time;
  };

  void add_recent_id(FrameId frame_id);
  void add_arrival(const Arrival& arrival);

  Duration drop_age_;
  std::vector<FrameId> recent_ids_;   // Distinct.
  std::vector<FrameId> earlier_ids_;  // The last kConfirmationCount + 1 at most.
  FrameId passed_id_ = 0;
  // Ids and times ascend: a lower id removes the higher ones before it.
  std::deque<Arrival> arrivals_;
  std::size_t confirmed_count_ = 0;  // A prefix of arrivals_.
};

}  // namespace tfb
