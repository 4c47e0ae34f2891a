#pragma once

#include "receiver/claim_tracker.h"

namespace tfb {

// Publishes the RunTable: the open runs of the view, and those of the frames in the slots.
class RunTracker {
 public:
  RunTracker(const std::vector<std::string>& sender_names, const ClaimTracker& claims,
             ReceiverOutput& output)
      : claims_(claims), output_(output), table_{.sender_names = sender_names} {}

  // Call it before the slots get the view, so that the table has a run before its first offer.
  void apply_view(const ReceiverView& view);
  // Call it with the same view after the slots may have changed.
  void check_slots(const ReceiverView& view) {
    if (table_.open_runs.size() > view.open_runs.size()) apply_view(view);
  }
  // No frame can reach this receiver any longer.
  void end_runs() { publish_runs({}, /*is_complete=*/true); }

 private:
  void publish_runs(std::vector<OpenRun> runs, bool is_complete);

  const ClaimTracker& claims_;
  ReceiverOutput& output_;
  RunTable table_;
};

}  // namespace tfb
