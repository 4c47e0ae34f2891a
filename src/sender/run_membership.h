#pragma once

#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {

// Which frames need this sender's piece, and what its readout is told about that.
class RunMembership {
 public:
  struct Announcement {
    RunInfo run;
    // Of an excluded sender. The announcement changes once all of them have an outcome.
    std::optional<RunFrames> owed_frames;
  };

  // The arguments outlive the object. `run` is the latest.
  RunMembership(const SenderOptions& options, const RunInfo& run, const RunCatalog& catalog)
      : options_(options), run_(run), catalog_(catalog) {}

  // Call these after `run` and `catalog` have the change.
  void apply_snapshot(const SenderSnapshot& snapshot);
  void record_run(const RunInfo& run);

  bool contains_frame(FrameKey key) const;
  // True if the log no longer says whether the frame has had this sender's piece.
  bool is_forgotten(FrameKey key) const;
  // True if the sender is excluded from the active run, and may be included automatically.
  bool awaits_inclusion() const;
  Announcement create_announcement(const OutcomeHistory& history) const;

 private:
  struct RunSets {
    SenderSets sets;
    std::optional<SenderId> piece_id;  // Of this sender.
  };

  const SenderOptions& options_;
  const RunInfo& run_;
  const RunCatalog& catalog_;
  std::map<RunId, RunSets> run_sets_;    // Of the runs with several sets.
  std::vector<RunId> excluded_run_ids_;  // Of the other runs, those that lack this sender.
};

}  // namespace tfb
