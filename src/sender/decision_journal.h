#pragma once

#include "base/record_journal.h"
#include "protocol/listed_runs.h"
#include "protocol/messages.h"

namespace tfb {

// The latest decisions that a sender has acted on. Record each before acting on it.
class DecisionJournal {
 public:
  explicit DecisionJournal(std::span<std::uint8_t> memory,
                           std::vector<std::string> sender_names = {});

  void record_snapshot(const SenderSnapshot& snapshot);
  // `run`, `history` and `catalog` are those before the batch. Then pass each of its new decisions
  // to follow_decisions.
  void record_batch(const DecisionBatch& batch, const RunInfo& run, const OutcomeHistory& history,
                    const RunCatalog& catalog = {});
  void follow_decisions(const Decisions& decisions);

  const NodeKnowledge& get_knowledge() const { return knowledge_; }
  JournalReport create_report() const;

 private:
  void write_checkpoint(const RunInfo& run, const OutcomeHistory& history,
                        const RunCatalog& catalog);
  void follow_run(const RunInfo& run);
  // Returns the frame_bytes of the attempt that `event` saves, or 0.
  std::uint64_t follow_attempt(const LedgerEvent& event);

  RecordJournal records_;
  std::size_t segment_bytes_;
  LogPosition checkpoint_position_ = 0;
  // What the next checkpoint needs, and the sender does not keep.
  RunId open_run_id_ = 0;
  RunId provisional_run_id_ = 0;  // The latest run while its end is provisional.
  std::vector<RunInfo> runs_;     // In the order of their starts.
  ListedRuns listed_runs_;
  OwnedFrames unreleased_frames_;
  std::map<FrameKey, std::uint64_t> attempt_sizes_;  // The frame_bytes of the open attempts.
  NodeKnowledge knowledge_{.is_stored = true};
};

}  // namespace tfb
