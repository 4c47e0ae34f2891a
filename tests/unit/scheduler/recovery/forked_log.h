#pragma once

#include "cluster_fixture.h"
#include "scheduler/recovery/summary_merger.h"

namespace tfb {

// A log, and the summary of a sender that follows it. A copy of this object is a fork.
struct ForkedLog {
  static constexpr std::size_t kReceiverCount = 4;

  // With the senders "a" and "b", and without a run.
  ForkedLog();

  // Returns false if the state does not allow `command`.
  bool commit_command(const Command& command);
  // Every epoch id, run_uid and digest differs from all others.
  void begin_term(std::uint64_t term = 1);
  RunInfo describe_next_run(RunId run_id, FrameId first_frame_id = 0) const;
  void start_run(RunId run_id = kRunId);
  void stop_run(FrameId end_frame_id);
  // These apply to the latest run.
  void assign_frame(FrameId frame_id);
  FrameDigest save_frame(FrameId frame_id);
  void release_frame(FrameKey key, ReleaseResult result = ReleaseResult::kReconstructed);

  std::vector<Command> plan_restoration(const std::vector<HistorySummary>& summaries,
                                        const SentPiecesByName& sent_pieces = {}) const;
  void restore_decisions(const std::vector<HistorySummary>& summaries,
                         const SentPiecesByName& sent_pieces = {});

  std::optional<Outcome> find_outcome(FrameId frame_id, RunId run_id = kRunId) const {
    return state.history.find_outcome({run_id, frame_id});
  }

  ClusterState state;
  HistorySummary summary;
  std::vector<LedgerEvent> events;
};

// Two logs that have started run kRunId together.
class ForkedLogTest : public testing::Test {
 protected:
  ForkedLogTest() {
    lost_.start_run();
    kept_ = lost_;
  }

  ForkedLog lost_;
  ForkedLog kept_;
};

}  // namespace tfb
