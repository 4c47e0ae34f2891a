#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Commands that apply in order, and the state after them.
struct CommandSequence {
  // Returns false, and adds nothing, if the state does not allow `command`.
  bool add_command(Command command);

  ClusterState state;
  std::vector<Command> commands;
};

// Brings the latest series of runs of each partition to its state in a summary that extends the
// log, by the commands that an operator's requests would have caused.
class RunAdvancer {
 public:
  RunAdvancer(CommandSequence& sequence, const HistorySummary& summary)
      : sequence_(sequence), state_(sequence.state), summary_(summary) {}

  // Call for each run in the order of the starts, and then merge its outcomes.
  void begin_run(const RunDescriptor& descriptor);
  void end_all_runs();

 private:
  // Returns false if the senders of the run cannot get its ids.
  bool list_senders(const RunDescriptor& descriptor);
  bool is_continued(const RunInfo& run) const;
  void start_run(const RunDescriptor& descriptor);
  // With `must_stop`, a run also stops if the summary lacks its stop.
  void end_runs(const PartitionState& partition, bool must_stop);
  bool has_foreign_sender(const PartitionState& partition) const;
  void end_run(RunInfo run, bool must_stop);
  void confirm_provisional_end(const PartitionState& partition);
  // Returns the summary's state of `run`, or else `run`.
  const RunInfo& get_latest_state(const RunInfo& run) const;

  CommandSequence& sequence_;
  const ClusterState& state_;
  const HistorySummary& summary_;
};

}  // namespace tfb
