#pragma once

#include <optional>

#include "protocol/buffer_content.h"
#include "protocol/discards.h"
#include "protocol/outcome_ranges.h"
#include "sender/sender.h"

namespace tfb {

// Counts the pieces that a sender discards, for the ledger.
class DiscardCounter {
 public:
  // The arguments outlive this object, which reads their current values.
  DiscardCounter(const SenderOptions& options, const RunInfo& run, const OutcomeHistory& history)
      : options_(options), run_(run), history_(history) {}

  void record_outcome(const PublishedPiece& piece, Outcome outcome);
  void record_discard(DiscardCause cause, FrameKey key);
  // Returns a report if one is due. Call it at least once per batch of decisions.
  std::optional<DiscardReport> take_report(Incarnation incarnation, TimePoint now);

  // Of all runs.
  const DiscardCounts& get_counts() const { return counts_; }

 private:
  void begin_run_if_changed();

  const SenderOptions& options_;
  const RunInfo& run_;
  const OutcomeHistory& history_;
  DiscardReport report_;
  DiscardCounts counts_{};
  TimePoint run_start_time_ = kNever;
  TimePoint report_time_ = kNever;  // Of the next report.
  bool has_sent_final_report_ = false;
};

}  // namespace tfb
