#pragma once

#include "base/record_journal.h"
#include "protocol/messages.h"

namespace tfb {

// The summary of the decisions that a sender has acted on. Record each before acting on it.
class DecisionJournal {
 public:
  // `sender_names` are of the cluster file. Only a journal of an earlier format needs them.
  explicit DecisionJournal(std::span<std::uint8_t> memory,
                           const std::vector<std::string>& sender_names = {});

  // True if the snapshot's log has the recorded decisions, or has merged their summary.
  bool can_follow(const SenderSnapshot& snapshot) const;
  // The recorded frames that are unreleased, and that the snapshot's log cannot list.
  std::vector<FrameIdentity> list_conflicting_frames(const SenderSnapshot& snapshot) const;
  // Those of SenderSnapshot::unverified_frames of which it has an attempt or a save. No digests.
  std::vector<FrameIdentity> list_unverified_frames(const SenderSnapshot& snapshot) const;
  // The recorded runs whose ids the snapshot's log has used for other runs.
  std::vector<RunId> list_replaced_runs(const SenderSnapshot& snapshot) const;
  void record_snapshot(const SenderSnapshot& snapshot);
  // `decisions` are those of `batch`, decoded.
  void record_batch(const DecisionBatch& batch, const std::vector<Decisions>& decisions);

  NodeKnowledge get_knowledge() const { return knowledge_; }
  const HistorySummary& get_summary() const;

 private:
  void update_summary() const;
  void write_checkpoint();

  RecordJournal records_;
  std::size_t max_checkpoint_bytes_;
  NodeKnowledge knowledge_;
  // Nothing reads the summary while batches arrive, so it leaves the cache. update_summary applies
  // the encoded decisions of many batches at once.
  mutable HistorySummary summary_;
  mutable Bytes unapplied_decisions_;
};

}  // namespace tfb
