#pragma once

#include <deque>
#include <set>

#include "base/check.h"
#include "protocol/ids.h"

namespace tfb {

// Bounds the releases in one step of the leader. The receivers whose reports have more take turns
// in later steps, beside new frames and the releases of the others. See journal/release-backlog.md.
class ReleaseBacklog {
 public:
  // Twice the assignments of a step. It applies to the new reports, and to the backlog.
  static constexpr std::size_t kMaxStepReleaseCount = 1024;
  static constexpr std::size_t kMaxTurnReleaseCount = 128;

  void begin_step() { remaining_count_ = kMaxStepReleaseCount; }
  // Returns true if a release of a new report may be proposed. Otherwise the receiver gets a turn.
  bool admit_release(ReceiverId receiver_id) {
    if (remaining_count_ > 0 && !members_.contains(receiver_id)) {
      --remaining_count_;
      return true;
    }
    add_receiver(receiver_id);
    return false;
  }
  void add_receiver(ReceiverId receiver_id) {
    if (members_.insert(receiver_id).second) turns_.push_back(receiver_id);
  }
  ReceiverId take_turn() {
    check_invariant(!turns_.empty(), "a receiver awaits its turn");
    const ReceiverId receiver_id = turns_.front();
    turns_.pop_front();
    members_.erase(receiver_id);
    return receiver_id;
  }
  bool is_empty() const { return turns_.empty(); }

 private:
  std::size_t remaining_count_ = kMaxStepReleaseCount;
  std::deque<ReceiverId> turns_;
  std::set<ReceiverId> members_;  // Those of turns_.
};

}  // namespace tfb
