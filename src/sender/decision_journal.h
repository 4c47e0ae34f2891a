#pragma once

#include "base/record_journal.h"
#include "protocol/messages.h"

namespace tfb {

// The latest decisions that a sender has acted on. Record each before acting on it.
class DecisionJournal {
 public:
  explicit DecisionJournal(std::span<std::uint8_t> memory);

  void record_snapshot(const SenderSnapshot& snapshot);
  // `run` and `history` are those before the batch.
  void record_batch(const DecisionBatch& batch, const RunInfo& run, const OutcomeHistory& history);

  const NodeKnowledge& get_knowledge() const { return knowledge_; }
  JournalReport create_report() const;

 private:
  void write_checkpoint(const RunInfo& run, const OutcomeHistory& history);

  RecordJournal records_;
  LogPosition checkpoint_position_ = 0;
  NodeKnowledge knowledge_{.is_stored = true};
};

}  // namespace tfb
