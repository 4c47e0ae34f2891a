// Plans a change of the senders at a frame boundary, within the latest run or with the next one.
#pragma once

#include "scheduler/leader/command_proposer.h"

namespace tfb {

struct SenderChange {
  std::vector<SenderId> senders;
  std::map<std::string, std::uint32_t> auto_exclusion_counts;  // As in RunInfo.
  bool is_automatic = false;
  bool starts_run = false;
  std::optional<RunId> run_id;  // Of that run. Default: the next unused one.
};

// Returns no command if the latest run ends before the boundary. It first proposes an open start,
// on which the boundary depends. If `change` replaces a sender that blocks the frames, a set or a
// run without either comes first.
std::vector<Command> prepare_sender_change(CommandProposer& proposer, const FrameTracker& tracker,
                                           const FarmMonitor& farm, const SenderChange& change,
                                           TimePoint now);

}  // namespace tfb
