#include "receiver/run_tracker.h"

namespace tfb {

void RunTracker::apply_view(const ReceiverView& view) {
  std::vector<OpenRun> runs;
  const auto keep_run = [&](RunId run_id) {
    if (std::ranges::count(runs, run_id, &OpenRun::run_id) > 0) return;
    const OpenRun* known_run = table_.find_run(run_id);
    runs.push_back(known_run != nullptr ? *known_run : OpenRun{run_id});
  };
  for (const OpenRun& run : view.open_runs) {
    const auto is_of_run = [&](const ListedFrame& frame) { return frame.key.run_id == run.run_id; };
    std::ranges::any_of(view.frames, is_of_run) ? runs.push_back(run) : keep_run(run.run_id);
  }
  // The log may lack these frames, or get them back by a claim.
  for (const JournaledSlot& slot : claims_.list_journaled_slots()) keep_run(slot.key.run_id);
  for (const CopyClaim& claim : claims_.list_claims()) keep_run(claim.key.run_id);
  publish_runs(std::move(runs), /*is_complete=*/!view.is_restoring);
}

void RunTracker::publish_runs(std::vector<OpenRun> runs, bool is_complete) {
  if (runs == table_.open_runs && is_complete == table_.is_complete) return;
  table_.open_runs = std::move(runs);
  table_.is_complete = is_complete;
  output_.publish_runs(table_);
}

}  // namespace tfb
