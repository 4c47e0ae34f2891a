#pragma once

#include <functional>

#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {

// Which frames need this sender's piece, and what its readout is told about that.
class RunMembership {
 public:
  // Whether a frame's sender set has this sender.
  enum class Status : std::uint8_t {
    kIncluded,
    kExcluded,
    kForgotten,  // The log no longer has that set, so the frame needs no piece any more.
    kUnknown,    // The log has stated nothing about the frame's run.
  };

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
  // Forgets the runs that have left the catalog, unless the sender still has pieces of them.
  void remove_runs(const std::function<bool(RunId)>& has_pieces);

  Status get_status(FrameKey key) const;
  // True if the sender must keep and send its piece of the frame.
  bool may_contain_frame(FrameKey key) const {
    const Status status = get_status(key);
    return status == Status::kIncluded || status == Status::kUnknown;
  }
  // True if the sender is excluded from the active run, and may be included automatically.
  bool awaits_inclusion() const;
  Announcement create_announcement(const OutcomeHistory& history) const;

 private:
  // Lowers `frame_id`, the first of a run, to the first frame without an outcome that the runs
  // before it need from this sender.
  FrameId find_first_owed_frame(FrameId frame_id, const OutcomeHistory& history) const;

  struct RunSets {
    SenderSets sets;
    std::optional<SenderId> piece_id;  // Of this sender.
  };

  const SenderOptions& options_;
  const RunInfo& run_;
  const RunCatalog& catalog_;
  std::map<RunId, RunSets> run_sets_;  // Of the runs with several sets.
  std::map<RunId, Status> statuses_;   // Of the runs in which all frames have one status.
};

}  // namespace tfb
